// Cuts a byte stream into chunks, hashes them in order and writes them. Producing, hashing and writing
// overlap, each on its own threads. See journal/chunk-pipeline.md.
#pragma once

#include <atomic>
#include <deque>
#include <future>
#include <map>
#include <mutex>

#include "format/manifest/hash_chain.h"

namespace obt {

// Small at first, so that a short stream needs little memory and no thread.
std::size_t select_default_chunk_bytes(std::uint64_t offset);

// Each step is optional. A chunk is a Fragment whose descriptor has only segment_bytes, and in the last chunk
// also size_bytes.
struct ChunkSteps {
  std::uint32_t segment_bytes = kMaximumSegmentBytes;  // Between the recorded hash states. 0: no hashing.
  int writer_count = 1;                                // 0: every step runs on the caller's thread.
  // The size of the chunk at an offset. It is a multiple of segment_bytes.
  std::function<std::size_t(std::uint64_t offset)> select_chunk_bytes = select_default_chunk_bytes;
  std::function<void(std::size_t size_bytes)> admit_chunk;  // On the caller's thread, before hashing.
  std::function<void(const Fragment&)> record_states;       // In order. It delays the hashing.
  std::function<void(const Fragment&)> write_chunk;         // In order, unless there are several writers.
};

// A step's exception is rethrown by a later call, and no further chunk is written. The destructor waits for
// the running steps.
class ChunkPipeline {
 public:
  explicit ChunkPipeline(ChunkSteps steps);
  ~ChunkPipeline();

  void append_bytes(ByteView bytes);
  void append_source(const ByteSource& source);  // Reads it to its end, straight into the chunks.
  void wait_for_writes();                        // Of all chunks but the one that is being filled.
  void finish_stream();                          // Writes the last chunk. An empty stream has none.

  Sha256Hasher copy_hasher();                                           // Has hashed all appended bytes.
  Sha256Digest get_digest() const { return hash_chain_.get_digest(); }  // Requires finish_stream().
  std::uint64_t get_size() const { return chunk_offset_ + buffered_bytes_; }
  std::uint64_t get_pending_bytes() const { return pending_bytes_; }  // Admitted, and perhaps unwritten.
  // Copies the end of an appended range, as far as it is not written yet, and returns the rest of `bytes`.
  // Any thread may call it. Requires at most one writer.
  MutableByteView copy_unwritten_bytes(std::uint64_t offset, MutableByteView bytes) const;

 private:
  struct Workers;
  struct PendingChunk {
    std::size_t size_bytes = 0;
    std::future<void> writing;
  };

  void submit_chunk(bool is_last);
  void wait_for_oldest_chunk();
  void hash_chunk(Fragment& chunk);
  void write_chunk(const Fragment& chunk);
  // Returns false, without running it, if a step has failed.
  bool run_step(const std::function<void(const Fragment&)>& step, const Fragment& chunk);

  const ChunkSteps steps_;
  HashChainBuilder hash_chain_;  // Used by the hashing thread.
  std::atomic<bool> has_failed_ = false;
  mutable std::mutex unwritten_mutex_;
  std::map<std::uint64_t, Buffer> unwritten_buffers_;  // By offset.

  // Used by the caller's thread.
  Buffer buffer_;  // Of the chunk that is being filled.
  std::size_t buffered_bytes_ = 0;
  std::uint64_t chunk_offset_ = 0;
  std::deque<PendingChunk> pending_chunks_;
  std::uint64_t pending_bytes_ = 0;
  std::unique_ptr<Workers> workers_;  // Last, because its destructor waits for the running steps.
};

}  // namespace obt
