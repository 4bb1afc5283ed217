// The operations that every part of an archive's copy uses, and its result.
#pragma once

#include <mutex>

#include "archive/object_store/object_store.h"
#include "format/manifest/manifest.h"

namespace obt {

inline constexpr int kRecordThreadCount = 32;  // A record's time is the latency of the store.
inline constexpr int kObjectThreadCount = 8;

struct ArchiveCopyResult {
  std::uint64_t copied_count = 0;  // Files, bases and shard data.
  std::uint64_t copied_bytes = 0;
  std::uint64_t removed_count = 0;  // Files whose deletion the source has recorded.
  std::vector<std::string> errors;  // One for each object of which the destination has no intact copy.
};

using KeyList = std::vector<std::string>;
using CopyErrors = std::map<std::string, Error>;  // By key.

struct StagedCopy {
  StagedObject object;
  std::uint64_t size_bytes = 0;
};

struct StoreCopyOptions {
  // Several gateways write to a mirror, and it may be promoted meanwhile. So its log records are never
  // replaced. It gets no bases and no spilled chunks, of which other nodes have the originals.
  bool is_mirror = false;
  bool uses_threads = true;
  const std::atomic<bool>* is_cancelled = nullptr;
  bool verifies_source = false;  // Also where the destination has an intact copy.
};

// Methods block, are thread-safe and throw Error.
class StoreCopier {
 public:
  StoreCopier(ObjectStore& source, ObjectStore& destination, bool trusts_destination,
              const StoreCopyOptions& options = {})
      : source_(source),
        destination_(destination),
        trusts_destination_(trusts_destination),
        options_(options) {}

  const StoreCopyOptions& get_options() const { return options_; }
  int limit_thread_count(int count) const { return options_.uses_threads ? count : 1; }
  void visit_in_parallel(const KeyList& keys, int thread_count,
                         const std::function<void(const std::string&)>& visitor) const;

  ObjectStore& get_source() const { return source_; }
  ObjectStore& get_destination() const { return destination_; }
  // Whether what earlier copies have written counts as intact without being read.
  bool trusts_destination() const { return trusts_destination_; }
  // Omits those of `keys` that a trusted destination has. They are `depth` levels below parent_key.
  KeyList omit_copied_keys(KeyList keys, const std::string& parent_key, int depth = 1) const;

  // Returns the error of `job`. Throws it instead if a whole store has failed, which ends the copy.
  std::optional<Error> try_job(const BlockingJob& job) const;
  void run_job(const std::string& key, const BlockingJob& job);  // Reports the error of try_job().
  void report_error(const std::string& key, const Error& error);

  // On return, the destination's object has descriptor.sha256. An existing one is read, and is replaced only
  // if it is damaged and the source's is intact. If that hash is zero, the object is only created or
  // compared. Throws kNotFound if the source lacks the object, and kMalformedData if it is corrupt there.
  void copy_object(const ObjectDescriptor& descriptor);
  // Its two steps. The first returns nullopt if the destination has the object. With the file's `content`,
  // its parts are copied in parallel.
  std::optional<StagedCopy> stage_object(ObjectDescriptor descriptor, const Content* content = nullptr);
  void expose_object(const StagedCopy& copy);
  // Makes an existing object of the destination durable, in case its writer was interrupted.
  void sync_exposure(const Path& key) const { destination_.sync_records(key.parent_path().parent_path()); }
  // Returns nullopt if the record is absent, unreadable or fails its checksum.
  std::optional<Bytes> read_intact_record(ObjectStore& store, const std::string& key) const;
  void write_record(const std::string& key, ByteView bytes) const;  // Creates or replaces the destination's.
  // For a write-once record. It keeps an intact copy, and ignores a record that the source lacks.
  void copy_record(const std::string& key) const;
  // For a record that no file or shard needs the content of. If both copies are damaged, the destination gets
  // `substitute`, or without one is left as it is.
  void copy_expendable_record(const std::string& key, const std::optional<Bytes>& substitute) const;
  void remove_file(const std::string& key);  // From the destination.

  bool is_destination_full() const { return is_destination_full_; }
  // These three are not thread-safe.
  std::size_t get_error_count() const { return result_.errors.size(); }
  void clear_errors();
  ArchiveCopyResult take_result() { return std::move(result_); }

 private:
  bool is_destination_intact(const ObjectDescriptor& descriptor) const;
  void check_source_hash(const ObjectDescriptor& descriptor, const Sha256Digest& sha256) const;
  StagedCopy write_object(const ObjectDescriptor& descriptor, const Content* content) const;
  bool write_slices(const ObjectDescriptor& descriptor, const Content& content, ObjectWriter& writer) const;
  void check_cancellation() const;
  std::uint64_t write_parts(const ObjectDescriptor& descriptor, std::optional<std::uint64_t> size_bytes,
                            ObjectWriter& writer) const;

  ObjectStore& source_;
  ObjectStore& destination_;
  const bool trusts_destination_;
  const StoreCopyOptions options_;
  std::mutex mutex_;
  ArchiveCopyResult result_;
  std::atomic<bool> is_destination_full_ = false;
};

}  // namespace obt
