// An observation joined with its scenario: the outcome of each row, and lookups for the checks and metrics.
#pragma once

#include <functional>
#include <unordered_map>

#include "lab/analysis/observation.h"

namespace obt {

enum class RowState { kVisible, kRefused, kAbandoned, kPending, kFailed, kRecovered };
std::string_view to_string(RowState state);

struct RowOutcome {
  RowState state = RowState::kPending;
  std::optional<Duration> visible_time;
  std::string path;
  std::string reason;  // From the final status.
  Sha256Digest source_sha256{};
};

struct NodeStatus {
  NodeId node = kNoNode;
  const TransferStatus* status = nullptr;
};

struct IndexedRow {
  RowOutcome outcome;
  std::uint64_t payload_bytes = 0;
  std::vector<const ObservedFile*> files;  // Sorted by time.
  std::vector<NodeStatus> final_statuses;
};

// Adjacent rows of contacts.csv for one pair.
struct ActualPass {
  NodeId node = kNoNode;
  NodeId station = kNoNode;
  Duration start{};
  Duration end{};
  std::vector<ScenarioContact> rows;
};

// It refers to its arguments, which must outlive it.
class RunIndex {
 public:
  RunIndex(const Scenario& run_scenario, const Observation& run_observation);

  std::optional<std::size_t> find_row_index(const TransferId& id) const;
  // The latest pass of the two nodes, in either order, that started by `time`.
  std::optional<std::size_t> find_pass_index(NodeId first, NodeId second, Duration time) const;
  bool is_orbital(NodeId node) const;
  const std::vector<ObservedFault>& get_faults(NodeId node) const { return faults_by_node_.at(node); }
  // Whether such a fault of `node` overlaps the closed interval [start, end].
  bool has_fault(NodeId node, FaultType type, Duration start = {}, Duration end = kUnlimitedDuration) const;
  std::size_t count_faults(NodeId node, FaultType type) const;
  // Whether a node that records the row's submission lost its disk after the row's time.
  bool has_lost_submission(std::size_t row_index) const;
  // Whether the transfer was visible, refused or being abandoned at the time of the event.
  bool is_decided(const ObservedTraceEvent& observed) const;

  const Scenario& scenario;
  const Observation& observation;
  std::vector<IndexedRow> rows;
  std::vector<ActualPass> passes;                // Sorted by node, station and start.
  std::vector<const ObservedTraceEvent*> trace;  // Sorted by time.

 private:
  void index_status(const TransferStatus& status, std::size_t row_index);
  void index_passes();
  RowOutcome determine_outcome(std::size_t row_index) const;

  std::unordered_map<TransferId, std::size_t> row_indexes_;
  std::vector<std::vector<ObservedFault>> faults_by_node_;
};

}  // namespace obt
