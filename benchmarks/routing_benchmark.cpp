// Measures the CPU time of routing and admission on a seven-day plan for 48 orbital nodes and 12 stations.
#include <ctime>

#include "format/plan/plan_encoding.h"
#include "programs/lab/generator/scenario_generator.h"
#include "programs/lab/scenario_cluster.h"
#include "transport/routing/scheduler.h"

namespace obt {
namespace {

constexpr WallTime kStart(1'800'000'000s);
constexpr int kRepeatCount = 5;

// Every demand has a deadline, and all but the last are admitted.
std::vector<TransferDemand> create_demands(std::size_t count, double total_bytes) {
  constexpr std::array<std::string_view, 5> kStreams = {"checkpoints", "checkpoints", "checkpoints", "logs",
                                                        "results"};
  std::vector<TransferDemand> demands(count);
  const auto size_bytes = static_cast<std::uint64_t>(total_bytes / count);
  for (std::size_t index = 0; index < count; ++index) {
    demands[index] = {{1, index},
                      kStreams[index % kStreams.size()],
                      size_bytes,
                      size_bytes,
                      0,
                      kStart + from_seconds(to_seconds(7 * 24h) * (index + 1) / count),
                      index + 1 < count};
  }
  return demands;
}

void measure_case(const ClusterConfig& cluster, const SharedPlan& plan, std::size_t demand_count,
                  double total_bytes) {
  const std::vector<TransferDemand> demands = create_demands(demand_count, total_bytes);
  std::vector<double> milliseconds;
  for (const NodeId node : cluster.list_nodes(Role::kOrbital)) {
    const std::unique_ptr<Scheduler> scheduler = create_scheduler(cluster, node);
    scheduler->set_plan(plan);
    for (int repeat = 0; repeat < kRepeatCount; ++repeat) {
      const std::clock_t start = std::clock();
      OBT_CHECK(scheduler->compute_schedule(kStart, Direction::kPush, demands).bookings.size() ==
                demand_count);
      milliseconds.push_back(1000.0 * (std::clock() - start) / CLOCKS_PER_SEC);
    }
  }
  std::ranges::sort(milliseconds);
  fmt::print("{:>6} files, {:>6.0f} GB: median {:.2f} ms, maximum {:.2f} ms\n", demand_count,
             total_bytes / 1e9, milliseconds[milliseconds.size() / 2], milliseconds.back());
}

void run_benchmark() {
  const Scenario scenario = generate_scenario({.duration = 7 * 24h, .time_scale = 1, .bandwidth_scale = 1});
  const ClusterConfig cluster = create_cluster_config(scenario, "/");
  const auto plan = std::make_shared<const ContactPlan>(0, create_plan_contacts(scenario.plan, kStart));
  fmt::print("plan: {} rows, {} bytes encoded\n", plan->get_contacts().size(), encode_plan(*plan).size());
  measure_case(cluster, plan, 1, 40e9);
  measure_case(cluster, plan, 10'000, 400e9);
  measure_case(cluster, plan, 100, 20e12);  // More than the whole plan carries.
  measure_case(cluster, plan, 10'000, 20e12);
}

}  // namespace
}  // namespace obt

int main() { obt::run_benchmark(); }
