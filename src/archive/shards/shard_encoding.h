// The codings of a shard. No I/O. See journal/shard-compression.md.
#pragma once

#include "format/content/unwrapping/unwrapping_encoder.h"

namespace obt {

inline constexpr std::size_t kShardSampleBytes = 4 * kMebibyte;
// A put tries every coding on a file up to this size, and may store its payload in its name record.
inline constexpr std::size_t kMaximumSmallShardBytes = 32 * kKibibyte;

struct EncodedShard {
  EncodedFile file;
  bool is_zstd_stream = false;
  bool has_uncoded_floats = false;  // The zstd stream contains float tensors.
  PayloadVersion payload_version = 0;
};

// It may be called once, and rethrows the exceptions of its source and of the sink.
using ShardEncoder = std::function<EncodedShard(const PayloadSink&)>;

struct BufferedShard {
  EncodedShard encoded;
  Bytes payload;
};

ShardEncoder create_block_encoder(ByteSource source, EncoderOptions options);
ShardEncoder create_stream_encoder(ByteSource source, int thread_count,
                                   std::uint64_t maximum_bytes = kMaximumPayloadBytes);
ShardEncoder create_unwrapping_encoder(ByteSource source, UnwrappingOptions options);
// The coding of a put. `sample` is the first kShardSampleBytes of what `source` will return.
ShardEncoder select_fast_encoder(ByteView sample, ByteSource source, int thread_count);
BufferedShard encode_small_shard(ByteView bytes);
bool is_bzip3_useful(ByteView sample);

void describe_shard_payload(Content& content, const EncodedShard& encoded, std::uint64_t payload_bytes,
                            const Sha256Digest& payload_sha256);

}  // namespace obt
