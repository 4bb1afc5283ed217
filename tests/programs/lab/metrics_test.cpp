#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "programs/lab/observed_run.h"

namespace obt {
namespace {

struct MetricsTest : testing::Test, ObservedRun {
  nlohmann::ordered_json get_value(const std::string& pointer) const {
    return format_report_json(scenario, create_report()).at(nlohmann::ordered_json::json_pointer(pointer));
  }
};

TEST_F(MetricsTest, EfficiencyCountsCapacityOnlyWhileBytesAreLeft) {
  EXPECT_DOUBLE_EQ(get_value("/downlink_efficiency"), 1800.0 / 2000);
  EXPECT_DOUBLE_EQ(get_value("/uplink_efficiency"), 0);
  EXPECT_TRUE(get_value("/passes/1/downlink/efficiency").is_null());
}

TEST_F(MetricsTest, UnfinishedRowCountsUntilEndUnlessAbandoned) {
  scenario.transfers[1].size_bytes = 1'000'000;
  set_final_state(1, TransferState::kActive);
  EXPECT_DOUBLE_EQ(get_value("/downlink_efficiency"), 1800.0 / 20'000);
  EXPECT_DOUBLE_EQ(get_value("/push_latency_s/max"), 59);
  EXPECT_DOUBLE_EQ(get_value("/ideal_push_latency_s/max"), 59);
  set_final_state(1, TransferState::kAbandoned);
  EXPECT_DOUBLE_EQ(get_value("/downlink_efficiency"), 900.0 / 1000);
  EXPECT_DOUBLE_EQ(get_value("/push_latency_s/max"), 10.5);
}

TEST_F(MetricsTest, LatenciesStartAtRowTime) {
  EXPECT_DOUBLE_EQ(get_value("/push_latency_s/p50"), 10.5);
  EXPECT_DOUBLE_EQ(get_value("/push_latency_s/p99"), 11.5);
  EXPECT_DOUBLE_EQ(get_value("/ideal_push_latency_s/p50"), 9.9);
  EXPECT_DOUBLE_EQ(get_value("/ideal_push_latency_s/max"), 10.8);
  EXPECT_DOUBLE_EQ(get_value("/last_byte_to_visible_s/max"), 0.5);
  EXPECT_DOUBLE_EQ(get_value("/startup_ms/max"), 50);
}

TEST_F(MetricsTest, IdealSenderUsesOverlappingContacts) {
  scenario.contacts[1].start = 11s;
  EXPECT_DOUBLE_EQ(get_value("/ideal_push_latency_s/max"), 10.4);
  observation.faults = {{FaultType::kCrash, kStation, 0s}};
  EXPECT_DOUBLE_EQ(get_value("/ideal_push_latency_with_outages_s/max"), 11.8);
}

struct CrosslinkMetricsTest : MetricsTest {
  static constexpr NodeId kRelay = 5;
  static constexpr NodeId kPassHolder = 6;

  // The first pass belongs to a node two hops away.
  CrosslinkMetricsTest() {
    scenario.nodes.insert(scenario.nodes.end(), {{"relay", Role::kOrbital}, {"holder", Role::kOrbital}});
    scenario.contacts[0].node = kPassHolder;
    scenario.crosslinks = {{kRelay, kSatellite, 0s, 60s, BitRate{80'000}},
                           {kRelay, kPassHolder, 0s, 60s, BitRate{80'000}}};
  }
};

TEST_F(CrosslinkMetricsTest, PassCountsWhileConnectedNodeHasBytesLeft) {
  EXPECT_DOUBLE_EQ(get_value("/passes/0/downlink/efficiency"), 1800.0 / 2000);
  EXPECT_DOUBLE_EQ(get_value("/duplicate_fraction"), 0);
  EXPECT_DOUBLE_EQ(get_value("/ideal_push_latency_s/max"), 10.8);
  scenario.crosslinks[1].start = 10500ms;
  EXPECT_DOUBLE_EQ(get_value("/downlink/capacity_bytes"), 1500);
  EXPECT_DOUBLE_EQ(get_value("/ideal_push_latency_s/max"), 11.3);
}

TEST_F(CrosslinkMetricsTest, CapacityIsLimitedByAllRoutesTogether) {
  scenario.crosslinks[0].rate = {4'000};
  scenario.crosslinks[0].loss_fraction = 0.5;
  EXPECT_DOUBLE_EQ(get_value("/downlink/capacity_bytes"), 500);
  scenario.crosslinks.push_back({kSatellite, kPassHolder, 0s, 60s, BitRate{4'000}});
  EXPECT_DOUBLE_EQ(get_value("/downlink/capacity_bytes"), 1500);
  EXPECT_DOUBLE_EQ(get_value("/ideal_push_latency_s/max"), 11.4);
}

TEST_F(CrosslinkMetricsTest, IdealSenderServesOldestFileOfAnySourceFirst) {
  scenario.transfers[1].node = kPassHolder;
  scenario.transfers[1].time = 2s;
  EXPECT_DOUBLE_EQ(get_value("/ideal_push_latency_s/max"), 9.9);
  EXPECT_DOUBLE_EQ(get_value("/mean_ideal_push_latency_s"), 9.85);
  observation.faults = {{FaultType::kCrash, kRelay, 0s}};
  EXPECT_DOUBLE_EQ(get_value("/ideal_push_latency_with_outages_s/max"), 29.9);
}

TEST_F(MetricsTest, AdjacentContactRowsAreOnePass) {
  scenario.contacts[1] = scenario.contacts[0];
  scenario.contacts[0].end = scenario.contacts[1].start = 11s;
  scenario.contacts[1].loss_fraction = 0;
  EXPECT_EQ(get_value("/passes").size(), 1);
  EXPECT_DOUBLE_EQ(get_value("/downlink_efficiency"), 1800.0 / 3000);
}

TEST_F(MetricsTest, OnlySpaceLinkDuplicatesCount) {
  add_event(31s, kOtherStation, TraceEventType::kStored, kStation);
  EXPECT_DOUBLE_EQ(get_value("/duplicate_fraction"), 0);
  add_event(32s, kOtherStation, TraceEventType::kStored, kSatellite);
  EXPECT_DOUBLE_EQ(get_value("/duplicate_fraction"), 0.5);
}

TEST_F(MetricsTest, FeedbackIsShareOfRawUplinkCapacity) {
  observation.space_channels[{kStation, kSatellite}].serialized_bytes = 200;
  observation.space_channels[{kSatellite, kStation}].serialized_bytes = 4000;
  EXPECT_DOUBLE_EQ(get_value("/feedback_fraction"), 200.0 / 20'000);
}

TEST_F(MetricsTest, ResourcesAreGroupedByRole) {
  observation.resource_usage = {{kStation, {0.9, 10}}, {kOtherStation, {0.9, 20}}};
  EXPECT_DOUBLE_EQ(get_value("/cpu_seconds_per_gb/station"), 1e6);
  EXPECT_EQ(get_value("/peak_rss_bytes/station"), 20);
  set_final_state(1, TransferState::kActive);
  EXPECT_DOUBLE_EQ(get_value("/cpu_seconds_per_gb/station"), 1e6);
}

TEST_F(MetricsTest, ControlBytesAreGroupedBySenderRole) {
  observation.reported_traffic = {{{kStation, kSatellite}, {5000, 900}},
                                  {{kOtherStation, kStation}, {5000, 900}},
                                  {{kSatellite, kStation}, {5000, 18}}};
  EXPECT_DOUBLE_EQ(get_value("/control_bytes_per_gb/station"), 1e9);
  EXPECT_DOUBLE_EQ(get_value("/control_bytes_per_gb/orbital"), 1e7);
}

TEST_F(MetricsTest, CountsPushesWhoseLatencyIsUnknown) {
  EXPECT_EQ(get_value("/pending_push_count"), 0);
  set_final_state(1, TransferState::kActive);
  EXPECT_EQ(get_value("/pending_push_count"), 1);
}

TEST_F(MetricsTest, ReportListsRowsAndCounts) {
  set_final_state(1, TransferState::kRefused);
  EXPECT_EQ(get_value("/transfers").dump(),
            R"({"submitted":2,"visible":1,"refused":1,"abandoned":0,"pending":0,"failed":0,"recovered":0})");
  EXPECT_EQ(get_value("/rows/0/path"), "/objects/row-1.bin");
  EXPECT_EQ(get_value("/rows/0/visible_s"), 11.5);
  EXPECT_EQ(get_value("/rows/1/row"), 2);
  EXPECT_EQ(get_value("/rows/1/state"), "refused");
  EXPECT_THAT(format_report_summary(scenario, create_report()),
              testing::HasSubstr("2 submitted, 1 visible, 1 refused"));
}

}  // namespace
}  // namespace obt
