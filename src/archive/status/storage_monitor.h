// Follows a node's storage over time, and describes the node to operators.
#pragma once

#include <deque>

#include "archive/status/fleet_records.h"
#include "custody/ledger/storage_budget.h"

namespace obt {

inline constexpr ProblemKind kStorageNearlyFull{"storage_nearly_full"};

std::optional<Problem> find_storage_problem(const NodeSummary& summary, Role role);

class StorageMonitor {
 public:
  StorageMonitor(const NodeContext& context, const StorageBudget& storage);

  NodeSummary summarize_node() const;  // Without what only the role knows.

 private:
  struct Sample {
    MonotonicTime time;
    std::uint64_t pinned_bytes = 0;
  };

  void check_storage();
  void check_corruption();
  void add_sample(std::uint64_t pinned_bytes);
  PushTotals get_push_totals() const;

  const NodeContext& context_;
  const StorageBudget& storage_;
  const PushTotals earlier_totals_;  // Of the previous processes on this disk.
  std::uint64_t saved_file_bytes_ = earlier_totals_.file_bytes;
  std::uint64_t reported_corrupt_bytes_ = 0;
  MonotonicTime corruption_expiry_;
  std::deque<Sample> samples_;
  Duration sample_interval_;
  std::uint64_t growth_bytes_per_second_ = 0;
  Timer check_timer_{context_.loop, [this] { check_storage(); }};
};

}  // namespace obt
