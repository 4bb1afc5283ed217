// Compression::kZstd: a whole file as one zstd stream.
#pragma once

#include <zstd.h>

#include "format/content/bulk_file.h"

namespace obt {

// The output is the same for every positive thread_count. With 0, it uses only the caller's thread.
class Compressor {
 public:
  Compressor(ByteSink sink, int thread_count, std::uint64_t maximum_bytes = UINT64_MAX);

  void append_bytes(ByteView bytes) { compress_bytes(bytes, ZSTD_e_continue); }
  void finish_stream() { compress_bytes({}, ZSTD_e_end); }

 private:
  void compress_bytes(ByteView bytes, ZSTD_EndDirective directive);

  ByteSink sink_;
  Buffer output_ = Buffer::allocate(ZSTD_CStreamOutSize());
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context_{ZSTD_createCCtx(), ZSTD_freeCCtx};
};

// Passes its output to the sink in small chunks, so the sink can bound the total by throwing.
class Decompressor {
 public:
  explicit Decompressor(ByteSink sink);

  void append_bytes(ByteView bytes);  // Throws kInvalidArgument for an invalid stream.
  // Decodes into `output` instead of the sink, removes what it consumed from `input`, and returns the size.
  std::size_t decode_bytes(ByteView& input, MutableByteView output);

 private:
  ByteSink sink_;
  Bytes output_;
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_{ZSTD_createDCtx(), ZSTD_freeDCtx};
};

ByteSource create_decompressing_source(ByteSource stream);

}  // namespace obt
