// General-purpose compression of one block.
#pragma once

#include "core/bytes.h"

namespace obt {

// Compressed size over original size of a few small samples. It takes about 10 microseconds for each MiB.
double estimate_compressed_fraction(ByteView bytes);
bool is_compressible(ByteView bytes);

Bytes compress_zstd(ByteView bytes);
Bytes compress_bzip3(ByteView bytes);
// Both throw kMalformedData unless `body` fills `output` exactly.
void decompress_zstd(ByteView body, MutableByteView output);
void decompress_bzip3(ByteView body, MutableByteView output);

}  // namespace obt
