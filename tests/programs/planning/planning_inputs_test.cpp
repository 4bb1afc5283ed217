#include <gmock/gmock.h>

#include "programs/planning/fleet_measurements.h"
#include "programs/planning/station_table.h"

namespace obt {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

const WallTime kStart = parse_time("2027-01-08T00:00:00Z");

TEST(DemandTableTest, ReadsEachSpellingOfTheSameDemand) {
  for (const char* row :
       {"n;1800;10800;1500000000;0", "n;30m;3h;1,5 GB;", "n;0:30:00;3:00:00;1.500.000.000;0",
        "n;2027-01-07 18:30;180 min;1.5E+09;0", "n;1799368200;10800;1 500 MB;0"}) {
    SCOPED_TRACE(row);
    const std::string text = fmt::format("node;first_push;push_interval;push_bytes;pull_per_day\n{}", row);
    const Traffic traffic = compute_traffic(read_demand_table({"demand", text}).at(0), {kStart, kStart + 6h});
    ASSERT_EQ(traffic.pushes.size(), 2U);
    EXPECT_EQ(traffic.pushes[1].time, kStart + 210min);
    EXPECT_EQ(traffic.pushes[1].payload_bytes, 1.5e9);
  }
}

TEST(DemandTableTest, GroupsFrequentPushesWithoutChangingTheVolume) {
  const Traffic traffic = compute_traffic({.push_interval = 1s, .push_bytes = 1000}, {kStart, kStart + 24h});
  ASSERT_EQ(traffic.pushes.size(), 72U);
  EXPECT_EQ(72 * traffic.pushes[0].payload_bytes, 86'400'000);
}

TEST(StationTableTest, ReadsTypedCoordinatesAndRejectsAmbiguousOnes) {
  const auto read_site = [](std::string_view row) {
    return read_station_table({"stations", fmt::format("station;latitude;longitude;altitude_m\n{}", row)},
                              StationColumns::kSite)
        .at(0)
        .site;
  };
  EXPECT_THAT(read_site("g;25,887\u00b0 S;\u221227.5;1540 m"), testing::FieldsAre(-25.887, -27.5, 1540, 5));
  EXPECT_THAT([&] { read_site("g;1;2;1.540"); }, ThrowsMessage<Error>(HasSubstr("'1.540' is ambiguous")));
  EXPECT_THAT([&] { read_site("g;147,50;2;0"); },
              ThrowsMessage<Error>(HasSubstr("147,50 degrees is outside")));
  EXPECT_THAT([&] { read_site("Total;1;2;0"); }, ThrowsMessage<Error>(HasSubstr("row of sums")));
}

TEST(FleetMeasurementsTest, ReplacesTheTableWithObservedCheckpoints) {
  NodeMeasurements measurements{.push_backlog_bytes = 7e9};
  for (const Duration time : {0min, 1min, 30min, 119min, 120min, 150min, 240min, 241min, 270min}) {
    const bool is_log = time % 1h == 30min;
    measurements.pushes.push_back({kStart + time, is_log ? 2 : 10e9, is_log ? 1 : 5e9});
  }
  NodeDemand demand{.first_push = 0s, .push_bytes = 40e9};
  apply_measurements(demand, measurements, kStart + 5h);
  const Traffic traffic = compute_traffic(demand, {kStart + 5h, kStart + 9h});
  ASSERT_EQ(traffic.pushes.size(), 3U);
  EXPECT_EQ(traffic.pushes[0].payload_bytes, 7e9);
  EXPECT_EQ(traffic.pushes[2].time, kStart + 8h);
  EXPECT_EQ(traffic.pushes[2].payload_bytes, 10e9);
  EXPECT_GT(traffic.pushes[2].spread, traffic.pushes[1].spread);
}

TEST(FleetMeasurementsTest, KeepsTheTableAfterTheJobHasStopped) {
  NodeDemand demand{.push_bytes = 40e9};
  apply_measurements(demand, {{{kStart, 1, 1}, {kStart + 1h, 1, 1}, {kStart + 2h, 1, 1}}}, kStart + 24h);
  EXPECT_EQ(demand.push_bytes, 40e9);
  EXPECT_EQ(demand.push_interval, 3h);
}

}  // namespace
}  // namespace obt
