// The contract of ObjectStore.
#include <future>

#include "archive/object_store/record_format.h"
#include "archive/object_store/store_check.h"
#include "archive/publication/backend_test.h"
#include "archive/publication/staging_cleaner.h"
#include "base/simulation/simulated_event_loop.h"
#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr const char* kKey = "objects/sat/stream/00000001/a b+c%20&?#=é.bin";

class ObjectStoreTest : public BackendTest {
 protected:
  std::shared_ptr<ObjectStore> open_store(const std::string& name) {
    return open_gateway(name)->get_object_store();
  }

  // Writes the last part first.
  static StagedObject stage_object(ObjectStore& store, const std::string& key, ByteView bytes) {
    const auto writer = store.begin_object(store.create_staging_name(), {key, compute_sha256(bytes)});
    for (std::size_t index = (bytes.size() + kMinimumPartBytes - 1) / kMinimumPartBytes; index-- > 0;) {
      const std::uint64_t offset = index * kMinimumPartBytes;
      writer->write_part(index, offset,
                         bytes.subspan(offset, std::min(kMinimumPartBytes, bytes.size() - offset)));
    }
    return writer->finish_object();
  }
};

TEST_P(ObjectStoreTest, PassesTheStartUpTestAndKeepsNoStaging) {
  const auto store = open_store("a");
  EXPECT_NO_THROW(check_store(*store, "a"));
  EXPECT_THAT(store->list_children(kStagingKey), IsEmpty());
}

TEST_P(ObjectStoreTest, CreatesReplacesAndRemovesRecords) {
  const auto store = open_store("a");
  EXPECT_FALSE(store->read_record("records/n/1"));
  EXPECT_TRUE(store->create_record("records/n/1", encode_record(1U)));
  EXPECT_FALSE(store->create_record("records/n/1", encode_record(2U)));
  EXPECT_EQ(load_record<unsigned>(*store, "records/n/1"), 1U);
  store->replace_record("records/n/1", encode_record(3U));
  EXPECT_EQ(load_record<unsigned>(*store, "records/n/1"), 3U);
  store->remove_record("records/n/1");
  store->remove_record("records/n/1");
  EXPECT_FALSE(store->read_record("records/n/1"));
  EXPECT_THAT(store->list_children(kStagingKey), IsEmpty());
}

TEST_P(ObjectStoreTest, LetsExactlyOneConcurrentWriterCreateARecord) {
  const auto store = open_store("a");
  for (int round = 0; round < 10; ++round) {
    const std::string key = fmt::format("records/n/{}", round);
    std::array<std::future<bool>, 8> results;
    for (std::size_t index = 0; index < results.size(); ++index) {
      results[index] = std::async(std::launch::async,
                                  [&, index] { return store->create_record(key, encode_record(index)); });
    }
    std::vector<std::size_t> winners;
    for (std::size_t index = 0; index < results.size(); ++index) {
      if (results[index].get()) winners.push_back(index);
    }
    EXPECT_THAT(winners, ElementsAre(load_record<std::size_t>(*store, key).value()));
  }
}

TEST_P(ObjectStoreTest, ListsMoreChildrenThanOnePageHolds) {
  const auto store = open_store("a");
  std::vector<std::string> expected_names;
  for (int index = 0; index < 1005; ++index) {
    expected_names.push_back(fmt::format("{:04}+x", index));
    store->create_record("records/n/" + expected_names.back(), {});
  }
  store->create_record("records/n2/0", {});
  EXPECT_EQ(store->list_children("records/n"), expected_names);
  EXPECT_THAT(store->list_children("records"), ElementsAre("n", "n2"));
  EXPECT_THAT(store->list_children("missing"), IsEmpty());
}

TEST_P(ObjectStoreTest, ShowsAnObjectOnlyOnceAnyGatewayExposesIt) {
  const auto first = open_store("a");
  const auto second = open_store("b");
  for (const std::uint64_t size : {0UL, 1UL, kMinimumPartBytes, 2 * kMinimumPartBytes + 1}) {
    SCOPED_TRACE(size);
    const Bytes bytes = random.draw_bytes(size);
    const StagedObject object = stage_object(*first, kKey, bytes);
    // SeaweedFS lists the emptied prefix of the previous iteration's object for a while.
    const bool has_stale_prefix = GetParam() == Backend::kSeaweedFs && size > 0;
    EXPECT_THAT(second->list_children(has_stale_prefix ? Path(kKey).parent_path() : "objects/sat/stream"),
                IsEmpty());
    EXPECT_TRUE(second->expose_object(object, StagingOrigin::kUnknown));
    EXPECT_TRUE(first->expose_object(object, StagingOrigin::kThisProcess));
    first->discard_staging(object.staging_name);
    EXPECT_TRUE(find_object(*second, {kKey}) == bytes);
    EXPECT_THAT(first->list_children(kStagingKey), IsEmpty());
    first->remove_object(kKey);
  }
}

TEST_P(ObjectStoreTest, ReadsRanges) {
  const auto store = open_store("a");
  Bytes range(3);
  EXPECT_THAT([&] { store->read_range(kKey, 0, range); }, throws_error(ErrorCode::kNotFound, kKey));
  store->expose_object(stage_object(*store, kKey, as_bytes("abcdef")), StagingOrigin::kThisProcess);
  store->read_range(kKey, 2, range);
  EXPECT_EQ(as_text(range), "cde");
  for (const std::uint64_t offset : {4, 6}) {
    EXPECT_THAT([&] { store->read_range(kKey, offset, range); },
                throws_error(ErrorCode::kMalformedData, "ends before"));
  }
}

TEST_P(ObjectStoreTest, CopyOutlivesItsSource) {
  const auto store = open_store("a");
  const Bytes content = random.draw_bytes(2 * kMinimumPartBytes + 1);
  const StagedObject source = stage_object(*store, "bases/a +%/1/file", content);
  store->expose_object(source, StagingOrigin::kThisProcess);
  const StagedObject copy =
      store->stage_copy("copy", {kKey, source.descriptor.sha256}, source, content.size());
  EXPECT_FALSE(find_object(*store, {kKey}));
  store->remove_object(source.descriptor.key);
  store->discard_staging(source.staging_name);
  EXPECT_TRUE(store->expose_object(copy, StagingOrigin::kThisProcess));
  EXPECT_TRUE(find_object(*store, {kKey}) == content);
}

TEST_P(ObjectStoreTest, NeverReplacesAnObject) {
  const auto store = open_store("a");
  const StagedObject first = stage_object(*store, kKey, as_bytes("first"));
  const StagedObject second = stage_object(*store, kKey, as_bytes("second"));
  EXPECT_TRUE(store->expose_object(first, StagingOrigin::kThisProcess));
  EXPECT_FALSE(store->expose_object(second, StagingOrigin::kThisProcess));
  EXPECT_FALSE(store->expose_object(second, StagingOrigin::kUnknown));
  EXPECT_EQ(as_text(find_object(*store, {kKey}).value()), "first");
}

TEST_P(ObjectStoreTest, ReportsTheTrueResultWhenExposureAndDiscardRace) {
  const auto store = open_store("a");
  for (int round = 0; round < 20; ++round) {
    const std::string key = format_object_key("objects/sat", "stream", round, "file");
    const Bytes bytes = random.draw_bytes(1000);
    const StagedObject object = stage_object(*store, key, bytes);
    auto discard = std::async(std::launch::async, [&] { store->discard_staging(object.staging_name); });
    const bool is_exposed = store->expose_object(object, StagingOrigin::kThisProcess);
    discard.get();
    EXPECT_EQ(find_object(*store, {key}), is_exposed ? std::optional(bytes) : std::nullopt);
  }
}

TEST_P(ObjectStoreTest, DiscardsStagingOfAnEarlierProcessAtOnceAndOfOthersLater) {
  const StagedObject earlier = stage_object(*open_store("a"), kKey, as_bytes("earlier"));
  const StagedObject foreign = stage_object(*open_store("a2"), kKey, as_bytes("foreign"));
  const auto store = open_store("a");
  VirtualScheduler scheduler;
  SimulatedEventLoop loop(scheduler);
  ProblemRegistry problems;
  const StagingProgressStore progress(file_system, directory.get_path());
  StagingCleaner cleaner(loop, problems, *store, progress);
  cleaner.start_cleanup();
  scheduler.run_for(1s);
  EXPECT_THAT(store->list_children(kStagingKey), ElementsAre(foreign.staging_name));
  scheduler.run_for(kStagingCleanupInterval);
  EXPECT_THAT(store->list_children(kStagingKey), IsEmpty());
  EXPECT_FALSE(store->expose_object(earlier, StagingOrigin::kUnknown));
  EXPECT_FALSE(store->expose_object(foreign, StagingOrigin::kUnknown));
  EXPECT_FALSE(find_object(*store, {kKey}));
}

INSTANTIATE_TEST_SUITE_P(Backends, ObjectStoreTest,
                         testing::Values(Backend::kDirectory, Backend::kS3, Backend::kSeaweedFs),
                         format_backend_name);

TEST(RecordFormatTest, RejectsEveryChangedByteAndEveryTruncation) {
  const Bytes record = encode_record(std::string("value"));
  for (std::size_t index = 0; index < record.size(); ++index) {
    Bytes changed = record;
    ++changed[index];
    EXPECT_THAT([&] { unwrap_record("a/b", changed); }, throws_error(ErrorCode::kMalformedData, "a/b"));
    EXPECT_THROW(unwrap_record("a/b", ByteView(record).first(index)), Error);
  }
}

}  // namespace
}  // namespace obt
