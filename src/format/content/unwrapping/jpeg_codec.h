// Recodes a JPEG file as JPEG XL, from which every version of libjxl restores the same bytes.
#pragma once

#include <optional>

#include "base/core/bytes.h"

namespace obt {

struct JpegExtent {
  // The start marker and the metadata, such as Exif and ICC profiles. They travel as text, so libjxl never
  // parses them.
  std::size_t header_bytes = 0;
  std::size_t size_bytes = 0;  // Of the file. If it is unsupported, as far as it was examined.
  bool is_supported = false;   // It is complete, and its time and memory are bounded.
  std::uint64_t pixel_count = 0;
};

// `bytes` start with the first marker of a JPEG file.
JpegExtent measure_jpeg(ByteView bytes);
// `image` is a supported file after its header. Returns nullopt if it is invalid, or gains nothing.
std::optional<Bytes> encode_jpeg(ByteView image);
void decode_jpeg(ByteView body,
                 MutableByteView image);  // Throws kMalformedData unless it fills `image` exactly.

}  // namespace obt
