#include <gmock/gmock.h>

#include "lab/observed_run.h"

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
  observation.faults = {{FaultType::kPause, kOtherStation, 20s, 30s}};
  expect_violation("bounded_resend", "which sat had acknowledged");
  observation.faults[0].start = 11s;  // Its socket may then hold a demand from before the acknowledgment.
  expect_no_violation();
  observation.faults[0].end = 28s;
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

TEST_F(PromiseCheckerTest, DetectsSuccessorVisibleFirst) {
  observation.files[0].time = 20s;
  expect_violation("stream_order", "before row 1");
}

TEST_F(PromiseCheckerTest, OnlyADiskLossWithAPartialSurveyExcusesOvertaking) {
  ObservedFile late_file = observation.files[0];
  set_final_state(0, TransferState::kFailed);
  observation.files[0].sequence = 1;
  const ObservedFault wipe{FaultType::kDiskLoss, kSatellite, 1500ms, 1600ms};
  const ObservedFault partition{FaultType::kPartition, kOtherStation, 5s, 19s};
  for (const ObservedFault& fault : {wipe, partition}) {
    observation.faults = {fault};
    expect_violation("stream_order", "before row 1");
  }
  observation.faults = {wipe, partition};
  observation.fully_surveyed_nodes = {kSatellite};
  expect_violation("stream_order", "before row 1");
  observation.fully_surveyed_nodes.clear();
  expect_no_violation();

  late_file.time = 20s;
  late_file.sequence = 2;
  observation.files.push_back(late_file);
  expect_violation("stream_order", "before row 1");
}

TEST_F(PromiseCheckerTest, MisorderNeedsTwoDiskLossesAWrongClockAndAMark) {
  observation.files[0].time = 20s;
  std::swap(observation.files[0].sequence, observation.files[1].sequence);
  observation.faults = {{FaultType::kDiskLoss, kSatellite, 1500ms, 1600ms},
                        {FaultType::kDiskLoss, kSatellite, 15s, 16s}};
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
  expect_violation("no_silent_drop", "no fault destroyed data");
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

}  // namespace
}  // namespace obt
