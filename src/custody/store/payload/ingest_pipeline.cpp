#include "custody/store/payload/ingest_pipeline.h"

#include <spdlog/spdlog.h>

#include <asio/packaged_task.hpp>
#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <ranges>

#include "base/core/rounding.h"

namespace obt {
namespace {

// A payload starts with small chunks on the caller's thread, so that a small one needs no threads and little
// memory. Later chunks are larger, because each costs three wake-ups.
constexpr std::size_t kInitialChunkBytes = kMaximumInlineBytes;
constexpr std::size_t kInitialBytes = kMebibyte;
constexpr std::size_t kChunkBytes = 2 * kMebibyte;
constexpr std::size_t kRingChunkCount = 6;

}  // namespace

struct IngestPipeline::Workers {
  asio::thread_pool hasher{1};
  asio::thread_pool writer{1};  // Destroyed first, because its tasks wait for the hasher's.
};

IngestPipeline::IngestPipeline(const PayloadDescriptor& descriptor, PayloadFiles files, bool use_threads,
                               std::function<void()> defer_removal)
    : descriptor_(descriptor),
      files_(std::move(files)),
      use_threads_(use_threads),
      defer_removal_(std::move(defer_removal)),
      chain_(descriptor.segment_bytes) {}

IngestPipeline::~IngestPipeline() {
  workers_.reset();
  try {
    if (owns_files_) files_.remove_files();
  } catch (const Error& error) {
    spdlog::warn("removing the files of a cancelled ingest will be retried: {}", error.what());
    defer_removal_();
  }
}

void IngestPipeline::append_bytes(ByteView bytes) {
  append_source([&](MutableByteView buffer) {
    const std::size_t count = std::min(bytes.size(), buffer.size());
    std::copy_n(bytes.data(), count, buffer.data());
    bytes = bytes.subspan(count);
    return count;
  });
}

void IngestPipeline::append_source(const ByteSource& source) {
  while (true) {
    const bool is_full = buffered_bytes_ == buffer_.size();
    const Buffer buffer = is_full ? acquire_buffer(chunk_offset_ + buffered_bytes_) : buffer_;
    const std::size_t count = source(buffer.get_view().subspan(is_full ? 0 : buffered_bytes_));
    if (count == 0) return;
    // A full chunk waits for the next byte, because the last chunk is hashed differently.
    if (is_full && buffered_bytes_ > 0) submit_chunk();
    if (is_full) {
      const std::scoped_lock lock(unwritten_mutex_);
      buffer_ = unwritten_buffers_[chunk_offset_] = buffer;
    }
    buffered_bytes_ += count;
  }
}

Buffer IngestPipeline::acquire_buffer(std::uint64_t offset) {
  if (offset < kInitialBytes) return Buffer::allocate_aligned(kInitialChunkBytes);
  if (ring_.empty()) ring_ = Buffer::allocate_aligned(kRingChunkCount * kChunkBytes);
  wait_for_chunks(kRingChunkCount - 2);  // The full chunk and the new one are not pending yet.
  return ring_.get_slice((offset - kInitialBytes) % ring_.size(), kChunkBytes);
}

Sha256Hasher IngestPipeline::copy_hasher() {
  wait_for_chunks(0);
  Sha256Hasher hasher = chain_.get_hasher();
  hasher.append_bytes(buffer_.get_view().first(buffered_bytes_));
  return hasher;
}

void IngestPipeline::read_range(std::uint64_t offset, MutableByteView bytes) const {
  {
    const std::scoped_lock lock(unwritten_mutex_);
    for (const auto& [chunk_offset, buffer] : unwritten_buffers_ | std::views::reverse) {
      const std::uint64_t begin = std::max(offset, chunk_offset);
      if (begin >= offset + bytes.size()) continue;
      const MutableByteView part = bytes.subspan(begin - offset);
      std::copy_n(buffer.get_slice(begin - chunk_offset, part.size()).data(), part.size(), part.data());
      bytes = bytes.first(begin - offset);
    }
  }
  if (bytes.empty()) return;
  const std::size_t misalignment = offset % kDirectIoAlignment;
  const Buffer blocks =
      Buffer::allocate_aligned(round_up_to_multiple(misalignment + bytes.size(), kDirectIoAlignment));
  if (files_.open_file(PayloadFile::kData)->read_at(offset - misalignment, blocks.get_view()) <
      misalignment + bytes.size())
    throw Error(ErrorCode::kIo, "{} ends before offset {}", files_.get_path(PayloadFile::kData).string(),
                offset + bytes.size());
  std::copy_n(blocks.data() + misalignment, bytes.size(), bytes.data());
}

void IngestPipeline::finish_writing() {
  wait_for_chunks(0);
  workers_.reset();
  Fragment chunk = take_chunk();
  if (chunk.data.empty()) return;
  hash_chunk(chunk, true);
  if (chain_.get_size() <= kMaximumInlineBytes) return create_blobs(chunk);

  write_chunk(chunk);
  if (parity_) write_parity((chain_.get_size() - 1) / descriptor_.segment_bytes / kStripeSegments);
  if (!files_.write_record_backup(count_segments(chain_.get_size(), descriptor_.segment_bytes))) {
    throw Error(ErrorCode::kIo, "{} does not read back as written",
                files_.get_path(PayloadFile::kStates).string());
  }
  for (const auto& file : std::exchange(open_files_, {})) file->sync_data();
}

PayloadDescriptor IngestPipeline::get_descriptor() const {
  PayloadDescriptor descriptor = descriptor_;
  descriptor.size_bytes = chain_.get_size();
  return descriptor;
}

IngestPipeline::Result IngestPipeline::take_result() {
  return {std::exchange(owns_files_, false) ? files_.get_file_number() : 0, std::move(blobs_)};
}

// The write does not check again, so concurrent uploads can take a few chunks of the journal's headroom.
void IngestPipeline::acquire_space(std::uint64_t size_bytes) {
  if (files_.measure_space() >= size_bytes + pending_chunks_.size() * kChunkBytes) return;
  wait_for_chunks(0);
  if (!request_space_) return files_.require_space(size_bytes);
  while (files_.measure_space() < size_bytes) request_space_(size_bytes);
}

Fragment IngestPipeline::take_chunk() {
  acquire_space(buffered_bytes_);
  Fragment chunk{.descriptor = descriptor_,
                 .offset = chunk_offset_,
                 .data = std::exchange(buffer_, {}).get_slice(0, buffered_bytes_)};
  chunk_offset_ += std::exchange(buffered_bytes_, 0);
  return chunk;
}

void IngestPipeline::submit_chunk() {
  const auto chunk = std::make_shared<Fragment>(take_chunk());
  if (!use_threads_ || chunk->offset < kInitialBytes) {
    hash_chunk(*chunk, false);
    write_chunk(*chunk);
    return;
  }
  if (!workers_) workers_ = std::make_unique<Workers>();
  std::packaged_task<void()> hash_task([this, chunk] { hash_chunk(*chunk, false); });
  std::packaged_task<void()> write_task(
      [this, chunk, hashed = asio::post(workers_->hasher, std::move(hash_task))]() mutable {
        hashed.get();
        write_chunk(*chunk);
      });
  pending_chunks_.push_back(asio::post(workers_->writer, std::move(write_task)));
}

void IngestPipeline::wait_for_chunks(std::size_t maximum_pending_count) {
  while (pending_chunks_.size() > maximum_pending_count) {
    std::future<void> oldest = std::move(pending_chunks_.front());
    pending_chunks_.pop_front();
    oldest.get();
  }
}

void IngestPipeline::hash_chunk(Fragment& chunk, bool is_last) {
  chain_.append_bytes(chunk.data.get_view());
  const std::vector<ChainState> states = chain_.take_begin_states();
  chunk.begin_state = states.front();
  chunk.inner_states.assign(states.begin() + 1, states.end());
  chunk.end_state = is_last ? chain_.get_digest() : chain_.get_state();
}

void IngestPipeline::write_chunk(const Fragment& chunk) {
  if (!std::exchange(owns_files_, true)) {
    const auto kinds = {PayloadFile::kData, PayloadFile::kStates, PayloadFile::kParity};
    files_.create_pending_file();
    files_.create_files(kinds);
    for (const PayloadFile kind : kinds) open_files_.push_back(files_.open_file(kind));
  }
  const std::uint32_t segment_bytes = descriptor_.segment_bytes;
  std::vector<SegmentRecord> records(count_segments(chunk.data.size(), segment_bytes));
  for (std::size_t index = 0; index < records.size(); ++index) {
    records[index] = create_segment_record(chunk, index);  // Leaves the segment in the cache for the parity.
    const std::uint64_t segment_index = chunk.offset / segment_bytes + index;
    if (!parity_) parity_.emplace(chunk.get_range().end, segment_bytes);
    parity_->add_segment(segment_index % kStripeSegments, get_segment(chunk.data, index, segment_bytes));
    if ((segment_index + 1) % kStripeSegments == 0) write_parity(segment_index / kStripeSegments);
  }
  files_.write_data(chunk.offset, {chunk.data.get_view()});
  files_.write_records(chunk.offset / segment_bytes, records);
  const std::scoped_lock lock(unwritten_mutex_);
  unwritten_buffers_.erase(chunk.offset);
}

void IngestPipeline::write_parity(std::uint64_t stripe_index) {
  const ByteView symbols = parity_->get_bytes();
  files_.open_file(PayloadFile::kParity)->write_at(stripe_index * symbols.size(), symbols);
  parity_.reset();
}

void IngestPipeline::create_blobs(const Fragment& payload) {
  blobs_ = create_segment_blobs(payload);
  const StripeParity parity = compute_stripe_parity(payload.data.size(), payload);
  blobs_[kParityBlobKey].assign(parity.get_bytes().begin(), parity.get_bytes().end());
}

}  // namespace obt
