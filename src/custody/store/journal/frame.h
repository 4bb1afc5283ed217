// A frame: one atomic commit, laid out so that it survives the loss of any one block. See
// docs/disk-format.md.
#pragma once

#include <boost/endian/arithmetic.hpp>

#include "base/core/block_io.h"
#include "base/wire/serialization.h"

namespace obt {

inline constexpr std::uint16_t kJournalFormatVersion = 2;

// A position in a log or a snapshot. Their numbers start at 1.
struct JournalPosition {
  std::uint64_t log_number = 0;
  std::uint64_t offset = 0;

  OBT_FIELDS(log_number, offset)
};

// What a header begins. A seal says that the frame before it was synced.
enum class FramePart : std::uint8_t { kPrimary, kBackup, kSeal };

// The memory layout is the disk format. Its size, magic, version and header_crc are the same in every
// version, so that an older program recognizes a newer store and refuses it.
struct FrameHeader {
  boost::endian::little_uint16_t magic;
  boost::endian::little_uint16_t version;
  FramePart part;
  std::array<std::uint8_t, 3> reserved;
  boost::endian::little_uint64_t sequence;
  boost::endian::little_uint32_t blob_bytes;
  boost::endian::little_uint32_t blob_crc;  // Of the blobs' block checksums.
  boost::endian::little_uint32_t entry_bytes;
  boost::endian::little_uint32_t entry_crc;
  boost::endian::little_uint32_t header_crc;

  // Ranges and sizes are relative to the start of the frame.
  Range get_blob_range() const;
  std::array<Range, 2> get_entry_ranges() const;
  Range get_checksum_range() const;
  Range get_parity_range() const;
  std::uint64_t get_primary_bytes() const;
  std::uint64_t get_frame_bytes() const;
};
static_assert(sizeof(FrameHeader) == 36);

// The version of the header at the start of `bytes`, or nullopt if there is no valid one.
std::optional<std::uint16_t> decode_frame_version(ByteView bytes, JournalPosition position);

std::uint64_t compute_frame_bytes(std::size_t entry_bytes, std::size_t blob_bytes);
// Both results are whole blocks, aligned for direct I/O, and valid at `position` only.
Buffer encode_frame(JournalPosition position, std::uint64_t sequence, ByteView entries, ByteView blobs);
Buffer encode_seal(JournalPosition position, std::uint64_t sequence);

// Corrects one wrong block among the blobs of `frame`. Returns whether the blobs are then intact.
bool correct_frame_blobs(const FrameHeader& header, MutableByteView frame);

}  // namespace obt
