// The compact layer on a downlink that duplicates and reorders packets, in virtual time.
#include <gtest/gtest.h>

#include "link/test_network.h"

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

}  // namespace
}  // namespace obt
