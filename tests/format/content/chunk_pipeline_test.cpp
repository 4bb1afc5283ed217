#include "format/content/chunk_pipeline.h"

#include <gmock/gmock.h>

#include <random>

#include "format/content/memory_codec.h"

namespace obt {
namespace {

Bytes draw_stream(std::size_t size_bytes) {
  Bytes bytes(size_bytes);
  std::ranges::generate(bytes, std::minstd_rand());
  return bytes;
}

TEST(ChunkPipelineTest, WritesEveryByteOnceWithVerifiableStates) {
  for (const int writer_count : {0, 1, 3}) {
    for (const std::size_t size_bytes : {0UL, 1UL, kMebibyte, 3 * kMebibyte, 17 * kMebibyte + 5}) {
      SCOPED_TRACE(testing::Message() << "writer_count=" << writer_count << " size_bytes=" << size_bytes);
      const Bytes stream = draw_stream(size_bytes);
      Bytes written(size_bytes);
      std::atomic<std::size_t> written_bytes = 0;
      ChunkPipeline pipeline({.writer_count = writer_count, .write_chunk = [&](Fragment chunk) {
                                chunk.descriptor.size_bytes = size_bytes;
                                EXPECT_TRUE(verify_fragment(chunk));
                                std::copy_n(chunk.data.data(), chunk.data.size(), &written[chunk.offset]);
                                written_bytes += chunk.data.size();
                              }});
      for (ByteView rest = stream; !rest.empty(); rest = rest.subspan(std::min(rest.size(), 99'999UL)))
        pipeline.append_bytes(rest.first(std::min(rest.size(), 99'999UL)));
      EXPECT_EQ(pipeline.copy_hasher().get_digest(), compute_sha256(stream));
      pipeline.finish_stream();
      EXPECT_EQ(pipeline.get_digest(), compute_sha256(stream));
      EXPECT_EQ(written_bytes, size_bytes);
      EXPECT_TRUE(written == stream);
    }
  }
}

TEST(ChunkPipelineTest, WritesNothingAfterAFailedChunkAndNeverFinishes) {
  std::uint64_t last_offset = 0;
  ChunkPipeline pipeline({.write_chunk = [&](const Fragment& chunk) {
    last_offset = chunk.offset;
    if (last_offset == 3 * kMebibyte) throw Error(ErrorCode::kStorageExhausted, "no space");
  }});
  pipeline.append_bytes(draw_stream(10 * kMebibyte));
  EXPECT_THAT([&] { pipeline.finish_stream(); },
              testing::Throws<Error>(testing::Property(&Error::get_code, ErrorCode::kStorageExhausted)));
  EXPECT_THROW(pipeline.finish_stream(), Error);
  EXPECT_EQ(last_offset, 3 * kMebibyte);
}

TEST(SliceStatesTest, EncoderRecordsTheStateBetweenTwoSlices) {
  const Bytes file(kMinimumSliceBytes + 1);
  Sha256Hasher hasher;
  hasher.append_bytes(ByteView(file).first(kMinimumSliceBytes));
  EXPECT_EQ(encode_in_memory(file).file.slice_states.list_states(file.size()),
            std::vector{hasher.get_state()});
}

}  // namespace
}  // namespace obt
