#include "content/payload/byte_codecs.h"

extern "C" {
#include <libbz3.h>
}
#include <zstd.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "core/error.h"
#include "core/units.h"

namespace obt {
namespace {

// See journal/shard-compression.md.
constexpr std::size_t kSampleBytes = 4 * kKibibyte;
constexpr std::size_t kSampleIntervalBytes = 512 * kKibibyte;
constexpr double kMaximumCompressedFraction = 0.97;
constexpr int kSampleLevel = 1;
constexpr int kZstdLevel = 3;
constexpr std::size_t kMinimumBzip3StateBytes = 65 * kKibibyte;
// A state takes 6 times its block's size, so this bounds the memory of the process.
constexpr int kMaximumBzip3StateCount = 2;

std::size_t compress_into(MutableByteView output, ByteView bytes, int level) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  const std::size_t size =
      ZSTD_compressCCtx(context.get(), output.data(), output.size(), bytes.data(), bytes.size(), level);
  if (ZSTD_isError(size)) throw Error(ErrorCode::kUnavailable, "zstd: {}", ZSTD_getErrorName(size));
  return size;
}

// Waits while kMaximumBzip3StateCount others exist.
class Bzip3Permit {
 public:
  Bzip3Permit() {
    std::unique_lock lock(mutex);
    release_condition.wait(lock, [] { return count < kMaximumBzip3StateCount; });
    ++count;
  }
  Bzip3Permit(const Bzip3Permit&) = delete;
  ~Bzip3Permit() {
    const std::scoped_lock lock(mutex);
    --count;
    release_condition.notify_one();
  }

 private:
  static inline std::mutex mutex;
  static inline std::condition_variable release_condition;
  static inline int count = 0;
};

// bzip3 transforms a block in place.
struct Bzip3Workspace {
  Bzip3Workspace(ByteView input, std::size_t block_bytes)
      : buffer(bz3_bound(std::max({input.size(), block_bytes, kMinimumBzip3StateBytes}))),
        state(bz3_new(std::max(block_bytes, kMinimumBzip3StateBytes)), bz3_free) {
    if (!state) throw Error(ErrorCode::kUnavailable, "no memory for a bzip3 block of {} bytes", block_bytes);
    std::ranges::copy(input, buffer.begin());
  }

  Bzip3Permit permit;
  Bytes buffer;
  std::unique_ptr<bz3_state, decltype(&bz3_free)> state;
};

}  // namespace

double estimate_compressed_fraction(ByteView bytes) {
  std::array<std::uint8_t, ZSTD_COMPRESSBOUND(kSampleBytes)> output;
  double compressed_bytes = 0;
  for (std::size_t offset = 0; offset < bytes.size(); offset += kSampleIntervalBytes) {
    const std::size_t interval_bytes = std::min(kSampleIntervalBytes, bytes.size() - offset);
    const std::size_t sample_bytes = std::min(kSampleBytes, interval_bytes);
    const ByteView sample = bytes.subspan(offset + (interval_bytes - sample_bytes) / 2, sample_bytes);
    compressed_bytes +=
        static_cast<double>(compress_into(output, sample, kSampleLevel)) * interval_bytes / sample_bytes;
  }
  return compressed_bytes / bytes.size();
}

bool is_compressible(ByteView bytes) {
  return estimate_compressed_fraction(bytes) < kMaximumCompressedFraction;
}

Bytes compress_zstd(ByteView bytes) {
  const Buffer output = Buffer::allocate(ZSTD_compressBound(bytes.size()));
  return {output.data(), output.data() + compress_into(output.get_view(), bytes, kZstdLevel)};
}

void decompress_zstd(ByteView body, MutableByteView output) {
  if (ZSTD_decompress(output.data(), output.size(), body.data(), body.size()) != output.size())
    throw Error(ErrorCode::kMalformedData, "a zstd frame does not decode to {} bytes", output.size());
}

Bytes compress_bzip3(ByteView bytes) {
  Bzip3Workspace workspace(bytes, bytes.size());
  const std::int32_t size = bz3_encode_block(workspace.state.get(), workspace.buffer.data(), bytes.size());
  if (size < 0) throw Error(ErrorCode::kUnavailable, "bzip3: {}", bz3_strerror(workspace.state.get()));
  workspace.state.reset();
  return {workspace.buffer.begin(), workspace.buffer.begin() + size};
}

void decompress_bzip3(ByteView body, MutableByteView output) {
  Bzip3Workspace workspace(body, output.size());
  if (bz3_decode_block(workspace.state.get(), workspace.buffer.data(), body.size(), output.size()) !=
      std::ssize(output)) {
    throw Error(ErrorCode::kMalformedData, "a bzip3 block does not decode to {} bytes", output.size());
  }
  workspace.state.reset();
  std::copy_n(workspace.buffer.begin(), output.size(), output.begin());
}

}  // namespace obt
