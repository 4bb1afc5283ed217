// Whole-file reads and writes that can bypass the page cache, whatever the alignment of the caller's bytes.
#pragma once

#include <functional>

#include "base/core/file_system.h"
#include "base/core/units.h"

namespace obt {

using ByteSink = std::function<void(ByteView)>;
using BlockingJob = std::function<void()>;  // Jobs of one list may run concurrently, in any order.

inline constexpr std::size_t kBulkChunkBytes = 4 * kMebibyte;

class BulkReader {
 public:
  BulkReader(FileSystem& file_system, const Path& path, CacheMode cache_mode);

  ByteView read_chunk();  // Empty at the end of the file. Valid until the next call.
  void read_to_end(const ByteSink& sink);

 private:
  std::unique_ptr<File> file_;
  Buffer buffer_;
  std::uint64_t offset_ = 0;
  bool is_at_end_ = false;
};

// A buffer for the bytes at `offset` of a file. Direct I/O on its whole blocks needs no copy.
Buffer allocate_file_buffer(std::uint64_t offset, std::size_t size_bytes);
// Both return the number of bytes, which is short only at the end of the file.
std::uint64_t read_direct_range(File& direct_file, Range range, const ByteSink& sink);
std::size_t read_uncached(FileSystem& file_system, const Path& path, std::uint64_t offset,
                          MutableByteView bytes);

// Creates the file if it is missing.
class BulkWriter {
 public:
  BulkWriter(FileSystem& file_system, const Path& path);

  void write_at(std::uint64_t offset, ByteView bytes);  // Thread-safe.
  void preallocate_range(Range range) { direct_file_->preallocate_range(range); }
  void sync_data() { buffered_file_->sync_data(); }

 private:
  void write_whole_blocks(std::uint64_t offset, ByteView bytes);

  std::unique_ptr<File> buffered_file_;  // For partial blocks.
  std::unique_ptr<File> direct_file_;
};

// Regroups a byte stream into chunks. Only the last chunk is shorter than the chunk size.
class ChunkAssembler {
 public:
  using ChunkSink = std::function<void(std::uint64_t offset, ByteView chunk)>;

  ChunkAssembler(std::size_t chunk_bytes, ChunkSink sink)
      : chunk_bytes_(chunk_bytes), sink_(std::move(sink)) {}

  void append_bytes(ByteView bytes);
  void set_chunk_bytes(std::size_t chunk_bytes) { chunk_bytes_ = chunk_bytes; }  // Call it from the sink.
  std::uint64_t flush_chunk();  // Emits the incomplete chunk, if any. Returns the size of the stream.

 private:
  void emit_chunk(ByteView chunk);

  std::size_t chunk_bytes_;
  ChunkSink sink_;
  Bytes pending_bytes_;
  std::uint64_t offset_ = 0;
};

}  // namespace obt
