// The wire format of the compact convergence layer's segments. docs/link.md describes it.
#pragma once

#include "base/wire/serialization.h"

namespace obt {

inline constexpr std::size_t kSegmentHeaderBytes = 3;
inline constexpr int kSymbolIndexBits = 22;
inline constexpr std::uint64_t kSymbolIndexModulus = std::uint64_t{1} << kSymbolIndexBits;
inline constexpr std::uint32_t kRepairRowModulus = 256;
inline constexpr std::uint32_t kRepairBlockIdModulus = kSymbolIndexModulus / kRepairRowModulus;

// The most symbols from the oldest open one to the newest. Truncated indexes are ambiguous from half of
// kSymbolIndexModulus on.
constexpr std::uint64_t compute_symbol_span(std::uint64_t window_bytes) {
  return std::min(window_bytes / 512, kSymbolIndexModulus * 3 / 8);
}

// The top two bits of a segment.
enum class SegmentKind : std::uint8_t {
  kInteriorSymbol,  // Bytes from the middle of one bundle.
  kBoundarySymbol,  // The end of a bundle, whole bundles, and the start of a bundle; each is optional.
  kRepairSymbol,
  kRecords,
};

enum class RecordType : std::uint8_t { kReceptionReport = 0xC0, kReportRequest, kSymbolFloor, kRepairBlock };

inline SegmentKind get_segment_kind(ByteView segment) { return static_cast<SegmentKind>(segment[0] >> 6); }

// The 22-bit value is a truncated symbol index, or a repair symbol's block id * kRepairRowModulus + row.
inline void write_segment_header(SegmentKind kind, std::uint64_t value, MutableByteView segment) {
  const std::uint64_t header =
      static_cast<std::uint64_t>(kind) << kSymbolIndexBits | value % kSymbolIndexModulus;
  segment[0] = header >> 16;
  segment[1] = header >> 8;
  segment[2] = header;
}

inline std::uint32_t read_segment_header(Decoder& decoder) {
  const ByteView header = decoder.read_raw(kSegmentHeaderBytes);
  return (header[0] << 16 | header[1] << 8 | header[2]) % kSymbolIndexModulus;
}

// Symbols of equal size whose indexes are evenly spaced.
struct SymbolRun {
  std::uint8_t count = 0;
  std::uint32_t index_step = 0;  // From the preceding symbol of the block; from 0 for its first.
  std::uint16_t size_bytes = 0;

  OBT_FIELDS(count, index_step, size_bytes)
};

// Lists the source symbols of one erasure-coded block.
struct RepairBlock {
  std::uint16_t id = 0;
  std::vector<SymbolRun> runs;
  Bytes boundary_bitmap;  // Bit i is set if the block's symbol i is a kBoundarySymbol.
  // If it is not empty, the block has the symbols of all these packets. Once it is decoded, the receiver
  // reports them as received.
  IntervalSet packet_numbers;

  OBT_FIELDS(id, runs, boundary_bitmap, packet_numbers)
};

// Appends a record to the first `size` bytes of `segment`. Returns false if it does not fit.
template <typename T>
bool append_record(RecordType type, const T& value, MutableByteView segment, std::size_t& size) {
  const Bytes encoded = encode_value(value);
  if (size + 1 + encoded.size() > segment.size()) return false;
  segment[size] = static_cast<std::uint8_t>(type);
  std::ranges::copy(encoded, segment.begin() + size + 1);
  size += 1 + encoded.size();
  return true;
}

}  // namespace obt
