#include "pull/source/pull_auditor.h"

#include "transfer/gateway/command_dispatcher.h"
#include "transfer/manifest_queries.h"

namespace obt {

PullAuditor::PullAuditor(CustodyAgent& agent, SourceTracker& sources, ManifestCollector& collector)
    : agent_(agent), sources_(sources), collector_(collector) {
  agent_.router.add_handler<PullAuditRequest>(std::bind_front(&PullAuditor::handle_request, this));
  sources.report_observers.add_observer(std::bind_front(&PullAuditor::complete_audits, this));
  agent_.claims.signal_observers.add_observer(
      [this](NodeId node, const CustodySignal&) { complete_audits(node); });
}

void PullAuditor::handle_request(const MessageOrigin& origin, const PullAuditRequest& request) {
  validate_stream_name(request.stream);
  if (!agent_.context.is_orbital(origin.node)) return;
  const std::pair key(origin.node, request.stream);
  const auto [audit, is_new] = audits_.try_emplace(key);
  if (!is_new && audit->second.request.nonce == request.nonce) {
    audit->second.is_answered = false;
    return complete_audits(origin.node);
  }
  audit->second = {request, origin.boot_id};
  collector_.collect_manifests(origin.node, request.stream, /*is_fork_evident=*/false,
                               [this, key, nonce = request.nonce](bool have_all_answered) {
                                 const auto collected = audits_.find(key);
                                 if (collected == audits_.end() || collected->second.request.nonce != nonce)
                                   return;
                                 collected->second.reply = {nonce, key.second, have_all_answered};
                                 complete_audits(key.first);
                               });
}

void PullAuditor::complete_audits(NodeId orbital_node) {
  for (auto item = audits_.lower_bound({orbital_node, ""});
       item != audits_.end() && item->first.first == orbital_node; ++item) {
    Audit& audit = item->second;
    if (audit.is_answered || !audit.reply || !are_all_pulls_known(orbital_node, audit)) continue;
    agent_.router.send_message(orbital_node, *audit.reply);
    audit.is_answered = true;
  }
}

// The CommandDispatcher orders the lost pulls again, so this becomes true.
bool PullAuditor::are_all_pulls_known(NodeId orbital_node, const Audit& audit) const {
  std::set<TransferId> new_ids;  // A long queue of them must not wait for the confirmation of each.
  for (const CustodyEntry* entry :
       list_stream_entries(agent_.ledger, orbital_node, Direction::kPull, audit.request.stream)) {
    const std::optional<TransferId>& predecessor = entry->manifest->predecessor;
    if (entry->id == audit.request.first_new_id || (predecessor && new_ids.contains(*predecessor))) {
      new_ids.insert(entry->id);
    } else if (!entry->is_closed() && !is_unadopted_order(*entry)) {
      const SourceKnowledge& knowledge = sources_.get_knowledge(entry->id);
      if (knowledge.confirming_boot_id != audit.boot_id || knowledge.is_orphaned) return false;
    }
  }
  return true;
}

}  // namespace obt
