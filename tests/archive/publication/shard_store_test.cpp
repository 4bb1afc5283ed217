#include "archive/publication/backend_test.h"
#include "archive/shards/shard_collection.h"
#include "archive/shards/shard_deletion.h"
#include "archive/shards/shard_recompression.h"
#include "archive/shards/shard_versions.h"
#include "format/content/memory_codec.h"
#include "format/content/payload/byte_codecs.h"
#include "format/content/zstd_stream.h"
#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

class ShardStoreTest : public BackendTest {
 protected:
  static Content put_shard(Archive& archive, const std::string& object, ByteView bytes) {
    return archive.put_shard({.object = object, .source = create_memory_source(bytes)});
  }

  // Also checks that the fragments form one chain that ends in the payload's digest.
  static Bytes read_payload(Archive& archive, const Content& content,
                            std::uint32_t segment_bytes = kMaximumSegmentBytes) {
    const PayloadDescriptor descriptor{{1, 1}, 1, Direction::kPull, content.payload_bytes, segment_bytes};
    Bytes payload;
    HashState state = kInitialHashState;
    while (payload.size() < content.payload_bytes) {
      const Range range{payload.size(), std::min(payload.size() + 31 * segment_bytes, content.payload_bytes)};
      Fragment fragment = archive.read_shard_fragment(content, descriptor, range, /*object=*/"");
      EXPECT_TRUE(verify_fragment(fragment));
      EXPECT_EQ(fragment.begin_state, std::exchange(state, fragment.end_state));
      append_to(payload)(fragment.data.get_view());
    }
    EXPECT_TRUE(payload.empty() || state == content.payload_sha256);
    return payload;
  }
};

TEST_P(ShardStoreTest, ServesRandomDataUncompressedFromAnyGateway) {
  const auto writer = open_gateway("a");
  const auto reader = open_gateway("b");
  for (const std::uint64_t size : {0UL, 1UL, 16383UL, 16384UL, 65537UL, kMinimumPartBytes + 5}) {
    SCOPED_TRACE(size);
    const Bytes bytes = random.draw_bytes(size);
    const Content content = put_shard(*writer, "train/shard", bytes);
    EXPECT_EQ(content.compression, Compression::kNone);
    EXPECT_EQ(content.sha256, compute_sha256(bytes));
    EXPECT_EQ(reader->find_shard("train/shard"), content);
    EXPECT_TRUE(read_payload(*reader, content, kMinimumSegmentBytes) == bytes);
    EXPECT_TRUE(read_payload(*reader, content, kMaximumSegmentBytes) == bytes);
  }
}

TEST_P(ShardStoreTest, CompressesText) {
  const auto archive = open_gateway("a");
  std::string text;
  while (text.size() < 5 * kMebibyte)
    text += fmt::format("{{\"token\": {}}}\n", random.draw_integer(0, 50'000));
  const Content content = put_shard(*archive, "text", as_bytes(text));
  EXPECT_EQ(content.compression, Compression::kZstd);
  EXPECT_LT(content.payload_bytes, text.size() / 3);
  EXPECT_EQ(content.size_bytes, text.size());
  EXPECT_EQ(content.sha256, compute_sha256(as_bytes(text)));
  Bytes decoded;
  Decompressor(append_to(decoded)).append_bytes(read_payload(*archive, content));
  EXPECT_TRUE(as_text(decoded) == text);

  const auto store = open_gateway("b")->get_object_store();
  ASSERT_TRUE(has_recompression_job(*store, content));
  run_recompression_job(*store, *list_recompression_jobs(*store).begin(), /*thread_count=*/2);
  EXPECT_THAT(list_recompression_jobs(*store), testing::IsEmpty());
  const Content recompressed = archive->find_shard("text").value();
  EXPECT_EQ(recompressed.sha256, content.sha256);
  EXPECT_LT(recompressed.payload_bytes, 0.9 * content.payload_bytes);
  EXPECT_TRUE(as_text(decode_in_memory({read_payload(*archive, recompressed), {text.size()}})) == text);
}

TEST_P(ShardStoreTest, CompressesRunsThatAnOldBzip3Rejects) {
  const auto archive = open_gateway("a");
  for (const std::size_t run_bytes : {200, 500, 30'000}) {
    Bytes labels;
    for (std::uint8_t label = 0; label < 100; ++label) labels.insert(labels.end(), run_bytes, label);
    EXPECT_EQ(compress_bzip3(labels).has_value(), run_bytes > 500);
    Bytes stream;
    Compressor compressor(append_to(stream), /*thread_count=*/4);
    compressor.append_bytes(labels);
    compressor.finish_stream();
    EXPECT_LE(put_shard(*archive, "labels", labels).payload_bytes, stream.size());
  }
}

TEST_P(ShardStoreTest, FindsTensorsThatFollowMuchText) {
  const auto archive = open_gateway("a");
  const std::string header = R"({"ids":{"dtype":"U8","shape":[5000000],"data_offsets":[0,5000000]},)"
                             R"("w":{"dtype":"F32","shape":[65536],"data_offsets":[5000000,5262144]}})";
  Bytes bytes{static_cast<std::uint8_t>(header.size()), 0, 0, 0, 0, 0, 0, 0};
  append_to(bytes)(as_bytes(header + std::string(5'000'000, 'a')));
  append_to(bytes)(random.draw_bytes(262'144));
  const Content content = put_shard(*archive, "model", bytes);
  EXPECT_TRUE(content.can_be_base);
  EXPECT_TRUE(decode_in_memory({read_payload(*archive, content), {bytes.size()}}) == bytes);
}

TEST_P(ShardStoreTest, ListsAPrefixWithoutReadingOtherNames) {
  const auto archive = open_gateway("a");
  const auto store = archive->get_object_store();
  const std::string long_name = std::string(250, 'x') + "/" + std::string(250, 'y');
  const std::vector<std::string> names{"a", "a &<b>", "a/b", "a/b/c", "ab", long_name + "1", long_name + "2"};
  for (const std::string& name : names) put_shard(*archive, name, as_bytes(name));
  put_shard(*archive, "other", {});
  store->replace_record(format_entry_key(find_shard_entry(*store, "other").value()), as_bytes("damaged"));
  for (const std::string& prefix :
       std::vector<std::string>{"a", "a/", "a/b/", "a &", "b", "x", long_name + "2"}) {
    std::vector<std::string> expected_names = names;
    std::erase_if(expected_names, [&](const std::string& name) { return !name.starts_with(prefix); });
    std::vector<std::string> listed_names;
    for (const ShardEntry& shard : list_shards(*store, prefix)) listed_names.push_back(shard.object);
    EXPECT_EQ(listed_names, expected_names) << prefix;
  }
}

TEST_P(ShardStoreTest, IndexingRestoresALostIndexKey) {
  const auto archive = open_gateway("a");
  const auto store = archive->get_object_store();
  put_shard(*archive, "set/1", as_bytes("content"));
  store->remove_record(format_index_key(find_shard_entry(*store, "set/1").value()));
  ASSERT_THAT(list_shards(*store, "set/"), testing::IsEmpty());
  index_shards(*store);
  EXPECT_THAT(list_shards(*store, "set/"), testing::SizeIs(1));
}

TEST_P(ShardStoreTest, KeepsReplacedContentForPullsUnderWay) {
  const auto archive = open_gateway("a");
  const Content old_content = put_shard(*archive, "a", as_bytes("old"));
  const Content new_content = put_shard(*archive, "a", as_bytes("new"));
  EXPECT_EQ(archive->find_shard("a"), new_content);
  EXPECT_EQ(as_text(read_payload(*archive, old_content)), "old");
}

TEST_P(ShardStoreTest, StoresEqualContentOnceAndRepairsIt) {
  const auto archive = open_gateway("a");
  const auto store = archive->get_object_store();
  const Content content = put_shard(*archive, "a", as_bytes("content"));
  const std::string payload_key =
      fmt::format("shards/data/{}/payload", store->list_children("shards/data").front());
  store->replace_record(payload_key, as_bytes("CONTENT"));
  EXPECT_THAT([&] { read_payload(*archive, content); },
              throws_error(ErrorCode::kMalformedData, "put the shard again"));
  EXPECT_EQ(put_shard(*archive, "a/b", as_bytes("content")), content);
  EXPECT_EQ(as_text(read_payload(*archive, content)), "content");
  ShardCollection collection(*store);
  for (int index = 0; index < 2; ++index) collection.run_pass([] { return ShardUsage(); });
  EXPECT_EQ(as_text(read_payload(*archive, content)), "content");
  EXPECT_THAT(store->list_children("shards/data"), testing::SizeIs(2));  // One payload and its chain.
}

TEST_P(ShardStoreTest, LeavesNothingOfAnUncommittedShard) {
  const auto archive = open_gateway("a");
  const Bytes bytes = random.draw_bytes(kMaximumBzip3BlockBytes + 1);
  const auto read_until_failure = [source = create_memory_source(bytes)](MutableByteView buffer) {
    if (const std::size_t count = source(buffer); count > 0) return count;
    throw Error(ErrorCode::kUnavailable, "the client disconnected");
  };
  EXPECT_THROW(archive->put_shard({.object = "a", .source = read_until_failure}), Error);
  EXPECT_FALSE(archive->find_shard("a"));
  EXPECT_THAT(archive->get_object_store()->list_children(kStagingKey), testing::IsEmpty());
  EXPECT_THAT([&] { put_shard(*archive, "../a", {}); }, throws_error(ErrorCode::kInvalidArgument, "../a"));
}

INSTANTIATE_TEST_SUITE_P(Backends, ShardStoreTest, testing::Values(Backend::kDirectory, Backend::kS3),
                         format_backend_name);

}  // namespace
}  // namespace obt
