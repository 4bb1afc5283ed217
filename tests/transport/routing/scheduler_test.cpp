#include "transport/routing/scheduler.h"

#include <gmock/gmock.h>

#include "base/core/split_mix.h"

namespace obt {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeId kStation = 1;
constexpr NodeId kThinStation = 2;
constexpr NodeId kOrbital = 3;
constexpr std::uint64_t kMegabyte = 1'000'000;
constexpr BitRate kDownlink = BitRate::from_mbps(80);  // 10 MB/s, of which about 9 MB/s are file bytes.
constexpr BitRate kUplink = BitRate::from_mbps(8);

WallTime to_time(double seconds) { return WallTime(1'800'000'000s) + from_seconds(seconds); }

class SchedulerTest : public testing::Test {
 protected:
  struct Window {
    NodeId station;
    double start;
    double end;
  };

  void set_plan(const std::vector<Window>& windows) {
    std::vector<Contact> contacts;
    contacts.reserve(windows.size());
    for (const Window& window : windows) {
      contacts.push_back(
          {kOrbital, window.station, to_time(window.start), to_time(window.end), kDownlink, kUplink});
    }
    scheduler->set_plan(std::make_shared<ContactPlan>(0, contacts));
  }

  void open_contact(NodeId station, double start) {
    scheduler->observe_contacts(to_time(now), {{station, to_time(start), kDownlink, kUplink, 0.05}});
  }

  Booking submit_file(std::string_view stream, std::uint64_t megabytes, std::optional<double> deadline = {},
                      std::int32_t priority = 0) {
    demands.push_back(
        {{1, ++submission_count}, stream, megabytes * kMegabyte, megabytes * kMegabyte, priority});
    if (deadline) demands.back().deadline = to_time(*deadline);
    return get_booking(demands.size() - 1);
  }

  Booking insert_file(std::string_view stream, std::uint64_t size_bytes, std::optional<double> deadline = {},
                      std::int32_t priority = 0) {
    TransferDemand& demand = demands.emplace_back(
        TransferDemand{{1, ++submission_count}, stream, size_bytes, size_bytes, priority});
    if (deadline) demand.deadline = to_time(*deadline);
    const Insertion insertion = scheduler->insert_demand(to_time(now), direction, demand);
    demand.is_admitted = insertion.booking.deadline_status == DeadlineStatus::kOnTrack;
    inserted_ranks[demand.id] = insertion.booking.rank;
    for (const auto& [id, rank] : insertion.moved_predecessors) inserted_ranks[id] = rank;
    return insertion.booking;
  }

  Schedule compute_schedule() {
    Schedule schedule = scheduler->compute_schedule(to_time(now), direction, demands);
    for (const Booking& booking : schedule.bookings) {
      demands[booking.demand_index].is_admitted = booking.deadline_status == DeadlineStatus::kOnTrack;
    }
    return schedule;
  }

  Booking get_booking(std::size_t index) {
    const Schedule schedule = compute_schedule();
    return *std::ranges::find(schedule.bookings, index, &Booking::demand_index);
  }

  double get_eta(std::size_t index) { return to_seconds(get_booking(index).eta.value() - to_time(0)); }

  std::vector<std::size_t> get_order() {
    std::vector<std::size_t> order;
    for (const Booking& booking : compute_schedule().bookings) order.push_back(booking.demand_index);
    return order;
  }

  ClusterConfig cluster{
      .nodes = {{.id = kStation, .role = Role::kStation},
                {.id = kThinStation, .role = Role::kStation, .backhaul = BitRate::from_mbps(4)},
                {.id = kOrbital}}};
  std::unique_ptr<Scheduler> scheduler = create_scheduler(cluster, kOrbital);
  std::vector<TransferDemand> demands;
  std::map<TransferId, SendRank> inserted_ranks;
  Direction direction = Direction::kPush;
  std::uint64_t submission_count = 0;
  double now = 0;
};

TEST_F(SchedulerTest, ComputesEtasAcrossPassesUntilThePlanEnds) {
  set_plan({{kStation, 10, 20}, {kStation, 100, 110}});
  submit_file("a", 45);
  submit_file("a", 90);
  EXPECT_EQ(submit_file("a", 90).eta, std::nullopt);
  submit_file("empty", 0);
  EXPECT_NEAR(get_eta(0), 15.4, 0.2);
  EXPECT_NEAR(get_eta(1), 105.4, 0.2);
  EXPECT_NEAR(get_eta(3), 10.4, 0.2);
}

TEST_F(SchedulerTest, CountsTheTimeToDecodeTheWholeFileOfASmallDelta) {
  set_plan({{kStation, 10, 20}});
  EXPECT_EQ(submit_file("a", 45, /*deadline=*/30).deadline_status, DeadlineStatus::kOnTrack);
  demands[0].file_bytes = 40'000 * kMegabyte;
  EXPECT_NEAR(get_eta(0), 55.4, 0.2);
  EXPECT_EQ(get_booking(0).deadline_status, DeadlineStatus::kInfeasible);
}

TEST_F(SchedulerTest, AddsSimultaneousContactsButNotDuplicateRows) {
  cluster.nodes[1].backhaul.reset();
  set_plan({{kStation, 10, 20}, {kStation, 10, 20}, {kThinStation, 10, 20}});
  submit_file("a", 90);
  EXPECT_NEAR(get_eta(0), 15.4, 0.2);
}

TEST_F(SchedulerTest, BooksPullsOnTheUplinkAfterPrefetch) {
  direction = Direction::kPull;
  set_plan({{kThinStation, 100, 120}});
  submit_file("a", 9);
  EXPECT_NEAR(get_eta(0), 110.3, 0.2);
}

TEST_F(SchedulerTest, OrdersByPriorityThenDeadlineWithInheritance) {
  set_plan({{kStation, 0, 100}});
  for (const char* stream : {"bulk", "due", "urgent"}) submit_file(stream, 10);
  submit_file("due", 10, 50);
  submit_file("urgent", 10, std::nullopt, 1);
  EXPECT_EQ(submit_file("infeasible", 500, 20).deadline_status, DeadlineStatus::kInfeasible);
  EXPECT_THAT(get_order(), ElementsAre(2, 4, 1, 3, 0, 5));
}

TEST_F(SchedulerTest, SharesBetweenStreamsInAStableOrder) {
  for (const char* stream : {"a", "a", "a", "a", "b", "b"}) submit_file(stream, 10);
  EXPECT_THAT(get_order(), ElementsAre(0, 4, 1, 5, 2, 3));
  demands.erase(demands.begin());
  demands[3].remaining_bytes /= 2;
  EXPECT_THAT(get_order(), ElementsAre(3, 0, 4, 1, 2));
}

TEST_F(SchedulerTest, SmallFilesOvertakeALargeOneOnlyUpToTheirShare) {
  submit_file("large", 100);
  demands[0].remaining_bytes = 25 * kMegabyte;
  for (int count = 0; count < 3; ++count) submit_file("small", 10);
  EXPECT_THAT(get_order(), ElementsAre(1, 2, 0, 3));
}

TEST_F(SchedulerTest, ProtectsAnAdmissionFromEqualButNotHigherPriority) {
  set_plan({{kStation, 0, 100}});
  EXPECT_EQ(submit_file("a", 150, 20).deadline_status, DeadlineStatus::kOnTrack);
  EXPECT_EQ(submit_file("b", 50, 10).deadline_status, DeadlineStatus::kInfeasible);
  EXPECT_EQ(submit_file("c", 5, 5).deadline_status, DeadlineStatus::kOnTrack);
  EXPECT_EQ(get_booking(0).deadline_status, DeadlineStatus::kOnTrack);
  EXPECT_EQ(submit_file("d", 50, 10, 1).deadline_status, DeadlineStatus::kOnTrack);
  EXPECT_EQ(get_booking(0).deadline_status, DeadlineStatus::kInfeasible);
}

TEST_F(SchedulerTest, InsertionProtectsAnAdmissionFromEqualButNotHigherPriority) {
  set_plan({{kStation, 0, 100}});
  EXPECT_EQ(submit_file("a", 150, 20).deadline_status, DeadlineStatus::kOnTrack);
  EXPECT_EQ(insert_file("b", 50 * kMegabyte, 10).deadline_status, DeadlineStatus::kInfeasible);
  EXPECT_EQ(insert_file("c", 5 * kMegabyte, 5).deadline_status, DeadlineStatus::kOnTrack);
  EXPECT_EQ(insert_file("d", 50 * kMegabyte, 10, 1).deadline_status, DeadlineStatus::kOnTrack);
}

TEST_F(SchedulerTest, InsertionUsesTheSlackBeyondTheEndOfTheQueue) {
  set_plan({{kStation, 0, 100}});
  submit_file("small", 1, 90);
  EXPECT_EQ(insert_file("large", 400 * kMegabyte, 60).deadline_status, DeadlineStatus::kOnTrack);
}

TEST_F(SchedulerTest, WholeScheduleConfirmsEveryInsertedAdmission) {
  constexpr std::string_view kStreamNames = "abcdefghijklmnopqrstuvwxyz";
  set_plan({{kStation, 0, 100}});
  for (std::uint64_t index = 0; index < 5000; ++index) {
    const std::uint64_t bits = compute_split_mix(7, index);
    insert_file(kStreamNames.substr(bits % 26, 1 + (bits >> 8) % 20), (bits >> 16) % 400'000,
                (bits >> 40) % 100);
  }
  const std::vector<TransferDemand> inserted = demands;
  EXPECT_GT(std::ranges::count_if(inserted, &TransferDemand::is_admitted), 2000);
  std::map<std::string_view, SendRank> last_ranks;
  for (const TransferDemand& demand : inserted) {
    const SendRank rank = inserted_ranks.at(demand.id);
    const auto [last, is_first] = last_ranks.emplace(demand.stream, rank);
    ASSERT_TRUE(is_first || std::exchange(last->second, rank) < rank);
  }
  compute_schedule();
  for (std::size_t index = 0; index < demands.size(); ++index)
    ASSERT_GE(demands[index].is_admitted, inserted[index].is_admitted) << "index=" << index;
}

TEST_F(SchedulerTest, ReevaluatesADeadlineWhenItsPassIsMissed) {
  set_plan({{kStation, 10, 20}, {kStation, 100, 110}});
  submit_file("a", 40, 30);
  now = 11;
  EXPECT_EQ(get_booking(0).deadline_status, DeadlineStatus::kOnTrack);
  now = 15;
  EXPECT_EQ(get_booking(0).deadline_status, DeadlineStatus::kInfeasible);
  now = 31;
  EXPECT_EQ(get_booking(0).deadline_status, DeadlineStatus::kLate);
  EXPECT_GT(get_eta(0), 105.5);  // The missed pass derates the next one.
}

TEST_F(SchedulerTest, CountsOverrunningAndUnplannedContacts) {
  set_plan({{kStation, 10, 20}});
  now = 24;
  EXPECT_EQ(submit_file("a", 18).eta, std::nullopt);
  for (const double start : {10, 23}) {
    open_contact(kStation, start);
    EXPECT_NEAR(get_eta(0), 26.3, 0.2);
  }
}

TEST_F(SchedulerTest, UsesTheMeasuredRateOfAnOpenContact) {
  set_plan({{kStation, 0, 100}});
  scheduler->observe_contacts(to_time(0), {{kStation, to_time(-5), BitRate::from_mbps(40), kUplink, 0.05}});
  submit_file("a", 45);
  EXPECT_NEAR(get_eta(0), 10.2, 0.2);
}

TEST_F(SchedulerTest, LateCustodySignalsEndNoAdmission) {
  set_plan({{kStation, 0, 100}});
  open_contact(kStation, 0);
  submit_file("bulk", 10);
  ASSERT_EQ(submit_file("results", 70, 10).deadline_status, DeadlineStatus::kOnTrack);
  now = 3;
  demands[1].in_flight_bytes = 27 * kMegabyte;
  EXPECT_EQ(get_booking(1).deadline_status, DeadlineStatus::kOnTrack);
  EXPECT_THAT(get_order(), ElementsAre(1, 0));
  demands[1].in_flight_bytes = 0;
  EXPECT_EQ(get_booking(1).deadline_status, DeadlineStatus::kInfeasible);
}

TEST_F(SchedulerTest, AdmitsNothingOnARateProbeOrAContactThatJustEnded) {
  set_plan({{kStation, 0, 10}});
  scheduler->observe_contacts(to_time(0), {{kStation, to_time(0), BitRate::from_mbps(160), kUplink, 0.05}});
  EXPECT_EQ(submit_file("a", 100, 20).deadline_status, DeadlineStatus::kInfeasible);
  now = 10.5;
  EXPECT_EQ(submit_file("b", 1, 20).deadline_status, DeadlineStatus::kInfeasible);
}

TEST_F(SchedulerTest, WithholdsFromAThinBackhaulOnlyWhenAnotherContactIsSooner) {
  set_plan({{kThinStation, 0, 10}, {kStation, 20, 40}});
  open_contact(kThinStation, 0);
  submit_file("a", 80);
  EXPECT_THAT(compute_schedule().withheld_stations, IsEmpty());
  EXPECT_NEAR(get_eta(0), 28, 0.5);

  StationLoad load{.backlog_bytes = 15 * kMegabyte, .free_bytes = 1000 * kMegabyte};
  scheduler->observe_station(to_time(now), kThinStation, load);
  EXPECT_THAT(compute_schedule().withheld_stations, ElementsAre(kThinStation));

  set_plan({{kThinStation, 0, 10}, {kStation, 2000, 2020}});
  EXPECT_THAT(compute_schedule().withheld_stations, IsEmpty());
  EXPECT_NEAR(get_eta(0), 205, 1);
}

TEST_F(SchedulerTest, WithholdsWhenOnlyTheFirstFileWouldBeDelayed) {
  set_plan({{kThinStation, 0, 10}, {kStation, 20, 40}});
  open_contact(kThinStation, 0);
  for (int count = 0; count < 3; ++count) submit_file("a", 50);
  scheduler->observe_station(to_time(now), kThinStation, {9 * kMegabyte, 1000 * kMegabyte});
  EXPECT_THAT(compute_schedule().withheld_stations, ElementsAre(kThinStation));
  submit_file("a", 50);  // The plan needs the thin station for this one.
  EXPECT_THAT(compute_schedule().withheld_stations, IsEmpty());
}

TEST_F(SchedulerTest, NeverWithholdsDuringAnArchiveOutage) {
  set_plan({{kThinStation, 0, 10}, {kStation, 20, 40}});
  open_contact(kThinStation, 0);
  submit_file("a", 80);
  scheduler->observe_station(to_time(now), kThinStation, {500 * kMegabyte, 1000 * kMegabyte, BitRate{}});
  EXPECT_THAT(compute_schedule().withheld_stations, IsEmpty());
}

// A sender at 8% loss follows the schedule in steps of 100 ms, while random files arrive at twice its rate.
TEST_F(SchedulerTest, MeetsEveryAdmittedDeadlineUnderOverload) {
  constexpr std::array<std::string_view, 4> kStreams = {"a", "b", "c", "d"};
  std::vector<Window> windows;
  for (int start = 0; start < 2000; start += 20) windows.push_back({kStation, start + 0.0, start + 8.0});
  set_plan(windows);
  SplitMix64 random(1);
  std::size_t met_count = 0;
  for (int step = 0; step < 20'000; ++step) {
    now = step / 10.0;
    const bool is_open = step % 200 < 80;
    is_open ? open_contact(kStation, (step - step % 200) / 10.0)
            : scheduler->observe_contacts(to_time(now), {});
    if (random.draw_fraction() < 0.04) {
      const std::string_view stream = kStreams[random.draw_integer() % kStreams.size()];
      const std::uint64_t megabytes = 1 + random.draw_integer() % 35;
      const double deadline = now + 90 * random.draw_fraction();
      if (submit_file(stream, megabytes, deadline).deadline_status != DeadlineStatus::kOnTrack)
        demands.pop_back();
    }
    std::uint64_t capacity_bytes = is_open ? 875'000 : 0;
    for (const Booking& booking : compute_schedule().bookings) {
      ASSERT_EQ(booking.deadline_status, DeadlineStatus::kOnTrack) << "now=" << now;
      const std::uint64_t sent_bytes =
          std::min(capacity_bytes, demands[booking.demand_index].remaining_bytes);
      demands[booking.demand_index].remaining_bytes -= sent_bytes;
      capacity_bytes -= sent_bytes;
    }
    met_count +=
        std::erase_if(demands, [](const TransferDemand& demand) { return demand.remaining_bytes == 0; });
  }
  EXPECT_GT(met_count, 380U);
}

}  // namespace
}  // namespace obt
