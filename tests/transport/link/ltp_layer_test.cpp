// Two LTP engines joined by a path on which a test can drop or delay each segment.
#include "transport/link/ltp/ltp_layer.h"

#include <gmock/gmock.h>

#include "base/simulation/seeded_random.h"

namespace obt::ltp {
namespace {

using testing::ElementsAre;

constexpr std::uint64_t kSenderId = 1;
constexpr std::uint64_t kReceiverId = 2;
constexpr Duration kDelay = 30ms;
constexpr Duration kDropped = Duration::max();

struct Endpoint final : ConvergenceHost {
  Endpoint(std::uint64_t id, std::uint64_t peer_id) : random(id), layer({id, peer_id}, random, *this) {}

  const PathEstimate& get_path_estimate() const override { return path; }
  std::optional<OutboundBundle> take_bundle() override {
    if (taken_count == offered.size()) return std::nullopt;
    const EncodedBundle bundle{.payload = Buffer::copy_from(offered[taken_count])};
    return OutboundBundle{bundle, taken_count++};
  }
  void handle_bundle_outcome(std::uint64_t, BundleOutcome outcome) override { outcomes.push_back(outcome); }
  void handle_bundle(const Buffer& bundle) override {
    received.emplace_back(bundle.get_view().begin(), bundle.get_view().end());
  }

  PathEstimate path{true, BitRate::from_mbps(100), 2 * kDelay, 0, 1000};
  SeededRandom random;
  LtpLayer layer;
  std::vector<Bytes> offered;
  std::uint64_t taken_count = 0;
  std::vector<BundleOutcome> outcomes;
  std::vector<Bytes> received;
  std::multimap<MonotonicTime, Bytes> arrivals;
};

class LtpLayerTest : public testing::Test {
 protected:
  void offer_block(std::size_t size) { sender.offered.push_back(random.draw_bytes(size)); }

  void run_for(Duration duration) {
    for (const MonotonicTime end = now + duration; now < end; now += 1ms) {
      poll_endpoint(sender, receiver);
      poll_endpoint(receiver, sender);
    }
  }

  void inject_segment(Endpoint& endpoint, const Segment& segment) const {
    Bytes bytes(get_header_size(segment) + (is_data(segment.type) ? segment.range.size() : 0));
    write_header(segment, bytes);
    endpoint.layer.handle_segment(now, bytes);
  }

  void expect_complete_delivery() {
    EXPECT_TRUE(std::ranges::is_permutation(receiver.received, sender.offered));
    EXPECT_EQ(sender.outcomes, std::vector(sender.offered.size(), BundleOutcome::kDelivered));
    expect_no_timers();
  }

  void expect_no_timers() const {
    EXPECT_FALSE(sender.layer.get_deadline());
    EXPECT_FALSE(receiver.layer.get_deadline());
  }

  SeededRandom random{7};
  MonotonicTime now{1s};
  Endpoint sender{kSenderId, kReceiverId};
  Endpoint receiver{kReceiverId, kSenderId};
  std::function<Duration(const Segment&)> choose_delay = [](const Segment&) { return kDelay; };
  std::map<SegmentType, int> sent_counts;  // Includes the segment that choose_delay gets.
  std::size_t sent_data_bytes = 0;

 private:
  void poll_endpoint(Endpoint& endpoint, Endpoint& peer) {
    while (!endpoint.arrivals.empty() && endpoint.arrivals.begin()->first <= now) {
      endpoint.layer.handle_segment(now, endpoint.arrivals.extract(endpoint.arrivals.begin()).mapped());
    }
    endpoint.layer.handle_timeout(now);
    while (true) {
      Bytes bytes(endpoint.path.maximum_segment_bytes);
      const std::size_t size = endpoint.layer.write_feedback_segment(now, bytes, false);
      bytes.resize(size > 0 ? size : endpoint.layer.write_data_segment(now, bytes));
      if (bytes.empty()) return;
      Decoder decoder(bytes);
      const Segment segment = read_segment(decoder);
      ++sent_counts[segment.type];
      sent_data_bytes += segment.data.size();
      if (const Duration delay = choose_delay(segment); delay != kDropped)
        peer.arrivals.emplace(now + delay, bytes);
    }
  }
};

TEST_F(LtpLayerTest, SendsEachByteOnceForEverySizeAroundSegmentBoundaries) {
  constexpr std::size_t kLargestSize = 2100;
  for (std::size_t size = 1; size <= kLargestSize; ++size) offer_block(size);
  run_for(200ms);
  expect_complete_delivery();
  EXPECT_EQ(sent_data_bytes, kLargestSize * (kLargestSize + 1) / 2);
}

TEST_F(LtpLayerTest, RecoversFromTheLossOfEachSegmentType) {
  choose_delay = [&](const Segment& segment) { return sent_counts[segment.type] <= 2 ? kDropped : kDelay; };
  offer_block(10'000);
  run_for(10s);
  expect_complete_delivery();
}

TEST_F(LtpLayerTest, DeliversUnderHeavyLossAndReordering) {
  choose_delay = [&](const Segment&) {
    return random.draw_bool(0.25) ? kDropped : random.draw_duration(20ms, 40ms);
  };
  for (int index = 0; index < 100; ++index) offer_block(random.draw_integer(1, 100'000));
  run_for(100s);
  expect_complete_delivery();
}

TEST_F(LtpLayerTest, CheckpointThatOvertakesDataCausesNoRetransmission) {
  choose_delay = [](const Segment& segment) { return is_checkpoint(segment.type) ? kDelay - 1ms : kDelay; };
  offer_block(2500);
  run_for(1s);
  expect_complete_delivery();
  EXPECT_EQ(sent_data_bytes, 2500U);
}

TEST_F(LtpLayerTest, CompletesWhenPartsOfASplitReportAreLost) {
  sender.path.maximum_segment_bytes = receiver.path.maximum_segment_bytes = 200;
  choose_delay = [&](const Segment& segment) {
    const bool is_lossy = segment.type == SegmentType::kRedData || segment.type == SegmentType::kReport;
    return is_lossy && now < MonotonicTime(1050ms) && sent_counts[segment.type] % 2 == 0 ? kDropped : kDelay;
  };
  offer_block(100'000);
  run_for(50ms);
  EXPECT_GT(sent_counts[SegmentType::kReport], 3);
  run_for(5s);
  expect_complete_delivery();
}

TEST_F(LtpLayerTest, PartialReportWithoutGapsLeavesTheCheckpointTimerRunning) {
  std::uint64_t checkpoint_serial = 0;
  choose_delay = [&](const Segment& segment) {
    checkpoint_serial = segment.checkpoint_serial;
    return sent_counts[SegmentType::kEndOfRedBlock] == 1 ? kDropped : kDelay;
  };
  offer_block(5000);
  run_for(10ms);
  inject_segment(sender, {.type = SegmentType::kReport,
                          .originator = kSenderId,
                          .session_number = 1,
                          .checkpoint_serial = checkpoint_serial,
                          .report_serial = 100'000,
                          .range = {0, 100},
                          .claims = Range{0, 100}});
  run_for(1s);
  expect_complete_delivery();
}

TEST_F(LtpLayerTest, RecutsSegmentsWhenTheMtuDecreases) {
  choose_delay = [](const Segment& segment) { return segment.data.size() > 300 ? kDropped : kDelay; };
  offer_block(4900);
  run_for(10ms);
  sender.path.maximum_segment_bytes = 300;
  run_for(1s);
  expect_complete_delivery();
}

TEST_F(LtpLayerTest, SilenceBeyondEveryTimeoutReleasesBothSides) {
  choose_delay = [](const Segment& segment) {
    return segment.type == SegmentType::kRedData ? kDelay : kDropped;
  };
  offer_block(5000);
  run_for(3s);
  EXPECT_TRUE(sender.outcomes.empty());
  run_for(300s);
  EXPECT_THAT(sender.outcomes, ElementsAre(BundleOutcome::kLost));
  EXPECT_TRUE(receiver.received.empty());
  expect_no_timers();
}

TEST_F(LtpLayerTest, BlindBlockIsSentOnceAndItsOutcomeIsUnknown) {
  sender.path.has_feedback = false;
  choose_delay = [](const Segment&) { return kDropped; };
  offer_block(5000);
  run_for(1s);
  EXPECT_THAT(sender.outcomes, ElementsAre(BundleOutcome::kUnknown));
  EXPECT_EQ(sent_data_bytes, 5000U);
}

TEST_F(LtpLayerTest, RepeatedCheckpointsNeitherReopenASessionNorMultiplyReports) {
  choose_delay = [](const Segment&) { return kDropped; };
  for (int index = 0; index < 100; ++index) {
    inject_segment(receiver,
                   {SegmentType::kEndOfRedBlock, kSenderId, 9, kBundleProtocolService, 1, 0, {0, 10}});
    run_for(1ms);
  }
  EXPECT_EQ(receiver.received.size(), 1U);
  EXPECT_EQ(sent_counts[SegmentType::kReport], 4);  // One in each half of a round trip.
}

TEST_F(LtpLayerTest, AcknowledgesReportsAndCancellationsOfUnknownSessions) {
  inject_segment(sender, {.type = SegmentType::kReport,
                          .originator = kSenderId,
                          .session_number = 5,
                          .report_serial = 1,
                          .range = {0, 1}});
  inject_segment(sender, {SegmentType::kCancelFromReceiver, kSenderId, 6});
  inject_segment(receiver, {SegmentType::kCancelFromSender, kSenderId, 7});
  run_for(1s);
  EXPECT_EQ(sent_counts, (std::map<SegmentType, int>{{SegmentType::kReportAcknowledgment, 1},
                                                     {SegmentType::kCancelAcknowledgmentToSender, 1},
                                                     {SegmentType::kCancelAcknowledgmentToReceiver, 1}}));
}

TEST_F(LtpLayerTest, CancellationByTheReceiverReturnsTheBundleAsLost) {
  offer_block(5000);
  run_for(1ms);
  inject_segment(sender, {SegmentType::kCancelFromReceiver, kSenderId, 1});
  EXPECT_THAT(sender.outcomes, ElementsAre(BundleOutcome::kLost));
}

TEST_F(LtpLayerTest, CancelsGreenOversizedAndForeignBlocks) {
  const Range oversized{kMaximumBundleBytes, kMaximumBundleBytes + 1};
  inject_segment(receiver,
                 {SegmentType::kEndOfGreenBlock, kSenderId, 1, kBundleProtocolService, 0, 0, {0, 1}});
  inject_segment(receiver, {SegmentType::kRedData, kSenderId, 2, kBundleProtocolService, 0, 0, oversized});
  inject_segment(receiver, {SegmentType::kEndOfRedBlock, kSenderId, 3, 99, 1, 0, {0, 1}});
  run_for(1s);
  EXPECT_EQ(sent_counts[SegmentType::kCancelFromReceiver], 3);
  EXPECT_TRUE(receiver.received.empty());
  expect_no_timers();
}

TEST_F(LtpLayerTest, RepeatedCancellationKeepsItsReason) {
  std::vector<CancelReason> reasons;
  choose_delay = [&](const Segment& segment) {
    if (is_cancel(segment.type)) reasons.push_back(segment.reason);
    return kDelay;
  };
  for (int index = 0; index < 2; ++index) {
    inject_segment(receiver, {SegmentType::kEndOfRedBlock, kSenderId, 3, 99, 1, 0, {0, 1}});
    run_for(1s);
  }
  EXPECT_THAT(reasons, ElementsAre(CancelReason::kUnreachable, CancelReason::kUnreachable));
}

TEST_F(LtpLayerTest, CancellationByTheSenderStopsEveryTimerOfTheReceiver) {
  choose_delay = [](const Segment&) { return kDropped; };
  const Segment complete{SegmentType::kEndOfRedBlock, kSenderId, 1, kBundleProtocolService, 1, 0, {0, 9}};
  const Segment incomplete{SegmentType::kEndOfRedBlock, kSenderId, 2, kBundleProtocolService, 1, 0, {5, 9}};
  for (const Segment& checkpoint : {complete, incomplete}) {
    inject_segment(receiver, checkpoint);
    run_for(10ms);
    inject_segment(receiver, {SegmentType::kCancelFromSender, kSenderId, checkpoint.session_number});
  }
  inject_segment(receiver, incomplete);
  run_for(10ms);
  EXPECT_EQ(sent_counts[SegmentType::kCancelFromReceiver], 0);
  expect_no_timers();
}

TEST_F(LtpLayerTest, EvictsSessionsThatExceedTheMemoryLimit) {
  const Range range{kMaximumBundleBytes - 1, kMaximumBundleBytes};
  for (std::uint64_t number = 1; number <= 20; ++number) {
    inject_segment(receiver, {.originator = kSenderId, .session_number = number, .range = range});
  }
  run_for(1ms);
  EXPECT_EQ(sent_counts[SegmentType::kCancelFromReceiver], 16);
}

}  // namespace
}  // namespace obt::ltp
