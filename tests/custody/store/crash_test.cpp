// Random workloads against a model of what the store has acknowledged, interrupted by disk faults.
#include "custody/store/store_process.h"

namespace obt {
namespace {

class ModelChecker {
 public:
  explicit ModelChecker(std::uint64_t seed) : disk_(seed), random_(seed) {
    for (const std::uint64_t size : {100UL, kInlinePayloadBytes, 17 * kSegment, kFilePayloadBytes}) {
      models_.push_back({generate_payload(size, size)});
    }
  }

  SimulatedFileSystem& get_disk() { return disk_; }

  // Starts a process, runs the steps and kills it.
  void run_workload(int step_count) {
    try {
      process_.emplace(disk_, StoreOptions{"/data", false}, random_.draw_bits());
    } catch (const Error&) {
      return;
    }
    for (int index = 0; index < step_count; ++index) {
      run_step(models_[random_.draw_integer(0, models_.size() - 1)]);
      process_->scheduler.run_for(random_.draw_duration(0ms, random_.draw_bool(0.6) ? 1ms : 50ms));
    }
    process_.reset();
  }

  void check_recovery() {
    disk_.clear_failures();
    StoreProcess process(disk_);
    auto records = read_records(*process.store);
    EXPECT_EQ(records["first"], records["second"]) << "the changes of one callback are not atomic";
    EXPECT_GE(std::stoull("0" + records["first"]), committed_version_);
    std::uint64_t durable_bytes = 0;
    for (PayloadModel& model : models_) {
      const IntervalSet durable_ranges = process.store->get_durable_ranges(model.payload.descriptor.id);
      EXPECT_EQ(model.acknowledged_ranges - durable_ranges, IntervalSet());
      EXPECT_TRUE(process.can_read(model.payload, durable_ranges));
      model.acknowledged_ranges = durable_ranges;  // A node signals custody of what it recovers.
      durable_bytes += durable_ranges.count_bytes();
    }
    EXPECT_EQ(process.store->get_used_bytes(), durable_bytes);
  }

  void check_no_file_leaks() {
    StoreProcess process(disk_);
    for (const PayloadDescriptor& descriptor : process.store->list_payloads())
      process.store->remove_payload(descriptor.id);
    process.scheduler.run_for(1s);
    EXPECT_EQ(disk_.list_directory("/data/payload"), std::vector<std::string>());
    EXPECT_FALSE(disk_.get_status("/data/quarantine"))
        << "a crash leaves only files that can be accounted for";
  }

 private:
  struct PayloadModel {
    Fragment payload;
    IntervalSet acknowledged_ranges;
    std::uint64_t release_count = 0;
  };

  void run_step(PayloadModel& model) {
    const std::uint64_t size = model.payload.data.size();
    const std::uint64_t begin = random_.draw_integer(0, (size - 1) / kSegment) * kSegment;
    const Range range{begin, std::min(size, begin + random_.draw_integer(1, 8) * kSegment)};
    const std::uint64_t choice = random_.draw_integer(0, 99);
    if (choice < 45) return write_range(model, range);
    if (choice < 55) return read_range(model, range);
    if (choice < 75) return update_records();
    ++model.release_count;
    model.acknowledged_ranges.remove_range(choice < 90 ? range : model.payload.get_range());
    if (choice < 90) return process_->store->release_ranges(model.payload.descriptor.id, range);
    process_->store->remove_payload(model.payload.descriptor.id);
    if (choice < 96) ingest_payload(model);
  }

  void write_range(PayloadModel& model, Range range) {
    process_->store->write_fragment(slice_fragment(model.payload, range),
                                    [&model, range](WriteOutcome outcome) {
                                      EXPECT_NE(outcome, WriteOutcome::kCorrupt);
                                      if (outcome == WriteOutcome::kDurable)
                                        model.acknowledged_ranges.add_range(range);
                                    });
  }

  void read_range(const PayloadModel& model, Range range) {
    const auto check_result = [&model, initial = model, range](const std::optional<Fragment>& fragment) {
      if (fragment) {
        EXPECT_TRUE(as_text(fragment->data.get_view()) ==
                    as_text(slice_fragment(model.payload, range).data.get_view()));
      } else {
        EXPECT_FALSE(initial.acknowledged_ranges.contains_range(range) &&
                     initial.release_count == model.release_count);
      }
    };
    process_->store->read_fragment(model.payload.descriptor.id, range, check_result);
  }

  void ingest_payload(PayloadModel& model) {
    try {
      process_->store->adopt_payload(process_->write_ingest(model.payload));
    } catch (const Error&) {
      return;
    }
    process_->store->request_commit([&model, release_count = model.release_count] {
      if (model.release_count == release_count) model.acknowledged_ranges = model.payload.get_range();
    });
  }

  void update_records() {
    const Bytes value = to_bytes(std::to_string(++version_));
    process_->store->put_record(RecordTable::kNode, to_bytes("first"), value);
    process_->store->put_record(RecordTable::kCatalog, {}, Bytes(60 * kKibibyte, 1));  // Causes compactions.
    process_->store->put_record(RecordTable::kNode, to_bytes("second"), value);
    if (random_.draw_bool(0.5))
      process_->store->request_commit([this, version = version_] { committed_version_ = version; });
  }

  SimulatedFileSystem disk_;
  SeededRandom random_;
  std::vector<PayloadModel> models_;
  std::optional<StoreProcess> process_;
  std::uint64_t version_ = 0;
  std::uint64_t committed_version_ = 0;
};

void check_each_operation(std::uint64_t seed, void (SimulatedFileSystem::*inject_fault)(std::uint64_t)) {
  constexpr int kStepCount = 90;
  ModelChecker fault_free(seed);
  fault_free.run_workload(kStepCount);
  const auto names = fault_free.get_disk().list_directory("/data/journal");
  ASSERT_TRUE(
      std::ranges::any_of(names, [](const std::string& name) { return name.ends_with(".snapshot"); }));

  const std::uint64_t operation_count = fault_free.get_disk().get_operation_count();
  for (std::uint64_t index = 0; index <= operation_count && !testing::Test::HasFailure(); ++index) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed << " operation_index=" << index);
    ModelChecker checker(seed);
    std::invoke(inject_fault, checker.get_disk(), index);
    checker.run_workload(kStepCount);
    checker.get_disk().simulate_power_loss();
    checker.check_recovery();
    checker.check_no_file_leaks();
  }
}

TEST(CrashTest, RetainsAcknowledgedDataAfterAPowerLossAtEachDiskOperation) {
  check_each_operation(1, &SimulatedFileSystem::fail_from_operation);
}

TEST(CrashTest, RetainsAcknowledgedDataAfterAFailureOfEachDiskOperation) {
  check_each_operation(2, &SimulatedFileSystem::fail_operation);
}

TEST(CrashTest, MatchesTheModelAcrossKillsPowerLossesAndFailedOperations) {
  for (std::uint64_t seed = 1; seed <= 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    SeededRandom random(seed);
    ModelChecker checker(seed);
    SimulatedFileSystem& disk = checker.get_disk();
    for (int restart_index = 0; restart_index < 20; ++restart_index) {
      disk.fail_operation(disk.get_operation_count() + random.draw_integer(0, 100));
      checker.run_workload(random.draw_integer(0, 50));
      if (random.draw_bool(0.5)) disk.simulate_power_loss();
      if (random.draw_bool(0.7)) checker.check_recovery();
    }
    checker.check_recovery();
    checker.check_no_file_leaks();
  }
}

}  // namespace
}  // namespace obt
