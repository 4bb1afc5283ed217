#include "format/content/chunk_pipeline.h"

#include <ranges>

#include "base/platform/pool_future.h"
#include "format/content/containers/input_stream.h"

namespace obt {
namespace {

constexpr std::size_t kUnthreadedBytes = kMebibyte;
// The limit is at least one chunk for each writer, and one for the hasher.
constexpr std::uint64_t kPendingChunkBytes = 12 * kMebibyte;

}  // namespace

// Later chunks are larger, because each costs three wake-ups.
std::size_t select_default_chunk_bytes(std::uint64_t offset) {
  return offset < kUnthreadedBytes ? 256 * kKibibyte : 2 * kMebibyte;
}

struct ChunkPipeline::Workers {
  explicit Workers(int writer_count) : writers("obt-chunk", writer_count) {}

  WorkerPool hasher{"obt-hash", 1};
  WorkerPool writers;  // Destroyed first, because its tasks wait for the hasher's.
};

ChunkPipeline::ChunkPipeline(ChunkSteps steps)
    : steps_(std::move(steps)), hash_chain_(steps_.segment_bytes) {}

ChunkPipeline::~ChunkPipeline() = default;

void ChunkPipeline::append_bytes(ByteView bytes) {
  if (bytes.size() > buffer_.size() - buffered_bytes_) return append_source(create_memory_source(bytes));
  std::copy_n(bytes.data(), bytes.size(), buffer_.data() + buffered_bytes_);
  buffered_bytes_ += bytes.size();
}

void ChunkPipeline::append_source(const ByteSource& source) {
  while (true) {
    const bool is_full = buffered_bytes_ == buffer_.size();
    const Buffer buffer = is_full ? Buffer::allocate_aligned(steps_.select_chunk_bytes(get_size())) : buffer_;
    const std::size_t count = source(buffer.get_view().subspan(is_full ? 0 : buffered_bytes_));
    if (count == 0) return;
    if (is_full) {
      // A full chunk waits for the next byte, because the last chunk is hashed differently.
      if (buffered_bytes_ > 0) submit_chunk(/*is_last=*/false);
      const std::scoped_lock lock(unwritten_mutex_);
      buffer_ = unwritten_buffers_[chunk_offset_] = buffer;
    }
    buffered_bytes_ += count;
  }
}

void ChunkPipeline::wait_for_writes() {
  while (!pending_chunks_.empty()) wait_for_oldest_chunk();
}

void ChunkPipeline::finish_stream() {
  if (buffered_bytes_ > 0) submit_chunk(/*is_last=*/true);
  wait_for_writes();
  workers_.reset();
  if (has_failed_) throw Error(ErrorCode::kIo, "a chunk before offset {} was not written", chunk_offset_);
}

Sha256Hasher ChunkPipeline::copy_hasher() {
  wait_for_writes();
  Sha256Hasher hasher = hash_chain_.get_hasher();
  hasher.append_bytes(buffer_.get_view().first(buffered_bytes_));
  return hasher;
}

MutableByteView ChunkPipeline::copy_unwritten_bytes(std::uint64_t offset, MutableByteView bytes) const {
  const std::scoped_lock lock(unwritten_mutex_);
  for (const auto& [chunk_offset, buffer] : unwritten_buffers_ | std::views::reverse) {
    const std::uint64_t begin = std::max(offset, chunk_offset);
    if (begin >= offset + bytes.size()) continue;
    const MutableByteView part = bytes.subspan(begin - offset);
    std::copy_n(buffer.get_slice(begin - chunk_offset, part.size()).data(), part.size(), part.data());
    bytes = bytes.first(begin - offset);
  }
  return bytes;
}

void ChunkPipeline::submit_chunk(bool is_last) {
  if (steps_.admit_chunk) steps_.admit_chunk(buffered_bytes_);
  const auto chunk = std::make_shared<Fragment>(
      Fragment{.descriptor = {.size_bytes = is_last ? get_size() : 0, .segment_bytes = steps_.segment_bytes},
               .offset = chunk_offset_,
               .data = std::exchange(buffer_, {}).get_slice(0, buffered_bytes_)});
  const std::size_t size_bytes = std::exchange(buffered_bytes_, 0);
  chunk_offset_ += size_bytes;
  if (!workers_ && (steps_.writer_count == 0 || is_last || chunk_offset_ <= kUnthreadedBytes)) {
    hash_chunk(*chunk);
    return write_chunk(*chunk);
  }
  if (!workers_) workers_ = std::make_unique<Workers>(steps_.writer_count);
  std::future<void> hashing = submit_future_job(workers_->hasher, [this, chunk] { hash_chunk(*chunk); });
  auto write_job = [this, chunk, hashing = std::move(hashing)]() mutable {
    hashing.get();
    write_chunk(std::exchange(*chunk, {}));  // The future would keep the buffer allocated.
  };
  pending_bytes_ += size_bytes;
  pending_chunks_.push_back({size_bytes, submit_future_job(workers_->writers, std::move(write_job))});
  while (pending_bytes_ > kPendingChunkBytes && std::ssize(pending_chunks_) > steps_.writer_count + 1)
    wait_for_oldest_chunk();
}

void ChunkPipeline::wait_for_oldest_chunk() {
  PendingChunk oldest = std::move(pending_chunks_.front());
  pending_chunks_.pop_front();
  pending_bytes_ -= oldest.size_bytes;
  oldest.writing.get();
}

void ChunkPipeline::hash_chunk(Fragment& chunk) {
  if (steps_.segment_bytes == 0) return;
  hash_chain_.append_bytes(chunk.data.get_view());
  const std::vector<HashState> states = hash_chain_.take_begin_states();
  chunk.begin_state = states.front();
  chunk.inner_states.assign(states.begin() + 1, states.end());
  chunk.end_state = chunk.descriptor.size_bytes > 0 ? hash_chain_.get_digest() : hash_chain_.get_state();
  if (steps_.record_states) run_step(steps_.record_states, chunk);
}

void ChunkPipeline::write_chunk(const Fragment& chunk) {
  if (steps_.write_chunk && !run_step(steps_.write_chunk, chunk)) return;
  const std::scoped_lock lock(unwritten_mutex_);
  unwritten_buffers_.erase(chunk.offset);
}

bool ChunkPipeline::run_step(const std::function<void(const Fragment&)>& step, const Fragment& chunk) {
  if (has_failed_) return false;
  try {
    step(chunk);
    return true;
  } catch (...) {
    has_failed_ = true;
    throw;
  }
}

}  // namespace obt
