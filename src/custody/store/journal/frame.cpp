#include "custody/store/journal/frame.h"

#include <cstring>

#include "base/core/rounding.h"

namespace obt {
namespace {

constexpr std::uint16_t kFrameMagic = 0x4a4f;

using BlockChecksum = boost::endian::little_uint32_t;

template <typename T>
ByteView get_memory(std::span<const T> values) {
  return {reinterpret_cast<const std::uint8_t*>(values.data()), values.size_bytes()};
}

MutableByteView select_range(MutableByteView bytes, Range range) {
  return bytes.subspan(range.begin, range.size());
}

std::uint32_t compute_header_crc(const FrameHeader& header, JournalPosition position) {
  return compute_crc32c(get_memory<FrameHeader>({&header, 1}).first(offsetof(FrameHeader, header_crc)),
                        compute_crc32c(encode_value(position)));
}

void write_header(FrameHeader header, FramePart part, JournalPosition position, MutableByteView output) {
  header.magic = kFrameMagic;
  header.version = kJournalFormatVersion;
  header.part = part;
  header.header_crc = compute_header_crc(header, position);
  std::memcpy(output.data(), &header, sizeof header);
}

std::size_t count_blob_blocks(std::size_t blob_bytes) {
  return blob_bytes == 0 ? 0 : divide_rounding_up(sizeof(FrameHeader) + blob_bytes, kDiskBlockBytes);
}

// The part of the blobs that is in block `index` of the frame.
Range get_blob_block(std::size_t blob_bytes, std::size_t index) {
  return {std::max(index * kDiskBlockBytes, sizeof(FrameHeader)) - sizeof(FrameHeader),
          std::min((index + 1) * kDiskBlockBytes - sizeof(FrameHeader), blob_bytes)};
}

Bytes compute_block_checksums(ByteView blobs) {
  std::vector<BlockChecksum> checksums(count_blob_blocks(blobs.size()));
  for (std::size_t index = 0; index < checksums.size(); ++index) {
    const Range block = get_blob_block(blobs.size(), index);
    checksums[index] = compute_crc32c(blobs.subspan(block.begin, block.size()));
  }
  const ByteView bytes = get_memory<BlockChecksum>(checksums);
  return {bytes.begin(), bytes.end()};
}

// Byte i is the XOR of the bytes whose offset is i modulo the block size.
std::array<std::uint8_t, kDiskBlockBytes> compute_parity(ByteView blobs) {
  std::array<std::uint8_t, kDiskBlockBytes> parity{};
  // The compiler vectorizes only the loop of constant length.
  for (; blobs.size() >= parity.size(); blobs = blobs.subspan(parity.size())) {
    std::array<std::uint8_t, kDiskBlockBytes> block;
    std::memcpy(block.data(), blobs.data(), block.size());
    for (std::size_t index = 0; index < block.size(); ++index) parity[index] ^= block[index];
  }
  for (std::size_t index = 0; index < blobs.size(); ++index) parity[index] ^= blobs[index];
  return parity;
}

}  // namespace

Range FrameHeader::get_blob_range() const { return {sizeof *this, sizeof *this + blob_bytes}; }

std::array<Range, 2> FrameHeader::get_entry_ranges() const {
  const std::uint64_t primary_offset = get_blob_range().end;
  const std::uint64_t backup_offset = get_primary_bytes() + sizeof *this;
  return {{{primary_offset, primary_offset + entry_bytes}, {backup_offset, backup_offset + entry_bytes}}};
}

Range FrameHeader::get_checksum_range() const {
  const std::uint64_t offset = get_entry_ranges().back().end;
  return {offset, offset + count_blob_blocks(blob_bytes) * sizeof(BlockChecksum)};
}

Range FrameHeader::get_parity_range() const {
  const std::uint64_t offset = get_checksum_range().end;
  return {offset, offset + std::min<std::uint64_t>(blob_bytes, kDiskBlockBytes)};
}

std::uint64_t FrameHeader::get_primary_bytes() const {
  return round_up_to_multiple(get_blob_range().end + entry_bytes, kDiskBlockBytes);
}

std::uint64_t FrameHeader::get_frame_bytes() const {
  return part == FramePart::kSeal ? kDiskBlockBytes
                                  : round_up_to_multiple(get_parity_range().end, kDiskBlockBytes);
}

std::optional<std::uint16_t> decode_frame_version(ByteView bytes, JournalPosition position) {
  FrameHeader header;
  std::memcpy(&header, bytes.data(), sizeof header);
  if (header.magic != kFrameMagic || header.header_crc != compute_header_crc(header, position))
    return std::nullopt;
  return header.version;
}

std::uint64_t compute_frame_bytes(std::size_t entry_bytes, std::size_t blob_bytes) {
  return FrameHeader{.blob_bytes = static_cast<std::uint32_t>(blob_bytes),
                     .entry_bytes = static_cast<std::uint32_t>(entry_bytes)}
      .get_frame_bytes();
}

Buffer encode_frame(JournalPosition position, std::uint64_t sequence, ByteView entries, ByteView blobs) {
  const Bytes checksums = compute_block_checksums(blobs);
  const FrameHeader header{.sequence = sequence,
                           .blob_bytes = static_cast<std::uint32_t>(blobs.size()),
                           .blob_crc = compute_crc32c(checksums),
                           .entry_bytes = static_cast<std::uint32_t>(entries.size()),
                           .entry_crc = compute_crc32c(entries)};
  Buffer buffer = Buffer::allocate_aligned(header.get_frame_bytes());
  const MutableByteView frame = buffer.get_view();
  std::memset(&frame[header.get_blob_range().end], 0, frame.size() - header.get_blob_range().end);
  write_header(header, FramePart::kPrimary, position, frame);
  std::copy_n(blobs.data(), blobs.size(), &frame[header.get_blob_range().begin]);
  position.offset += header.get_primary_bytes();
  write_header(header, FramePart::kBackup, position, frame.subspan(header.get_primary_bytes()));
  for (const Range range : header.get_entry_ranges()) std::ranges::copy(entries, frame.data() + range.begin);
  std::ranges::copy(checksums, frame.data() + header.get_checksum_range().begin);
  const Range parity_range = header.get_parity_range();
  std::copy_n(compute_parity(blobs).data(), parity_range.size(), frame.data() + parity_range.begin);
  return buffer;
}

Buffer encode_seal(JournalPosition position, std::uint64_t sequence) {
  Buffer block = Buffer::allocate_aligned(kDiskBlockBytes);
  std::memset(block.data(), 0, block.size());
  write_header({.sequence = sequence}, FramePart::kSeal, position, block.get_view());
  return block;
}

bool correct_frame_blobs(const FrameHeader& header, MutableByteView frame) {
  const MutableByteView blobs = select_range(frame, header.get_blob_range());
  const Bytes checksums = compute_block_checksums(blobs);
  if (compute_crc32c(checksums) == header.blob_crc) return true;

  const auto mismatch =
      std::ranges::mismatch(checksums, select_range(frame, header.get_checksum_range())).in1;
  const Range block = get_blob_block(blobs.size(), (mismatch - checksums.begin()) / sizeof(BlockChecksum));
  const ByteView stored_parity = select_range(frame, header.get_parity_range());
  const auto parity = compute_parity(blobs);
  for (std::uint64_t offset = block.begin; offset < block.end; ++offset) {
    blobs[offset] ^= parity[offset % kDiskBlockBytes] ^ stored_parity[offset % kDiskBlockBytes];
  }
  return compute_crc32c(compute_block_checksums(blobs)) == header.blob_crc;
}

}  // namespace obt
