#include "push/source/downlink_selector.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "transfer/manifest_queries.h"
#include "transfer/transfer_factory.h"

namespace obt {
namespace {

// How long an otherwise idle link waits for the merged signals before it resends ranges from a cutoff.
constexpr Duration kMergeTimeout = 250ms;
constexpr Duration kSilenceDetectionSkew = 1s;

// A silent custodian may be destroyed or only partitioned. Its return is awaited longer the more there is to
// resend, and if this node heard it after the ground had lost it: journal/repair.md.
Duration compute_repair_timeout(Duration resend_time, bool is_known_partitioned) {
  return is_known_partitioned ? 30s + 10 * resend_time : 2s + 5 * resend_time;
}

}  // namespace

DownlinkSelector::DownlinkSelector(NodeContext& context, LinkLayer& link, PeerTable& peers,
                                   MessageRouter& router, Ledger& ledger, ClaimTracker& claims,
                                   ClaimAuditor& auditor, FlowTable& flows, TransferSchedule& schedule)
    : context_(context),
      link_(link),
      peers_(peers),
      router_(router),
      ledger_(ledger),
      claims_(claims),
      auditor_(auditor),
      flows_(flows),
      schedule_(schedule) {
  flows_.sent_observers.add_observer([this](const CustodyEntry& entry, Range range) {
    if (unsent_ranges_.contains(entry.id)) unsent_ranges_.edit(entry).remove_range(range);
  });
  ledger_.subscribe(kSendEvents, [this](const CustodyEntry& entry) {
    for (const NodeId station : list_stations()) flows_.get_flow(station).offer_entry(entry);
  });
  peers_.contact_observers.add_observer([this](NodeId, ContactState) { offer_all_entries(); });
  schedule_.withholding_observers.add_observer([this] { offer_all_entries(); });
  schedule_.order_observers.add_observer([this] {
    for (const NodeId station : list_stations()) flows_.get_flow(station).update_ranks();
  });
  claims_.signal_observers.add_observer([this](NodeId custodian, const CustodySignal& signal) {
    if (!context_.is_gateway(custodian) || signal.query_nonce == 0) return;
    if (auditor_.is_query_recent(signal.query_nonce)) revoke_silent_custodians(signal);
    resend_missing_manifests(custodian, signal);
  });
}

std::vector<NodeId> DownlinkSelector::list_stations() const {
  std::vector<NodeId> stations;
  std::ranges::merge(peers_.get_open_peers(), peers_.get_blind_peers(), std::back_inserter(stations));
  return stations;
}

// Sending blind puts ranges in doubt, so it must not compete with a contact that is known to work.
bool DownlinkSelector::is_usable(NodeId station) const {
  return !schedule_.is_withheld(station) && (peers_.is_open(station) || peers_.get_open_peers().empty());
}

void DownlinkSelector::offer_all_entries() {
  for (const NodeId station : list_stations()) {
    OutboundFlow& flow = flows_.get_flow(station);
    if (!is_usable(station)) flow.discard_read_ahead();
    for (const auto& [id, entry] : ledger_.get_entries()) flow.offer_entry(entry);
    const Duration age = peers_.get_state_age(station);
    if (peers_.is_open(station) && age < kMergeTimeout) offer_timer_.arm_after(kMergeTimeout - age);
  }
}

// Every station that gets data also gets the manifest, so that the data outlives this node and any one
// station.
const Manifest* DownlinkSelector::select_manifest(const CustodyEntry& entry, NodeId station) const {
  const auto has_manifest = [&](const PeerProgress& progress) {
    return progress.claim.manifest_revision >= entry.get_manifest_revision();
  };
  const PeerProgress& progress = entry.get_progress(station);
  const bool is_required = progress.in_flight.empty() && progress.claim.ranges.empty()
                               ? std::ranges::none_of(entry.peers | std::views::values, has_manifest)
                               : !has_manifest(progress);
  return is_required ? &*entry.manifest : nullptr;
}

IntervalSet DownlinkSelector::select_ranges(const CustodyEntry& entry, NodeId station) const {
  if (entry.direction != Direction::kPush || !is_usable(station)) return {};
  IntervalSet ranges = ledger_.get_held_ranges(entry);
  for (const auto& [peer, progress] : entry.peers) {
    ranges -= progress.claim.ranges | progress.in_flight | progress.unconfirmed;
  }
  return ranges;
}

IntervalSet DownlinkSelector::select_fallback_ranges(const CustodyEntry& entry, NodeId station) const {
  if (entry.direction != Direction::kPush || !is_usable(station)) return {};
  const bool is_merge_overdue = peers_.is_open(station) && peers_.get_state_age(station) >= kMergeTimeout;
  IntervalSet blind;
  IntervalSet cut_off;
  IntervalSet eligible = ledger_.get_held_ranges(entry) - entry.get_progress(station).sent_in_blind_window;
  for (const auto& [peer, progress] : entry.peers) {
    // A station in contact answers an audit within one round trip.
    IntervalSet resendable;
    if (!peers_.is_open(peer))
      resendable = is_merge_overdue ? progress.blind | progress.cut_off : progress.blind;
    blind |= progress.blind;
    cut_off |= progress.cut_off;
    eligible -= progress.in_flight | progress.claim.ranges | (progress.unconfirmed - resendable);
  }
  // Most blind ranges found no link, whereas half of those at a cutoff arrived.
  const IntervalSet probably_missing = (blind - cut_off) & eligible;
  return probably_missing.empty() ? cut_off & eligible : probably_missing;
}

// The reply has just updated the gateway's claims, so what remains exclusive to a custodian is at risk.
void DownlinkSelector::revoke_silent_custodians(const CustodySignal& gateway_reply) {
  if (gateway_reply.silent_nodes.empty()) return;
  std::map<NodeId, std::uint64_t> exclusive_bytes;
  for (const auto& [id, entry] : ledger_.get_entries()) {
    const IntervalSet safe = entry.unite_ranges([&](NodeId peer, const PeerProgress& progress) {
      return gateway_reply.silent_nodes.contains(peer) ? IntervalSet() : progress.claim.ranges;
    });
    for (const auto& [peer, progress] : entry.peers) {
      if (!gateway_reply.silent_nodes.contains(peer) || !progress.is_custodian()) continue;
      exclusive_bytes[peer] +=
          ((progress.claim.ranges | (progress.unconfirmed - progress.blind)) - safe).count_bytes();
    }
  }
  const BitRate rate = estimate_planned_rate(context_, context_.self, Direction::kPush);
  for (const auto& [custodian, size_bytes] : exclusive_bytes) {
    const Duration ground_silence = gateway_reply.silent_nodes.at(custodian);
    const Duration silence = std::min(ground_silence, peers_.get_silence(custodian));
    const bool is_known_partitioned = link_.get_status(custodian).last_heard_time &&
                                      ground_silence > silence + kSilenceDetectionSkew && size_bytes > 0;
    if (silence < compute_repair_timeout(*compute_transmission_time(size_bytes, rate), is_known_partitioned))
      continue;
    spdlog::warn("event=custodian_revoked custodian={} silence_s={:.1f} repair_bytes={}",
                 context_.get_name(custodian), to_seconds(silence), size_bytes);
    for (const Holding& holding : gateway_reply.holdings) {
      CustodyEntry* entry = ledger_.find_entry(holding.id);
      if (entry != nullptr && entry->peers.contains(custodian)) claims_.revoke_claim(*entry, custodian);
    }
  }
}

// Covers a manifest that is stranded at a station which reaches no gateway, or has released the transfer.
void DownlinkSelector::resend_missing_manifests(NodeId gateway, const CustodySignal& gateway_reply) {
  std::vector<CustodyEntry*> entries;
  for (const Holding& holding : gateway_reply.holdings) {
    CustodyEntry* entry = ledger_.find_entry(holding.id);
    if (entry != nullptr && holding.manifest_revision < entry->get_manifest_revision() &&
        select_manifest(*entry, kNoNode) == nullptr) {
      entries.push_back(entry);
    }
  }
  ManifestList list;
  append_manifests(list, entries);  // The next audit finds the rest.
  if (!list.manifests.empty()) router_.send_message(gateway, list);
}

}  // namespace obt
