#include "format/content/payload/byte_codecs.h"

extern "C" {
#include <libbz3.h>
}
#include <zstd.h>

#include <algorithm>
#include <cstring>

#include "base/core/error.h"
#include "base/core/parallel_jobs.h"
#include "base/core/units.h"
#include "format/content/payload/codec_memory.h"

namespace obt {
namespace {

// See journal/shard-compression.md.
constexpr std::size_t kSampleBytes = 4 * kKibibyte;
constexpr std::size_t kSampleIntervalBytes = 512 * kKibibyte;
constexpr double kMaximumCompressedFraction = 0.97;
constexpr int kSampleLevel = 1;
constexpr int kZstdLevel = 3;
constexpr std::size_t kMinimumBzip3StateBytes = 65 * kKibibyte;
constexpr std::uint64_t kBzip3ThreadMemoryBytes = 256 * kMebibyte;  // 8 times the largest block.
constexpr std::size_t kMaximumSmallBzip3BlockBytes = kMebibyte;     // Such a block needs no reservation.

std::size_t compress_into(MutableByteView output, ByteView bytes, int level) {
  // It keeps no context, because each API connection has a thread, and a context takes over 1 MiB.
  const std::size_t size = ZSTD_compress(output.data(), output.size(), bytes.data(), bytes.size(), level);
  if (ZSTD_isError(size)) throw Error(ErrorCode::kUnavailable, "zstd: {}", ZSTD_getErrorName(size));
  return size;
}

ResourcePool& get_bzip3_thread_pool() {
  static ResourcePool pool(count_bzip3_threads());
  return pool;
}

// bzip3 transforms a block in place.
struct Bzip3Workspace {
  Bzip3Workspace(ByteView input, std::size_t block_bytes)
      : reservation(block_bytes > kMaximumSmallBzip3BlockBytes
                        ? std::make_unique<ResourcePool::Reservation>(get_bzip3_thread_pool(), 1)
                        : nullptr),
        buffer(bz3_bound(std::max({input.size(), block_bytes, kMinimumBzip3StateBytes}))),
        state(bz3_new(std::max(block_bytes, kMinimumBzip3StateBytes)), bz3_free) {
    if (!state) throw Error(ErrorCode::kUnavailable, "no memory for a bzip3 block of {} bytes", block_bytes);
    std::ranges::copy(input, buffer.begin());
  }

  std::unique_ptr<ResourcePool::Reservation> reservation;
  Bytes buffer;
  std::unique_ptr<bz3_state, decltype(&bz3_free)> state;
};

// bzip3 1.2.2 rejects a valid block whose Burrows-Wheeler index equals the size of the transformed data. An
// orbital node may have that version, whichever this process has.
bool has_maximum_bwt_index(ByteView block, std::uint32_t transformed_bytes) {
  constexpr std::size_t kIndexOffset = 4;
  constexpr std::size_t kFilterFlagsOffset = 8;  // If any flag is set, the filtered size follows.
  std::uint32_t index = 0;
  std::memcpy(&index, &block[kIndexOffset], sizeof index);
  if (block[kFilterFlagsOffset] != 0)
    std::memcpy(&transformed_bytes, &block[kFilterFlagsOffset + 1], sizeof transformed_bytes);
  return index == transformed_bytes;
}

// bzip3 1.5 added the buffer's size as a parameter.
std::int32_t decode_in_place(auto* state, Bytes& buffer, std::int32_t body_bytes, std::int32_t size_bytes) {
  if constexpr (requires { bz3_decode_block(state, buffer.data(), body_bytes, size_bytes); }) {
    return bz3_decode_block(state, buffer.data(), body_bytes, size_bytes);
  } else {
    return bz3_decode_block(state, buffer.data(), buffer.size(), body_bytes, size_bytes);
  }
}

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

int count_bzip3_threads() {
  return std::clamp(static_cast<int>(get_codec_memory_bytes() / kBzip3ThreadMemoryBytes), 1,
                    count_usable_cores());
}

std::optional<Bytes> compress_bzip3(ByteView bytes) {
  Bzip3Workspace workspace(bytes, bytes.size());
  const std::int32_t size = bz3_encode_block(workspace.state.get(), workspace.buffer.data(), bytes.size());
  if (size < 0) throw Error(ErrorCode::kUnavailable, "bzip3: {}", bz3_strerror(workspace.state.get()));
  workspace.state.reset();
  if (has_maximum_bwt_index(workspace.buffer, bytes.size())) return std::nullopt;
  return Bytes(workspace.buffer.begin(), workspace.buffer.begin() + size);
}

void decompress_bzip3(ByteView body, MutableByteView output) {
  Bzip3Workspace workspace(body, output.size());
  if (decode_in_place(workspace.state.get(), workspace.buffer, body.size(), output.size()) !=
      std::ssize(output)) {
    throw Error(ErrorCode::kMalformedData, "a bzip3 block does not decode to {} bytes", output.size());
  }
  workspace.state.reset();
  std::copy_n(workspace.buffer.begin(), output.size(), output.begin());
}

}  // namespace obt
