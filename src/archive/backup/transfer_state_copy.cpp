#include "archive/backup/transfer_state_copy.h"

#include <charconv>
#include <ranges>

#include "archive/publication/spilled_payload.h"
#include "archive/shards/shard_records.h"
#include "format/manifest/base_key.h"

namespace obt {
namespace {

constexpr const char* kPlansKey = "plans";
constexpr const char* kStoredBasesKey = "bases";
constexpr int kBaseKeyDepth = 4;  // NODE/STREAM/LABEL/file

struct StoredBase {
  std::string stream_key;
  BaseKey base;
};

std::map<std::string, StoredBase> list_stored_bases(ObjectStore& store) {
  std::map<std::string, StoredBase> bases;
  for (const std::string& key : store.list_descendants(kStoredBasesKey, kBaseKeyDepth)) {
    const Path directory = Path(key).parent_path();
    const std::optional<BaseKey> base =
        parse_base_label(directory.parent_path().filename(), directory.filename().native());
    if (base && Path(key).filename() == "file") bases[key] = {directory.parent_path(), *base};
  }
  return bases;
}

// A gateway makes a base again from its visible file, so damage matters only if that is gone.
void copy_bases(StoreCopier& copier, const ArchiveFileCopy& files) {
  const std::map<std::string, StoredBase> bases = list_stored_bases(copier.get_source());
  const auto keys = std::views::keys(bases);
  const KeyList new_keys =
      copier.omit_copied_keys({keys.begin(), keys.end()}, kStoredBasesKey, kBaseKeyDepth);
  copier.visit_in_parallel(new_keys, kObjectThreadCount, [&](const std::string& key) {
    const Sha256Digest& sha256 = bases.at(key).base.sha256;
    const std::optional<Error> error = copier.try_job([&] { copier.copy_object({key, sha256}); });
    if (error && !files.get_settled_files().contains(sha256) &&
        copier.get_source().find_absent_objects({key}).empty())
      copier.report_error(key, *error);
  });
}

void remove_obsolete_bases(StoreCopier& copier, const ArchiveFileCopy& files, CopyCursor& next_cursor) {
  const std::map<std::string, StoredBase> copies = list_stored_bases(copier.get_destination());
  const std::map<std::string, StoredBase> originals = list_stored_bases(copier.get_source());
  std::map<std::string, std::uint64_t> newest_sequences;  // By stream key.
  for (const auto& [key, original] : originals) {
    std::uint64_t& sequence = newest_sequences[original.stream_key];
    if (const auto file = files.get_settled_files().find(original.base.sha256);
        file != files.get_settled_files().end())
      next_cursor.base_file_keys.insert(*file);
    if (copies.contains(key)) sequence = std::max(sequence, original.base.sequence);
  }
  for (const auto& [key, copy] : copies) {
    if (!originals.contains(key) && (files.get_settled_files().contains(copy.base.sha256) ||
                                     copy.base.sequence < newest_sequences[copy.stream_key]))
      copier.get_destination().remove_object(key);
  }
}

// Returns the id of the chunk's push, if that is decided.
std::optional<TransferId> find_decided_id(const LogContents& logs, const std::string& key) {
  const std::optional<SpillChunk> chunk = parse_chunk_name(Path(key).filename());
  if (!chunk || !logs.decided_ids.contains(chunk->descriptor.id)) return std::nullopt;
  return chunk->descriptor.id;
}

KeyList list_uncopied_children(const StoreCopier& copier, const char* parent_key) {
  return copier.omit_copied_keys(copier.get_source().list_descendants(parent_key, 1), parent_key);
}

void copy_listed_records(StoreCopier& copier, const KeyList& keys) {
  copier.visit_in_parallel(keys, kRecordThreadCount, [&](const std::string& key) {
    copier.run_job(key, [&] { copier.copy_record(key); });
  });
}

void copy_expendable_children(StoreCopier& copier, const char* parent_key,
                              const std::optional<Bytes>& substitute) {
  copier.visit_in_parallel(list_uncopied_children(copier, parent_key), kRecordThreadCount,
                           [&](const std::string& key) {
                             copier.run_job(key, [&] { copier.copy_expendable_record(key, substitute); });
                           });
}

}  // namespace

void remove_superseded_plans(StoreCopier& copier) {
  ObjectStore& destination = copier.get_destination();
  std::map<std::uint64_t, std::string> keys;  // By version.
  for (const std::string& name : destination.list_children(kPlansKey)) {
    std::uint64_t version = 0;
    std::from_chars(name.data(), name.data() + name.size(), version);
    if (std::to_string(version) == name) keys[version] = fmt::format("{}/{}", kPlansKey, name);
  }
  if (keys.size() <= 1 || !copier.read_intact_record(destination, keys.rbegin()->second)) return;
  keys.erase(keys.rbegin()->first);
  for (const std::string& key : std::views::values(keys)) destination.remove_record(key);
}

void copy_restore_references(StoreCopier& copier) {
  copy_expendable_children(copier, "restores", std::nullopt);  // Gateways discard a damaged reference.
}

void copy_fleet_state(StoreCopier& copier) {
  for (const char* parent_key : {kPlansKey, kShardListsKey})
    copy_listed_records(copier, list_uncopied_children(copier, parent_key));
  copy_restore_references(copier);
  copy_expendable_children(copier, "decommissioned", wrap_record({}));  // Gateways read only the keys.
}

void copy_transfer_state(StoreCopier& copier, const LogContents& logs, const ArchiveFileCopy& files,
                         CopyCursor& next_cursor) {
  copy_fleet_state(copier);
  if (copier.get_options().is_mirror) return;
  copy_bases(copier, files);
  KeyList keys = copier.get_source().list_descendants(kSpillKey, 2);
  std::set<TransferId> spilled_ids;
  std::erase_if(keys, [&](const std::string& key) {
    const std::optional<TransferId> id = find_decided_id(logs, key);
    if (id) spilled_ids.insert(*id);
    return id.has_value();
  });
  next_cursor.spilled_ids.assign(spilled_ids.begin(), spilled_ids.end());
  copy_listed_records(copier, copier.omit_copied_keys(std::move(keys), kSpillKey, 2));
}

bool remove_collected_bases(StoreCopier& copier, const std::set<Sha256Digest>& digests) {
  std::set<std::string> keys;
  for (const auto& [key, copy] : list_stored_bases(copier.get_destination())) {
    if (digests.contains(copy.base.sha256)) keys.insert(key);
  }
  const std::set<std::string> collected_keys = copier.get_source().find_absent_objects(keys);
  for (const std::string& key : collected_keys) copier.get_destination().remove_object(key);
  return !collected_keys.empty();
}

void remove_damaged_records(ObjectStore& store) {
  std::vector<BlockingJob> jobs;
  for (const char* parent_key : {kPlansKey, kShardDeletionsKey}) {
    for (const std::string& key : store.list_descendants(parent_key, 1)) {
      jobs.emplace_back([&store, key] {
        const std::optional<Bytes> record = store.read_record(key);
        try {
          if (record) unwrap_record(key, *record);
        } catch (const Error& error) {
          log_damaged_record(store.format_location(key), error);
          if (store.read_record(key) == record) store.remove_record(key);  // The response was not at fault.
        }
      });
    }
  }
  store.run_jobs(jobs);
}

// Gateways remove the restore references of finished pulls, also in a restored store.
void remove_obsolete_state(StoreCopier& copier, const LogContents& logs, const ArchiveFileCopy& files,
                           CopyCursor& next_cursor) {
  remove_obsolete_bases(copier, files, next_cursor);
  remove_superseded_plans(copier);
  copier.visit_in_parallel(copier.get_destination().list_descendants(kSpillKey, 2), kRecordThreadCount,
                           [&](const std::string& key) {
                             if (find_decided_id(logs, key)) copier.get_destination().remove_record(key);
                           });
}

}  // namespace obt
