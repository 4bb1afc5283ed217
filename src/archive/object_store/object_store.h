// The operations that publication and shards need from a store, with a directory or S3 behind them.
#pragma once

#include <atomic>
#include <set>

#include "base/core/random.h"
#include "format/content/bulk_file.h"
#include "format/content/payload/block_format.h"
#include "format/manifest/fragment.h"

namespace obt {

class LogRegistry;

// A key is path components joined by '/'. An object is alone in the directory above its name.
struct ObjectDescriptor {
  std::string key;
  Sha256Digest sha256{};      // Zero if the key is unique and the content is not known in advance.
  bool is_directory = false;  // The bytes are a tar archive, which a directory store unpacks.

  bool operator==(const ObjectDescriptor&) const = default;
  OBT_FIELDS(key, sha256, is_directory)
};

// An object that is complete and durable but not visible. Any gateway can expose it.
struct StagedObject {
  ObjectDescriptor descriptor;
  std::string staging_name;
  Bytes receipt;  // Specific to the back end.

  OBT_FIELDS(descriptor, staging_name, receipt)
};

// What an object's metadata says about its bytes. See journal/file-state.md.
struct ObjectFingerprint {
  std::uint64_t value = 0;           // It changes when a program writes the object.
  bool has_uploaded_sha256 = false;  // The object is an upload of ours with the descriptor's SHA-256.
};

// S3's limits on a multipart upload are 5 MiB for all parts but the last, and 10,000 parts.
inline constexpr std::uint64_t kMinimumPartBytes = 8 * kMebibyte;
inline constexpr std::uint64_t kMaximumPartCount = 10'000;

// The syncs that several operations of a directory store leave to one call of ObjectStore::run_syncs().
struct DeferredSyncs {
  std::vector<Path> files;
  std::vector<Path> directories;
};

class PartWriter {
 public:
  virtual ~PartWriter() = default;
  // Thread-safe, in any order. In a remote store, all parts but the last have at least 5 MiB.
  virtual void write_part(std::size_t part_index, std::uint64_t offset, ByteView bytes) = 0;
  // Call it after set_final_size(). If true, a part stays in memory until its predecessor is written.
  virtual bool needs_ordered_parts() const { return false; }
  // A thread-safe hint: the ranges of a tar archive that are the contents of large files.
  virtual void add_tar_members(const IntervalSet& /*members*/) {}
};

class ObjectWriter : public PartWriter {
 public:
  // Makes the file the object's bytes without a copy, instead of any parts. Returns false if it cannot.
  virtual bool link_file(FileSystem& file_system, const Path& path) = 0;
  virtual void set_final_size(std::uint64_t /*size_bytes*/) {}  // Optional. Call it before the first part.
  virtual std::uint64_t measure_free_bytes() { return UINT64_MAX; }
  // Thread-safe. Makes the written parts durable, and returns the state for resume_staging().
  virtual Bytes save_state() = 0;
  // Call it first. Takes over the parts of an earlier process's writer. Returns false if they are discarded.
  virtual bool resume_staging(const std::string& staging_name, ByteView state) = 0;
  // Call it after resume_staging(). Its jobs check those parts. Run them, beside any writes, before
  // unpacking.
  virtual std::vector<BlockingJob> take_resumption_jobs() { return {}; }
  // Call it after the last part, and run its jobs before finish_object(). Throws kInvalidArgument for a tar
  // archive that cannot be unpacked.
  virtual std::vector<BlockingJob> begin_unpacking() { return {}; }
  // Optional, for a file, after the last part. Run the syncs before finish_object(), which then omits them.
  virtual void defer_syncs(DeferredSyncs& /*syncs*/) {}
  // Throws kUnavailable if the linked file was written after link_file().
  virtual StagedObject finish_object() = 0;
};

// Who staged and verified the object that is to be exposed.
enum class StagingOrigin { kThisProcess, kUnknown };

// Methods block, are thread-safe and throw Error. A method that throws may have taken effect.
class ObjectStore {
 public:
  ObjectStore(const std::string& owner_name, RandomSource& random);
  virtual ~ObjectStore() = default;

  // Records are small and appear atomically. A write is durable on return.
  virtual bool create_record(const std::string& key, ByteView bytes) = 0;  // False if the key exists.
  virtual void replace_record(const std::string& key, ByteView bytes) = 0;
  virtual std::optional<Bytes> read_record(const std::string& key) = 0;
  // Makes the records that are children of `key` durable, in case their writers were interrupted.
  virtual void sync_records(const std::string& key) = 0;
  virtual void remove_record(const std::string& key) = 0;
  virtual std::vector<std::string> list_children(const std::string& key) = 0;  // Sorted last components.
  virtual std::vector<std::string> list_prefixed_children(const std::string& key,
                                                          const std::string& name_prefix);
  // The children whose names sort after start_name.
  virtual std::vector<std::string> list_later_children(const std::string& key, const std::string& start_name);
  // The keys that are `depth` levels below `key`.
  virtual std::vector<std::string> list_descendants(const std::string& key, int depth);
  // Calls create_record() for each key and value in order, and returns the last result.
  virtual bool create_records(const std::vector<std::pair<std::string, Bytes>>& records);

  // Throws kAlreadyExists if other content is known to occupy the key.
  virtual void check_key_is_usable(const ObjectDescriptor& descriptor) = 0;
  // Includes that check. In a directory store, the staging name of a plain file may be GROUP/INDEX. The files
  // of a group take fewer inodes. Discard GROUP after all of them.
  virtual std::unique_ptr<ObjectWriter> begin_object(const std::string& staging_name,
                                                     const ObjectDescriptor& descriptor) = 0;
  // Stages the bytes of the exposed `source`, if possible without sending them again. Includes that check.
  virtual StagedObject stage_copy(const std::string& staging_name, const ObjectDescriptor& descriptor,
                                  const StagedObject& source, std::uint64_t size_bytes);
  // Returns true once the object is visible and durable, whichever caller exposed it. Returns false if it is
  // not visible and no caller can expose `object` any more. It never replaces an object.
  virtual bool expose_object(const StagedObject& object, StagingOrigin origin) = 0;
  // The same, but the syncs must run before the exposure is recorded, or its staging discarded.
  virtual bool expose_in_batch(const StagedObject& object, StagingOrigin origin, DeferredSyncs& /*syncs*/) {
    return expose_object(object, origin);
  }
  virtual void run_syncs(const DeferredSyncs& /*syncs*/) {}
  // Atomic with respect to expose_object(), and harmless after it.
  virtual void discard_staging(const std::string& staging_name) = 0;

  // These throw kNotFound for a missing key. read_range() throws kMalformedData if the object is too short.
  virtual void read_object(const ObjectDescriptor& descriptor, const ByteSink& sink) = 0;
  virtual void read_object_range(const ObjectDescriptor& descriptor, Range range, const ByteSink& sink) = 0;
  virtual void read_range(const std::string& key, std::uint64_t offset, MutableByteView bytes) = 0;
  // Does not block. For many calls of read_range(). It reads a directory as its tar archive.
  virtual RangeReader open_range_reader(const ObjectDescriptor& descriptor);
  virtual ObjectFingerprint read_fingerprint(const ObjectDescriptor& descriptor) = 0;  // Throws kNotFound.
  virtual void remove_object(const std::string& key) = 0;     // Atomic and durable. The key may be missing.
  virtual void unshare_object(const std::string& /*key*/) {}  // Replaces its hard links with copies.
  // Those of `keys` that have no object.
  virtual std::set<std::string> find_absent_objects(const std::set<std::string>& keys) = 0;
  // Throws unless a write to the absent `key` fails if the network corrupts its bytes.
  virtual void check_body_verification(const std::string& /*key*/) {}

  // Runs jobs that call this store, concurrently if their time is mostly latency. If jobs throw, it throws
  // one of their errors once none is running.
  virtual void run_jobs(std::span<const BlockingJob> jobs);
  void run_limited_jobs(std::span<const BlockingJob> jobs,
                        std::size_t concurrency);  // At most that many at once.

  // The remaining methods do not block.
  virtual LogRegistry* find_log_registry() { return nullptr; }  // A gateway's archive has one.

  virtual std::string format_location(const std::string& key) const = 0;  // An absolute path or s3:// URL.
  virtual bool is_remote() const = 0;  // Whether to write parts before the payload is complete.
  std::string create_staging_name();   // Unique among all owners and processes.
  bool is_staged_by_owner(std::string_view name) const { return name.starts_with(owner_prefix_); }
  bool is_staged_by_process(std::string_view name) const { return name.starts_with(process_prefix_); }

 protected:
  ObjectStore(const ObjectStore&) = default;  // For a decorator, which shares the staging names.

 private:
  std::string owner_prefix_;
  std::string process_prefix_;
  std::shared_ptr<std::atomic<std::uint64_t>> staging_count_ = std::make_shared<std::atomic<std::uint64_t>>();
};

inline constexpr const char* kRecoveredKey = "recovered";
inline constexpr const char* kStagingKey = "staging";  // Its children are the staging names in use.

// In a directory store, an exposed object has the fingerprint of its StagedObject::receipt.
std::uint64_t compute_fingerprint_value(ByteView receipt);

bool is_published_key(const std::string& key);  // Whether it is of a visible or a recovered file.
// The key of a retained base. `prefix` is as below, and `label` is from format_base_label().
std::string format_base_key(std::string_view prefix, std::string_view stream, std::string_view label);
// The key of a visible file. `prefix` is "objects/NODE" or "inbox".
std::string format_object_key(std::string_view prefix, std::string_view stream, std::uint64_t sequence,
                              std::string_view name);
// The NAME at the end of a key. Only in an inbox can it have several components.
std::string get_object_name(const std::string& key);
// The key of a superseded push.
std::string format_recovered_key(std::string_view node_name, std::string_view stream, const TransferId& id,
                                 std::string_view name);

}  // namespace obt
