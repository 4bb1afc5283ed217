#include "custody/ledger/custody_entry.h"

namespace obt {

void PeerProgress::resolve_ranges(const IntervalSet& ranges) {
  for (IntervalSet* part : {&cut_off, &blind, &audited, &unconfirmed}) {
    if (!part->empty()) *part -= ranges;
  }
}

const PeerProgress& CustodyEntry::get_progress(NodeId peer) const {
  static const PeerProgress kEmptyProgress;
  const auto progress = peers.find(peer);
  return progress == peers.end() ? kEmptyProgress : progress->second;
}

const Content* CustodyEntry::find_content() const {
  if (manifest && manifest->content) return &*manifest->content;
  return announced_content ? &*announced_content : nullptr;
}

IntervalSet CustodyEntry::get_single_copy_ranges(IntervalSet held_ranges) const {
  IntervalSet duplicated;
  for (const auto& [peer, progress] : peers) {
    duplicated |= (held_ranges & progress.claim.ranges) | get_replicated_ranges(progress.claim);
    held_ranges |= progress.claim.ranges;
  }
  return held_ranges - duplicated;
}

IntervalSet CustodyEntry::get_replicated_ranges(const Claim& claim) const {
  IntervalSet named;
  IntervalSet intact;
  for (const auto& [holder, ranges] : claim.second_copies) {
    const PeerProgress& progress = get_progress(holder);
    named |= ranges;
    if (!progress.is_claim_outdated) intact |= ranges - progress.lost;
  }
  return claim.replicated - (named - intact);
}

IntervalSet CustodyEntry::get_confirmed_ranges(NodeId station) const {
  const PeerProgress& own = get_progress(station);
  if (own.is_claim_outdated || own.claim.replicated.empty()) return {};
  return get_replicated_ranges(own.claim) & unite_ranges([&](NodeId peer, const PeerProgress& other) {
           return peer == station || other.is_claim_outdated ? IntervalSet()
                                                             : other.claim.ranges - other.claim.evicted;
         });
}

IntervalSet CustodyEntry::get_claimed_ranges() const {
  return unite_ranges([](NodeId, const PeerProgress& progress) -> auto& { return progress.claim.ranges; });
}

}  // namespace obt
