#include "archive/object_store/guarded_store.h"

#include "archive/object_store/record_log.h"
#include "archive/object_store/store_reserve.h"

namespace obt {
namespace {

// A gateway needs these logs to catch up and to delete. The records of puts and pulls are new work.
bool may_use_reserve(const std::string& key) {
  const Path root = *Path(key).begin();
  return root == kPublicationLogsKey || root == kDeletionLogKey || root == kFleetLogsKey ||
         root == kLogNodesKey;
}

// Counts each part of an upload as a success, so that a store which takes only parts is not taken for dead.
class CountedUploadWriter final : public ObjectWriter {
 public:
  CountedUploadWriter(std::unique_ptr<ObjectWriter> writer, std::atomic<std::uint64_t>& success_count)
      : writer_(std::move(writer)), success_count_(success_count) {}

  void write_part(std::size_t part_index, std::uint64_t offset, ByteView bytes) override {
    writer_->write_part(part_index, offset, bytes);
    ++success_count_;
  }
  bool needs_ordered_parts() const override { return writer_->needs_ordered_parts(); }
  bool link_file(FileSystem& file_system, const Path& path) override {
    return writer_->link_file(file_system, path);
  }
  void set_final_size(std::uint64_t size_bytes) override { writer_->set_final_size(size_bytes); }
  Bytes save_state() override { return writer_->save_state(); }
  bool resume_staging(const std::string& staging_name, ByteView state) override {
    return writer_->resume_staging(staging_name, state);
  }
  StagedObject finish_object() override { return writer_->finish_object(); }

 private:
  const std::unique_ptr<ObjectWriter> writer_;
  std::atomic<std::uint64_t>& success_count_;
};

}  // namespace

void GuardedStore::refuse_access(StoreAccess access, std::string cause) {
  const std::scoped_lock lock(mutex_);
  refused_access_ = access;
  refusal_cause_ = std::move(cause);
}

void GuardedStore::set_write_check(std::function<bool()> is_same_store) {
  const std::scoped_lock lock(mutex_);
  is_same_store_ = std::move(is_same_store);
}

template <typename Operation>
auto GuardedStore::run_operation(const Operation& operation, StoreAccess access) {
  std::unique_lock lock(mutex_);
  if (!refusal_cause_.empty() && (refused_access_ == StoreAccess::kAny || refused_access_ == access))
    throw Error(ErrorCode::kUnavailable, "{}", refusal_cause_);
  lock.unlock();
  try {
    if constexpr (std::is_void_v<decltype(operation())>) {
      operation();
      ++success_count_;
    } else {
      auto result = operation();
      ++success_count_;
      return result;
    }
  } catch (const Error& error) {
    if (access == StoreAccess::kWrite && error.get_code() != ErrorCode::kAlreadyExists) ++failed_write_count_;
    throw;
  }
}

void GuardedStore::check_identity() {
  std::unique_lock lock(mutex_);
  const std::function<bool()> is_same_store = is_same_store_;
  lock.unlock();
  if (is_same_store()) return;
  const std::string cause = "the store was unmounted, emptied or replaced";
  refuse_access(StoreAccess::kAny, cause);
  throw Error(ErrorCode::kUnavailable, "{}", cause);
}

// An unmounted or unreachable directory gives the same results as one that has lost the data.
void GuardedStore::confirm_absence() {
  if (is_remote()) return;
  try {
    check_identity();
  } catch (const Error& error) {
    throw Error(ErrorCode::kUnavailable, "{}", error.what());
  }
}

template <typename Operation>
auto GuardedStore::run_read(const Operation& operation) {
  return run_operation([&] {
    try {
      return operation();
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kNotFound || error.get_code() == ErrorCode::kIo) confirm_absence();
      throw;
    }
  });
}

// ArchiveMonitor refills the reserve after a failed write, so each attempt counts as one.
void GuardedStore::run_reserved_write(const BlockingJob& write) {
  bool is_repeated = false;
  write_using_reserve(*store_, [&] {
    if (std::exchange(is_repeated, true)) {
      is_reserve_incomplete_ = true;
      ++failed_write_count_;
    }
    write();
  });
}

void GuardedStore::refill_reserve() {
  fill_store_reserve(*store_);
  is_reserve_incomplete_ = false;
}

// Small objects would otherwise take the space that the reserve has released, and need further records.
void GuardedStore::check_staging_is_allowed(const ObjectDescriptor& descriptor) {
  if (!is_remote()) check_identity();
  if (is_reserve_incomplete_) {
    throw Error(ErrorCode::kStorageExhausted, "cannot stage {}: No space left beside the store's reserve",
                format_location(descriptor.key));
  }
}

// In a remote store the check is concurrent, so it costs no round trip.
void GuardedStore::write_record(const BlockingJob& write, bool uses_reserve) {
  const BlockingJob checked_write = [&] {
    store_->run_jobs(std::to_array<BlockingJob>({[this] { check_identity(); }, write}));
  };
  run_operation([&] { uses_reserve ? run_reserved_write(checked_write) : checked_write(); },
                StoreAccess::kWrite);
}

bool GuardedStore::create_record(const std::string& key, ByteView bytes) {
  bool is_created = false;
  write_record([&] { is_created = store_->create_record(key, bytes); }, may_use_reserve(key));
  return is_created;
}

bool GuardedStore::create_records(const std::vector<std::pair<std::string, Bytes>>& records) {
  bool is_created = false;
  write_record([&] { is_created = store_->create_records(records); }, /*uses_reserve=*/false);
  return is_created;
}

void GuardedStore::replace_record(const std::string& key, ByteView bytes) {
  write_record([&] { store_->replace_record(key, bytes); }, may_use_reserve(key));
}

std::optional<Bytes> GuardedStore::read_record(const std::string& key) {
  return run_read([&] {
    std::optional<Bytes> record = store_->read_record(key);
    if (!record) confirm_absence();
    return record;
  });
}

void GuardedStore::sync_records(const std::string& key) {
  run_read([&] { store_->sync_records(key); });
}

void GuardedStore::remove_record(const std::string& key) {
  run_operation([&] { store_->remove_record(key); }, StoreAccess::kWrite);
}

std::vector<std::string> GuardedStore::run_listing(
    const std::function<std::vector<std::string>()>& list_names) {
  return run_read([&] {
    std::vector<std::string> names = list_names();
    if (names.empty()) confirm_absence();
    return names;
  });
}

std::vector<std::string> GuardedStore::list_children(const std::string& key) {
  return run_listing([&] { return store_->list_children(key); });
}

std::vector<std::string> GuardedStore::list_prefixed_children(const std::string& key,
                                                              const std::string& name_prefix) {
  return run_listing([&] { return store_->list_prefixed_children(key, name_prefix); });
}

std::vector<std::string> GuardedStore::list_later_children(const std::string& key,
                                                           const std::string& start_name) {
  return run_listing([&] { return store_->list_later_children(key, start_name); });
}

// A directory is listed level by level, so that each empty result is confirmed.
std::vector<std::string> GuardedStore::list_descendants(const std::string& key, int depth) {
  if (!is_remote() || depth <= 1) return ObjectStore::list_descendants(key, depth);
  return run_listing([&] { return store_->list_descendants(key, depth); });
}

std::unique_ptr<ObjectWriter> GuardedStore::begin_object(const std::string& staging_name,
                                                         const ObjectDescriptor& descriptor) {
  return run_operation(
      [&] {
        check_staging_is_allowed(descriptor);
        std::unique_ptr<ObjectWriter> writer = store_->begin_object(staging_name, descriptor);
        if (is_remote()) writer = std::make_unique<CountedUploadWriter>(std::move(writer), success_count_);
        return writer;
      },
      StoreAccess::kWrite);
}

void GuardedStore::check_key_is_usable(const ObjectDescriptor& descriptor) {
  run_operation([&] { store_->check_key_is_usable(descriptor); }, StoreAccess::kWrite);
}

StagedObject GuardedStore::stage_copy(const std::string& staging_name, const ObjectDescriptor& descriptor,
                                      const StagedObject& source, std::uint64_t size_bytes) {
  return run_operation(
      [&] {
        check_staging_is_allowed(descriptor);
        return store_->stage_copy(staging_name, descriptor, source, size_bytes);
      },
      StoreAccess::kWrite);
}

RangeReader GuardedStore::open_range_reader(const ObjectDescriptor& descriptor) {
  return [this, reader = store_->open_range_reader(descriptor)](std::uint64_t offset, MutableByteView bytes) {
    run_read([&] { reader(offset, bytes); });
  };
}

bool GuardedStore::expose_object(const StagedObject& object, StagingOrigin origin) {
  DeferredSyncs syncs;
  const bool is_exposed = expose_in_batch(object, origin, syncs);
  run_syncs(syncs);
  return is_exposed;
}

void GuardedStore::run_syncs(const DeferredSyncs& syncs) {
  if (!syncs.directories.empty()) run_operation([&] { store_->run_syncs(syncs); }, StoreAccess::kWrite);
}

bool GuardedStore::expose_in_batch(const StagedObject& object, StagingOrigin origin, DeferredSyncs& syncs) {
  bool is_exposed = false;
  const BlockingJob expose = [&] { is_exposed = store_->expose_in_batch(object, origin, syncs); };
  // The batch of a published file cannot end before its directory entry exists.
  run_operation([&] { is_published_key(object.descriptor.key) ? run_reserved_write(expose) : expose(); },
                StoreAccess::kWrite);
  return is_exposed;
}

void GuardedStore::discard_staging(const std::string& staging_name) {
  run_operation([&] { store_->discard_staging(staging_name); }, StoreAccess::kWrite);
}

void GuardedStore::read_object(const ObjectDescriptor& descriptor, const ByteSink& sink) {
  run_read([&] { store_->read_object(descriptor, sink); });
}

void GuardedStore::read_object_range(const ObjectDescriptor& descriptor, Range range, const ByteSink& sink) {
  run_read([&] { store_->read_object_range(descriptor, range, sink); });
}

void GuardedStore::read_range(const std::string& key, std::uint64_t offset, MutableByteView bytes) {
  run_read([&] { store_->read_range(key, offset, bytes); });
}

ObjectFingerprint GuardedStore::read_fingerprint(const ObjectDescriptor& descriptor) {
  return run_read([&] { return store_->read_fingerprint(descriptor); });
}

void GuardedStore::remove_object(const std::string& key) {
  run_operation([&] { store_->remove_object(key); }, StoreAccess::kWrite);
}

void GuardedStore::unshare_object(const std::string& key) {
  run_operation([&] { store_->unshare_object(key); }, StoreAccess::kWrite);
}

std::set<std::string> GuardedStore::find_absent_objects(const std::set<std::string>& keys) {
  return run_read([&] {
    std::set<std::string> absent_keys = store_->find_absent_objects(keys);
    if (!absent_keys.empty()) confirm_absence();
    return absent_keys;
  });
}

}  // namespace obt
