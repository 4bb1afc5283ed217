#include "custody/store/payload/ingest_pipeline.h"

#include <spdlog/spdlog.h>

#include "base/core/rounding.h"

namespace obt {

IngestPipeline::IngestPipeline(const PayloadDescriptor& descriptor, PayloadFiles files, bool use_threads,
                               std::function<void()> defer_removal)
    : descriptor_(descriptor),
      files_(std::move(files)),
      defer_removal_(std::move(defer_removal)),
      chunks_(ChunkSteps{.segment_bytes = descriptor.segment_bytes,
                         .writer_count = use_threads ? 1 : 0,
                         .admit_chunk = std::bind_front(&IngestPipeline::acquire_space, this),
                         .record_states = std::bind_front(&IngestPipeline::record_slice_states, this),
                         .write_chunk = std::bind_front(&IngestPipeline::write_chunk, this)}) {
  OBT_CHECK(select_default_chunk_bytes(0) >= kMaximumInlineBytes);
}

IngestPipeline::~IngestPipeline() {
  chunks_.reset();
  try {
    if (owns_files_) files_.remove_files();
  } catch (const Error& error) {
    spdlog::warn("removing the files of a cancelled ingest will be retried: {}", error.what());
    defer_removal_();
  }
}

void IngestPipeline::read_range(std::uint64_t offset, MutableByteView bytes) const {
  bytes = chunks_->copy_unwritten_bytes(offset, bytes);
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
  chunks_->finish_stream();
  if (!owns_files_) return;
  if (parity_) write_parity((chunks_->get_size() - 1) / descriptor_.segment_bytes / kStripeSegments);
  if (!files_.write_record_backup(count_segments(chunks_->get_size(), descriptor_.segment_bytes))) {
    throw Error(ErrorCode::kIo, "{} does not read back as written",
                files_.get_path(PayloadFile::kStates).string());
  }
  for (const auto& file : std::exchange(open_files_, {})) file->sync_data();
}

PayloadDescriptor IngestPipeline::get_descriptor() const {
  PayloadDescriptor descriptor = descriptor_;
  descriptor.size_bytes = chunks_->get_size();
  return descriptor;
}

IngestPipeline::Result IngestPipeline::take_result() {
  return {std::exchange(owns_files_, false) ? files_.get_file_number() : 0, std::move(blobs_)};
}

// The write does not check again, so concurrent uploads can take a few chunks of the journal's headroom.
void IngestPipeline::acquire_space(std::uint64_t size_bytes) {
  if (files_.measure_space() >= size_bytes + chunks_->get_pending_bytes()) return;
  chunks_->wait_for_writes();
  if (!request_space_) return files_.require_space(size_bytes);
  while (files_.measure_space() < size_bytes) request_space_(size_bytes);
}

void IngestPipeline::record_slice_states(const Fragment& chunk) {
  for (std::uint64_t offset = round_up_to_multiple(chunk.offset, kMinimumSliceBytes);
       offset < chunk.get_range().end; offset += kMinimumSliceBytes)
    slice_states_.add_state(offset, chunk.get_state_at(offset));
}

void IngestPipeline::write_chunk(const Fragment& chunk) {
  if (const std::uint64_t size_bytes = chunk.descriptor.size_bytes;
      size_bytes > 0 && size_bytes <= kMaximumInlineBytes)
    return create_blobs(chunk);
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
