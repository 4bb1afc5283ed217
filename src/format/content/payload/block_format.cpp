#include "format/content/payload/block_format.h"

namespace obt {

Bytes encode_block_header(const BlockHeader& header) { return encode_value(encode_value(header)); }

BlockHeader decode_block_header(ByteView bytes) {
  const auto header = decode_value<BlockHeader>(bytes);
  const bool is_stored = header.method == BlockMethod::kRaw;
  const bool is_large =
      is_stored || header.method == BlockMethod::kBzip3 || header.method == BlockMethod::kUnwrapped;
  if (header.size_bytes == 0 ||
      header.size_bytes > (is_large ? kMaximumBzip3BlockBytes : kMaximumBlockBytes) ||
      (is_stored ? header.body_bytes != header.size_bytes : header.body_bytes > header.size_bytes)) {
    throw Error(ErrorCode::kMalformedData, "a block cannot have size_bytes={} and body_bytes={}",
                header.size_bytes, header.body_bytes);
  }
  return header;
}

}  // namespace obt
