// The compact layer on a downlink that duplicates and reorders packets, in virtual time.
#include <gtest/gtest.h>

#include "transport/link/compact/reordering_window.h"
#include "transport/link/test_network.h"

namespace obt {
namespace {

// The parameters are the link's delay, and by how much the copy of a packet arrives before the original.
class ReorderingTest : public testing::TestWithParam<std::pair<Duration, Duration>> {};

TEST_P(ReorderingTest, OvertakenPacketsAreNotSentAgain) {
  const auto [link_delay, copy_lead] = GetParam();
  TestNetwork network{LinkProtocol::kCompact};
  const TestPass pass{.end = 11s, .downlink_mbps = 20, .loss_fraction = 0.02, .delay = link_delay};
  network.set_plan({pass});
  network.set_passes({pass});
  SeededRandom random(1);
  CapturedDatagram last_datagram;
  network.filter_datagram = [&](const CapturedDatagram& datagram) {
    last_datagram = datagram;
    return true;
  };
  network.delay_datagram = [&, lead = copy_lead](NodeId sender, Duration arrival_time) {
    if (sender == kOrbital && random.draw_bool(0.05)) {
      network.scheduler.schedule_at(arrival_time - lead,
                                    [&network, last_datagram] { network.deliver_datagram(last_datagram); });
    }
    return arrival_time;
  };
  network.offer_bundles(kOrbital, kStation);
  network.run_to(pass.end + 1s);
  EXPECT_GT(network.compute_efficiency(kOrbital, kStation), link_delay < 300ms ? 0.88 : 0.75);
}

INSTANTIATE_TEST_SUITE_P(Delays, ReorderingTest,
                         testing::Values(std::pair(100ms, -50ms), std::pair(30ms, 30ms),
                                         std::pair(100ms, 100ms), std::pair(300ms, 300ms)));

// Each report of 10 ms covers 100 packets, two of which are swapped. The first late_count packets of report
// 10 arrive with report 50. Returns how many packets before the newest one are not yet due for a report.
std::uint64_t count_unreported_packets(std::uint64_t late_count, std::uint64_t last_report_index) {
  constexpr std::uint64_t kPacketsPerReport = 100;
  const Range late_numbers{10 * kPacketsPerReport, 10 * kPacketsPerReport + late_count};
  ReplayWindow packets;
  ReorderingWindow window;
  std::uint64_t reported_end = 0;
  for (std::uint64_t index = 0; index <= last_report_index; ++index) {
    const std::uint64_t end = (index + 1) * kPacketsPerReport;
    for (std::uint64_t number = index * kPacketsPerReport; number < end - 2; ++number) {
      if (number < late_numbers.begin || number >= late_numbers.end) packets.add_packet(number);
    }
    packets.add_packet(end - 1);
    packets.add_packet(end - 2);
    for (std::uint64_t number = late_numbers.begin; index == 50 && number < late_numbers.end; ++number)
      packets.add_packet(number);
    const MonotonicTime now = MonotonicTime() + static_cast<int>(index) * 10ms;
    reported_end = std::max(reported_end, window.update_loss_end(now, packets, reported_end));
  }
  return packets.get_end() - reported_end;
}

TEST(ReorderingWindowTest, FewLatePacketsDelayNoReport) { EXPECT_EQ(count_unreported_packets(10, 70), 100); }

TEST(ReorderingWindowTest, BurstOfLatePacketsDelaysReportsOnlyBriefly) {
  EXPECT_GT(count_unreported_packets(90, 70), 100);
  EXPECT_EQ(count_unreported_packets(90, 110), 100);
}

}  // namespace
}  // namespace obt
