// An observation joined with its scenario: the outcome of each row, and lookups for the checks and metrics.
#pragma once

#include <functional>
#include <unordered_map>

#include "programs/lab/analysis/fault_index.h"

namespace obt {

enum class RowState { kVisible, kRefused, kAbandoned, kPending, kFailed, kRecovered };
std::string_view to_string(RowState state);

struct RowOutcome {
  RowState state = RowState::kPending;
  std::optional<Duration> visible_time;
  std::string path;
  std::string reason;  // From the final status.
  Sha256Digest source_sha256{};
  std::optional<Duration> eta;  // In the reply to the submission.
};

struct NodeStatus {
  NodeId node = kNoNode;
  const TransferStatus* status = nullptr;
};

struct StatusPeriod {
  Duration start{};
  Duration end{};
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
  // The latest pass of the two nodes, in either order, that started by `time`. With crosslinks, it may be the
  // station's pass of another orbital node, if that ended later.
  std::optional<std::size_t> find_pass_index(NodeId first, NodeId second, Duration time) const;
  bool is_orbital(NodeId node) const;
  // The fault by `time` that removed the row's submission from the disk or the store that had accepted it.
  const ObservedFault* find_submission_loss(std::size_t row_index, Duration time = kUnlimitedDuration) const;
  // The fault by `time` that removed `file` from its inbox or from the store.
  const ObservedFault* find_file_loss(const ObservedFile& file, Duration time = kUnlimitedDuration) const;
  // The fault that destroyed the file, or its commit record while no gateway could restate the outcome.
  // Null if the rollback was reported before `time`, and the orbital node remembers the outcome.
  const ObservedFault* find_commit_loss(const ObservedFile& file, Duration time) const;
  // The fault by `time` that removed what `node` put into its ledger at write_time: a lost disk or machine,
  // or a crash before the next checkpoint.
  const ObservedFault* find_ledger_loss(NodeId node, Duration write_time, Duration time) const;
  // The disk loss after which, by `time`, the archive cannot tell the disk that accepted the row from an
  // older one that has returned (docs/disk-loss.md).
  const ObservedFault* find_ambiguous_disk_loss(std::size_t row_index, Duration time) const;
  // The fault because of which the store may lack the row's file at `time`. A shard is put again when its
  // fault ends.
  const ObservedFault* find_object_loss(std::size_t row_index, Duration time) const;
  // The fault by `time` that removed a command for the row, or its effect, from the store.
  const ObservedFault* find_command_loss(std::size_t row_index, Period write_period, Duration time) const;
  // When `node` first stored the manifest of the transfer in the row's reply, or `time` if that is earlier.
  Duration get_manifest_time(std::size_t row_index, NodeId node, Duration time) const;
  std::string get_log_key(std::size_t row_index) const;         // Of the store's log that decides the row.
  std::uint64_t get_payload_bytes(const TransferId& id) const;  // `id` must belong to a row.
  // Whether the transfer was visible, refused or being abandoned at the time of the event.
  bool is_decided(const ObservedTraceEvent& observed) const {
    return is_decided(observed.event.id, observed.time);
  }
  bool is_decided(const TransferId& id, Duration time) const;

  const Scenario& scenario;
  const Observation& observation;
  FaultIndex faults;
  std::vector<IndexedRow> rows;
  std::vector<ActualPass> passes;                // Sorted by node, station and start.
  std::vector<const ObservedTraceEvent*> trace;  // Sorted by time.
  std::vector<StatusPeriod>
      statuses;  // The pending ones sorted by start, and then those at the end of the run.

 private:
  void index_status(const TransferStatus& status, std::size_t row_index);
  void index_passes();
  void index_crosslink_groups();
  std::optional<std::size_t> find_own_pass_index(NodeId node, NodeId station, Duration time) const;
  RowOutcome determine_outcome(std::size_t row_index) const;

  // For each node with a crosslink: the nodes that the run's crosslinks join to it, and itself.
  std::map<NodeId, std::shared_ptr<std::set<NodeId>>> crosslink_groups_;
  std::unordered_map<TransferId, std::size_t> row_indexes_;
  std::unordered_map<TransferId, std::uint64_t>
      payload_sizes_;  // A row that is submitted twice can have two.
};

}  // namespace obt
