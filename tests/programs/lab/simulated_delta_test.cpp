// Checkpoints as deltas, and the loss of each copy of their base.
#include "format/content/payload/part_index.h"
#include "programs/lab/simulated_fleet.h"

namespace obt {
namespace {

using enum BaseFaultType;
using testing::ElementsAre;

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

  // Records the sequence numbers of the store's retained bases after each second.
  void record_retained_bases() {
    options.inspect_nodes = [this](const SimulationContext& context, SimulatedNodes& nodes) {
      std::vector<int>& sequences = retained_sequences[context.get_time()];
      nodes.at(kArchive).get_store_disk().visit_files(
          Path(context.cluster.archive.store) / "bases", [&](const Path& path, const SparseBytes&) {
            sequences.push_back(std::stoi(path.parent_path().filename()));
          });
    };
  }

  static void expect_one_delta(const LinkUsage& usage) {
    EXPECT_NEAR(usage.new_bytes, kStandaloneBytes + kDeltaBytes, 0.03 * kFileBytes);
  }

  std::map<Duration, std::vector<int>> retained_sequences;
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

TEST_P(SimulatedDeltaTest, ResendNeedsNoStorage) {
  scenario.nodes.front().storage_bytes = 4 * kFileBytes;
  scenario.nodes[kOtherStation - 1].storage_bytes = kFileBytes / 2;  // So the node can evict nothing.
  scenario.events = {{6s, EventAction::kKill, kStation, 45s}};
  add_delta_with_faults({kPrunedFiles, kLostPins});
  scenario.transfers.push_back({11s, kSatellite, Direction::kPush, "model", 27 * kFileBytes / 10});
  expect_all_visible();
}

TEST_P(SimulatedDeltaTest, ResendContinuesAfterARestart) {
  add_delta_with_faults({kPrunedFiles, kLostPins});
  scenario.contacts.back().downlink = scenario.plan.back().downlink = BitRate{400'000};
  scenario.events = {{27s, EventAction::kKill, kSatellite, 1s}};
  std::map<TransferId, TransferState> supply_states;
  options.inspect_nodes = [&](const SimulationContext& context, SimulatedNodes& nodes) {
    nodes.at(kArchive).get_engine().get_catalog().visit_statuses([&](const TransferStatus& status) {
      if (is_supply_stream(status.stream)) supply_states[status.id] = status.state;
    });
    if (context.get_time() == 27s) {
      EXPECT_THAT(supply_states,
                  ElementsAre(testing::Pair(testing::_, testing::Ne(TransferState::kVisible))));
    }
  };
  expect_all_visible();
  EXPECT_THAT(supply_states, ElementsAre(testing::Pair(testing::_, TransferState::kVisible)));
}

// The archive has removed the first base by the time of the rollback, and the user prunes its file. A delta
// against it would be lost in the wipe.
TEST_P(SimulatedDeltaTest, RolledBackDiskRevivesNoBase) {
  for (const Duration time : {0s, 2s, 3s, 10s}) add_checkpoint(time);
  simulation_case.base_faults = {{kPrunedFiles, kSatellite, 15s}};
  wipe_node_during_archive_outage();
  scenario.events.insert(scenario.events.begin(), {7s, EventAction::kRollback, kSatellite, 1s, 1500ms});
  expect_all_visible();
}

TEST_P(SimulatedDeltaTest, RestartedNodeUsesItsBaseOnceAGatewayConfirmsIt) {
  for (const Duration time : {0s, 23s}) add_checkpoint(time);
  scenario.events = {{7s, EventAction::kKill, kSatellite, 1s}};
  expect_one_delta(expect_all_visible().downlink);
}

// Without its retained base, no gateway asks about the first checkpoint until the second is obsolete too.
TEST_P(SimulatedDeltaTest, SupersededCopyStaysUntilAGatewayReportsItsStreamComplete) {
  for (const Duration time : {0s, 10s, 30s}) add_checkpoint(time);
  scenario.events = {{7s, EventAction::kKill, kSatellite, 1s}};
  simulation_case.base_faults = {{kLostPins, kSatellite, 15s}};
  std::map<Duration, int> copy_counts;
  options.inspect_nodes = [&](const SimulationContext& context, SimulatedNodes& nodes) {
    const SimulatedNode& node = nodes.at(kSatellite);
    node.get_disk().visit_files(node.get_config().data_directory / "bases",
                                [&](const Path& path, const SparseBytes&) {
                                  if (path.extension() == ".index") ++copy_counts[context.get_time()];
                                });
  };
  expect_all_visible();
  EXPECT_EQ(copy_counts[29s], 2);
  EXPECT_EQ(copy_counts[40s], 1);
}

TEST_P(SimulatedDeltaTest, BacklogLeavesOneBaseDespiteAGatewayRestart) {
  for (int index = 0; index < 40; ++index) add_checkpoint(6s);
  scenario.events = {{28s, EventAction::kKill, kArchive, 1s}};
  record_retained_bases();
  expect_all_visible();
  EXPECT_THAT(retained_sequences.at(50s), ElementsAre(40));
}

TEST_P(SimulatedDeltaTest, ManifestsReleaseBasesWithoutAReplyFromTheNode) {
  for (const Duration time : {0s, 1s, 10s}) add_checkpoint(time);
  scenario.contacts.front().end = 1500ms;
  scenario.contacts.back().uplink = BitRate{};
  record_retained_bases();
  run_fleet();
  EXPECT_THAT(retained_sequences.at(50s), ElementsAre(2, 3));
}

TEST_P(SimulatedDeltaTest, SilentStationKeepsOnlyTheBasesFromBeforeARestartUntilItIsDecommissioned) {
  scenario.events = {{6s, EventAction::kKill, kStation, 45s},
                     {7s, EventAction::kKill, kSatellite, 1s},
                     {30s, EventAction::kKill, kSatellite, 1s}};
  for (const Duration time : {0s, 24s, 27s, 35s, 38s}) add_checkpoint(time);
  simulation_case.decommissions = {{kArchive, 43s, kStation}};
  record_retained_bases();
  expect_all_visible();
  EXPECT_THAT(retained_sequences.at(42s), ElementsAre(1, 3, 5));
  EXPECT_THAT(retained_sequences.at(48s), ElementsAre(5));
}

TEST_P(SimulatedDeltaTest, BaseFromBeforeAWipeStaysUntilADecommissionedStationReturns) {
  scenario.events = {{6s, EventAction::kKill, kStation, 34s}, {7s, EventAction::kWipe, kSatellite, 1s}};
  simulation_case.decommissions = {{kArchive, 19s, kStation}};
  for (const Duration time : {0s, 24s, 27s}) add_checkpoint(time);
  record_retained_bases();
  expect_all_visible();
  EXPECT_THAT(retained_sequences.at(39s), ElementsAre(1, 3));
  EXPECT_THAT(retained_sequences.at(48s), ElementsAre(3));
}

TEST_P(SimulatedDeltaTest, SpillOfARetiredGatewayIsRemovedOnceItsFileIsVisible) {
  scenario.nodes.push_back({"archive-2", Role::kArchive});
  scenario.nodes[kArchive - 1].storage_bytes = kFileBytes;
  scenario.events = {{0s, EventAction::kKill, kArchive + 1, 10s}, {8s, EventAction::kKill, kArchive}};
  add_push(8 * kBytesPerSecond);
  std::map<Duration, std::uint64_t> spilled_bytes;
  options.inspect_nodes = [&](const SimulationContext& context, SimulatedNodes& nodes) {
    nodes.at(kArchive).get_store_disk().visit_files(Path(context.cluster.archive.store) / "spill",
                                                    [&](const Path&, const SparseBytes& bytes) {
                                                      spilled_bytes[context.get_time()] += bytes.get_size();
                                                    });
  };
  expect_all_visible();
  EXPECT_GT(spilled_bytes[20s], 3 * kBytesPerSecond);
  EXPECT_EQ(spilled_bytes[50s], 0);
}

TEST_P(SimulatedDeltaTest, ArchiveOutageRefusesNothing) {
  scenario.nodes.front().storage_bytes = 4 * kFileBytes;
  scenario.events = {{8s, EventAction::kKill, kArchive, 37s}};
  add_checkpoint(0s);
  for (Duration time = 20s; time < 44s; time += 1s) add_checkpoint(time);
  EXPECT_GT(expect_all_visible().downlink.get_compression_ratio(), 3.5);
}

TEST_P(SimulatedDeltaTest, PartIndexReachesTheGatewayFirst) {
  add_checkpoint(0s);
  scenario.transfers.back().size_bytes = 12'000'000;
  bool has_index = false;
  options.inspect_nodes = [&](const SimulationContext& context, SimulatedNodes& nodes) {
    if (context.get_time() != 3s) return;
    nodes.at(kArchive).get_engine().get_catalog().visit_statuses([&](const TransferStatus& status) {
      for (const CustodianStatus& custodian : status.custodians)
        has_index |=
            custodian.node == kArchive && custodian.ranges.contains_range(locate_part_index(*status.content));
    });
  };
  for (scenario.seed = 1; scenario.seed <= 3; ++scenario.seed) {
    expect_all_visible();
    EXPECT_TRUE(std::exchange(has_index, false)) << "seed=" << scenario.seed;
  }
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

// Both requests precede the link of the base. The scenario's client repeats them at 10 s.
TEST_P(SimulatedDeltaTest, ConcurrentPullsWithOneKeyAreOneTransferAndWaitForTheLinkOfItsBase) {
  add_delta_with_faults({}, Direction::kPull);
  std::vector<TransferId> ids;
  options.inspect_nodes = [&](const SimulationContext& context, SimulatedNodes& nodes) {
    if (context.get_time() != 9s) return;
    SimulatedNode& node = nodes.at(kSatellite);
    const auto record_reply = [&ids, &node](const TransferStatus& status) {
      ids.push_back(status.id);
      int link_count = 0;
      node.get_disk().visit_files(node.get_config().data_directory / "bases/inbox",
                                  [&](const Path&, const SparseBytes&) { ++link_count; });
      EXPECT_GT(link_count, 0);
    };
    for (int index = 0; index < 2; ++index) {
      node.get_engine().submit_pull(kSatellite,
                                    {.stream = "model", .name = "row-2.bin", .idempotency_key = "row-2.bin"},
                                    record_reply, [](const Error& error) { ADD_FAILURE() << error.what(); });
    }
  };
  expect_one_delta(expect_all_visible().uplink);
  ASSERT_EQ(ids.size(), 2);
  EXPECT_EQ(ids[0], ids[1]);
}

TEST_P(SimulatedDeltaTest, PullKeepsABaseThatItsUserHasDeletedMeanwhile) {
  add_delta_with_faults({kDeletedInboxFiles}, Direction::kPull);
  options.inspect_nodes = [](const SimulationContext&, SimulatedNodes& nodes) {
    nodes.at(kSatellite).get_engine().get_catalog().visit_statuses([](const TransferStatus& status) {
      EXPECT_EQ(status.stream, "model");
    });
  };
  expect_one_delta(expect_all_visible().uplink);
}

// The push takes half of the storage, and the other half has no room for a second copy of the base.
TEST_P(SimulatedDeltaTest, PullFitsBesideItsBaseAfterALargePush) {
  scenario.nodes.front().storage_bytes = 5 * kFileBytes;
  add_delta_with_faults({}, Direction::kPull);
  add_push(5 * kFileBytes / 2, 11s);
  expect_one_delta(expect_all_visible().uplink);
}

// Only the hard link for the third pull keeps the first file, and the second pull does not fit beside it.
TEST_P(SimulatedDeltaTest, EarlierPullTakesTheStorageOfADeletedBase) {
  scenario.nodes.front().storage_bytes = 5 * kFileBytes;
  simulation_case.deletes_pulled_files = true;
  add_pass(kStation, 55s, 80s);
  add_checkpoint(0s, Direction::kPull);
  scenario.transfers.push_back({5500ms, kSatellite, Direction::kPull, "model", 7 * kFileBytes / 2});
  add_checkpoint(5600ms, Direction::kPull);
  bool was_base_fetched = false;
  options.inspect_nodes = [&](const SimulationContext&, SimulatedNodes& nodes) {
    nodes.at(kSatellite).get_engine().get_catalog().visit_statuses([&](const TransferStatus& status) {
      was_base_fetched |= is_supply_stream(status.stream);
    });
  };
  expect_all_visible();
  EXPECT_TRUE(was_base_fetched);
}

TEST_P(SimulatedDeltaTest, PullOffersNoBaseThatIsDeletedAlready) {
  add_delta_with_faults({}, Direction::kPull);
  simulation_case.base_faults = {{kDeletedInboxFiles, kSatellite, 9s}};
  EXPECT_NEAR(expect_all_visible().uplink.new_bytes, 2 * kStandaloneBytes, 0.05 * kFileBytes);
}

}  // namespace
}  // namespace obt
