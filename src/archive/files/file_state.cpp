#include "archive/files/file_state.h"

#include <spdlog/spdlog.h>

#include "archive/files/catalog_indexer.h"
#include "archive/publication/publication_log.h"
#include "archive/status/status_text.h"
#include "format/manifest/base_file.h"

namespace obt {
namespace {

// It reads one byte, and so shows cheaply that a copy is still under way or was interrupted.
StoredFileState probe_object_length(ObjectStore& store, const TransferStatus& file) {
  using enum FileCondition;
  StoredFileState absence{file, kAbsent, "the store lacks that file"};
  const std::uint64_t size_bytes = file.content->size_bytes;
  try {
    std::array<std::uint8_t, 1> byte{};
    if (size_bytes > 0) store.open_range_reader(describe_object(file))(size_bytes - 1, byte);
    if (size_bytes == 0 && !store.find_absent_objects({format_file_key(file)}).empty()) return absence;
    return {file, kPresent};
  } catch (const Error& error) {
    const ErrorCode code = error.get_code();
    if (code == ErrorCode::kNotFound) return absence;
    if (code == ErrorCode::kMalformedData || code == ErrorCode::kInvalidArgument)
      return {file, kDamaged, fmt::format("it has fewer than {} bytes", size_bytes)};
    return {file, code == ErrorCode::kUnavailable ? kUnavailable : kUnreadable, error.what()};
  }
}

bool may_be_complete(ObjectStore& store, const TransferStatus& file) {
  const StoredFileState state = probe_object_length(store, file);
  if (state.condition == FileCondition::kUnavailable) throw Error(ErrorCode::kUnavailable, "{}", state.cause);
  // An unreadable object, as in an archived storage class, may be complete.
  return state.condition == FileCondition::kPresent || state.condition == FileCondition::kUnreadable;
}

// During an unnoticed restore, another push can have got the same sequence number and name.
bool is_path_shared(const Catalog& catalog, const TransferStatus& file) {
  if (file.sequence == 0) return false;
  const CatalogPage page = catalog.list_statuses({.node_name = file.node_name,
                                                  .direction = file.direction,
                                                  .stream = file.stream,
                                                  .sequence = file.sequence});
  return std::ranges::any_of(page.statuses, [&](const TransferStatus& other) {
    return other.id != file.id && matches_node_spelling(other, file.node_name);
  });
}

StoredFileState inspect_object(ObjectStore& store, const TransferStatus& file, bool is_shared) {
  StoredFileState state = probe_object_length(store, file);
  if (state.condition == FileCondition::kPresent && is_shared && !confirm_returned_file(store, file))
    return {file, FileCondition::kDamaged, "that path has the file of another push"};
  return state;
}

// Throws kUnavailable unless the store still has the last record that this process has read of the log.
// update_catalog() reads the later ones. Releases and deletions must work on a full disk, and a matching
// receipt already proves that no later record of the epoch reuses a known path.
void read_log_to_end(ObjectStore& store, const std::string& log_key,
                     const std::function<void()>& update_catalog) {
  const LogRegistry* registry = store.find_log_registry();
  if (registry == nullptr) return;
  if (const std::optional<Receipt> receipt = registry->find_receipt(log_key))
    open_log(store, log_key).check_position(receipt->position);
  try {
    update_catalog();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kStorageExhausted) throw;
  }
}

}  // namespace

ObjectDescriptor describe_object(const TransferStatus& file) {
  return {format_file_key(file), file.content->sha256, file.content->is_directory};
}

bool confirm_returned_file(ObjectStore& store, const TransferStatus& file) {
  const ObjectDescriptor descriptor = describe_object(file);
  try {
    if (!may_be_complete(store, file)) return false;
    if (store.is_remote()) return has_object(store, descriptor);
    // With nothing staged, this hashes the object and syncs it.
    return store.expose_object({descriptor, store.create_staging_name()}, StagingOrigin::kUnknown);
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kUnavailable) throw;
    spdlog::warn("event=returned_file_unreadable path={} cause={}", file.path, error.what());
    return false;
  }
}

std::vector<StoredFileState> PublishedFiles::read_file_states(std::span<const TransferStatus> pushes) const {
  std::set<std::string> node_names;
  for (const TransferStatus& push : pushes) node_names.insert(push.node_name);
  for (const std::string& name : node_names)
    read_log_to_end(*store_, format_log_key(Direction::kPush, name),
                    [&] { index_new_records(catalog_, *store_, name); });

  std::vector<StoredFileState> states;
  states.reserve(pushes.size());
  std::vector<BlockingJob> jobs;
  for (const TransferStatus& push : pushes) {
    StoredFileState& state = states.emplace_back(StoredFileState{push});
    if (push.is_missing) {
      state.condition = FileCondition::kLost;
    } else if ((push.state == TransferState::kVisible || push.state == TransferState::kRecovered) &&
               !is_supply_stream(push.stream)) {
      jobs.emplace_back([&, is_shared = is_path_shared(catalog_, push)] {
        state = inspect_object(*store_, push, is_shared);
      });
    }
  }
  store_->run_jobs(jobs);

  // A deletion is recorded before its removal, so this order never takes a deleted file for an absent one.
  read_log_to_end(*store_, kDeletionLogKey, [this] { apply_new_deletions(); });
  for (StoredFileState& state : states) {
    if (catalog_.read_status(state.push.id).value_or(state.push).is_deleted)
      state.condition = FileCondition::kDeleted;
  }
  return states;
}

void PublishedFiles::mark_incomplete_files(std::span<TransferStatus> files) const {
  std::multiset<std::string> keys;
  for (const TransferStatus& file : files) keys.insert(format_file_key(file));
  mark_absent_files(files);
  std::vector<BlockingJob> jobs;
  for (TransferStatus& file : files) {
    if (file.is_deleted) continue;
    const bool is_shared = keys.count(format_file_key(file)) > 1 || is_path_shared(catalog_, file);
    jobs.emplace_back([&, is_shared] {
      file.is_deleted = !(is_shared ? confirm_returned_file : may_be_complete)(*store_, file);
    });
  }
  store_->run_jobs(jobs);
}

}  // namespace obt
