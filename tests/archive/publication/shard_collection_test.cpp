#include "archive/shards/shard_collection.h"

#include "archive/publication/backend_test.h"
#include "archive/shards/shard_locations.h"
#include "archive/shards/shard_recompression.h"
#include "archive/shards/shard_versions.h"
#include "format/content/memory_codec.h"

namespace obt {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class ShardCollectionTest : public BackendTest {
 protected:
  void SetUp() override {
    BackendTest::SetUp();
    if (!IsSkipped()) restart_gateway();
  }

  void restart_gateway() {
    store = open_gateway("a")->get_object_store();
    collection.emplace(*store);
  }

  Content put_bytes(const std::string& object, ByteView bytes, WallTime time = {}) {
    return put_shard(*store, {.object = object, .source = create_memory_source(bytes), .time = time});
  }

  // A safetensors file whose versions differ in one byte.
  Content put_checkpoint(const std::string& object, std::uint8_t version) {
    const std::string header = R"({"w":{"dtype":"F32","shape":[65536],"data_offsets":[0,262144]}} )";
    Bytes bytes{static_cast<std::uint8_t>(header.size()), 0, 0, 0, 0, 0, 0, 0};
    append_to(bytes)(as_bytes(header));
    Bytes tensor = SeededRandom(2).draw_bytes(262'144);
    for (std::size_t index = 3; index < tensor.size(); index += 4) tensor[index] = 0x3c;
    tensor.front() = version;
    append_to(bytes)(tensor);
    return put_bytes(object, bytes);
  }

  void delete_shard(const std::string& object) {
    delete_shards(*store, std::vector{find_shard_entry(*store, object).value()}, WallTime(1s),
                  [this] { return usage; });
  }

  void run_passes(int pass_count = 3) {
    for (int index = 0; index < pass_count; ++index) collection->run_pass([this] { return usage; });
  }

  std::string read_text(const Content& content, std::optional<Range> range = std::nullopt) {
    Bytes bytes;
    read_shard_file(*store, content, range.value_or(Range{0, content.size_bytes}), append_to(bytes));
    return std::string(as_text(bytes));
  }

  std::size_t count_payloads() { return store->list_children(kShardDataKey).size() / 2; }

  std::shared_ptr<GuardedStore> store;
  std::optional<ShardCollection> collection;
  ShardUsage usage;
};

TEST_P(ShardCollectionTest, DeletesReplacedContentInTheSecondPass) {
  const Content old_content = put_bytes("a", as_bytes("old"));
  const Content new_content = put_bytes("a", as_bytes("new"));
  run_passes(1);
  EXPECT_EQ(read_text(old_content), "old");
  run_passes(1);
  EXPECT_THAT(store->list_children(kShardDataKey), SizeIs(2));
  EXPECT_THAT(list_all_locations(*store), SizeIs(1));
  EXPECT_EQ(read_text(new_content), "new");
  for (const char* key : {kShardRetirementsKey, kShardWritersKey, kShardSweepsKey})
    EXPECT_THAT(store->list_children(key), IsEmpty()) << key;
}

TEST_P(ShardCollectionTest, KeepsContentThatHasAnotherName) {
  const Content content = put_bytes("a", as_bytes("shared"));
  put_bytes("b", as_bytes("shared"));
  delete_shard("a");
  run_passes();
  EXPECT_EQ(read_text(content), "shared");
  delete_shard("b");
  run_passes();
  EXPECT_EQ(count_payloads(), 0);
  EXPECT_THAT(list_shard_deletions(*store), SizeIs(2));
}

TEST_P(ShardCollectionTest, KeepsContentUntilItsPullsEndAlsoAcrossARestart) {
  const Content pulled_content = put_bytes("pulled", as_bytes("pulled"));
  const Content unresolved_content = put_bytes("unresolved", as_bytes("unresolved"));
  delete_shard("pulled");
  delete_shard("unresolved");
  run_passes(1);
  usage.add_content(pulled_content);
  usage.unresolved_objects = {"unresolved"};
  run_passes();
  restart_gateway();
  run_passes();
  EXPECT_EQ(read_text(pulled_content), "pulled");
  EXPECT_EQ(read_text(unresolved_content), "unresolved");
  usage = {};
  run_passes();
  EXPECT_EQ(count_payloads(), 0);
}

TEST_P(ShardCollectionTest, KeepsABaseAndItsDeltaOnlyWhileANodeMayUseThem) {
  const Content base = put_checkpoint("model", 1);
  const Content target = put_checkpoint("model", 2);
  usage.possible_bases = {{"model", base.sha256}};
  run_passes();
  const Content delta = select_delta(*store, target, {1, "model", base.size_bytes, base.sha256}, 0);
  ASSERT_TRUE(delta.base);

  delete_shard("model");
  usage.add_content(delta);
  run_passes();
  EXPECT_EQ(count_payloads(), 3);

  usage = {.possible_bases = {{"model", target.sha256}}};
  run_passes();
  EXPECT_THAT(list_all_locations(*store), IsEmpty());
  for (const char* key : {kShardDataKey, kShardCheckpointsKey, kShardDeltasKey})
    EXPECT_THAT(store->list_children(key), IsEmpty()) << key;
}

TEST_P(ShardCollectionTest, PutOfContentThatIsBeingDeletedKeepsItsOwnCopy) {
  const Content content = put_bytes("a", as_bytes("content"));
  delete_shard("a");
  run_passes(1);
  // get_usage() runs after the pass has read the names.
  collection->run_pass([this] {
    put_bytes("b", as_bytes("content"));
    return usage;
  });
  run_passes();
  EXPECT_EQ(read_text(content), "content");
  EXPECT_EQ(count_payloads(), 1);
}

TEST_P(ShardCollectionTest, RemovesRetirementsWhileAnotherShardIsReplacedBeforeEachPass) {
  for (int index = 0; index < 11; ++index) put_bytes("model", random.draw_bytes(100));
  const std::vector<std::string> names = store->list_children(kShardRetirementsKey);
  ASSERT_THAT(names, SizeIs(10));
  for (int index = 0; index < 8; ++index) {
    put_bytes("other", random.draw_bytes(100));
    run_passes(1);
  }
  EXPECT_THAT(store->list_children(kShardRetirementsKey),
              testing::Each(testing::Not(testing::AnyOfArray(names))));
  EXPECT_THAT(store->list_children(kShardRetirementsKey), SizeIs(1));
  restart_gateway();  // The last record makes the new process collect the rest.
  run_passes();
  EXPECT_THAT(store->list_children(kShardRetirementsKey), IsEmpty());
  EXPECT_EQ(count_payloads(), 2);
}

TEST_P(ShardCollectionTest, DeletionSparesALaterPut) {
  put_bytes("a", as_bytes("content"));
  const std::vector<ShardEntry> entries = list_shards(*store, "");
  put_bytes("a", as_bytes("content"));
  delete_shards(*store, entries, WallTime(1s), [this] { return usage; });
  run_passes();
  EXPECT_EQ(read_text(find_shard(*store, "a").value()), "content");
}

TEST_P(ShardCollectionTest, RetentionKeepsTheLastPutAfterTheClockHasSteppedBack) {
  for (int index = 20; index > 0; --index) {
    put_bytes(std::to_string(index), as_bytes("content"), WallTime(index * 1h));
    const std::vector<ShardEntry> expired_shards = select_expired_shards(list_shards(*store, ""), {1});
    EXPECT_THAT(expired_shards, SizeIs(20 - index));
    EXPECT_EQ(std::ranges::count(expired_shards, std::to_string(index), &ShardEntry::object), 0);
  }
  EXPECT_THAT(store->list_children(kShardSequenceKey), SizeIs(8));
}

TEST_P(ShardCollectionTest, KeepsTheKeysOfAPausedWriterUntilItsGatewayIsDecommissioned) {
  const Content content = put_bytes("a", as_bytes("content"));
  const auto other_store = open_gateway("b")->get_object_store();
  ShardWriteGuard guard(*other_store);
  guard.protect_keys({format_location_key(content.payload_sha256)});
  delete_shard("a");
  collection->recover_interrupted_work({"a", "b"});
  run_passes();
  EXPECT_EQ(read_text(content), "content");
  collection->recover_interrupted_work({"a"});
  run_passes();
  EXPECT_EQ(count_payloads(), 0);
}

TEST_P(ShardCollectionTest, RestartFinishesARecordedDeletion) {
  for (const char* object : {"a", "b"}) put_bytes(object, as_bytes(object));
  store->create_record(join_key(kShardRetirementsKey, store->create_staging_name()),
                       encode_record(Retirement{list_shards(*store, ""), WallTime(1s)}));
  put_bytes("b", as_bytes("b"), WallTime(2s));
  restart_gateway();
  collection->recover_interrupted_work({"a"});
  run_passes();
  EXPECT_FALSE(find_shard(*store, "a"));
  EXPECT_EQ(read_text(find_shard(*store, "b").value()), "b");
  EXPECT_EQ(count_payloads(), 1);
}

TEST_P(ShardCollectionTest, DeletesUnlocatedObjectsOnlyIfEveryShardHasItsLocation) {
  const Content content = put_bytes("a", as_bytes("content"));
  store->remove_record(list_location_keys(*store, content.payload_sha256).front());
  request_collection(*store, {});
  run_passes();
  EXPECT_EQ(count_payloads(), 1);
  delete_shard("a");
  run_passes();
  EXPECT_EQ(count_payloads(), 0);
}

TEST_P(ShardCollectionTest, DeletesNothingWhileANameIsDamaged) {
  const Content content = put_bytes("a", as_bytes("content"));
  store->replace_record(format_entry_key(find_shard_entry(*store, "a").value()), as_bytes("damaged"));
  request_collection(*store, {});
  for (int index = 0; index < 3; ++index)
    EXPECT_THAT([this] { run_passes(1); }, throws_error(ErrorCode::kMalformedData, "shards/versions/"));
  EXPECT_EQ(read_text(content), "content");
}

TEST_P(ShardCollectionTest, ReadsARangeOfACompressedShard) {
  std::string text;
  while (text.size() < 300'000) text += fmt::format("line {}\n", text.size());
  const Content content = put_bytes("text", as_bytes(text));
  ASSERT_EQ(content.compression, Compression::kZstd);
  EXPECT_TRUE(read_text(content) == text);
  EXPECT_EQ(read_text(content, Range{200'000, 200'020}), text.substr(200'000, 20));
}

TEST_P(ShardCollectionTest, KeepsARecompressedPayloadAsLongAsItsShard) {
  std::string text;
  while (text.size() < 100'000) text += fmt::format("token {}\n", random.draw_integer(0, 50'000));
  const Content content = put_bytes("text", as_bytes(text));
  run_recompression_job(*store, {content.sha256, content.size_bytes}, /*thread_count=*/0);
  request_collection(*store, {});
  run_passes();
  EXPECT_EQ(count_payloads(), 2);
  EXPECT_TRUE(read_text(find_shard(*store, "text").value()) == text);
  delete_shard("text");
  run_passes();
  for (const char* key : {kShardDataKey, kShardRecompressedKey, kShardIndexKey})
    EXPECT_THAT(store->list_children(key), IsEmpty()) << key;
}

TEST_P(ShardCollectionTest, KeepsAReplacedShardOnlyUntilItsDeltaIsCoded) {
  std::string text;
  while (text.size() < 300'000) text += fmt::format("token {}\n", random.draw_integer(0, 50'000));
  const Content base = put_bytes("text", as_bytes(text));
  const Content content = put_bytes("text", as_bytes("revised " + text));
  run_passes();
  EXPECT_EQ(count_payloads(), 2);
  run_recompression_job(*store, {content.sha256, content.size_bytes}, /*thread_count=*/0);
  run_passes();
  EXPECT_THAT(list_location_keys(*store, base.payload_sha256), IsEmpty());
  EXPECT_EQ(count_payloads(), 3);

  EXPECT_THAT(find_shard(*store, "text", /*node_version=*/0).value().alternatives, IsEmpty());
  const PayloadVariant delta = find_shard(*store, "text").value().alternatives.at(0);
  EXPECT_EQ(delta.base.value().sha256, base.sha256);
  EXPECT_LT(delta.payload_bytes, 200);

  put_bytes("text", as_bytes("revised again " + text));  // Its job does not run.
  delete_shard("text");
  run_passes();
  EXPECT_THAT(store->list_children(kShardDataKey), IsEmpty());
  EXPECT_THAT(store->list_children(kShardJobsKey),
              testing::Each(testing::Not(testing::EndsWith(".predecessor"))));
}

TEST_P(ShardCollectionTest, PullKeepsAnInlinePayloadWhoseNameIsReplacedOrDeleted) {
  const auto put_inline = [this](const std::string& object, ByteView bytes) {
    return put_shard(*store, {.object = object, .source = create_memory_source(bytes), .may_inline = true});
  };
  for (const bool is_replaced : {false, true}) {
    const Bytes bytes = random.draw_bytes(20'000);
    const Content content = put_inline("a", bytes);
    const auto read_second_segment = [&] {
      const PayloadDescriptor descriptor{{1, 1}, 1, Direction::kPull, bytes.size(), kMinimumSegmentBytes};
      const Fragment fragment =
          read_shard_fragment(*store, content, descriptor, {kMinimumSegmentBytes, bytes.size()}, "a");
      return std::string(as_text(fragment.data.get_view()));
    };
    EXPECT_THAT(list_all_locations(*store), IsEmpty());
    EXPECT_TRUE(read_second_segment() == as_text(bytes).substr(kMinimumSegmentBytes));
    usage.add_content(content);
    if (is_replaced) put_inline("a", as_bytes("new"));
    delete_shard("a");
    run_passes();
    EXPECT_TRUE(read_second_segment() == as_text(bytes).substr(kMinimumSegmentBytes));
    usage = {};
    run_passes();
    EXPECT_THAT(read_second_segment, throws_error(ErrorCode::kNotFound, "no shard payload"));
  }
}

INSTANTIATE_TEST_SUITE_P(Backends, ShardCollectionTest, testing::Values(Backend::kDirectory, Backend::kS3),
                         format_backend_name);

TEST(ShardRetentionTest, SelectsByCountAndAge) {
  const auto select_names = [](const ShardRetentionRule& rule) {
    std::vector<std::string> names;
    for (const ShardEntry& shard : select_expired_shards(
             {{"a", {}, WallTime(3s)}, {"b", {}, WallTime(1s)}, {"c"}, {"d", {}, WallTime(2s)}}, rule))
      names.push_back(shard.object);
    return names;
  };
  EXPECT_THAT(select_names({2}), ElementsAre("b", "c"));
  EXPECT_THAT(select_names({0, WallTime(3s)}), ElementsAre("b", "d"));
  EXPECT_THAT(select_names({2, WallTime(9s)}), ElementsAre("b"));
  EXPECT_THAT(select_names({5}), IsEmpty());
}

TEST(ShardRetentionTest, KeepsEveryShardWithoutATimeIfItMustKeepOne) {
  const std::vector<ShardEntry> shards{{"a"}, {"b"}, {"c", {}, WallTime(1s)}};
  EXPECT_THAT(select_expired_shards(shards, {2}), IsEmpty());
  EXPECT_THAT(select_expired_shards(shards, {1}), SizeIs(2));
}

}  // namespace
}  // namespace obt
