// General-purpose compression of one block.
#pragma once

#include <optional>

#include "base/core/bytes.h"

namespace obt {

// Compressed size over original size of a few small samples. It takes about 10 microseconds for each MiB.
double estimate_compressed_fraction(ByteView bytes);
bool is_compressible(ByteView bytes);

Bytes compress_zstd(ByteView bytes);
std::optional<Bytes> compress_bzip3(ByteView bytes);  // nullopt if some version of bzip3 rejects the result.
// Both throw kMalformedData unless `body` fills `output` exactly.
void decompress_zstd(ByteView body, MutableByteView output);
void decompress_bzip3(ByteView body, MutableByteView output);
// How many large bzip3 blocks this process codes at once: one for each core, in up to a quarter of the
// memory.
int count_bzip3_threads();

}  // namespace obt
