#include "custody/store/payload/inline_storage.h"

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

void InlineStorage::set_position(std::uint64_t key, JournalPosition position) {
  const std::scoped_lock lock(mutex_);
  positions_[key] = position;
}

JournalPosition InlineStorage::get_position(std::uint64_t key) const {
  const std::scoped_lock lock(mutex_);
  const auto found = positions_.find(key);
  if (found != positions_.end()) return found->second;
  throw Error(ErrorCode::kNotFound, "payload {} has no segment {}", to_string(get_descriptor().id), key);
}

std::shared_ptr<File> InlineStorage::open_log(JournalPosition position) const {
  return file_cache_.open_file(journal_files_.get_log_path(position.log_number), OpenMode::kReadWrite,
                               CacheMode::kBuffered);
}

UnreadableBlocks InlineStorage::read_blob(JournalPosition position, MutableByteView blob) const {
  return read_readable_blocks(*open_log(position), position.offset, blob);
}

PayloadStorage::RawSegments InlineStorage::read_segment_blobs(Range range, const BlobReader& reader) const {
  const std::uint32_t segment_bytes = get_descriptor().segment_bytes;
  RawSegments raw{Buffer::allocate(range.size())};
  raw.records.resize(count_segments(range.size(), segment_bytes));
  for (std::size_t index = 0; index < raw.records.size(); ++index) {
    const std::uint64_t offset = range.begin + index * segment_bytes;
    const MutableByteView segment = get_segment(raw.data, index, segment_bytes);
    JournalPosition position = get_position(offset / segment_bytes);
    for (const MutableByteView part : {get_record_bytes({&raw.records[index], 1}), segment}) {
      if (const UnreadableBlocks unreadable = reader(position, part); !unreadable.ranges.empty()) {
        raw.unreadable.ranges.add_range({offset, offset + segment.size()});
        raw.unreadable.cause = unreadable.cause;
      }
      position.offset += part.size();
    }
  }
  return raw;
}

PayloadStorage::RawSegments InlineStorage::read_segments(Range range) {
  return read_segment_blobs(range, std::bind_front(&InlineStorage::read_blob, this));
}

PayloadStorage::RawSegments InlineStorage::recover_segments(Range range) {
  return read_segment_blobs(range, [this](JournalPosition position, MutableByteView blob) {
    return journal_files_.read_repaired_blob(position, blob) ? UnreadableBlocks{} : read_blob(position, blob);
  });
}

void InlineStorage::read_parity(std::uint64_t /*stripe_index*/, MutableByteView symbols) {
  read_blob(get_position(kParityBlobKey), symbols);
}

void InlineStorage::overwrite_segment(std::uint64_t offset, ByteView segment) {
  const JournalPosition position = get_position(offset / get_descriptor().segment_bytes);
  open_log(position)->write_at(position.offset + sizeof(SegmentRecord), segment);
}

}  // namespace obt
