#include "transport/link/rate/planned_windows.h"

#include <gtest/gtest.h>

namespace obt {
namespace {

TEST(PlannedWindowsTest, TheEarlierOfOverlappingRowsApplies) {
  constexpr NodeId kNode = 1, kStation = 2;
  const WallTime start(1000h);
  const auto create_row = [&](Duration begin, Duration end, double downlink_mbps) {
    return Contact{kNode, kStation, start + begin, start + end, BitRate::from_mbps(downlink_mbps), {}};
  };
  const PlannedWindows windows(
      {0, {create_row(0s, 100s, 50), create_row(10s, 20s, 0), create_row(90s, 120s, 70)}}, kNode);
  for (const auto& [offset, downlink_mbps] :
       {std::pair(5s, 50), {15s, 50}, {30s, 50}, {95s, 50}, {100s, 70}}) {
    const PlannedWindow window = windows.find_nearest_window(kStation, start + offset).value();
    EXPECT_EQ(window.send_rate, BitRate::from_mbps(downlink_mbps)) << offset.count();
    EXPECT_EQ(window.start, start);
    EXPECT_EQ(window.end, start + 120s);
  }
}

}  // namespace
}  // namespace obt
