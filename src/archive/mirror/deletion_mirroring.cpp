// The part of StoreMirror that follows the deletion log. A file may have been deleted in favor of a later
// one, so a deletion waits until the mirror has what the logs of its files had when it was first read.
#include "archive/files/catalog_indexer.h"
#include "archive/files/deletion_record.h"
#include "archive/mirror/store_mirror.h"

namespace obt {

// Returns how many of `records` it has copied.
std::uint64_t StoreMirror::copy_deletions(LogState& log, std::uint64_t first_index,
                                          const UnwrittenRecords& records) {
  if (first_index >= log.awaiting_end_index) {
    log.awaited_ends = list_ends_to_await(records);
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
    auto record = decode_record<DeletionRecord>(key, bytes.value());
    record.is_finished &= record.keys.empty();  // A promotion may interrupt the removals.
    write_log_records(create_copier(), {{key, encode_record(record)}});
    remove_deleted_files(key, *bytes);
    ++count;
  }
  return count;
}

std::map<std::string, std::uint64_t> StoreMirror::list_ends_to_await(const UnwrittenRecords& records) {
  Catalog& catalog = environment_.catalog;
  std::set<std::string> node_names;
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
  auto record = decode_record<DeletionRecord>(key, bytes);
  if (record.keys.empty()) return;
  std::set<std::string> keys(record.keys.begin(), record.keys.end());
  if (record.is_finished) keys = primary_.find_absent_objects(keys);
  std::vector<BlockingJob> jobs;
  jobs.reserve(keys.size());
  for (const std::string& file_key : keys) jobs.emplace_back([&] { mirror_.remove_object(file_key); });
  mirror_.run_jobs(jobs);
  record.is_finished = true;
  mirror_.replace_record(key, encode_record(record));
}

// A full mirror cannot copy the pushes that a deletion waits for, so the deleted files precede their records.
// Those pushes are not released, and keep their other copies. Returns whether it has removed a file.
bool StoreMirror::free_deleted_files() {
  const std::scoped_lock lock(freeing_mutex_);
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
    for (const std::string& key : keys) mirror_.remove_object(key);
    has_removed_file |= !keys.empty();
    if (are_finished) freed_end_index_ = index + 1;
  }
  return has_removed_file;
}

}  // namespace obt
