// Turns a shard that contains gzip, zstd, snappy or JPEG data into a payload of kUnwrapped blocks, in one
// pass and in about 400 MiB for each thread. Every block is decoded again and compared.
#pragma once

#include "format/content/payload/payload_encoder.h"
#include "format/content/unwrapping/base_selector.h"

namespace obt {

struct UnwrappingOptions {
  int thread_count = 0;  // 0: only the caller's thread.
  std::size_t block_text_bytes = kUnwrappedTextBytes;
  BaseSelector* base = nullptr;  // For a delta.
};

// Rethrows the exceptions of `source` and `sink`, which it calls on the caller's thread.
EncodedFile encode_unwrapped_file(const ByteSource& source, const ByteSink& sink,
                                  const UnwrappingOptions& options);

}  // namespace obt
