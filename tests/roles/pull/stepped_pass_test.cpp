// A pass whose rate changes has many plan rows, and must count as one pass.
#include "custody/ledger/custody_fixture.h"
#include "custody/messaging/planned_rate.h"
#include "roles/station/pull/prefetch_horizon.h"

namespace obt {
namespace {

struct SteppedPassTest : CustodyFixture {
  static constexpr WallTime kStart = kSimulationEpoch + 1min;
  static constexpr std::uint64_t kMeanBytesPerSecond = 1'000'000;

  // Two passes of 400 s, each in 20 rows whose rates alternate between 4 and 12 Mbit/s.
  SteppedPassTest() {
    std::vector<Contact> rows;
    for (const auto& [station, start] : {std::pair(kStation, kStart), {kOtherStation, kStart + 1h}}) {
      for (int index = 0; index < 20; ++index) {
        const BitRate rate = BitRate::from_mbps(index % 2 == 0 ? 4 : 12);
        rows.push_back({kSatellite, station, start + index * 20s, start + (index + 1) * 20s, rate, rate});
      }
    }
    context.plan = std::make_shared<ContactPlan>(0, rows);
  }

  NodeContext& context = get_agent().context;
};

TEST_F(SteppedPassTest, StationPrefetchesForTheRestOfThePass) {
  EXPECT_EQ(
      compute_prefetch_horizon(*context.plan, kSatellite, kStation, kStart - 10s, std::nullopt).volume_bytes,
      400 * kMeanBytesPerSecond);
  EXPECT_EQ(compute_prefetch_horizon(*context.plan, kSatellite, kStation, kStart + 200s, 200s).volume_bytes,
            200 * kMeanBytesPerSecond);
}

TEST_F(SteppedPassTest, MessagesArePostedToTheStationOfTheSecondPass) {
  EXPECT_THAT(get_agent().router.list_next_stations(kSatellite),
              testing::ElementsAre(kStation, kOtherStation));
}

TEST_F(SteppedPassTest, EstimatesCoverWholePasses) {
  scheduler.run_for(3min);
  EXPECT_EQ(estimate_planned_rate(context, kSatellite, Direction::kPull), BitRate{8 * kMeanBytesPerSecond});
  EXPECT_EQ(estimate_pass_duration(context, kSatellite), 400s);
}

}  // namespace
}  // namespace obt
