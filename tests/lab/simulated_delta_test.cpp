// Checkpoints as deltas, and the loss of each copy of their base.
#include "lab/simulated_fleet.h"

namespace obt {
namespace {

using enum BaseFaultType;

// The base is visible by 5 s. The delta is submitted at 10 s and crosses from 20 s.
struct SimulatedDeltaTest : SimulatedFleet {
  static constexpr std::uint64_t kFileBytes = 400'000;
  static constexpr double kStandaloneBytes = 0.7 * kFileBytes;
  static constexpr double kDeltaBytes = 0.23 * kFileBytes;

  SimulatedDeltaTest() {
    add_pass(kStation, 0s, 5s);
    add_pass(kOtherStation, 20s, 50s);
  }

  void add_checkpoint(Duration time, Direction direction = Direction::kPush) {
    scenario.transfers.push_back({.time = time,
                                  .node = kSatellite,
                                  .direction = direction,
                                  .stream = "model",
                                  .size_bytes = kFileBytes,
                                  .content = ContentKind::kCheckpoint});
  }

  void add_delta_with_faults(std::initializer_list<BaseFaultType> types,
                             Direction direction = Direction::kPush) {
    for (const Duration time : {0s, 10s}) add_checkpoint(time, direction);
    for (const BaseFaultType type : types) simulation_case.base_faults.push_back({type, kSatellite, 15s});
  }

  // The delta waits at a station while the node loses its disk.
  void wipe_node_during_archive_outage() {
    scenario.events = {{18s, EventAction::kKill, kArchive, 12s}, {25s, EventAction::kWipe, kSatellite, 1s}};
  }

  static void expect_one_delta(const LinkUsage& usage) {
    EXPECT_NEAR(usage.new_bytes, kStandaloneBytes + kDeltaBytes, 0.03 * kFileBytes);
  }
};
OBT_TEST_BOTH_PROTOCOLS(SimulatedDeltaTest);

TEST_P(SimulatedDeltaTest, SurvivesPruningOfItsBaseAndTheLossOfTheNodesDisk) {
  add_delta_with_faults({kPrunedFiles});
  wipe_node_during_archive_outage();
  expect_one_delta(expect_all_visible().downlink);
}

TEST_P(SimulatedDeltaTest, VisibleFileReplacesACorruptPin) {
  add_delta_with_faults({kCorruptPin, kCorruptCopy});
  expect_one_delta(expect_all_visible().downlink);
}

TEST_P(SimulatedDeltaTest, NodeResendsABaseThatTheStoreHasLostEvenAfterAPowerLoss) {
  add_delta_with_faults({kPrunedFiles, kLostPins});
  simulation_case.device_faults = {{DeviceFaultType::kPowerLoss, kSatellite, 16s, 1s}};
  expect_one_delta(expect_all_visible().downlink);
}

TEST_P(SimulatedDeltaTest, FailsVisiblyOnceAllThreeCopiesAreLost) {
  add_delta_with_faults({kPrunedFiles, kCorruptPin, kCorruptCopy});
  const RowOutcome outcome = run_fleet().rows.at(1);
  EXPECT_EQ(to_string(outcome.state), "failed");
  EXPECT_THAT(outcome.reason, testing::HasSubstr("have lost its base, sequence 1"));
}

TEST_P(SimulatedDeltaTest, ArchiveOutageRefusesNothing) {
  scenario.nodes.front().storage_bytes = 4 * kFileBytes;
  scenario.events = {{8s, EventAction::kKill, kArchive, 37s}};
  add_checkpoint(0s);
  for (Duration time = 20s; time < 44s; time += 1s) add_checkpoint(time);
  EXPECT_GT(expect_all_visible().downlink.get_compression_ratio(), 3.5);
}

TEST_P(SimulatedDeltaTest, GatewayDecodesFilesOfSeveralPartsDespiteARestart) {
  add_pass(kStation, 55s, 90s);
  for (const Duration time : {0s, 52s}) add_checkpoint(time);
  for (ScenarioTransfer& transfer : scenario.transfers) transfer.size_bytes = 42'000'000;
  simulation_case.device_faults = {{DeviceFaultType::kPowerLoss, kArchive, 30s, 1s}};
  const Metrics metrics = expect_all_visible();
  EXPECT_GT(metrics.downlink.get_compression_ratio(), 2);
}

TEST_P(SimulatedDeltaTest, PullIsADeltaAgainstTheInbox) {
  add_delta_with_faults({}, Direction::kPull);
  expect_one_delta(expect_all_visible().uplink);
}

TEST_P(SimulatedDeltaTest, PullFetchesABaseThatItsUserHasDeletedMeanwhile) {
  add_delta_with_faults({kDeletedInboxFiles}, Direction::kPull);
  expect_one_delta(expect_all_visible().uplink);
}

TEST_P(SimulatedDeltaTest, PullOffersNoBaseThatIsDeletedAlready) {
  add_delta_with_faults({}, Direction::kPull);
  simulation_case.base_faults = {{kDeletedInboxFiles, kSatellite, 9s}};
  EXPECT_NEAR(expect_all_visible().uplink.new_bytes, 2 * kStandaloneBytes, 0.05 * kFileBytes);
}

}  // namespace
}  // namespace obt
