#include "content/zstd_stream.h"

#include "core/error.h"

namespace obt {
namespace {

constexpr int kWindowLog = 23;  // Bounds the memory of a decompressor to 8 MiB.

std::size_t check_result(std::size_t result) {
  if (ZSTD_isError(result))
    throw Error(ErrorCode::kInvalidArgument, "zstd stream: {}", ZSTD_getErrorName(result));
  return result;
}

}  // namespace

Decompressor::Decompressor(ByteSink sink) : sink_(std::move(sink)), output_(ZSTD_DStreamOutSize()) {
  check_result(ZSTD_DCtx_setParameter(context_.get(), ZSTD_d_windowLogMax, kWindowLog));
}

void Decompressor::append_bytes(ByteView bytes) {
  ZSTD_inBuffer input{bytes.data(), bytes.size(), 0};
  for (bool is_done = false; !is_done;) {
    ZSTD_outBuffer output{output_.data(), output_.size(), 0};
    check_result(ZSTD_decompressStream(context_.get(), &output, &input));
    sink_(ByteView(output_).first(output.pos));
    is_done = input.pos == input.size && output.pos < output.size;
  }
}

}  // namespace obt
