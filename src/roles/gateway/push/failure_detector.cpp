#include "roles/gateway/push/failure_detector.h"

#include <spdlog/spdlog.h>

#include "archive/status/status_text.h"

namespace obt {
namespace {

constexpr ProblemKind kCopyAwaitsNode{"copy_awaits_node", Severity::kCritical};
constexpr Duration kCatalogPollInterval = 1s;

}  // namespace

FailureDetector::FailureDetector(NodeContext& context, PeerTable& peers, Ledger& ledger,
                                 ClaimAuditor& auditor, SourceTracker& sources,
                                 DecommissionList& decommissions, std::function<bool()> is_catalog_current,
                                 std::function<void(CustodyEntry&)> handle_change)
    : context_(context),
      peers_(peers),
      ledger_(ledger),
      auditor_(auditor),
      sources_(sources),
      decommissions_(decommissions),
      is_catalog_current_(std::move(is_catalog_current)),
      handle_change_(std::move(handle_change)) {}

void FailureDetector::handle_signal(const CustodySignal& signal) {
  for (const Holding& holding : signal.holdings) {
    if (searches_.contains(holding.id)) evaluate_entry(*ledger_.find_entry(holding.id));
  }
}

void FailureDetector::handle_contact_change() {
  if (!searches_.empty()) scan_.start();
}

void FailureDetector::remove_entry(const CustodyEntry& entry) {
  searches_.erase(entry.id);
  set_waiting(entry, std::nullopt);
}

bool FailureDetector::has_source_lost(const CustodyEntry& entry) const {
  return sources_.get_knowledge(entry.id).is_orphaned || decommissions_.is_decommissioned(entry.orbital_node);
}

std::optional<Reason> FailureDetector::find_failure(const TransferId& id) const {
  if (permanent_failures_.contains(id)) return permanent_failures_.get(id);
  return searches_.contains(id) && !waiting_ids_.contains(id) ? searches_.at(id).result : std::nullopt;
}

std::optional<Reason> FailureDetector::find_wait_reason(const TransferId& id) const {
  return waiting_ids_.contains(id) ? searches_.at(id).result : std::nullopt;
}

void FailureDetector::record_permanent_failure(CustodyEntry& entry, const Reason& reason) {
  permanent_failures_.edit(entry) = reason;
  handle_change_(entry);
}

void FailureDetector::record_invalid_signature(NodeId custodian, CustodyEntry& entry) {
  if (invalid_manifest_holders_.edit(entry).insert(custodian).second) evaluate_entry(entry);
}

void FailureDetector::evaluate_entry(CustodyEntry& entry) {
  if (entry.direction != Direction::kPush) return;
  const std::optional<SourceStatus>& source_status = sources_.get_knowledge(entry.id).source_status;
  const bool is_source_lost = has_source_lost(entry);
  if (!is_source_lost && (!source_status || source_status->lost_ranges.empty())) {
    if (searches_.erase(entry.id) == 0) return;
    set_waiting(entry, std::nullopt);
    return handle_change_(entry);
  }
  const auto [search, is_new] = searches_.try_emplace(entry.id);
  // A signal that preceded the manifest and every fragment has no ranges, because their segment size was
  // unknown.
  const bool needs_audits = is_new || (entry.manifest && !search->second.has_manifest) ||
                            (entry.descriptor && !search->second.has_descriptor);
  for (const NodeId node : needs_audits ? peers_.list_other_ground_nodes() : std::vector<NodeId>())
    auditor_.request_audit(entry, node);
  const CopySearch current{is_source_lost, entry.manifest.has_value(), entry.descriptor.has_value(),
                           explain_missing_ranges(entry)};
  const bool has_failed = current.result && current.result->code == ReasonCode::kDataLost;
  // The copies of a published push are gone too, and only the log tells the two cases apart.
  if (has_failed && !is_catalog_current_()) return rescan_timer_.arm_after(kCatalogPollInterval);
  if (std::exchange(search->second, current) == current) return;
  if (has_failed)
    spdlog::error("event=transfer_failed id={} reason=\"{}\"", to_string(entry.id), current.result->text);
  set_waiting(entry, has_failed ? std::nullopt : current.result);
  handle_change_(entry);
}

// Returns nullopt if reachable nodes have everything, or may yet answer that they do.
std::optional<Reason> FailureDetector::explain_missing_ranges(const CustodyEntry& entry) const {
  IntervalSet missing = has_source_lost(entry) ? entry.get_payload_range()
                                               : sources_.get_knowledge(entry.id).source_status->lost_ranges;
  missing -= ledger_.get_held_ranges(entry) | entry.receiving;
  bool has_manifest = entry.manifest.has_value();
  std::vector<NodeId> silent_nodes;
  for (const NodeId node : peers_.list_other_ground_nodes()) {
    const PeerProgress& progress = entry.get_progress(node);
    if (peers_.can_signal(node)) {
      if (progress.is_audit_due) return std::nullopt;
      missing -= progress.claim.ranges;
      has_manifest |=
          progress.claim.manifest_revision != 0 && !invalid_manifest_holders_.get(entry.id).contains(node);
    } else if (!decommissions_.is_out_of_service(node)) {
      silent_nodes.push_back(node);
    }
  }
  if (missing.empty() && has_manifest) return std::nullopt;
  std::erase_if(silent_nodes, [&](NodeId node) {
    const PeerProgress& progress = entry.get_progress(node);
    return !progress.is_audit_due && (progress.claim.ranges & missing).empty() &&
           (has_manifest || progress.claim.manifest_revision == 0);
  });
  const std::string lost_part =
      has_manifest ? fmt::format("{} bytes of the file", missing.count_bytes()) : "the file and its manifest";
  if (!silent_nodes.empty()) {
    return Reason{ReasonCode::kWaitingForSilentNode,
                  fmt::format("waiting for {}, which may hold the only copy of {}",
                              format_node_names(context_, silent_nodes), lost_part)};
  }
  if (!has_manifest && invalid_manifest_holders_.contains(entry.id)) {
    return Reason{ReasonCode::kDataLost,
                  fmt::format("{0} has lost the file, and its manifest is signed with a key that was "
                              "replaced; restore the earlier keys of {0} on every node, or abandon it",
                              context_.get_name(entry.orbital_node))};
  }
  const std::optional<SourceStatus>& source = sources_.get_knowledge(entry.id).source_status;
  const std::string cause =
      source && !source->loss_cause.empty() ? fmt::format(" ({})", source->loss_cause) : "";
  if (decommissions_.is_decommissioned(entry.orbital_node)) {
    return Reason{ReasonCode::kDataLost,
                  fmt::format("{} is decommissioned, and no ground node has a copy of {}",
                              context_.get_name(entry.orbital_node), lost_part)};
  }
  return Reason{ReasonCode::kDataLost, fmt::format("{} has lost {}{}, and no ground node has a copy",
                                                   context_.get_name(entry.orbital_node), lost_part, cause)};
}

void FailureDetector::set_waiting(const CustodyEntry& entry, const std::optional<Reason>& reason) {
  if (!reason) {
    if (waiting_ids_.erase(entry.id) > 0)
      context_.problems.clear_problem(kCopyAwaitsNode, to_string(entry.id));
    return;
  }
  waiting_ids_.insert(entry.id);
  context_.problems.report_problem(
      kCopyAwaitsNode,
      {to_string(entry.id), entry.orbital_node,
       fmt::format("push {} is {}", to_string(entry.id), reason->text),
       "restore each of those nodes, or declare it gone for good: obt decommission NAME --node " +
           context_.get_name(context_.self)});
}

}  // namespace obt
