// Puts, deletions, prunes, pulls and collectors of several gateways, over an UnreliableStore.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "archive/object_store/directory/directory_store.h"
#include "archive/shards/pulled_bases.h"
#include "archive/shards/shard_collection.h"
#include "archive/shards/shard_recompression.h"
#include "archive/shards/shard_records.h"
#include "archive/shards/unreliable_store.h"
#include "base/simulation/simulated_file_system.h"
#include "format/content/memory_codec.h"

namespace obt {
namespace {

constexpr int kOperationCount = 25;  // Of each client.
constexpr std::uint64_t kPendingStep = UINT64_MAX;
constexpr std::array kGatewayNames{"a", "b", "c"};
constexpr std::array kObjectNames{"set/0", "set/1", "set/2"};

struct Operation {
  std::string object;
  WallTime put_time;  // Identifies the put, also in its deletion.
  std::size_t file_index = 0;
  std::uint64_t begin_step = 0;
  std::uint64_t end_step = kPendingStep;
  bool is_confirmed = false;

  bool precedes(std::uint64_t step) const { return is_confirmed && end_step < step; }
};

// A small file, random bytes, text that is recompressed, and a checkpoint.
std::vector<Bytes> create_files() {
  SeededRandom random(1);
  std::string text;
  while (text.size() < 34'000) text += fmt::format("token {}\n", random.draw_integer(0, 50'000));
  const std::string header = R"({"w":{"dtype":"F32","shape":[16384],"data_offsets":[0,65536]}}  )";
  Bytes checkpoint{static_cast<std::uint8_t>(header.size()), 0, 0, 0, 0, 0, 0, 0};
  checkpoint.insert(checkpoint.end(), header.begin(), header.end());
  for (int index = 0; index < 65'536; ++index)
    checkpoint.push_back(index % 4 == 3 ? 0x3c : random.draw_integer(0, 255));
  return {random.draw_bytes(100), random.draw_bytes(33'000), Bytes(text.begin(), text.end()), checkpoint};
}

class ShardFaultRun {
 public:
  explicit ShardFaultRun(std::uint64_t seed) : random_(seed) {}

  void run_and_check() {
    for (const char* name : kGatewayNames) {
      restart_gateway(name);
      for (int index = 0; index < 2; ++index) scheduler_.add_task([this, name] { run_client(name); });
      scheduler_.add_task([this, name] { run_collector(name); });
    }
    scheduler_.run_tasks();
    check_store();
    check_collection();
  }

 private:
  std::shared_ptr<ObjectStore> open_store(const std::string& name) {
    return create_directory_store({"/store", name}, file_system_, random_);
  }

  void restart_gateway(const std::string& name) {
    if (gateways_[name]) gateways_[name]->kill_process();
    gateways_[name] = std::make_shared<UnreliableStore>(open_store(name), scheduler_);
  }

  // kUnavailable is the only error that a fault may cause.
  static void try_operation(const std::function<void()>& operation) {
    try {
      operation();
    } catch (const Error& error) {
      EXPECT_EQ(error.get_code(), ErrorCode::kUnavailable) << error.what();
    }
  }

  void run_client(const std::string& gateway) {
    for (int count = 0; count < kOperationCount && !testing::Test::HasFailure(); ++count) {
      const std::shared_ptr<UnreliableStore> store = gateways_.at(gateway);
      const std::string object = kObjectNames.at(random_.draw_integer(0, kObjectNames.size() - 1));
      const std::uint64_t kind = random_.draw_integer(0, 99);
      try_operation([&] {
        if (kind < 40) return put_file(*store, object);
        if (kind < 55) return delete_entries(*store, list_shards(*store, object));
        if (kind < 65)
          return delete_entries(*store, select_expired_shards(list_shards(*store, "set/"), {kind % 2}));
        if (kind < 80) return pull_shard(*store, object);
        if (kind < 87) return check_shard(*store, object);
        if (kind < 92) return hold_pulled_base(*store);
        if (kind >= 98) return restart_gateway(gateway);
        for (const RecompressionJob& job : list_recompression_jobs(*store))
          run_recompression_job(*store, job, 0);
      });
      check_store();
      scheduler_.sleep_for(random_.draw_integer(0, 400));
    }
    --client_count_;
  }

  // Each gateway collects, and at times takes the others for decommissioned.
  void run_collector(const std::string& gateway) {
    while (client_count_ > 0) {
      const std::shared_ptr<UnreliableStore> store = gateways_.at(gateway);
      for (ShardCollection collection(*store); client_count_ > 0 && store == gateways_.at(gateway);) {
        try_operation([&] {
          if (random_.draw_bool(0.2)) collection.recover_interrupted_work({gateway});
          collection.run_pass([&] { return get_usage(*store); });
        });
        check_store();
        scheduler_.sleep_for(random_.draw_integer(1, 300));
      }
    }
  }

  // As ShardCollector does, it ends the pull log before it reads the log.
  ShardUsage get_usage(ObjectStore& store) {
    ++pull_log_size_;
    ShardUsage usage;
    for (const auto& [index, content] : pulls_) usage.add_content(content);
    for (const auto& [owner_name, key] : list_pulled_bases(store)) usage.file_digests.insert(key.sha256);
    return usage;
  }

  void record_operations(const std::vector<Operation*>& operations, const std::function<void()>& action) {
    for (Operation* operation : operations) operation->begin_step = scheduler_.advance_step();
    try_operation([&] {
      action();
      for (Operation* operation : operations) operation->is_confirmed = true;
    });
    for (Operation* operation : operations) operation->end_step = scheduler_.advance_step();
  }

  // The times are random, as with wrong clocks.
  void put_file(ObjectStore& store, const std::string& object) {
    const WallTime time(Duration(random_.draw_integer(1, INT64_MAX / 2)));
    Operation& put = puts_[time] = {object, time, random_.draw_integer(0, files_.size() - 1)};
    record_operations({&put}, [&] {
      put_shard(store, {.object = object,
                        .source = create_memory_source(files_[put.file_index]),
                        .time = time,
                        .may_inline = random_.draw_bool(0.7)});
    });
  }

  void delete_entries(ObjectStore& store, const std::vector<ShardEntry>& entries) {
    if (entries.empty()) return;
    std::vector<Operation*> deletions;
    deletions.reserve(entries.size());
    for (const ShardEntry& entry : entries)
      deletions.push_back(&deletions_.emplace_back(Operation{entry.object, entry.put_time.value()}));
    record_operations(deletions,
                      [&] { delete_shards(store, entries, WallTime(1s), [&] { return get_usage(store); }); });
  }

  static Sha256Digest hash_file(ObjectStore& store, const Content& content, const std::string& object) {
    return compute_streamed_sha256([&](const ByteSink& sink) {
      read_shard_file(store, content, {0, content.size_bytes}, sink, object);
    });
  }

  void pull_shard(ObjectStore& store, const std::string& object) {
    const std::uint64_t index = pull_log_size_;
    const std::optional<Content> content = find_shard(store, object);
    if (!content || pull_log_size_ != index) return;
    pulls_[pull_log_size_++] = *content;
    scheduler_.sleep_for(random_.draw_integer(0, 2000));
    try_operation([&] { EXPECT_EQ(hash_file(store, *content, object), content->sha256); });
    pulls_.erase(index);
  }

  void hold_pulled_base(ObjectStore& store) {
    const BaseFile file{1, "model", files_.back().size(), compute_sha256(files_.back())};
    const std::string owner_name = std::to_string(scheduler_.advance_step());
    const PulledBase reference{.base = {file}};
    if (reference_pulled_base(store, owner_name, reference)) {
      scheduler_.sleep_for(random_.draw_integer(0, 2000));
      EXPECT_TRUE(is_pulled_base_intact(*reliable_store_, file));
    }
    remove_pulled_base(store, owner_name, reference.get_key());
  }

  // A put that has failed may take effect later, but must not replace one that began after its failure.
  void check_entry(const std::string& object, const std::optional<ShardEntry>& entry,
                   std::uint64_t begin_step) {
    for (const auto& item : puts_) {
      const Operation& put = item.second;
      if (put.object != object || !put.precedes(begin_step)) continue;
      const auto may_follow_put = [&](WallTime time) { return puts_.at(time).end_step > put.begin_step; };
      const bool is_explained = entry
                                    ? may_follow_put(entry->put_time.value())
                                    : std::ranges::any_of(deletions_, [&](const Operation& deletion) {
                                        return deletion.object == object && may_follow_put(deletion.put_time);
                                      });
      ASSERT_TRUE(is_explained) << "the put of " << object << " that ended at step " << put.end_step
                                << " is lost";
    }
    if (!entry) return;
    EXPECT_EQ(entry->content.sha256, compute_sha256(files_[puts_.at(entry->put_time.value()).file_index]));
    for (const Operation& deletion : deletions_)
      ASSERT_FALSE(deletion.put_time == entry->put_time && deletion.precedes(begin_step))
          << object << " has returned";
  }

  // A download may fail only if its shard is replaced or deleted meanwhile.
  void check_shard(ObjectStore& store, const std::string& object) {
    const std::uint64_t begin_step = scheduler_.advance_step();
    const std::optional<ShardEntry> entry = find_shard_entry(store, object);
    check_entry(object, entry, begin_step);
    try {
      if (entry) {
        EXPECT_EQ(hash_file(store, entry->content, object), entry->content.sha256);
      }
    } catch (const Error&) {
      if (find_shard_entry(*reliable_store_, object) == entry) throw;
    }
  }

  void check_store() {
    std::vector<ShardEntry> entries;
    for (const char* object : kObjectNames) {
      EXPECT_NO_THROW(check_shard(*reliable_store_, object));
      if (const std::optional<ShardEntry> entry = find_shard_entry(*reliable_store_, object))
        entries.push_back(*entry);
    }
    EXPECT_TRUE(list_shards(*reliable_store_, "set/") == entries);
    EXPECT_TRUE(list_shards(*reliable_store_, "") == entries);
  }

  void check_collection() {
    ShardCollection collection(*reliable_store_);
    collection.recover_interrupted_work({});
    delete_entries(*reliable_store_, list_shards(*reliable_store_, ""));
    request_collection(*reliable_store_, {});
    for (int index = 0; index < 5; ++index) collection.run_pass([] { return ShardUsage(); });
    for (const char* key : {kShardDataKey, kShardCheckpointsKey, kShardRetirementsKey, kShardWritersKey})
      EXPECT_THAT(reliable_store_->list_children(key), testing::IsEmpty()) << key;
  }

  const std::vector<Bytes> files_ = create_files();
  SeededRandom random_;
  SimulatedFileSystem file_system_;
  TaskScheduler scheduler_{random_};
  std::shared_ptr<ObjectStore> reliable_store_ = open_store("checker");
  std::map<std::string, std::shared_ptr<UnreliableStore>> gateways_;
  std::size_t client_count_ = 2 * kGatewayNames.size();
  std::map<WallTime, Operation> puts_;
  std::list<Operation> deletions_;
  std::map<std::uint64_t, Content> pulls_;  // The pending ones, by log index.
  std::uint64_t pull_log_size_ = 0;
};

using ShardFaultTest = testing::TestWithParam<int>;

// Each repetition with --gtest_repeat runs new seeds.
TEST_P(ShardFaultTest, ConfirmedPutStaysUntilItIsReplacedOrDeleted) {
  spdlog::set_level(spdlog::level::err);
  static std::map<int, std::uint64_t> run_counts;
  for (int index = 0; index < 8 && !HasFailure(); ++index) {
    const std::uint64_t seed = GetParam() * 1'000'000 + run_counts[GetParam()]++;
    ShardFaultRun(seed).run_and_check();
    ASSERT_FALSE(HasFailure()) << "seed=" << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ShardFaultTest, testing::Range(0, 6));

}  // namespace
}  // namespace obt
