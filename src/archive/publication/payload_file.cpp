#include "archive/publication/payload_file.h"

#include "archive/publication/part_pipeline.h"
#include "archive/publication/part_writer.h"

namespace obt {

void read_payload_as_file(const std::shared_ptr<PayloadReader>& reader, const Content& content,
                          const RangeReader& read_base, const ByteSink& sink) {
  if (content.compression == Compression::kNone) {
    if (content.payload_bytes == 0 ||
        HashChainVerifier(content).verify_part(*reader, {0, content.payload_bytes}, sink))
      return;
    throw Error(ErrorCode::kMalformedData, "the stored bytes of the file with sha256={} are corrupt",
                format_hex(content.sha256));
  }
  const ByteSource source = create_decoding_source(
      content.verbatim_bytes,
      {content.payload_bytes, create_payload_range_reader(reader, content.payload_bytes),
       content.base ? content.base->size_bytes : 0, read_base});
  Sha256Hasher hasher;
  std::uint64_t size_bytes = 0;
  Bytes chunk(kMaximumBlockBytes);
  while (const std::size_t count = source(chunk)) {
    check_content_limit(size_bytes += count, content.size_bytes);
    hasher.append_bytes({chunk.data(), count});
    sink({chunk.data(), count});
  }
  check_content(size_bytes, hasher.get_digest(), content.size_bytes, content.sha256);
}

}  // namespace obt
