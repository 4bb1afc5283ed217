// Replays a run's trace and faults, to know which machine holds which ranges at each time.
#pragma once

#include "programs/lab/analysis/run_index.h"

namespace obt {

// One node's copy of one transfer's payload.
struct PayloadCopy {
  struct LossReport {
    IntervalSet ranges;
    Duration time{};  // Of the first report.
  };

  IntervalSet offered;  // Sent or submitted to this node.
  Duration first_offer_time = kUnlimitedDuration;
  IntervalSet ever_stored;
  IntervalSet held;        // It includes corrupt ranges until the node discards them.
  Duration change_time{};  // Of `held`.
  IntervalSet ever_evicted;
  IntervalSet acknowledged;  // To this node. A station passes the archive's acknowledgments on to the source.
  std::optional<Duration> manifest_time;

  const ObservedFault* fault = nullptr;  // The last one that hit this copy.
  IntervalSet lost_with_disk;
  IntervalSet discarded;
  std::map<NodeId, LossReport> loss_reports;  // By the node that was told, since `fault`.
  IntervalSet removed_from_store;             // Spilled ranges that a restore has deleted.
};

struct TransferCopies {
  std::size_t row_index = 0;
  std::map<NodeId, PayloadCopy> copies;
  const ObservedFault* fatal_fault =
      nullptr;  // After it, part of a push had no copy that was known to be intact.
};

class CopyTracker {
 public:
  explicit CopyTracker(const RunIndex& run) : run_(run) {}

  // Times must not decrease from call to call.
  void advance_to(Duration time);  // Applies the events and faults up to `time`.
  // Applies what precedes `observed`, which is in RunIndex::trace. Returns null if it belongs to no row.
  const TransferCopies* advance_to(const ObservedTraceEvent& observed);

  const TransferCopies* find_copies(const TransferId& id);
  const std::map<TransferId, TransferCopies>& get_transfers() const { return transfers_; }
  Duration get_last_change_time() const { return last_change_time_; }
  // A restart can recover ranges whose trace event was lost, or whose eviction was undone.
  IntervalSet get_recoverable_ranges(NodeId node, const PayloadCopy& copy, Duration time) const;

 private:
  TransferCopies* ensure_copies(const TransferId& id);
  void apply_faults_until(Duration time);
  void apply_fault(const ObservedFault& fault, PayloadCopy& copy) const;
  void apply_event(const ObservedTraceEvent& observed);
  void update_fatal_fault(const TransferId& id, TransferCopies& transfer, Duration time) const;

  const RunIndex& run_;
  std::size_t event_index_ = 0;
  std::size_t fault_index_ = 0;
  Duration last_change_time_{};
  std::map<TransferId, TransferCopies> transfers_;
};

}  // namespace obt
