#include "store/payload/inline_storage.h"

namespace obt {

Blobs create_segment_blobs(const Fragment& fragment) {
  const std::uint32_t segment_bytes = fragment.descriptor.segment_bytes;
  std::vector<SegmentRecord> records = create_segment_records(fragment);
  Blobs blobs;
  for (std::size_t index = 0; index < records.size(); ++index) {
    Encoder encoder;
    encoder.write_raw(get_record_bytes({&records[index], 1}));
    encoder.write_raw(get_segment(fragment.data, index, segment_bytes));
    blobs[fragment.offset / segment_bytes + index] = encoder.take_bytes();
  }
  return blobs;
}

BlobPositions InlineStorage::get_positions() const {
  const std::scoped_lock lock(mutex_);
  return positions_;
}

void InlineStorage::set_position(std::uint64_t key, LogPosition position) {
  const std::scoped_lock lock(mutex_);
  positions_[key] = position;
}

std::pair<std::shared_ptr<File>, std::uint64_t> InlineStorage::open_blob(std::uint64_t key) const {
  const BlobPositions positions = get_positions();
  const auto found = positions.find(key);
  if (found == positions.end()) {
    throw Error(ErrorCode::kNotFound, "payload {} has no segment {}", to_string(get_descriptor().id), key);
  }
  const Path path = journal_files_.get_log_path(found->second.log_number);
  return {file_cache_.open_file(path, OpenMode::kReadWrite, CacheMode::kBuffered), found->second.offset};
}

PayloadStorage::RawSegments InlineStorage::read_segments(Range range) {
  const std::uint32_t segment_bytes = get_descriptor().segment_bytes;
  RawSegments raw{Buffer::allocate(range.size())};
  raw.records.resize(count_segments(range.size(), segment_bytes));
  for (std::size_t index = 0; index < raw.records.size(); ++index) {
    const auto [log, offset] = open_blob(range.begin / segment_bytes + index);
    const MutableByteView segment = get_segment(raw.data, index, segment_bytes);
    log->read_at(offset, get_record_bytes({&raw.records[index], 1}));
    std::ranges::fill(segment.subspan(log->read_at(offset + sizeof(SegmentRecord), segment)), 0);
  }
  return raw;
}

void InlineStorage::read_parity(std::uint64_t /*stripe_index*/, MutableByteView symbols) {
  const auto [log, offset] = open_blob(kParityBlobKey);
  log->read_at(offset, symbols);
}

void InlineStorage::overwrite_segment(std::uint64_t offset, ByteView segment) {
  const auto [log, blob_offset] = open_blob(offset / get_descriptor().segment_bytes);
  log->write_at(blob_offset + sizeof(SegmentRecord), segment);
}

}  // namespace obt
