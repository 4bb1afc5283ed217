// Encoding and hashing continue on the caller's thread while the system refuses others.
#include <gtest/gtest.h>

#include "base/platform/thread_refusal.h"
#include "format/content/chunk_pipeline.h"
#include "format/content/memory_codec.h"

namespace obt {
namespace {

Bytes create_compressible_file() {
  Bytes file(20 * kMebibyte);
  for (std::size_t index = 0; index < file.size(); ++index) file[index] = index / 1000 % 251;
  return file;
}

TEST(ThreadLimitRefusalTest, EncoderWritesTheSamePayload) {
  const Bytes file = create_compressible_file();
  const auto hash_payload = [&] {
    Sha256Hasher hasher;
    const PayloadSink sink{[&](ByteView bytes) { hasher.append_bytes(bytes); }, [&] { return hasher; }};
    encode_file(create_memory_source(file), sink, {.thread_count = 4});
    return hasher.get_digest();
  };
  const Sha256Digest expected_digest = hash_payload();
  const ThreadRefusal refusal;
  EXPECT_EQ(hash_payload(), expected_digest);
}

TEST(ThreadLimitRefusalTest, PipelineWritesAndHashesEveryChunk) {
  const Bytes file = create_compressible_file();
  const ThreadRefusal refusal;
  Sha256Hasher written;
  ChunkPipeline chunks(
      {.write_chunk = [&](const Fragment& chunk) { written.append_bytes(chunk.data.get_view()); }});
  chunks.append_bytes(file);
  chunks.finish_stream();
  EXPECT_EQ(chunks.get_digest(), compute_sha256(file));
  EXPECT_EQ(written.get_digest(), compute_sha256(file));
}

}  // namespace
}  // namespace obt
