#include "push/sink/order_verifier.h"

#include "transfer/manifest_queries.h"
#include "transfer/transfer_factory.h"

namespace obt {

OrderVerifier::OrderVerifier(CustodyAgent& agent, SourceTracker& sources, FailureDetector& failures)
    : agent_(agent), sources_(sources), failures_(failures) {
  sources.report_observers.add_observer(std::bind_front(&OrderVerifier::send_queries, this));
  agent_.claims.signal_observers.add_observer(std::bind_front(&OrderVerifier::handle_signal, this));
  agent_.ledger.release_observers.add_observer(
      [this](const CustodyEntry& entry) { comparisons_.erase(entry.id); });
}

bool OrderVerifier::verify_order(const TransferId& id, const TransferId& visible_id) {
  const CustodyEntry* entry = agent_.ledger.find_entry(id);
  if (entry == nullptr) return false;
  Comparison& comparison = comparisons_[id];
  if (comparison.visible_id != visible_id) {
    comparison = {visible_id};
    send_queries(entry->orbital_node);
  }
  return comparison.verdict == Verdict::kProven;
}

void OrderVerifier::record_proofs(const CustodyEntry& visible_entry) {
  const TransferId& visible_id = visible_entry.id;
  const SourceKnowledge& visible = sources_.get_knowledge(visible_id);
  if (!visible.is_orphaned || !visible_entry.manifest) return;
  for (const CustodyEntry* entry : list_stream_entries(agent_.ledger, visible_entry.orbital_node,
                                                       Direction::kPush, visible_entry.manifest->stream)) {
    if (sources_.get_knowledge(entry->id).confirming_boot_id == visible.confirming_boot_id &&
        compare_transfers(*entry, visible_id, /*is_visible_orphaned=*/true) == Verdict::kProven) {
      comparisons_[entry->id] = {visible_id, Verdict::kProven};
    }
  }
}

// is_visible_orphaned and the knowledge of `entry` must come from one process of the orbital node.
OrderVerifier::Verdict OrderVerifier::compare_transfers(const CustodyEntry& entry,
                                                        const TransferId& visible_id,
                                                        bool is_visible_orphaned) const {
  const SourceKnowledge& knowledge = sources_.get_knowledge(entry.id);
  const bool has_higher_id = entry.id > visible_id;
  const std::optional<TransferId> predecessor_id =
      entry.manifest ? entry.manifest->predecessor : std::nullopt;
  if (is_provably_newer(entry.id, visible_id) ||
      (predecessor_id && is_provably_newer(*predecessor_id, visible_id)))
    return Verdict::kProven;
  // A clock step misleads the ids, and the return of an old disk misleads the node, so both must agree.
  if (knowledge.is_orphaned)
    return is_visible_orphaned && has_higher_id ? Verdict::kProven : Verdict::kUnprovable;
  if (!knowledge.source_status) return Verdict::kUnknown;
  const BootReport* boot = sources_.find_boot_report(entry.orbital_node);
  const bool has_clock_stepped_back =
      is_visible_orphaned && boot != nullptr && boot->boot_time < get_creation_time(visible_id);
  return knowledge.source_status->is_submitted_since_boot || has_higher_id || has_clock_stepped_back
             ? Verdict::kProven
             : Verdict::kUnprovable;
}

void OrderVerifier::send_queries(NodeId orbital_node) {
  for (const auto& [id, comparison] : comparisons_) {
    if (comparison.verdict == Verdict::kUnknown && agent_.ledger.find_entry(id)->orbital_node == orbital_node)
      agent_.auditor.send_query(orbital_node, std::array{id, comparison.visible_id});
  }
}

void OrderVerifier::handle_signal(NodeId node, const CustodySignal& signal) {
  if (!agent_.context.is_orbital(node)) return;
  for (const Holding& holding : signal.holdings) {
    const auto comparison = comparisons_.find(holding.id);
    if (comparison == comparisons_.end() || comparison->second.verdict != Verdict::kUnknown) continue;
    auto& [visible_id, verdict] = comparison->second;
    const CustodyEntry& entry = *agent_.ledger.find_entry(holding.id);
    const auto visible = std::ranges::find(signal.holdings, visible_id, &Holding::id);
    if (entry.orbital_node != node || visible == signal.holdings.end()) continue;
    verdict = compare_transfers(entry, visible_id, !visible->is_known());
    if (verdict == Verdict::kUnprovable)
      failures_.record_permanent_failure(
          entry, explain_overtaking(visible_id) + "; save it with obt get, then abandon it");
    agent_.ledger.schedule_notification(entry);
  }
}

}  // namespace obt
