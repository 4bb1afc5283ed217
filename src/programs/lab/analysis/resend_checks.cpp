// The check that acknowledged ranges are sent again only for a repair that has a cause.
#include "programs/lab/analysis/promise_checker.h"

namespace obt {
namespace {

// A shorter outage of a custodian is no cause for a repair.
constexpr Duration kMinimumRepairOutage = 1s;
// How long after the end of an outage the other nodes may still take the custodian for silent.
constexpr Duration kMaximumReconnectionTime = 10s;

// What one custodian has acknowledged to one sender.
struct Acknowledgments {
  IntervalSet valid;    // Not revoked.
  IntervalSet revoked;  // At a time when no custodian of the ranges had an outage.
  std::vector<const ObservedTraceEvent*> events;
};

struct TransferHistory {
  Duration start_time{};
  std::map<NodePair, Acknowledgments> acknowledgments;  // By sender and custodian.
  std::map<NodeId, IntervalSet> dropped;                // Evicted or discarded.
  std::map<NodeId, IntervalSet> signalled_to_source;    // By station. It includes provisional signals.
  IntervalSet acknowledged_to_source;
};

// A station's signal also covers the ranges that it passed on.
std::vector<NodeId> list_custodians(const TransferHistory& history, NodePair pair) {
  std::vector<NodeId> custodians{pair.second};
  for (const auto& [next_pair, next] : history.acknowledgments) {
    if (next_pair.first == pair.second && next_pair.second != pair.first)
      custodians.push_back(next_pair.second);
  }
  return custodians;
}

class ResendChecker {
 public:
  ResendChecker(const RunIndex& run, Findings& findings) : run_(run), findings_(findings) {}

  // Returns what is wrong with the event.
  std::optional<std::string> apply_event(const ObservedTraceEvent& observed) {
    const TraceEvent& event = observed.event;
    TransferHistory& history = transfers_.try_emplace(event.id, TransferHistory{observed.time}).first->second;
    const NodePair pair{observed.node, event.peer};
    switch (event.type) {
      case TraceEventType::kSent:
      case TraceEventType::kSentBlind:
        return check_send(observed, history);
      case TraceEventType::kSentRepair:
        if (auto defect = check_bypass(observed, history)) return defect;
        return check_send(observed, history);
      case TraceEventType::kSignalled:
        if (run_.is_orbital(event.peer) && run_.scenario.get_node(observed.node).role == Role::kStation)
          history.signalled_to_source[observed.node] |= event.ranges;
        break;
      case TraceEventType::kAcknowledged:
        if (run_.is_orbital(observed.node)) history.acknowledged_to_source |= event.ranges;
        history.acknowledgments[pair].valid |= event.ranges;
        history.acknowledgments[pair].revoked -= event.ranges;
        history.acknowledgments[pair].events.push_back(&observed);
        break;
      case TraceEventType::kRevoked:
        history.acknowledgments[pair].valid -= event.ranges;
        if (std::ranges::none_of(list_custodians(history, pair),
                                 [&](NodeId custodian) { return is_revocation_exempt(custodian, observed); }))
          history.acknowledgments[pair].revoked |= event.ranges;
        break;
      case TraceEventType::kEvicted:
      case TraceEventType::kDiscarded:
        history.dropped[observed.node] |= event.ranges;
        break;
      case TraceEventType::kReleased:
        history.dropped[observed.node] = Range{0, kMaximumPayloadBytes};
        std::erase_if(history.acknowledgments,
                      [&](const auto& entry) { return entry.first.first == observed.node; });
        break;
      case TraceEventType::kOffered:
      case TraceEventType::kManifestStored:
      case TraceEventType::kStored:
        break;
    }
    return std::nullopt;
  }

 private:
  std::optional<std::string> check_send(const ObservedTraceEvent& send, TransferHistory& history) const {
    for (const auto& [pair, acknowledgments] : history.acknowledgments) {
      const std::optional<Duration> cutoff_time = find_cutoff_time(send, pair);
      if (!cutoff_time) continue;
      const std::string& custodian_name = run_.scenario.get_node(pair.second).name;
      IntervalSet resent = send.event.ranges & acknowledgments.valid;
      // The receiver of a pull asks again for what it lost, and that demand can precede its signal.
      if (send.event.direction == Direction::kPull && !resent.empty())
        resent = select_retained(resent, pair.second, send, history);
      resent = select_remembered(resent, send, acknowledgments, *cutoff_time);
      if (!resent.empty())
        return fmt::format("resent {}, which {} had acknowledged", resent.to_string(), custodian_name);
      IntervalSet repaired = send.event.ranges & acknowledgments.revoked;
      if (repaired.empty() || run_.is_decided(send)) continue;
      for (const NodeId custodian : list_custodians(history, pair))
        repaired = select_retained(repaired, custodian, send, history);
      if (!repaired.empty()) {
        return fmt::format("resent {} as a repair, although {} had neither lost it nor been unreachable",
                           repaired.to_string(), custodian_name);
      }
    }
    return std::nullopt;
  }

  // A bypass resends ranges that a station has stored and signalled, so it needs a fault of that station. A
  // real machine can be slow without one.
  std::optional<std::string> check_bypass(const ObservedTraceEvent& send, TransferHistory& history) {
    const std::optional<std::size_t> row_index = run_.find_row_index(send.event.id);
    if (!run_.observation.has_all_faults || !run_.is_orbital(send.node) || !row_index) return std::nullopt;
    IntervalSet bypassed;
    IntervalSet explained = history.acknowledged_to_source;  // check_send() judges these.
    for (const auto& [station, signalled] : history.signalled_to_source) {
      const IntervalSet resent = send.event.ranges & (signalled - explained);
      bypassed |= resent;
      if (resent.empty()) continue;
      explained |= resent - select_retained(resent, station, send, history);
      if (findings_.add_exemption(Promise::kBoundedResend, Limit::kSilence, *row_index,
                                  find_forwarding_fault(station, {history.start_time, send.time}, send.node)))
        explained |= resent;
    }
    bypassed -= explained;
    if (bypassed.empty()) return std::nullopt;
    return fmt::format("resent {} to bypass a station that no fault had kept from forwarding",
                       bypassed.to_string());
  }

  // A fault in `period` of `station` or of its path to a gateway, whose end `source` need not know yet.
  const ObservedFault* find_forwarding_fault(NodeId station, Period period, NodeId source) const {
    return run_.faults.find_fault([&](const ObservedFault& fault) {
      const bool is_hit =
          fault.type == FaultType::kPacketLoss ||
          (fault.node == station && (fault.is_outage() || fault.type == FaultType::kDiskError ||
                                     fault.type == FaultType::kDecommission));
      return is_hit && fault.start <= period.end && fault.end >= period.start - kMaximumReconnectionTime &&
             !run_.faults.has_converged({std::min(fault.end, period.end), period.end}, source);
    });
  }

  // Acknowledgments of `pair` up to the returned time forbid the send. A push crosses the space link once,
  // whichever station took it, and so does a pull. On the ground a range may go to several peers.
  std::optional<Duration> find_cutoff_time(const ObservedTraceEvent& send, NodePair pair) const {
    const auto [sender, custodian] = pair;
    if (sender == send.node && (custodian == send.event.peer || run_.is_orbital(sender))) return send.time;
    if (custodian != send.event.peer || !run_.is_orbital(custodian)) return std::nullopt;
    const std::optional<std::size_t> pass_index = run_.find_pass_index(send.node, custodian, send.time);
    if (!pass_index) return std::nullopt;
    return run_.passes[*pass_index].start - kMinimumRepairOutage;
  }

  // The part of `ranges` whose latest acknowledgment came by cutoff_time and cannot have been forgotten.
  IntervalSet select_remembered(IntervalSet ranges, const ObservedTraceEvent& send,
                                const Acknowledgments& acknowledgments, Duration cutoff_time) const {
    IntervalSet remembered;
    for (std::size_t index = acknowledgments.events.size(); index > 0 && !ranges.empty(); --index) {
      const ObservedTraceEvent& acknowledgment = *acknowledgments.events[index - 1];
      if (acknowledgment.time <= cutoff_time &&
          !run_.find_ledger_loss(send.node, acknowledgment.time, send.time)) {
        remembered |= ranges & acknowledgment.event.ranges;
      }
      ranges -= acknowledgment.event.ranges;
    }
    return remembered;
  }

  // The part of `ranges` that `custodian` cannot have lost.
  IntervalSet select_retained(const IntervalSet& ranges, NodeId custodian, const ObservedTraceEvent& send,
                              TransferHistory& history) const {
    const bool has_lost_data =
        run_.faults.find_disk_loss(custodian, {history.start_time, send.time}, send.time) ||
        run_.faults.find_corruption(custodian, send.event.id, send.time);
    return has_lost_data ? IntervalSet() : ranges - history.dropped[custodian];
  }

  // Whether the revocation took a silent or decommissioned custodian for lost.
  bool is_revocation_exempt(NodeId custodian, const ObservedTraceEvent& revocation) {
    const Duration now = revocation.time;
    const ObservedFault* silence = run_.faults.find_fault([&](const ObservedFault& fault) {
      // A decommission ends when the node is heard.
      if (fault.type == FaultType::kDecommission)
        return fault.node == custodian && fault.start <= now &&
               !run_.faults.has_converged({fault.start, now}, kNoNode);
      // A gateway cannot confirm the custody that it keeps in a store that it cannot read.
      if (fault.type == FaultType::kStoreError && run_.scenario.get_node(custodian).role == Role::kArchive)
        return run_.faults.find_outage(custodian, {fault.start, now}) && fault.start <= now &&
               fault.end > now - kMaximumReconnectionTime;
      return fault.node == custodian && fault.is_outage() && fault.end > now - kMaximumReconnectionTime &&
             std::min(fault.end, now) - fault.start >= kMinimumRepairOutage;
    });
    if (const std::optional<std::size_t> row_index = run_.find_row_index(revocation.event.id))
      findings_.add_exemption(Promise::kBoundedResend, Limit::kSilence, *row_index, silence);
    return silence != nullptr;
  }

  const RunIndex& run_;
  Findings& findings_;
  std::unordered_map<TransferId, TransferHistory> transfers_;
};

}  // namespace

void check_resends(const RunIndex& run, Findings& findings) {
  ResendChecker checker(run, findings);
  for (const ObservedTraceEvent* observed : run.trace) {
    if (const auto defect = checker.apply_event(*observed)) {
      findings.violations.push_back({Promise::kBoundedResend, observed->time,
                                     run.find_row_index(observed->event.id),
                                     run.scenario.get_node(observed->node).name + " " + *defect});
    }
  }
}

}  // namespace obt
