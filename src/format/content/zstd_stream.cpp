#include "format/content/zstd_stream.h"

#include <algorithm>
#include <bit>

#include "base/core/error.h"
#include "base/core/units.h"

namespace obt {
namespace {

constexpr int kWindowLog = 23;         // Bounds the memory of a decompressor to 8 MiB.
constexpr int kMinimumWindowLog = 18;  // A smaller window changes the block size and the match finder.
constexpr int kStreamLevel = 9;
constexpr int kMaximumStreamThreadCount = 16;  // Each buffers 32 MiB, and more would wait for the SHA-256.

std::size_t check_result(std::size_t result) {
  if (ZSTD_isError(result))
    throw Error(ErrorCode::kInvalidArgument, "zstd stream: {}", ZSTD_getErrorName(result));
  return result;
}

}  // namespace

Compressor::Compressor(ByteSink sink, int thread_count, std::uint64_t maximum_bytes)
    : sink_(std::move(sink)) {
  const int window_log = std::clamp<int>(std::bit_width(maximum_bytes), kMinimumWindowLog, kWindowLog);
  for (const auto& [parameter, value] :
       {std::pair(ZSTD_c_compressionLevel, kStreamLevel), std::pair(ZSTD_c_windowLog, window_log),
        std::pair(ZSTD_c_nbWorkers, std::min(thread_count, kMaximumStreamThreadCount))})
    check_result(ZSTD_CCtx_setParameter(context_.get(), parameter, value));
}

void Compressor::compress_bytes(ByteView bytes, ZSTD_EndDirective directive) {
  ZSTD_inBuffer input{bytes.data(), bytes.size(), 0};
  for (bool is_done = false; !is_done;) {
    ZSTD_outBuffer output{output_.data(), output_.size(), 0};
    const std::size_t buffered_bytes =
        check_result(ZSTD_compressStream2(context_.get(), &output, &input, directive));
    if (output.pos > 0) sink_(output_.get_view().first(output.pos));
    is_done = directive == ZSTD_e_end ? buffered_bytes == 0 : input.pos == input.size;
  }
}

Decompressor::Decompressor(ByteSink sink) : sink_(std::move(sink)), output_(ZSTD_DStreamOutSize()) {
  check_result(ZSTD_DCtx_setParameter(context_.get(), ZSTD_d_windowLogMax, kWindowLog));
}

void Decompressor::append_bytes(ByteView bytes) {
  for (bool is_done = false; !is_done;) {
    const std::size_t size = decode_bytes(bytes, output_);
    sink_(ByteView(output_).first(size));
    is_done = bytes.empty() && size < output_.size();
  }
}

std::size_t Decompressor::decode_bytes(ByteView& input, MutableByteView output) {
  ZSTD_inBuffer input_buffer{input.data(), input.size(), 0};
  ZSTD_outBuffer output_buffer{output.data(), output.size(), 0};
  check_result(ZSTD_decompressStream(context_.get(), &output_buffer, &input_buffer));
  input = input.subspan(input_buffer.pos);
  return output_buffer.pos;
}

ByteSource create_decompressing_source(ByteSource stream) {
  return [stream = std::move(stream), decompressor = std::make_shared<Decompressor>(nullptr),
          buffer = Buffer::allocate(2 * kMebibyte), input = ByteView()](MutableByteView output) mutable {
    std::size_t size = 0;
    for (bool has_input = true; size == 0 && has_input;) {
      if (input.empty()) input = buffer.get_view().first(stream(buffer.get_view()));
      has_input = !input.empty();
      size = decompressor->decode_bytes(input, output);
    }
    return size;
  };
}

}  // namespace obt
