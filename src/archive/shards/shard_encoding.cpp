#include "archive/shards/shard_encoding.h"

#include "format/content/payload/block_reader.h"
#include "format/content/payload/byte_codecs.h"
#include "format/content/zstd_stream.h"

namespace obt {
namespace {

constexpr double kMaximumStreamFraction = 0.97;  // Of the sample.
// Of zstd's size. bzip3 takes 10 times zstd's CPU time on the ground, and 200 times in orbit.
constexpr double kMaximumBzip3Fraction = 0.95;

bool has_float_tensors(ByteView bytes) {
  std::size_t found_bytes = 0;
  for (BlockReader reader(create_memory_source(bytes), kByteBlockBytes); !reader.is_at_end();) {
    const InputBlock block = reader.read_block();
    if (block.type && !block.matched_base) return true;
    if (block.type) found_bytes += block.bytes.size();
  }
  return found_bytes > bytes.size() / kFoundFloatShareDivisor;
}

EncodedShard encode_stream(const ByteSource& source, int thread_count, std::uint64_t maximum_bytes,
                           const PayloadSink& sink) {
  EncodedShard encoded{.is_zstd_stream = true};
  Sha256Hasher file_hasher;
  Sha256Hasher decoded_hasher;
  Decompressor decompressor([&](ByteView bytes) { decoded_hasher.append_bytes(bytes); });
  Compressor compressor(
      [&](ByteView bytes) {
        sink.append_bytes(bytes);
        decompressor.append_bytes(bytes);
      },
      thread_count, maximum_bytes);
  for (BlockReader reader(source, kByteBlockBytes); !reader.is_at_end();) {
    const InputBlock block = reader.read_block();
    encoded.file.size_bytes += block.bytes.size();
    if (encoded.file.size_bytes > kMaximumPayloadBytes)
      throw Error(ErrorCode::kInvalidArgument, "the file exceeds the limit of {} bytes",
                  kMaximumPayloadBytes);
    encoded.has_uncoded_floats |= block.type.has_value();
    compressor.append_bytes(block.bytes.get_view());
    file_hasher.append_bytes(block.bytes.get_view());
  }
  compressor.finish_stream();
  encoded.file.sha256 = file_hasher.get_digest();
  if (decoded_hasher.get_digest() != encoded.file.sha256) {
    throw Error(ErrorCode::kUnavailable, "the zstd stream does not decode to sha256={}; put the shard again",
                format_hex(*encoded.file.sha256));
  }
  return encoded;
}

BufferedShard buffer_payload(const ShardEncoder& encoder) {
  BufferedShard shard;
  const auto append_bytes = [&](ByteView bytes) {
    shard.payload.insert(shard.payload.end(), bytes.begin(), bytes.end());
  };
  const auto copy_hasher = [&] {
    Sha256Hasher hasher;
    hasher.append_bytes(shard.payload);
    return hasher;
  };
  shard.encoded = encoder({append_bytes, copy_hasher});
  return shard;
}

BufferedShard buffer_stream(ByteView bytes) {
  return buffer_payload(create_stream_encoder(create_memory_source(bytes), /*thread_count=*/0, bytes.size()));
}

}  // namespace

ShardEncoder create_block_encoder(ByteSource source, EncoderOptions options) {
  return [source = std::move(source), options = std::move(options)](const PayloadSink& sink) mutable {
    return EncodedShard{encode_file(source, sink, std::move(options))};
  };
}

ShardEncoder create_stream_encoder(ByteSource source, int thread_count, std::uint64_t maximum_bytes) {
  return std::bind_front(encode_stream, std::move(source), thread_count, maximum_bytes);
}

ShardEncoder create_unwrapping_encoder(ByteSource source, UnwrappingOptions options) {
  return [source = std::move(source), options](const PayloadSink& sink) {
    return EncodedShard{.file = encode_unwrapped_file(source, sink.append_bytes, options),
                        .payload_version = kUnwrappingPayloadVersion};
  };
}

ShardEncoder select_fast_encoder(ByteView sample, ByteSource source, int thread_count) {
  // is_compressible() misses repetition over long distances.
  if (has_float_tensors(sample) ||
      (!is_compressible(sample) && compress_zstd(sample).size() >= kMaximumStreamFraction * sample.size())) {
    return create_block_encoder(std::move(source),
                                {BlockMethod::kZstd, std::min(thread_count, count_encoder_threads())});
  }
  if (sample.size() < kShardSampleBytes)
    return create_stream_encoder(std::move(source), /*thread_count=*/0, sample.size());
  return create_stream_encoder(std::move(source), thread_count);
}

BufferedShard encode_small_shard(ByteView bytes) {
  BufferedShard blocks =
      buffer_payload(create_block_encoder(create_memory_source(bytes), {BlockMethod::kBzip3}));
  if (!blocks.encoded.file.index.empty()) return blocks;
  BufferedShard stream = buffer_stream(bytes);
  return stream.payload.size() < blocks.payload.size() ? std::move(stream) : std::move(blocks);
}

bool is_bzip3_useful(ByteView sample) {
  const std::optional<Bytes> block = compress_bzip3(sample);
  return block && block->size() < kMaximumBzip3Fraction * buffer_stream(sample).payload.size();
}

void describe_shard_payload(Content& content, const EncodedShard& encoded, std::uint64_t payload_bytes,
                            const Sha256Digest& payload_sha256) {
  describe_payload(content, encoded.file, payload_bytes, payload_sha256);
  if (encoded.is_zstd_stream) content.compression = Compression::kZstd;
  content.payload_version = encoded.payload_version;
}

}  // namespace obt
