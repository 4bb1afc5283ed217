// Recognizes compressed streams by their first bytes, wherever they are: in Parquet, tar or any other
// container. A false match costs only time.
#pragma once

#include <optional>

#include "format/content/lz77/lz_parser.h"

namespace obt {

// find_signature() needs this many bytes from the start of a signature.
inline constexpr std::size_t kSignatureBytes = 10;

// The offset of the first gzip header, zstd frame, Parquet page or JPEG file, or the size of `bytes`.
std::size_t find_signature(ByteView bytes);

struct OpenedStream {
  std::size_t header_bytes = 0;
  std::unique_ptr<LzParser> parser;  // Null for a JPEG file.
};

// `bytes` start with a signature. Returns nullopt if the header is invalid or of no use.
std::optional<OpenedStream> open_stream(ByteView bytes);

// Whether the first bytes of a file suggest that unwrapping it will gain.
bool has_compressed_stream(ByteView sample);

}  // namespace obt
