#include "format/content/floats/decoding_output.h"

namespace obt {

MutableByteView DecodingOutput::begin_tile(std::size_t size_bytes) {
  OBT_CHECK(size_bytes <= std::min(kMaximumTileBytes, bytes_.size() - offset_));
  return tile_ = {destination_ != nullptr ? destination_ + offset_ : scratch_.data(), size_bytes};
}

void DecodingOutput::end_tile(OutlierList& outliers) {
  outliers.overwrite_elements(offset_, tile_);
  if (destination_ == nullptr) compare_bytes(tile_);
  offset_ += tile_.size();
}

void DecodingOutput::append_bytes(ByteView bytes) {
  while (!bytes.empty()) {
    const MutableByteView tile = begin_tile(std::min(bytes.size(), kMaximumTileBytes));
    if (destination_ == nullptr) {
      compare_bytes(bytes.first(tile.size()));
    } else {
      std::copy_n(bytes.data(), tile.size(), tile.data());
    }
    offset_ += tile.size();
    bytes = bytes.subspan(tile.size());
  }
}

void DecodingOutput::compare_bytes(ByteView decoded) {
  const ByteView expected = bytes_.subspan(offset_, decoded.size());
  if (as_text(decoded) != as_text(expected))
    throw Error(ErrorCode::kMalformedData, "a block decodes to other bytes after offset={}", offset_);
  decoded_crc_ = compute_crc32c(decoded, decoded_crc_);
  expected_crc_ = compute_crc32c(expected, expected_crc_);
}

std::uint32_t DecodingOutput::get_compared_crc() const {
  if (offset_ != bytes_.size() || decoded_crc_ != expected_crc_) {
    throw Error(ErrorCode::kMalformedData,
                "a block decodes to {} bytes with crc={:08x}; expected {} and {:08x}", offset_, decoded_crc_,
                bytes_.size(), expected_crc_);
  }
  return decoded_crc_;
}

}  // namespace obt
