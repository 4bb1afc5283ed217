// Keeps ranges of recent checkpoints on a gateway's disk, so that the next delta need not download them from
// a remote store. A delta mostly uses the tensors that its predecessor used, so only those are cached.
//
// Nothing depends on it: the decoder checks what it reads, and a restart empties it.
#pragma once

#include <atomic>
#include <mutex>

#include "archive/publication/publisher.h"
#include "format/content/payload/block_format.h"

namespace obt {

// Call it on the loop's thread only.
class BaseRangeCache {
 public:
  // The cached ranges of one file. Methods block and are thread-safe.
  class Entry {
   public:
    Entry(BaseRangeCache& cache, Path path) : cache_(cache), path_(std::move(path)) {}

    void write_range(std::uint64_t offset, ByteView bytes);  // Does nothing if the cache or its disk is full.
    // Calls read_base for what is not cached.
    void read_range(const RangeReader& read_base, std::uint64_t offset, MutableByteView bytes);

   private:
    friend BaseRangeCache;

    BaseRangeCache& cache_;
    const Path path_;
    std::mutex mutex_;
    IntervalSet ranges_;
  };

  explicit BaseRangeCache(const PublisherEnvironment& environment);

  // Pass the result to add_entry() or discard_entry() after its last write.
  std::shared_ptr<Entry> create_entry();
  // The stream keeps this file and its base, because the next delta has either as its base.
  void add_entry(const std::string& stream_key, const Content& content, std::shared_ptr<Entry> entry);
  void discard_entry(const std::shared_ptr<Entry>& entry);
  std::shared_ptr<Entry> find_entry(const std::string& stream_key, const Sha256Digest& sha256) const;
  void remove_stream(const std::string& stream_key);

 private:
  struct CachedFile {
    std::string stream_key;
    Sha256Digest sha256{};
    MonotonicTime expiry;
    std::shared_ptr<Entry> entry;
  };

  void remove_files(const std::function<bool(const CachedFile&)>& predicate);
  void enforce_limits();
  void prepare_directory();

  const PublisherEnvironment environment_;
  const Path directory_;
  std::vector<CachedFile> files_;  // The oldest first.
  std::uint64_t entry_count_ = 0;
  std::size_t open_entry_count_ = 0;
  std::atomic<std::uint64_t> used_bytes_ = 0;
  std::atomic<std::uint64_t> limit_bytes_ = 0;
  std::mutex directory_mutex_;
  bool is_directory_prepared_ = false;
  Timer limit_timer_{environment_.loop, [this] { enforce_limits(); }};
};

}  // namespace obt
