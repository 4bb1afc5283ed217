#include "content/compression.h"

#include "core/error.h"

namespace obt {
namespace {

// See journal/shard-compression.md.
constexpr int kSampleLevel = 1;
constexpr double kMaximumSampleRatio = 0.97;
constexpr int kCompressionLevel = 9;
constexpr int kWorkerCount = 4;
constexpr int kWindowLog = 23;  // Bounds the memory of a decompressor to 8 MiB.

std::size_t check_result(std::size_t result) {
  if (ZSTD_isError(result))
    throw Error(ErrorCode::kInvalidArgument, "zstd stream: {}", ZSTD_getErrorName(result));
  return result;
}

}  // namespace

bool is_sample_compressible(ByteView sample) {
  const Buffer output = Buffer::allocate(ZSTD_compressBound(sample.size()));
  const std::size_t compressed_bytes =
      check_result(ZSTD_compress(output.data(), output.size(), sample.data(), sample.size(), kSampleLevel));
  return compressed_bytes < kMaximumSampleRatio * sample.size();
}

Compressor::Compressor(ByteSink sink) : sink_(std::move(sink)), output_(ZSTD_CStreamOutSize()) {
  check_result(ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_compressionLevel, kCompressionLevel));
  check_result(ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_windowLog, kWindowLog));
  check_result(ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_nbWorkers, kWorkerCount));
}

void Compressor::compress_bytes(ByteView bytes, ZSTD_EndDirective directive) {
  ZSTD_inBuffer input{bytes.data(), bytes.size(), 0};
  for (bool is_done = false; !is_done;) {
    ZSTD_outBuffer output{output_.data(), output_.size(), 0};
    const std::size_t buffered_bytes =
        check_result(ZSTD_compressStream2(context_.get(), &output, &input, directive));
    sink_(ByteView(output_).first(output.pos));
    is_done = directive == ZSTD_e_end ? buffered_bytes == 0 : input.pos == input.size;
  }
}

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
