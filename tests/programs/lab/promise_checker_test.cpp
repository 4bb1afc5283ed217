#include <gmock/gmock.h>

#include "programs/lab/observed_run.h"

namespace obt {
namespace {

using enum TraceEventType;

struct PromiseCheckerTest : testing::Test, ObservedRun {
  std::vector<std::string> list_violations() const {
    std::vector<std::string> messages;
    std::ranges::transform(create_report().violations, std::back_inserter(messages), format_violation);
    return messages;
  }

  void expect_no_violation() const { EXPECT_THAT(list_violations(), testing::IsEmpty()); }

  void expect_exemption(const std::string& text) const {
    expect_no_violation();
    std::vector<std::string> lines;
    std::ranges::transform(create_report().exemptions, std::back_inserter(lines),
                           std::bind_front(format_exemption, scenario));
    EXPECT_THAT(lines, testing::Contains(text));
  }

  // The satellite lists row 2 with this state and reason from 20 s until `end`.
  TransferStatus& add_pending_status(TransferState state, ReasonCode code, Duration end = 21s) {
    observation.has_all_faults = true;
    TransferStatus status = *observation.transfers[1].reply;
    status.state = state;
    status.reason = {code, "text"};
    return observation.pending_statuses.emplace_back(ObservedStatus{20s, end, kSatellite, status}).status;
  }

  void add_passes_until(Duration end) {
    for (Duration start = 50s; start < end; start += 20s)
      scenario.contacts.push_back({kSatellite, kStation, start, start + 4s, BitRate{16'000}, BitRate{8'000}});
    observation.end_time = end;
  }

  void expect_violation(const std::string& promise, const std::string& text) const {
    EXPECT_THAT(list_violations(),
                testing::Contains(testing::AllOf(testing::StartsWith(promise), testing::HasSubstr(text))));
  }
};

TEST_F(PromiseCheckerTest, AcceptsCorrectRun) {
  add_event(13s, kSatellite, kEvicted);
  add_event(14s, kStation, kReleased);
  expect_no_violation();
}

TEST_F(PromiseCheckerTest, DetectsWrongBytes) {
  observation.files[0].sha256[5] = 1;
  expect_violation("integrity", "but its source has");
}

TEST_F(PromiseCheckerTest, DetectsFileThatChanged) {
  observation.files[0].is_intact_at_end = false;
  expect_violation("integrity", "changed or disappeared");
}

TEST_F(PromiseCheckerTest, DetectsUnexpectedUnknownAndMisplacedFiles) {
  observation.unexpected_paths = {"/objects/partial.tmp"};
  observation.files.push_back({.name = "other.bin"});
  observation.files[0].stream = "other";
  expect_violation("integrity", "partial.tmp is not a published file");
  expect_violation("integrity", "never submitted");
  expect_violation("integrity", "not in the stream");
}

TEST_F(PromiseCheckerTest, DetectsSecondPublication) {
  observation.files.push_back(observation.files[0]);
  expect_violation("integrity", "second publication");
}

TEST_F(PromiseCheckerTest, ReplacedShardPermitsNoSecondFile) {
  ObservedFile new_file = observation.files[1];
  new_file.time = 30s;
  new_file.sequence = 3;
  observation.transfers[1].replacement_sha256 = Sha256Digest{9};
  observation.transfers[1].replacement_time = 20s;
  new_file.sha256 = Sha256Digest{9};
  observation.files.push_back(new_file);
  expect_violation("integrity", "second publication");
}

TEST_F(PromiseCheckerTest, DetectsVisibleStatusWithoutFile) {
  set_final_state(1, TransferState::kVisible);
  expect_violation("integrity", "no file appeared");
}

TEST_F(PromiseCheckerTest, DetectsSignalBeforeSync) {
  add_event(10500ms, kStation, kSignalled, kSatellite);
  expect_violation("custody", "does not hold durably");
}

TEST_F(PromiseCheckerTest, AcceptsSignalOfRangesRecoveredAfterCrash) {
  observation.faults.push_back({FaultType::kCrash, kStation, 10200ms, 10300ms});
  add_event(10500ms, kStation, kSignalled, kSatellite);
  expect_no_violation();
}

TEST_F(PromiseCheckerTest, DetectsLinkReportTakenAsCustody) {
  add_event(10500ms, kSatellite, kAcknowledged, kStation);
  expect_violation("custody", "never stored it");
}

TEST_F(PromiseCheckerTest, DetectsEvictionBeforeReplication) {
  add_event(11100ms, kSatellite, kEvicted);
  expect_violation("custody", "fewer than two copies");
}

TEST_F(PromiseCheckerTest, DetectsEvictionsThatRelyOnEachOther) {
  add_event(11300ms, kSatellite, kEvicted);
  add_event(11301ms, kStation, kEvicted);
  expect_violation("custody", "gs-1 evicted");
}

TEST_F(PromiseCheckerTest, DetectsReleaseBeforeVisibility) {
  add_event(11400ms, kSatellite, kReleased);
  expect_violation("custody", "neither visible nor abandoned");
}

TEST_F(PromiseCheckerTest, DetectsResendToAnotherStation) {
  add_event(30s, kSatellite, kSentBlind, kOtherStation);
  expect_violation("bounded_resend", "which gs-1 had acknowledged");
}

TEST_F(PromiseCheckerTest, DetectsPullResentByAnotherStation) {
  scenario.transfers.push_back({1s, kSatellite, Direction::kPull, "shards", kWholeFile.end});
  observation.transfers.emplace_back();
  add_hop(2, 10s, 12s, {kStation, kSatellite});
  expect_no_violation();
  add_event(31s, kOtherStation, kSent, kSatellite, 2);
  expect_violation("bounded_resend", "which sat had acknowledged");
  observation.faults = {{FaultType::kPause, kOtherStation, 11s, 30s}};
  expect_violation("bounded_resend", "which sat had acknowledged");
}

TEST_F(PromiseCheckerTest, AcceptsReplicationButNotGroundResend) {
  add_event(12s, kStation, kSent, kOtherStation);
  expect_no_violation();
  add_event(12s, kStation, kSent, kArchive);
  expect_violation("bounded_resend", "which archive had acknowledged");
}

TEST_F(PromiseCheckerTest, CrashExcusesOneCheckpointInterval) {
  add_event(15s, kSatellite, kSent, kStation);
  observation.faults = {{FaultType::kCrash, kSatellite, 11130ms, 14s}};
  expect_no_violation();
  observation.faults[0].start += 1ms;
  expect_violation("bounded_resend", "had acknowledged");
}

TEST_F(PromiseCheckerTest, RepairNeedsRevocationAndCause) {
  for (ObservedFile& file : observation.files) file.time = 50s;
  add_event(15s, kSatellite, kSentRepair, kStation);
  expect_violation("bounded_resend", "had acknowledged");
  add_event(14s, kSatellite, kRevoked, kStation);
  observation.faults = {{FaultType::kDiskLoss, kOtherStation, 13s, 14s}};
  expect_violation("bounded_resend", "neither lost it nor been unreachable");
  observation.faults[0].node = kStation;
  expect_no_violation();
}

TEST_F(PromiseCheckerTest, PartitionExcusesOnlyTheRevocationsDuringIt) {
  for (ObservedFile& file : observation.files) file.time = 50s;
  add_event(30s, kSatellite, kRevoked, kStation);
  add_event(31s, kSatellite, kSentRepair, kOtherStation);
  observation.faults = {{FaultType::kPartition, kStation, 5s, 15s}};
  expect_violation("bounded_resend", "neither lost it nor been unreachable");
  observation.faults[0].end = 30s;
  expect_no_violation();
  EXPECT_EQ(create_report().metrics.downlink.repair_bytes, kWholeFile.size());
}

TEST_F(PromiseCheckerTest, BypassNeedsAFaultOfTheStationThatSignalled) {
  observation.has_all_faults = true;
  std::erase_if(observation.trace,
                [](const ObservedTraceEvent& observed) { return observed.event.type == kAcknowledged; });
  add_event(30s, kSatellite, kSentRepair, kOtherStation);
  observation.faults = {{FaultType::kPartition, kOtherStation, 10s, 29s}};
  expect_violation("bounded_resend", "to bypass a station");
  observation.faults[0].node = kStation;
  expect_exemption("bounded_resend, row 1: limit silence, after partition of gs-1 at 10.000 s");
}

TEST_F(PromiseCheckerTest, RecoveryNeedsANewDiskAWrongClockAndARestartBeforeIt) {
  observation.transfers[1].recovery_time = 20s;
  set_final_state(1, TransferState::kRecovered);
  observation.faults = {{FaultType::kDiskLoss, kSatellite, 100ms, 200ms},
                        {FaultType::kClockError, kSatellite, 300ms}};
  expect_violation("no_silent_drop", "its node has not lost it");
  observation.faults.push_back({FaultType::kCrash, kSatellite, 3s, 4s});
  expect_no_violation();
  observation.faults[1].start = 50s;
  expect_violation("no_silent_drop", "its node has not lost it");
}

TEST_F(PromiseCheckerTest, ForgottenOutcomeExcusesOnlyItsOwnLogAndNoFurtherGap) {
  observation.files[1].sequence = 1;
  observation.faults = {{FaultType::kDiskLoss, kArchive, 11600ms, 11700ms},
                        {FaultType::kRecordLoss, kObjectStore, 11600ms, 11600ms, 11600ms}};
  observation.faults[1].damaged_logs = {"pulls/sat", "records/sat-2"};
  expect_violation("stream_order", "no higher sequence");
  observation.faults[1].damaged_logs = {"records/sat"};
  expect_no_violation();
  observation.files[1].sequence = 3;
  expect_violation("stream_order", "has sequence=3");
}

TEST_F(PromiseCheckerTest, DetectsSuccessorVisibleFirst) {
  observation.files[0].time = 20s;
  expect_violation("stream_order", "before row 1");
}

TEST_F(PromiseCheckerTest, OvertakingNeedsADiskLossWithoutASignAndASilentHolder) {
  ObservedFile late_file = observation.files[0];
  set_final_state(0, TransferState::kQueued);
  observation.files[0].sequence = 1;
  add_event(1200ms, kOtherStation, kManifestStored);
  const ObservedFault wipe{FaultType::kDiskLoss, kSatellite, 1500ms, 1600ms};
  const ObservedFault partition{FaultType::kPartition, kOtherStation, 5s, 19s};
  for (const ObservedFault& fault : {wipe, partition}) {
    observation.faults = {fault};
    expect_violation("stream_order", "before row 1");
  }
  observation.faults = {wipe, {FaultType::kPartition, kStation, 2s, 3s}};
  expect_violation("stream_order", "before row 1");
  observation.faults = {wipe, partition};
  scenario.plan = {{kSatellite, kOtherStation, 1100ms, 1400ms}};
  expect_violation("stream_order", "before row 1");
  scenario.plan.clear();
  expect_exemption("stream_order, row 1: limit silence, after partition of gs-2 at 5.000 s");

  late_file.time = 20s;
  late_file.sequence = 2;
  observation.files.push_back(late_file);
  expect_violation("stream_order", "before row 1");
}

TEST_F(PromiseCheckerTest, MisorderNeedsTwoDiskLossesAWrongClockAndAMark) {
  observation.files[0].time = 20s;
  std::swap(observation.files[0].sequence, observation.files[1].sequence);
  observation.faults = {{FaultType::kDiskLoss, kSatellite, 1500ms, 1600ms},
                        {FaultType::kDiskLoss, kSatellite, 15s, 16s, 1400ms}};
  scenario.events = {
      {.time = 1500ms, .action = EventAction::kClockSkew, .target = kSatellite, .clock_offset = -9s}};
  expect_violation("stream_order", "before row 1");
  observation.final_statuses[kSatellite][0].is_order_unproven = true;
  expect_no_violation();
  const std::vector<ScenarioEvent> clock_steps = std::exchange(scenario.events, {});
  expect_violation("stream_order", "before row 1");
  scenario.events = clock_steps;
  observation.faults.pop_back();
  expect_violation("stream_order", "before row 1");
}

TEST_F(PromiseCheckerTest, OnlyEarlierAbandonmentUnblocksStream) {
  set_final_state(0, TransferState::kAbandoned);
  observation.transfers[0].abandon_request_time = 12s;
  expect_no_violation();
  observation.transfers[0].abandon_request_time = 13s;
  expect_violation("stream_order", "before row 1");
}

TEST_F(PromiseCheckerTest, DetectsRepeatedAndSkippedSequence) {
  observation.files[1].sequence = 1;
  expect_violation("stream_order", "no higher sequence");
  observation.files[1].sequence = 3;
  expect_violation("stream_order", "has sequence=3");
}

TEST_F(PromiseCheckerTest, SecondAbandonmentOfARowLeavesAGapOnlyAfterALostSubmission) {
  observation.transfers[0].abandon_request_time = 3s;
  observation.files[1].sequence = 3;
  TransferStatus first_attempt = set_final_state(0, TransferState::kAbandoned);
  observation.faults = {{FaultType::kDiskLoss, kSatellite, 1500ms, 1600ms}};
  expect_violation("stream_order", "has sequence=3");
  first_attempt.id.creation_ms += 100;
  observation.final_statuses[kArchive].push_back(first_attempt);
  expect_no_violation();
  observation.files[0].sequence = 4;
  expect_violation("stream_order", "has sequence=4");
  observation.files[0].sequence = 3;
  observation.faults.clear();
  expect_violation("stream_order", "has sequence=3");
}

TEST_F(PromiseCheckerTest, DetectsDroppedTransfer) {
  set_final_state(1, TransferState::kQueued);
  observation.final_statuses[kSatellite].pop_back();
  expect_violation("no_silent_drop", "no longer lists it");
  observation.faults = {{FaultType::kDiskLoss, kSatellite, 5s, 6s}};
  expect_no_violation();
  EXPECT_EQ(create_report().rows[1].state, RowState::kFailed);
}

TEST_F(PromiseCheckerTest, DetectsUnjustifiedStates) {
  set_final_state(1, TransferState::kAbandoned);
  expect_violation("no_silent_drop", "nobody abandoned it");
  set_final_state(1, TransferState::kFailed);
  expect_violation("custody", "no fault destroyed its last copy");
  set_final_state(1, TransferState::kQueued).reason = {};
  expect_violation("no_silent_drop", "without a reason");
  observation.transfers[0].reply->state = TransferState::kRefused;
  expect_violation("no_silent_drop", "although it became visible");
}

TEST_F(PromiseCheckerTest, DetectsSilentlyMissedDeadline) {
  scenario.transfers[1].deadline = 30s;
  set_final_state(1, TransferState::kQueued).deadline_status = DeadlineStatus::kLate;
  expect_no_violation();
  set_final_state(1, TransferState::kQueued).deadline_status = DeadlineStatus::kOnTrack;
  expect_violation("no_silent_drop", "after its deadline");
}

TEST_F(PromiseCheckerTest, OrderIsForgottenOnlyWithNodeGatewayAndStore) {
  observation.files[0].time = 20s;
  std::swap(observation.files[0].sequence, observation.files[1].sequence);
  std::vector<ObservedFault> losses{{FaultType::kDiskLoss, kSatellite, 1500ms, 1600ms},
                                    {FaultType::kDiskLoss, kArchive, 3s, 4s},
                                    {FaultType::kDiskLoss, kObjectStore, 3s, 3s}};
  losses[2].damaged_logs = {"records/sat"};
  observation.faults = losses;
  expect_violation("stream_order", "before row 1");
  losses[2].logs_with_lost_order = {"records/sat"};
  for (std::size_t index = 0; index < losses.size(); ++index) {
    observation.faults = losses;
    observation.faults.erase(observation.faults.begin() + index);
    expect_violation("stream_order", "before row 1");
  }
  observation.faults = losses;
  expect_exemption("stream_order, row 1: limit forgotten_fact, after disk_loss of the store at 3.000 s");
}

TEST_F(PromiseCheckerTest, OrderLossNeedsOwnRecordsAndSnapshotWithoutManifest) {
  observation.files[0].time = 20s;
  std::swap(observation.files[0].sequence, observation.files[1].sequence);
  add_event(1400ms, kArchive, kManifestStored);
  observation.faults = {{FaultType::kDiskLoss, kSatellite, 1500ms, 1600ms},
                        {FaultType::kDiskLoss, kArchive, 5s, 6s, 1200ms},
                        {FaultType::kRecordLoss, kObjectStore, 5s, 5s, 4s}};
  observation.faults[2].logs_with_lost_order = {"records/sat"};
  expect_no_violation();

  observation.faults[2].logs_with_lost_order = {"records/sat-2"};
  expect_violation("stream_order", "before row 1");

  observation.faults[2].logs_with_lost_order = {"records/sat"};
  observation.faults[1].snapshot_time = 4900ms;
  expect_violation("stream_order", "before row 1");
}

// Row 2 is a visible pull. Row 1 precedes it, has reached gs-2, and never appears.
struct OvertakenPullTest : PromiseCheckerTest {
  OvertakenPullTest() {
    for (ScenarioTransfer& transfer : scenario.transfers) transfer.direction = Direction::kPull;
    set_final_state(0, TransferState::kQueued);
    observation.files[0].direction = Direction::kPull;
    observation.files[0].sequence = 1;
    observation.trace.clear();
    add_event(1200ms, kOtherStation, kManifestStored);
  }

  bool has_order_violation() const {
    return std::ranges::count(create_report().violations, Promise::kStreamOrder, &Violation::promise) > 0;
  }
};

TEST_F(OvertakenPullTest, IsForgottenOnlyWithNodeHoldersAndItsOwnTicket) {
  std::vector<ObservedFault> losses{{FaultType::kDiskLoss, kSatellite, 3s, 4s},
                                    {FaultType::kDiskLoss, kOtherStation, 3s, 4s},
                                    {FaultType::kDiskLoss, kObjectStore, 3s, 3s}};
  losses[2].damaged_logs = {"pulls/sat"};
  losses[2].lost_ticket_ids = {observation.transfers[1].reply->id};
  observation.faults = losses;
  EXPECT_TRUE(has_order_violation()) << "with the loss of another pull's ticket";
  losses[2].lost_ticket_ids = {observation.transfers[0].reply->id};
  for (std::size_t index = 0; index < losses.size(); ++index) {
    observation.faults = losses;
    observation.faults.erase(observation.faults.begin() + index);
    EXPECT_TRUE(has_order_violation()) << "without fault " << index;
  }
  observation.faults = losses;
  EXPECT_FALSE(has_order_violation());
  observation.faults[2].start = observation.faults[2].end = observation.files[0].time + 1s;
  EXPECT_TRUE(has_order_violation()) << "with a loss after the later file";
}

TEST_F(OvertakenPullTest, HolderMayReleaseOnlyARequestThatItsNodeHasRefused) {
  observation.faults = {{FaultType::kDiskLoss, kSatellite, 1500ms, 1600ms}};
  scenario.transfers[0].if_infeasible = InfeasiblePolicy::kRefuse;
  add_event(1400ms, kOtherStation, kReleased);
  EXPECT_TRUE(has_order_violation()) << "without a refusal";
  add_event(1450ms, kSatellite, kReleased);
  EXPECT_TRUE(has_order_violation()) << "with a refusal after the station's release";
  observation.trace.back().time = 1300ms;
  EXPECT_FALSE(has_order_violation());
  scenario.transfers[0].if_infeasible = InfeasiblePolicy::kQueue;
  EXPECT_TRUE(has_order_violation()) << "with if_infeasible=queue";
  scenario.transfers[0].if_infeasible = InfeasiblePolicy::kRefuse;
  observation.trace.erase(observation.trace.end() - 2);
  EXPECT_TRUE(has_order_violation()) << "without the station's release";
}

TEST_F(OvertakenPullTest, ForgottenRefusalNeedsAnEventAndARefusableDeadline) {
  scenario.transfers[0].deadline = 2s;
  scenario.transfers[0].if_infeasible = InfeasiblePolicy::kRefuse;
  observation.transfers[0].has_refusal_event = true;
  EXPECT_TRUE(has_order_violation());  // Its node still lists it as queued.
  std::vector<TransferStatus>& statuses = observation.final_statuses[kSatellite];
  statuses.erase(statuses.begin());
  EXPECT_FALSE(has_order_violation());
  scenario.transfers[0].if_infeasible = InfeasiblePolicy::kQueue;
  EXPECT_TRUE(has_order_violation());
  scenario.transfers[0].if_infeasible = InfeasiblePolicy::kRefuse;
  observation.transfers[0].has_refusal_event = false;
  EXPECT_TRUE(has_order_violation());
}

TEST_F(PromiseCheckerTest, DestroyedCopyCountsOnlyUntilEvictingNodeIsTold) {
  for (ObservedFile& file : observation.files) file.time = 19s;
  observation.faults = {{FaultType::kDiskLoss, kArchive, 13s, 14s}};
  add_event(16s, kSatellite, kEvicted);
  expect_exemption("custody, row 1: limit silence, after disk_loss of archive at 13.000 s");
  add_event(15s, kSatellite, kRevoked, kArchive);
  expect_violation("custody", "fewer than two copies");
}

TEST_F(PromiseCheckerTest, FailureNeedsFaultsOfEveryCopyOfThatTransfer) {
  set_final_state(1, TransferState::kFailed);
  add_event(13s, kSatellite, kEvicted, kNoNode, 1);
  const ObservedFault station_loss{FaultType::kDiskLoss, kStation, 14s, 15s};
  ObservedFault corruption{
      .type = FaultType::kCorruption, .node = kArchive, .start = 16s, .transfer_id = {1, 0}};
  for (const ObservedFault& unrelated_fault : {corruption,
                                               {FaultType::kDiskLoss, kArchive, 3s, 4s},
                                               {FaultType::kDiskLoss, kOtherStation, 16s, 17s}}) {
    observation.faults = {station_loss, unrelated_fault};
    expect_violation("custody", "no fault destroyed its last copy");
  }
  corruption.transfer_id = {1, 1};
  observation.faults = {station_loss, corruption};
  expect_exemption("custody, row 2: limit destroyed_copies, after corruption of archive at 16.000 s");
}

TEST_F(PromiseCheckerTest, DetectsBriefFailureAndDiscardWithoutDamage) {
  add_pending_status(TransferState::kFailed, ReasonCode::kDataLost);
  expect_violation("custody", "no fault destroyed its last copy");
  add_event(11100ms, kStation, kDiscarded);
  expect_violation("custody", "which no fault had damaged");
}

TEST_F(PromiseCheckerTest, DetectsCopyThatIsNotRebuilt) {
  set_final_state(1, TransferState::kQueued);
  add_passes_until(60s);
  observation.faults = {{FaultType::kDiskLoss, kStation, 14s, 15s}};
  expect_violation("custody", "has not rebuilt a second copy");
  for (ScenarioNode& node : scenario.nodes) node.storage_bytes = kGibibyte;
  expect_violation("custody", "has not rebuilt a second copy");
  add_hop(1, 16s, 17s, {kArchive, kOtherStation});
  expect_no_violation();
}

TEST_F(PromiseCheckerTest, DetectsNodesThatDisagreeOnOutcome) {
  observation.final_statuses[kArchive] = observation.final_statuses[kSatellite];
  expect_no_violation();
  observation.final_statuses[kArchive][0].sequence = 7;
  expect_violation("no_silent_drop", "but archive reports it visible with sequence=7");
}

TEST_F(PromiseCheckerTest, DetectsAcknowledgedCommandsWithoutEffect) {
  add_passes_until(200s);
  observation.transfers[1].abandon_request_time = 5s;
  observation.commands = {{5s, 5s, kArchive, std::nullopt, *observation.transfers[1].reply}};
  expect_no_violation();
  observation.files[1].time = 100s;
  expect_violation("no_silent_drop", "acknowledged its abandonment");
  observation.commands[0].priority = 9;
  observation.transfers[1].abandon_request_time.reset();
  TransferStatus& status = add_pending_status(TransferState::kQueued, ReasonCode::kWaitingForContact, 99s);
  expect_violation("no_silent_drop", "acknowledged its new priority");
  status.priority = 9;
  expect_no_violation();
}

TEST_F(PromiseCheckerTest, DetectsReasonWithoutCause) {
  add_pending_status(TransferState::kQueued, ReasonCode::kWaitingForStationStorage);
  expect_violation("no_silent_drop", "false reason waiting_for_station_storage");
  scenario.nodes[kStation - 1].storage_bytes = 1000;
  expect_no_violation();
}

TEST_F(PromiseCheckerTest, DetectsReasonAndProblemThatOutliveTheirFault) {
  add_passes_until(200s);
  observation.faults = {{FaultType::kStoreError, kArchive, 19s, 140s}};
  add_pending_status(TransferState::kQueued, ReasonCode::kStoreUnavailable, 150s);
  observation.problems = {{20s, 150s, kArchive, "store_unavailable"}};
  expect_no_violation();
  observation.faults[0].end = 25s;
  expect_violation("no_silent_drop", "false reason store_unavailable");
  expect_violation("no_silent_drop", "false problem store_unavailable");
  observation.problems = {{20s, 21s, kArchive, "store_rolled_back"}};
  expect_violation("no_silent_drop", "false problem store_rolled_back");
}

}  // namespace
}  // namespace obt
