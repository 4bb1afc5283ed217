// Concurrent puts of one name, some of which may not replace other content.
#include <gmock/gmock.h>

#include "archive/object_store/directory/directory_store.h"
#include "archive/shards/shard_collection.h"
#include "archive/shards/unreliable_store.h"
#include "base/simulation/simulated_file_system.h"
#include "format/content/memory_codec.h"

namespace obt {
namespace {

struct ConfirmedPuts {
  std::set<Sha256Digest> exclusive_digests;
  std::set<Sha256Digest> replacing_digests;  // Also of those that are not confirmed.
  bool has_replacement = false;
};

void put_concurrently(ObjectStore& store, const std::string& text, bool may_replace, ConfirmedPuts& puts) {
  const Sha256Digest sha256 = compute_sha256(as_bytes(text));
  if (may_replace) puts.replacing_digests.insert(sha256);
  try {
    put_shard(store, {.object = "a",
                      .source = create_memory_source(as_bytes(text)),
                      .may_inline = true,
                      .may_replace = may_replace});
    may_replace ? void(puts.has_replacement = true) : void(puts.exclusive_digests.insert(sha256));
  } catch (const Error& error) {
    EXPECT_THAT(error.get_code(),
                testing::AnyOf(ErrorCode::kUnavailable,
                               may_replace ? ErrorCode::kUnavailable : ErrorCode::kAlreadyExists))
        << error.what();
  }
}

TEST(ExclusivePutTest, HidesNoConfirmedPutOfOtherContent) {
  std::size_t checked_count = 0;
  for (std::uint64_t seed = 1; seed <= 600; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    SeededRandom random(seed);
    SimulatedFileSystem disk;
    TaskScheduler scheduler(random);
    const auto open_store = [&](const std::string& name) {
      return create_directory_store({"/store", name}, disk, random);
    };
    ConfirmedPuts puts;
    for (const std::string name : {"a", "b", "c"}) {
      const bool may_replace = name == "a" && seed % 2 == 0;
      scheduler.add_task(
          [&, name, may_replace, store = std::make_shared<UnreliableStore>(open_store(name), scheduler)] {
            put_concurrently(*store, name, may_replace, puts);
          });
    }
    scheduler.add_task([&, store = std::make_shared<UnreliableStore>(open_store("collector"), scheduler)] {
      ShardCollection collection(*store);
      for (int pass_count = 0; pass_count < 4; ++pass_count) {
        scheduler.sleep_for(random.draw_integer(1, 30));
        try {
          collection.run_pass([] { return ShardUsage(); });
        } catch (const Error& error) {
          EXPECT_EQ(error.get_code(), ErrorCode::kUnavailable) << error.what();
        }
      }
    });
    scheduler.run_tasks();
    if (!puts.has_replacement && puts.exclusive_digests.empty()) continue;
    ++checked_count;
    const Sha256Digest sha256 = find_shard(*open_store("a"), "a").value().sha256;
    if (puts.replacing_digests.contains(sha256)) continue;
    ASSERT_FALSE(puts.has_replacement);
    // A replacement that is not confirmed may have been visible for a while.
    if (puts.replacing_digests.empty()) {
      ASSERT_EQ(puts.exclusive_digests, std::set{sha256});
    }
  }
  EXPECT_GT(checked_count, 400);
}

}  // namespace
}  // namespace obt
