// Streaming zstd compression of shards.
#pragma once

#include <zstd.h>

#include "content/bulk_file.h"

namespace obt {

bool is_sample_compressible(ByteView sample);

class Compressor {
 public:
  explicit Compressor(ByteSink sink);

  void append_bytes(ByteView bytes) { compress_bytes(bytes, ZSTD_e_continue); }
  void finish_stream() { compress_bytes({}, ZSTD_e_end); }

 private:
  void compress_bytes(ByteView bytes, ZSTD_EndDirective directive);

  ByteSink sink_;
  Bytes output_;
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context_{ZSTD_createCCtx(), ZSTD_freeCCtx};
};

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
