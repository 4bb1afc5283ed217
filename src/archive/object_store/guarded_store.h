// An ObjectStore that refuses access while the store behind it is not known to be the right one. It also
// decides which writes may use the reserve of store_reserve.h.
#pragma once

#include <mutex>

#include "archive/object_store/log_registry.h"
#include "archive/object_store/object_store.h"

namespace obt {

enum class StoreAccess { kAny, kWrite };

class GuardedStore : public ObjectStore {
 public:
  explicit GuardedStore(std::unique_ptr<ObjectStore> store) : ObjectStore(*store), store_(std::move(store)) {}

  ObjectStore& get_unguarded_store() { return *store_; }
  void refuse_access(StoreAccess access, std::string cause);  // Those methods then throw kUnavailable.
  void allow_access() { refuse_access(StoreAccess::kAny, ""); }
  // A store may be unmounted or emptied at any time, so each write of a record calls is_same_store(). If that
  // returns false, the write throws and all access is refused.
  void set_write_check(std::function<bool()> is_same_store);
  std::uint64_t get_success_count() const { return success_count_; }
  std::uint64_t get_failed_write_count() const { return failed_write_count_; }
  void refill_reserve();  // No object is staged after a use of the reserve until this has succeeded.

  bool create_record(const std::string& key, ByteView bytes) override;
  bool create_records(const std::vector<std::pair<std::string, Bytes>>& records) override;
  void replace_record(const std::string& key, ByteView bytes) override;
  std::optional<Bytes> read_record(const std::string& key) override;
  void sync_records(const std::string& key) override;
  void remove_record(const std::string& key) override;
  std::vector<std::string> list_children(const std::string& key) override;
  std::vector<std::string> list_prefixed_children(const std::string& key,
                                                  const std::string& name_prefix) override;
  std::vector<std::string> list_later_children(const std::string& key,
                                               const std::string& start_name) override;
  std::vector<std::string> list_descendants(const std::string& key, int depth) override;
  std::unique_ptr<ObjectWriter> begin_object(const std::string& staging_name,
                                             const ObjectDescriptor& descriptor) override;
  void check_key_is_usable(const ObjectDescriptor& descriptor) override;
  StagedObject stage_copy(const std::string& staging_name, const ObjectDescriptor& descriptor,
                          const StagedObject& source, std::uint64_t size_bytes) override;
  RangeReader open_range_reader(const ObjectDescriptor& descriptor) override;
  bool expose_object(const StagedObject& object, StagingOrigin origin) override;
  bool expose_in_batch(const StagedObject& object, StagingOrigin origin, DeferredSyncs& syncs) override;
  void run_syncs(const DeferredSyncs& syncs) override;
  void discard_staging(const std::string& staging_name) override;
  void read_object(const ObjectDescriptor& descriptor, const ByteSink& sink) override;
  void read_object_range(const ObjectDescriptor& descriptor, Range range, const ByteSink& sink) override;
  void read_range(const std::string& key, std::uint64_t offset, MutableByteView bytes) override;
  ObjectFingerprint read_fingerprint(const ObjectDescriptor& descriptor) override;
  void remove_object(const std::string& key) override;
  void check_body_verification(const std::string& key) override { store_->check_body_verification(key); }
  void unshare_object(const std::string& key) override;
  std::set<std::string> find_absent_objects(const std::set<std::string>& keys) override;
  void run_jobs(std::span<const BlockingJob> jobs) override { store_->run_jobs(jobs); }
  std::string format_location(const std::string& key) const override { return store_->format_location(key); }
  bool is_remote() const override { return store_->is_remote(); }
  LogRegistry* find_log_registry() override { return &log_registry_; }

 private:
  template <typename Operation>
  auto run_operation(const Operation& operation, StoreAccess access = StoreAccess::kAny);
  void check_identity();
  template <typename Operation>
  auto run_read(const Operation& operation);
  std::vector<std::string> run_listing(const std::function<std::vector<std::string>()>& list_names);
  void confirm_absence();  // Throws kUnavailable unless the store is still there.
  void check_staging_is_allowed(const ObjectDescriptor& descriptor);
  void run_reserved_write(const BlockingJob& write);
  void write_record(const BlockingJob& write, bool uses_reserve);

  const std::unique_ptr<ObjectStore> store_;
  LogRegistry log_registry_;
  std::mutex mutex_;
  StoreAccess refused_access_ = StoreAccess::kAny;
  std::string refusal_cause_;  // Empty while access is allowed.
  std::function<bool()> is_same_store_ = [] { return true; };
  std::atomic<std::uint64_t> success_count_ = 0;
  std::atomic<std::uint64_t> failed_write_count_ = 0;
  std::atomic<bool> is_reserve_incomplete_ = false;
};

}  // namespace obt
