#include "roles/gateway/pull/payload_replacer.h"

namespace obt {
namespace {

constexpr Duration kReplacementScanInterval = 1s;
constexpr std::size_t kMaximumReplacementLookups = 64;  // In one scan, of each kind.

}  // namespace

bool PayloadReplacer::is_undecodable(const CustodyEntry& entry) const {
  const Content* content = entry.find_content();
  return entry.direction == Direction::kPull && entry.manifest && content != nullptr && !entry.is_closed() &&
         get_required_payload_version(*content) >
             sources_.get_summaries().get_payload_version(entry.orbital_node);
}

bool PayloadReplacer::may_ignore_prefetch(const CustodyEntry& entry) const {
  return entry.manifest && entry.manifest->pull.prefetch_bytes > 0 &&
         entry.manifest->signer != entry.orbital_node && !entry.is_abandonment_requested &&
         sources_.get_summaries().get_payload_version(entry.orbital_node) == 0;
}

// Only a report shows the node's version for certain: this gateway may lack its summary, or have an old one.
void PayloadReplacer::handle_report(NodeId orbital_node) {
  if (sources_.get_summaries().get_payload_version(orbital_node) >= kLatestPayloadVersion ||
      context_.get_time() < next_scan_times_[orbital_node])
    return;
  next_scan_times_[orbital_node] = context_.get_time() + kReplacementScanInterval;
  std::map<bool, std::size_t> lookup_counts;  // Pulls without a replacement must not displace the others.
  for (CustodyEntry* entry : ledger_.list_entries(orbital_node)) {
    if (may_ignore_prefetch(*entry)) handle_result_(*entry);
    if (is_undecodable(*entry) && !shards_.is_provisional(entry->id) &&
        ++lookup_counts[find_failure(*entry).has_value()] <= kMaximumReplacementLookups)
      start_lookup(*entry);
  }
}

void PayloadReplacer::start_lookup(const CustodyEntry& entry) {
  if (!busy_ids_.insert(entry.id).second) return;
  Manifest request = *entry.manifest;
  request.content = *entry.find_content();
  const auto replacement = std::make_shared<std::optional<Content>>();
  context_.loop.submit_work(
      WorkLane::kRequest,
      [this, request, replacement] { *replacement = shards_.find_current_payload(request); },
      [this, id = entry.id, replacement](const std::optional<Error>& error) {
        busy_ids_.erase(id);
        CustodyEntry* pull = ledger_.find_entry(id);
        if (error || pull == nullptr) return;  // The next scan repeats it.
        replacements_.edit(*pull) = *replacement;
        handle_result_(*pull);
      });
}

// A node clears only a failure with this code when a later offer has none.
Reason PayloadReplacer::explain_payload(const CustodyEntry& entry) const {
  return {ReasonCode::kDataLost,
          fmt::format(
              "the release that {} runs cannot decode the only payload of \"{}\"; upgrade the node, put the "
              "same content again, or abandon the pull",
              context_.get_name(entry.orbital_node), entry.manifest->name)};
}

std::optional<Reason> PayloadReplacer::find_failure(const CustodyEntry& entry) const {
  if (const NodeSummary* summary = sources_.find_summary(entry.orbital_node);
      summary != nullptr && may_ignore_prefetch(entry)) {
    return Reason{ReasonCode::kPeerIncompatible,
                  fmt::format("node {} runs obt {}, which ignores prefetch: upgrade it, or abandon the pull",
                              context_.get_name(entry.orbital_node), summary->version)};
  }
  if (!replacements_.contains(entry.id) || replacements_.get(entry.id) || !is_undecodable(entry))
    return std::nullopt;
  return explain_payload(entry);
}

// A node replaces only a content that it has adopted. Until then it would list the pull as failed.
void PayloadReplacer::complete_offer(const CustodyEntry& entry, PullOffer& offer) const {
  if (!replacements_.contains(entry.id) || !is_undecodable(entry)) return;
  const bool is_adopted = entry.manifest->signer == entry.orbital_node && entry.manifest->content &&
                          sources_.is_confirmed(entry) && !sources_.get_knowledge(entry.id).is_orphaned;
  if (replacements_.get(entry.id) && !is_adopted) return;
  offer.failure = explain_payload(entry);
  offer.replacement = replacements_.get(entry.id);
}

}  // namespace obt
