#include <gmock/gmock.h>

#include "format/content/fixture_files.h"
#include "format/content/memory_codec.h"
#include "format/content/payload/part_index_builder.h"
#include "format/content/synthetic_tensors.h"

namespace obt {
namespace {

std::optional<PartIndex> extract_index(const MemoryPayload& payload) {
  Content content;
  describe_payload(content, payload.file, payload.bytes.size(), {});
  return decode_part_index(ByteView(payload.bytes).last(locate_part_index(content).size()), content);
}

TEST(PartIndexTest, StatesVerifyEachPartAndSequentialDecodingIgnoresThem) {
  Bytes file = pack_files({{"a", create_safetensors_file({{"mask", "U8", {9'000'001}, Bytes(9'000'001, 1)}})},
                           {"b", Bytes(100, 2)},
                           {"c", Bytes(9'000'003, 3)}});
  const MemoryPayload payload = encode_in_memory(file, {.thread_count = 2});
  EXPECT_TRUE(decode_in_memory(payload) == file);
  const PartIndex index = extract_index(payload).value();
  EXPECT_EQ(index.tar_members.back().size(), 9'000'003);
  EXPECT_THAT(index.parts, testing::SizeIs(testing::Ge(2)));
  FileState begin;
  for (const IndexedPart& part : index.parts) {
    const MutableByteView bytes(&file[begin.offset], part.get_file_end() - begin.offset);
    EXPECT_TRUE(verify_part_states(begin, bytes, part));
    for (const std::size_t offset : {std::size_t{0}, bytes.size() / 2, bytes.size() - 1}) {
      bytes[offset] ^= 1;
      EXPECT_FALSE(verify_part_states(begin, bytes, part));
      bytes[offset] ^= 1;
    }
    begin = part.states.back();
  }
}

TEST(PartIndexTest, FileOfOnePartHasNoIndex) {
  EXPECT_FALSE(extract_index(encode_in_memory(Bytes(8 * kMebibyte))));
  EXPECT_TRUE(extract_index(encode_in_memory(Bytes(8 * kMebibyte + 1))));
}

TEST(PartIndexTest, PartsOfAHugeFileAreMergedAndFitTheLocatedRange) {
  const Bytes block(kMaximumBlockBytes - 1);
  PartIndexBuilder builder;
  IndexedPart states;
  Content content{.compression = Compression::kBlocks};
  while (content.size_bytes < 200 * kGibibyte) {
    builder.scan_file_bytes(block);
    content.size_bytes += block.size();
    states = {.states = {{content.size_bytes / 64 * 64}}, .tail = Bytes(content.size_bytes % 64)};
    builder.add_block({.size_bytes = kMaximumBlockBytes - 1},
                      {content.size_bytes - block.size(), content.size_bytes}, states);
  }
  content.sha256 = states.restore_hasher().get_digest();
  const Bytes bytes = builder.finish_index(content.sha256);
  content.payload_bytes = content.size_bytes + bytes.size();
  EXPECT_LE(bytes.size(), locate_part_index(content).size());
  EXPECT_EQ(decode_part_index(bytes, content).value().parts.size(), 200 * kGibibyte / (32 * kMebibyte));
}

}  // namespace
}  // namespace obt
