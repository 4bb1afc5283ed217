// The checks of signals, acknowledgments, evictions, releases and failures, on the merged traces of all
// nodes.
#include "programs/lab/analysis/copy_tracker.h"
#include "programs/lab/analysis/promise_checker.h"

namespace obt {
namespace {

struct CopyCounter {
  void add_copy(const IntervalSet& ranges) {
    with_two_copies |= with_one_copy & ranges;
    with_one_copy |= ranges;
  }

  IntervalSet with_one_copy;  // At least.
  IntervalSet with_two_copies;
};

struct ExemptEviction {
  IntervalSet ranges;
  const ObservedFault* fault = nullptr;
};

class EventChecker {
 public:
  EventChecker(const RunIndex& run, Findings& findings) : run_(run), findings_(findings) {}

  void check_events() {
    for (const ObservedTraceEvent* observed : run_.trace) {
      const TransferCopies* transfer = tracker_.advance_to(*observed);
      const std::optional<std::string> defect = transfer ? find_defect(*observed, *transfer) : std::nullopt;
      if (!defect) continue;
      findings_.violations.push_back({Promise::kCustody, observed->time, transfer->row_index,
                                      run_.scenario.get_node(observed->node).name + " " + *defect});
    }
  }

 private:
  std::optional<std::string> find_defect(const ObservedTraceEvent& observed, const TransferCopies& transfer) {
    using enum TraceEventType;
    const TraceEvent& event = observed.event;
    if (event.type == kSignalled) return find_signal_defect(observed, transfer.copies.at(observed.node));
    if (event.ranges.empty() || run_.is_decided(observed)) return std::nullopt;
    if (event.type == kAcknowledged) return find_acknowledgment_defect(event, transfer.copies.at(event.peer));
    if (event.direction == Direction::kPull) return std::nullopt;  // The object store keeps every shard.
    if (event.type == kEvicted) return find_eviction_defect(observed, transfer);
    if (event.type == kReleased)
      return "released its copy of a transfer that is neither visible nor abandoned";
    if (event.type == kDiscarded && !run_.faults.find_corruption(observed.node, event.id, observed.time))
      return fmt::format("discarded {}, which no fault had damaged", event.ranges.to_string());
    return std::nullopt;
  }

  std::optional<std::string> find_signal_defect(const ObservedTraceEvent& observed,
                                                const PayloadCopy& copy) const {
    IntervalSet missing = observed.event.ranges - copy.held;
    if (missing.empty() || is_pull_source(observed.node, observed.event)) return std::nullopt;
    missing -= tracker_.get_recoverable_ranges(observed.node, copy, observed.time);
    if (missing.empty()) return std::nullopt;
    return fmt::format("signalled custody of {}, which it does not hold durably", missing.to_string());
  }

  std::optional<std::string> find_acknowledgment_defect(const TraceEvent& event,
                                                        const PayloadCopy& peer_copy) const {
    const IntervalSet missing = event.ranges - peer_copy.ever_stored - peer_copy.acknowledged;
    if (missing.empty() || is_pull_source(event.peer, event)) return std::nullopt;
    return fmt::format("treats {} as acknowledged by {}, which never stored it", missing.to_string(),
                       run_.scenario.get_node(event.peer).name);
  }

  std::optional<std::string> find_eviction_defect(const ObservedTraceEvent& observed,
                                                  const TransferCopies& transfer) {
    IntervalSet exposed = observed.event.ranges;
    CopyCounter counter;
    for (const auto& [node, copy] : transfer.copies) {
      if (node != observed.node) counter.add_copy(copy.held & exposed);
    }
    exposed -= counter.with_two_copies;
    if (exposed.empty()) return std::nullopt;
    std::map<NodeId, ExemptEviction>& exempt_evictions = exempt_evictions_[observed.event.id];
    const auto exempt_ranges = [&](const IntervalSet& ranges, Limit limit, const ObservedFault* fault) {
      if ((exposed & ranges).empty() ||
          !findings_.add_exemption(Promise::kCustody, limit, transfer.row_index, fault))
        return;
      ExemptEviction& eviction = exempt_evictions[observed.node];
      eviction = {eviction.ranges | (exposed & ranges), fault};
      exposed -= ranges;
    };
    for (const auto& [node, copy] : transfer.copies) {
      if (node == observed.node) continue;
      // No node can expect an eviction that relied on a destroyed copy.
      const ExemptEviction eviction = exempt_evictions[node];
      counter.add_copy(get_unreported_losses(copy, observed) | (eviction.ranges - copy.held));
      exempt_ranges(counter.with_two_copies, Limit::kSilence, eviction.fault ? eviction.fault : copy.fault);
    }
    // Only the lost disk of a ground node knew which ranges it had promised to keep.
    const PayloadCopy& own_copy = transfer.copies.at(observed.node);
    if (!run_.is_orbital(observed.node))
      exempt_ranges(own_copy.lost_with_disk, Limit::kForgottenFact, own_copy.fault);
    if (exposed.empty()) return std::nullopt;
    return fmt::format("evicted {}, which leaves fewer than two copies", exposed.to_string());
  }

  // The destroyed ranges of `copy` that look intact to the node of `observed`, because it has not been told.
  IntervalSet get_unreported_losses(const PayloadCopy& copy, const ObservedTraceEvent& observed) const {
    IntervalSet lost = (copy.lost_with_disk | copy.discarded) - copy.held;
    const auto report = copy.loss_reports.find(observed.node);
    if (report != copy.loss_reports.end() &&
        !run_.find_ledger_loss(observed.node, report->second.time, observed.time))
      lost -= report->second.ranges;
    return lost;
  }

  bool is_pull_source(NodeId node, const TraceEvent& event) const {
    return event.direction == Direction::kPull && run_.scenario.get_node(node).role == Role::kArchive;
  }

  const RunIndex& run_;
  Findings& findings_;
  CopyTracker tracker_{run_};
  std::map<TransferId, std::map<NodeId, ExemptEviction>> exempt_evictions_;
};

// Whether a gateway is up at `time`, and a station that can pin every undecided transfer. A gateway spills
// what does not fit, and a station pins at least a quarter of its storage, except for two segments.
bool can_replicate_on_ground(const RunIndex& run, const CopyTracker& tracker, Duration time) {
  std::uint64_t pending_bytes = 0;
  for (const auto& [id, transfer] : tracker.get_transfers())
    pending_bytes += run.is_decided(id, time) ? 0 : run.get_payload_bytes(id);
  const std::uint64_t required_bytes =
      std::max(4 * pending_bytes, pending_bytes + 2 * std::uint64_t{kMaximumSegmentBytes});
  const auto is_up = [&](NodeId node) { return !run.faults.find_outage(node, {time, time}); };
  const auto has_room = [&](NodeId node) {
    return is_up(node) &&
           run.scenario.get_node(node).storage_bytes.value_or(required_bytes) >= required_bytes;
  };
  return std::ranges::any_of(list_nodes(run.scenario, Role::kStation), has_room) &&
         std::ranges::any_of(list_nodes(run.scenario, Role::kArchive), is_up);
}

// The ground rebuilds a lost copy by itself, so it must have finished before a pass that follows a long gap.
void check_rebuilt_copies(const RunIndex& run, Findings& findings) {
  std::set<Duration> times;
  for (const ActualPass& pass : run.passes) times.insert(std::min(pass.start, run.observation.end_time));
  CopyTracker tracker(run);
  for (const Duration time : times) {
    if (!run.faults.has_converged({{}, time}, kNoNode)) continue;
    tracker.advance_to(time);
    if (!can_replicate_on_ground(run, tracker, time)) continue;
    const Duration change_time = tracker.get_last_change_time();  // A slow backhaul may still be busy.
    for (const auto& [id, transfer] : tracker.get_transfers()) {
      if (run.scenario.transfers[transfer.row_index].direction == Direction::kPull ||
          run.is_decided(id, time))
        continue;
      CopyCounter counter;
      for (const auto& [node, copy] : transfer.copies) {
        if (run.is_orbital(node)) continue;
        counter.add_copy(copy.held);
        // A station evicts only ranges that the orbital node keeps.
        counter.with_two_copies |= copy.ever_evicted;
      }
      IntervalSet exposed = counter.with_one_copy - counter.with_two_copies;
      // If the only copy was deleted, nothing remains to be copied.
      for (const auto& [node, copy] : transfer.copies) exposed -= copy.held & copy.removed_from_store;
      if (exposed.empty() || !run.faults.has_converged({change_time, time}, kNoNode)) continue;
      findings.violations.push_back(
          {Promise::kCustody, time, transfer.row_index,
           fmt::format("the ground has not rebuilt a second copy of {}", exposed.to_string())});
    }
  }
}

// A delta's base is lost only if faults have hit it both in the store and in orbit.
const ObservedFault* find_base_loss(const RunIndex& run, const TransferStatus& status, Duration time) {
  if (!status.content || !status.content->base) return nullptr;
  const std::size_t base_index = run.observation.find_content_row(status.content->base->sha256);
  if (!run.faults.find_file_loss(kObjectStore, base_index, time)) return nullptr;
  // A node that has forgotten the delta does not keep its base.
  const ObservedFault* loss = run.faults.find_file_loss(status.orbital_node, base_index, time);
  return loss ? loss : run.find_submission_loss(run.find_row_index(status.id).value(), time);
}

const ObservedFault* find_failure_cause(const RunIndex& run, const TransferStatus& status,
                                        const TransferCopies& transfer, Duration time) {
  if (status.direction == Direction::kPull) return run.find_object_loss(transfer.row_index, time);
  // The store has the only copy of a published push.
  if (const auto* loss = run.faults.find_file_loss(kObjectStore, transfer.row_index, time);
      loss || status.is_missing)
    return loss;
  for (const ObservedFile* file : run.rows[transfer.row_index].files) {
    if (const auto* loss =
            run.faults.find_record_loss(run.get_log_key(transfer.row_index), {file->time, file->time}, time))
      return loss;
  }
  if (status.reason.code == ReasonCode::kBaseLost) return find_base_loss(run, status, time);
  // The copies of an abandoned push are released, and the store can then lose the abandonment.
  if (const auto& request_time = run.observation.transfers[transfer.row_index].abandon_request_time;
      request_time && !transfer.fatal_fault)
    return run.find_command_loss(transfer.row_index, {*request_time, time}, time);
  return transfer.fatal_fault;
}

// A node may report a transfer as failed, however briefly, only after faults have hit every copy of a range.
void check_failures(const RunIndex& run, Findings& findings) {
  CopyTracker tracker(run);
  for (const auto& [time, end_time, node, status] : run.statuses) {
    if (get_reported_state(*status) != TransferState::kFailed) continue;
    tracker.advance_to(time);
    const TransferCopies* transfer = tracker.find_copies(status->id);
    if (transfer == nullptr ||
        findings.add_exemption(Promise::kCustody, Limit::kDestroyedCopies, transfer->row_index,
                               find_failure_cause(run, *status, *transfer, time)))
      continue;
    findings.violations.push_back(
        {Promise::kCustody, time, transfer->row_index,
         fmt::format("{} reports it failed ({}) although no fault destroyed its last copy",
                     run.scenario.get_node(node).name, status->reason.text)});
  }
}

}  // namespace

void check_custody(const RunIndex& run, Findings& findings) {
  EventChecker(run, findings).check_events();
  check_failures(run, findings);
  if (!run.faults.get_faults().empty()) check_rebuilt_copies(run, findings);
}

}  // namespace obt
