// Writes a byte stream to an object, and checks it against the expected size and hash.
#pragma once

#include "archive/object_store/object_store.h"
#include "format/content/payload/part_index.h"

namespace obt {

// These throw kInvalidArgument for other content than is expected.
void check_content_limit(std::uint64_t size_bytes, std::uint64_t expected_bytes);
void check_content(std::uint64_t size_bytes, const Sha256Digest& sha256, std::uint64_t expected_bytes,
                   const Sha256Digest& expected_sha256);
void write_verified_parts(PartWriter& writer, std::uint64_t expected_bytes,
                          const Sha256Digest& expected_sha256,
                          const std::function<void(const ByteSink&)>& producer);

}  // namespace obt
