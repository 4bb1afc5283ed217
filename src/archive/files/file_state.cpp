#include "archive/files/file_state.h"

#include <spdlog/spdlog.h>

#include "archive/files/catalog_indexer.h"
#include "archive/publication/publication_log.h"
#include "archive/status/status_text.h"
#include "base/core/block_io.h"
#include "format/manifest/base_file.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumHashResultCount = 100'000;

StoredFileState describe_failed_read(const TransferStatus& file, const Error& error) {
  using enum FileCondition;
  if (error.get_code() == ErrorCode::kNotFound) return {file, kAbsent, "the store lacks that file"};
  return {file, error.get_code() == ErrorCode::kUnavailable ? kUnavailable : kUnreadable, error.what()};
}

// An intact object is durable on return.
bool hash_and_sync_object(ObjectStore& store, const ObjectDescriptor& descriptor) {
  if (store.is_remote()) return has_object(store, descriptor);
  // With nothing staged, this hashes the object and syncs it.
  return store.expose_object({descriptor, store.create_staging_name()}, StagingOrigin::kUnknown);
}

// It reads one byte, and so shows cheaply that a copy is still under way or was interrupted.
StoredFileState probe_object_length(ObjectStore& store, const TransferStatus& file) {
  const std::uint64_t size_bytes = file.content->size_bytes;
  try {
    std::array<std::uint8_t, 1> byte{};
    if (size_bytes > 0) store.open_range_reader(describe_object(file))(size_bytes - 1, byte);
    if (size_bytes == 0) store.read_fingerprint(describe_object(file));
    return {file, FileCondition::kPresent};
  } catch (const UnreadableDataError& error) {
    return describe_failed_read(file, error);
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kMalformedData || error.get_code() == ErrorCode::kInvalidArgument)
      return {file, FileCondition::kDamaged, fmt::format("it has fewer than {} bytes", size_bytes)};
    return describe_failed_read(file, error);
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
  try {
    return may_be_complete(store, file) && hash_and_sync_object(store, describe_object(file));
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kUnavailable) throw;
    spdlog::warn("event=returned_file_unreadable path={} cause={}", file.path, error.what());
    return false;
  }
}

StoredFileState ObjectInspector::inspect_object(const TransferStatus& file, HashPolicy policy) {
  StoredFileState state = probe_object_length(store_, file);
  if (state.condition != FileCondition::kPresent) return state;
  try {
    state.condition = compare_content(file, policy);
  } catch (const Error& error) {
    return describe_failed_read(file, error);
  }
  if (state.condition == FileCondition::kDamaged)
    state.cause = fmt::format("it does not have sha256={}", format_hex(file.content->sha256));
  return state;
}

FileCondition ObjectInspector::compare_content(const TransferStatus& file, HashPolicy policy) {
  using enum FileCondition;
  const ObjectDescriptor descriptor = describe_object(file);
  const ObjectFingerprint fingerprint = store_.read_fingerprint(descriptor);
  if (fingerprint.has_uploaded_sha256 || fingerprint.value == file.fingerprint) return kPresent;
  std::unique_lock lock(mutex_);
  if (const auto result = hash_results_.find(file.id);
      result != hash_results_.end() && result->second.fingerprint == fingerprint.value)
    return result->second.is_intact ? kPresent : kDamaged;
  lock.unlock();
  if (policy == HashPolicy::kNeverHash) return kUnverified;
  const bool is_intact = hash_and_sync_object(store_, descriptor);
  if (store_.read_fingerprint(descriptor).value != fingerprint.value)
    throw Error(ErrorCode::kIo, "it was written during its verification");
  lock.lock();
  if (hash_results_.size() >= kMaximumHashResultCount) hash_results_.erase(hash_results_.begin());
  hash_results_[file.id] = {fingerprint.value, is_intact};
  return is_intact ? kPresent : kDamaged;
}

void PublishedFiles::read_push_logs(std::span<const TransferStatus> pushes) const {
  std::set<std::string> node_names;
  for (const TransferStatus& push : pushes) node_names.insert(push.node_name);
  for (const std::string& name : node_names)
    read_log_to_end(*store_, format_log_key(Direction::kPush, name),
                    [&] { index_new_records(catalog_, *store_, name); });
}

void PublishedFiles::read_deletion_log() const {
  read_log_to_end(*store_, kDeletionLogKey, [this] { apply_new_deletions(); });
}

std::vector<StoredFileState> PublishedFiles::inspect_objects(std::span<const TransferStatus> pushes,
                                                             HashPolicy policy) const {
  std::vector<StoredFileState> states;
  states.reserve(pushes.size());
  std::vector<BlockingJob> jobs;
  for (const TransferStatus& push : pushes) {
    StoredFileState& state = states.emplace_back(StoredFileState{push});
    if (push.is_missing) {
      state.condition = FileCondition::kLost;
    } else if ((push.state == TransferState::kVisible || push.state == TransferState::kRecovered) &&
               !is_supply_stream(push.stream)) {
      jobs.emplace_back([&] { state = inspector_->inspect_object(push, policy); });
    }
  }
  store_->run_jobs(jobs);
  return states;
}

std::vector<StoredFileState> PublishedFiles::read_file_states(std::span<const TransferStatus> pushes,
                                                              HashPolicy policy) const {
  read_push_logs(pushes);
  std::vector<StoredFileState> states = inspect_objects(pushes, policy);
  // A deletion is recorded before its removal, so this order never takes a deleted file for an absent one.
  read_deletion_log();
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
