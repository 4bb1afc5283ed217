// Decodes Compression::kZstd, the format of shards that were put by version 0.2.0 or earlier.
#pragma once

#include <zstd.h>

#include "content/bulk_file.h"

namespace obt {

// Passes its output to the sink in small chunks, so the sink can bound the total by throwing.
class Decompressor {
 public:
  explicit Decompressor(ByteSink sink);

  void append_bytes(ByteView bytes);  // Throws kInvalidArgument for an invalid stream.

 private:
  ByteSink sink_;
  Bytes output_;
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_{ZSTD_createDCtx(), ZSTD_freeDCtx};
};

}  // namespace obt
