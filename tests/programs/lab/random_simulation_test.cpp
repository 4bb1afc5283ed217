#include <sstream>

#include "programs/lab/simulated_fleet.h"
#include "programs/lab/simulator/seed_sweep.h"

namespace obt {
namespace {

constexpr std::uint64_t kSeedsPerTest = 25;

using RandomSimulationTest = testing::TestWithParam<std::uint64_t>;
INSTANTIATE_TEST_SUITE_P(, RandomSimulationTest, testing::Range<std::uint64_t>(1, 200, kSeedsPerTest),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Checkpoints, RandomSimulationTest,
                         testing::Range(kFirstCheckpointSeed, kFirstCheckpointSeed + 100, kSeedsPerTest),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Crosslinks, RandomSimulationTest,
                         testing::Range(kFirstCrosslinkSeed, kFirstCrosslinkSeed + 50, kSeedsPerTest),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Neighbors, RandomSimulationTest,
                         testing::Range(kFirstNeighborSeed, kFirstNeighborSeed + 30, kSeedsPerTest),
                         testing::PrintToStringParamName());

TEST_P(RandomSimulationTest, KeepsPromisesFromSeed) {
  for (std::uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    EXPECT_THAT(run_simulation(generate_random_case(seed)).violations, testing::IsEmpty()) << "seed=" << seed;
  }
}

using MirrorSimulationTest = testing::TestWithParam<std::tuple<std::string, std::string>>;
INSTANTIATE_TEST_SUITE_P(
    , MirrorSimulationTest,
    testing::Combine(testing::Values("store_restore", "expired_records", "damaged_record", "prune"),
                     testing::Values("restored_mirror", "damaged_mirror", "reattachment")),
    [](const auto& test_info) { return std::get<0>(test_info.param) + "_" + std::get<1>(test_info.param); });

TEST_P(MirrorSimulationTest, KeepsPromisesWithLostPrimaryAnd) {
  const auto& [primary_fault, mirror_fault] = GetParam();
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    EXPECT_EQ(find_first_violation(generate_random_case(seed, {"lost_primary", primary_fault, mirror_fault})),
              std::nullopt)
        << "seed=" << seed;
  }
}

using DirectedSimulationTest = testing::TestWithParam<std::string_view>;
INSTANTIATE_TEST_SUITE_P(, DirectedSimulationTest, testing::ValuesIn(list_fault_kinds()),
                         [](const auto& test_info) { return std::string(test_info.param); });

TEST_P(DirectedSimulationTest, KeepsPromisesWithPowerLossAnd) {
  EXPECT_EQ(find_first_violation(generate_random_case(1, {"power_loss", std::string(GetParam())})),
            std::nullopt);
}

TEST(SeedSweepTest, FailureKindIgnoresValues) {
  EXPECT_EQ(get_failure_kind("custody at 8.765 s, row 1: gs-1 evicted {[0,16384)}"),
            get_failure_kind("custody at 19.000 s, row 12: gs-3 evicted {[5,6)[7,8)}"));
  EXPECT_NE(get_failure_kind("custody at 1.000 s: gs-1 evicted"),
            get_failure_kind("custody at 1.000 s: sat-1 evicted"));
}

std::string record_event_log(std::uint64_t seed) {
  std::ostringstream log;
  run_simulation(generate_random_case(seed), {.event_log = &log});
  return log.str();
}

TEST(SimulationTest, SeedDeterminesEveryEvent) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed)
    EXPECT_TRUE(record_event_log(seed) == record_event_log(seed)) << "seed=" << seed;
  EXPECT_NE(record_event_log(1), record_event_log(2));
}

TEST(SeedSweepTest, AttributesFailuresExceptionsAndExitsToSeeds) {
  const auto find_failure = [](std::uint64_t seed) -> std::optional<std::string> {
    if (seed == 3) return "violation";
    if (seed == 5) throw std::logic_error("livelock");
    if (seed == 7) _exit(9);
    return std::nullopt;
  };
  const SweepResult result = run_seed_sweep({{1, 21}, 2, find_failure});
  EXPECT_EQ(result.run_count, 20);
  EXPECT_THAT(result.failures,
              testing::ElementsAre(testing::FieldsAre(3, "violation"),
                                   testing::FieldsAre(5, "uncaught exception: livelock"),
                                   testing::FieldsAre(7, "the process exited with status 9")));
}

}  // namespace
}  // namespace obt
