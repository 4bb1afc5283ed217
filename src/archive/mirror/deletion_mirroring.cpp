// The part of StoreMirror that follows the deletion log. A file may have been deleted in favor of a later
// one, so a deletion waits until the mirror has what the logs of its files and of their successors had when
// it was first read. A file that a policy has deleted stays in a mirror that has no proven successor even
// then.
#include "archive/backup/successor_check.h"
#include "archive/files/catalog_indexer.h"
#include "archive/files/deletion_record.h"
#include "archive/mirror/store_mirror.h"

namespace obt {

// Returns how many of `records` it has copied.
std::uint64_t StoreMirror::copy_deletions(LogState& log, std::uint64_t first_index,
                                          const UnwrittenRecords& records) {
  if (first_index >= log.awaiting_end_index) {
    log.successors.clear();
    for (const auto& [key, bytes] : records) {
      const auto record = decode_record<DeletionRecord>(key, bytes.value());
      std::ranges::copy(record.successors, std::back_inserter(log.successors));
      add_current_successors(record.removed_members, log.successors);
    }
    log.awaited_ends = list_ends_to_await(records, log.successors);
    log.awaiting_end_index = first_index + records.size();
  }
  std::erase_if(log.awaited_ends, [this](const auto& entry) {
    const auto& [log_key, end_index] = entry;
    return end_index <= get_first_index(log_key, /*should_reload=*/false) ||
           mirror_.read_record(RecordLog(mirror_, log_key).format_key(end_index - 1));
  });
  if (!log.awaited_ends.empty()) return 0;
  check_state();  // A former primary must not delete from a store that was just promoted.
  std::uint64_t count = 0;
  for (const auto& [key, bytes] : records) {
    if (first_index + count == log.awaiting_end_index) break;
    const auto record = decode_record<DeletionRecord>(key, bytes.value());
    const std::set<std::string> kept_keys = list_unreplaced_keys(record, log.successors);
    if (!kept_keys.empty()) {  // The successors may have been deleted in favor of later ones.
      files_.read_all_logs();
      std::vector<CheckpointFile> successors = log.successors;
      if (add_current_successors(record.replaced_files, successors)) {
        log.awaited_ends = list_ends_to_await(records, successors);
        log.successors = std::move(successors);
        return count;
      }
    }
    if (!record.replaced_files.empty()) check_state();  // The hashes may have taken minutes.
    DeletionRecord copy = record;
    copy.is_finished &= record.keys.empty();  // A promotion may interrupt the removals.
    write_log_records(create_copier(), {{key, encode_record(copy)}});
    remove_deleted_files(key, record, kept_keys);
    ++count;
  }
  return count;
}

// Adds the catalog's newest checkpoints that may succeed deleted_files. Returns whether one of them was new.
bool StoreMirror::add_current_successors(std::span<const CheckpointFile> deleted_files,
                                         std::vector<CheckpointFile>& successors) {
  constexpr std::size_t kCandidateCount = 4;
  std::set<std::pair<std::string, std::string>> streams;
  std::map<GroupHistory, std::vector<CheckpointFile>> deleted_members;
  for (const CheckpointFile& file : deleted_files) {
    if (file.member) deleted_members[{file.member->group, file.member->history_id}].push_back(file);
    if (!file.member) streams.emplace(file.node_name, file.stream);
  }
  std::set<std::string> keys;
  for (const CheckpointFile& file : successors) keys.insert(file.key);
  const std::size_t known_count = keys.size();
  const auto add_push = [&](const TransferStatus& push) {
    CheckpointFile file = describe_checkpoint_file(push);
    if (keys.insert(file.key).second) successors.push_back(std::move(file));
  };
  for (const auto& [node_name, stream] : streams) {
    std::ranges::for_each(environment_.catalog.list_files({node_name, Direction::kPush, stream}, UINT64_MAX,
                                                          kCandidateCount, Catalog::Freshness::kAny),
                          add_push);
  }
  for (const auto& [history, members] : deleted_members) {
    std::size_t count = 0;
    files_.visit_group_steps(
        history, std::nullopt, [&, &files = members](const std::vector<GroupStep>& steps) {
          for (const GroupStep& step : steps) {
            Succession succession;
            for (const TransferStatus& member : step.members)
              succession.add_file(describe_checkpoint_file(member));
            if (std::ranges::none_of(
                    files, [&](const CheckpointFile& file) { return succession.has_successor(file); }))
              continue;
            std::ranges::for_each(step.members, add_push);
            ++count;
          }
          return count < kCandidateCount;
        });
  }
  return keys.size() > known_count;
}

// It reads the successors in the mirror, and repairs them from the primary.
std::set<std::string> StoreMirror::list_unreplaced_keys(const DeletionRecord& record,
                                                        std::span<const CheckpointFile> successors) {
  std::vector<CheckpointFile> files = record.replaced_files;
  if (files.empty()) return {};
  const std::set<std::string> absent_keys =
      mirror_.find_absent_objects({record.keys.begin(), record.keys.end()});
  std::erase_if(files, [&](const CheckpointFile& file) { return absent_keys.contains(file.key); });
  StoreCopier copier = create_copier();
  const auto verify_file = [&](const CheckpointFile& file) {
    try {
      copier.copy_object(describe_object(file));
      return true;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kNotFound && error.get_code() != ErrorCode::kMalformedData) throw;
      return false;
    }
  };
  return SuccessorCheck(copier, verify_file).list_unreplaced_keys(files, successors);
}

std::map<std::string, std::uint64_t> StoreMirror::list_ends_to_await(
    const UnwrittenRecords& records, std::span<const CheckpointFile> successors) {
  Catalog& catalog = environment_.catalog;
  std::set<std::string> node_names;
  for (const CheckpointFile& file : successors) node_names.insert(file.node_name);
  for (const auto& [key, bytes] : records) {
    const auto record = decode_record<DeletionRecord>(key, bytes.value());
    for (const Path file_key : record.keys) {
      if (std::distance(file_key.begin(), file_key.end()) > 1)
        node_names.insert(*std::next(file_key.begin()));
    }
    if (record.keys.size() == record.ids.size()) continue;
    for (const TransferId& id : record.ids) {
      if (const std::optional<TransferStatus> push = catalog.read_status(id))
        node_names.insert(push->node_name);
    }
  }
  std::map<std::string, std::uint64_t> ends;
  std::vector<BlockingJob> jobs;
  jobs.reserve(node_names.size());
  for (const std::string& name : node_names) {
    const std::string log_key = format_log_key(Direction::kPush, name);
    jobs.emplace_back([&, log_key, &end_index = ends[log_key]] {
      end_index = probe_log_end(primary_, log_key,
                                std::max(read_indexed_end(catalog, primary_, name),
                                         get_first_index(log_key, /*should_reload=*/false)));
    });
  }
  primary_.run_jobs(jobs);
  return ends;
}

// `bytes` is the primary's record, which the mirror has. A file that was copied back to the primary stays.
void StoreMirror::remove_deleted_files(const std::string& key, const Bytes& bytes) {
  const auto record = decode_record<DeletionRecord>(key, bytes);
  remove_deleted_files(key, record, list_unreplaced_keys(record, record.successors));
}

void StoreMirror::remove_deleted_files(const std::string& key, DeletionRecord record,
                                       const std::set<std::string>& kept_keys) {
  if (record.keys.empty()) return;
  std::set<std::string> keys(record.keys.begin(), record.keys.end());
  for (const std::string& kept_key : kept_keys) keys.erase(kept_key);
  if (record.is_finished) keys = primary_.find_absent_objects(keys);
  std::vector<BlockingJob> jobs;
  jobs.reserve(keys.size());
  for (const std::string& file_key : keys) jobs.emplace_back([&] { mirror_.remove_object(file_key); });
  mirror_.run_jobs(jobs);
  record.is_finished = true;
  mirror_.replace_record(key, encode_record(record));
}

// A full mirror cannot copy the pushes that a deletion waits for, so the deleted files precede their records.
// A policy's deletion leaves the mirror's last checkpoint even then. Returns whether it has removed a file.
bool StoreMirror::free_deleted_files() {
  const std::scoped_lock lock(freeing_mutex_);
  const std::shared_lock staging_lock(staging_mutex_);
  check_state();
  const RecordLog log = open_log(primary_, kDeletionLogKey);
  bool has_removed_file = false;
  bool are_finished = true;
  std::uint64_t index =
      probe_log_end(mirror_, kDeletionLogKey,
                    std::max(freed_end_index_, get_first_index(kDeletionLogKey, /*should_reload=*/false)));
  for (; const std::optional<Bytes> bytes = log.read_record(index); ++index) {
    const auto record = decode_record<DeletionRecord>(log.format_key(index), *bytes);
    std::set<std::string> keys = primary_.find_absent_objects({record.keys.begin(), record.keys.end()});
    are_finished &= record.is_finished || keys.size() == record.keys.size();
    for (const std::string& key : mirror_.find_absent_objects(keys)) keys.erase(key);
    std::vector<CheckpointFile> successors = record.successors;
    std::ranges::copy(record.replaced_files, std::back_inserter(successors));
    if (!keys.empty()) add_current_successors(record.replaced_files, successors);
    for (const std::string& key : list_unreplaced_keys(record, successors))
      are_finished &= keys.erase(key) == 0;
    for (const std::string& key : keys) mirror_.remove_object(key);
    has_removed_file |= !keys.empty();
    if (are_finished) freed_end_index_ = index + 1;
  }
  return has_removed_file;
}

}  // namespace obt
