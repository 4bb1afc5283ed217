#include "archive/publication/part_writer.h"

#include "format/manifest/hash_chain.h"

namespace obt {

void check_content_limit(std::uint64_t size_bytes, std::uint64_t expected_bytes) {
  if (size_bytes > expected_bytes)
    throw Error(ErrorCode::kInvalidArgument, "the content exceeds size_bytes={}", expected_bytes);
}

void check_content(std::uint64_t size_bytes, const Sha256Digest& sha256, std::uint64_t expected_bytes,
                   const Sha256Digest& expected_sha256) {
  if (size_bytes != expected_bytes || sha256 != expected_sha256) {
    throw Error(ErrorCode::kInvalidArgument, "the content has size_bytes={} sha256={}; expected {} and {}",
                size_bytes, format_hex(sha256), expected_bytes, format_hex(expected_sha256));
  }
}

void write_verified_parts(PartWriter& writer, std::uint64_t expected_bytes,
                          const Sha256Digest& expected_sha256,
                          const std::function<void(const ByteSink&)>& producer) {
  const std::uint64_t part_bytes = compute_part_bytes(expected_bytes);
  Sha256Hasher hasher;
  ChunkAssembler assembler(part_bytes, [&](std::uint64_t offset, ByteView part) {
    check_content_limit(offset + part.size(), expected_bytes);
    hasher.append_bytes(part);
    writer.write_part(offset / part_bytes, offset, part);
  });
  producer([&](ByteView bytes) { assembler.append_bytes(bytes); });
  const std::uint64_t size_bytes = assembler.flush_chunk();
  check_content(size_bytes, hasher.get_digest(), expected_bytes, expected_sha256);
}

}  // namespace obt
