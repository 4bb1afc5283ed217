#include "custody/ledger/custody_entry.h"

#include "format/manifest/payload_secrets.h"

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

const PayloadEncryption* CustodyEntry::find_encryption() const {
  const auto& encryption = manifest && manifest->content ? manifest->encryption : announced_encryption;
  return encryption ? &*encryption : nullptr;
}

std::shared_ptr<const PayloadCipher> CustodyEntry::create_cipher(const KeyRing& keys) const {
  const PayloadEncryption* encryption = find_encryption();
  if (encryption == nullptr) return nullptr;
  const Content& content = *find_content();
  std::optional<PayloadSecret> secret = payload_secret;
  if (!secret) {
    secret = direction == Direction::kPush ? open_push_secret(*manifest, keys)
                                           : derive_pull_secret(content, *encryption, keys);
  }
  return secret ? std::make_shared<PayloadCipher>(*secret, content.payload_sha256) : nullptr;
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
