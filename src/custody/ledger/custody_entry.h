// What one node knows about one transfer that is not yet released.
#pragma once

#include "format/manifest/manifest.h"
#include "format/manifest/payload_cipher.h"

namespace obt {

// A custodian's latest signal for a transfer.
struct Claim {
  BootId boot_id{};
  std::uint64_t version = 0;            // Orders the signals of one boot. 0: no signal yet.
  std::uint64_t manifest_revision = 0;  // 0: it lacks the manifest.
  IntervalSet ranges;
  IntervalSet replicated;
  IntervalSet standby;
  // Toward the ground: evicted by a station and never signalled as replicated, so the source still has them.
  // Toward orbit: the part of `ranges` that a station lacks, and claims only for its gateway.
  IntervalSet evicted;
  // Toward orbit: the parts of a station's `replicated`, by the ground node that holds their second copy.
  std::map<NodeId, IntervalSet> second_copies;
  // At the source of a push: ranges that a cut-off or slow station has stored without acknowledging them.
  // They are part of `ranges` unless they are bypassed.
  IntervalSet provisional;

  IntervalSet get_acknowledged_ranges() const { return ranges - provisional; }
  IntervalSet get_bypassed_ranges() const { return provisional - ranges; }
  bool is_empty() const { return manifest_revision == 0 && ranges.empty() && provisional.empty(); }
  bool operator==(const Claim&) const = default;
  OBT_FIELDS(boot_id, version, manifest_revision, ranges, replicated, standby, evicted, second_copies,
             provisional)
  OBT_VERSION_1_FIELDS(boot_id, version, manifest_revision, ranges, replicated, standby)
};

// The exchange of one transfer with one peer. Only the members in OBT_FIELDS are stored.
struct PeerProgress {
  Claim claim;
  bool is_claim_outdated = false;  // The peer has restarted or its disk has failed, so no eviction is safe.
  IntervalSet implied;             // The part of the claim that follows from the peer having sent it here.
  // At the source of a push: the peer's latest signal lacks these ranges, although an earlier one had them
  // or a station named the peer as their second holder.
  IntervalSet lost;

  IntervalSet in_flight;    // Being read, queued or on the link.
  IntervalSet unconfirmed;  // Sent; a signal or an audit must tell whether the peer has it.
  IntervalSet cut_off;      // The part of `unconfirmed` that had no link report when the contact closed.
  IntervalSet blind;        // The part of `unconfirmed` that was sent blind.
  IntervalSet sent_in_blind_window;
  std::uint64_t sent_manifest_revision = 0;  // In the current contact state.

  bool is_manifest_required = false;  // This node demands ranges of a pull's payload from the peer.
  bool is_audit_due = false;
  IntervalSet audited;  // The part of `unconfirmed` that the reply to query audit_nonce resolves.
  std::uint64_t audit_nonce = 0;
  std::optional<MonotonicTime> audit_reply_time;

  bool is_custodian() const { return !claim.is_empty() || !unconfirmed.empty(); }  // Or may be one.

  void resolve_ranges(const IntervalSet& ranges);  // Removes them from `unconfirmed` and its parts.
  OBT_FIELDS(claim, lost, implied)
  OBT_VERSION_1_FIELDS(claim)
};

// The state of other components in an entry's record: see StoredEntryTable.
enum class RecordSection {
  kPins,
  kReply,
  kPredecessorAbandonment,
  kPayloadPlan,
  kPushHistory,
  kMaximum = kPushHistory
};

struct CustodyEntry {
  TransferId id;
  NodeId orbital_node = kNoNode;
  Direction direction = Direction::kPush;
  std::optional<PayloadDescriptor> descriptor;
  PayloadTag payload_tag = 0;        // Of a pull: the payload to which all ranges in this entry belong.
  std::optional<Manifest> manifest;  // Of a push, or the request of a pull.
  std::optional<Content> announced_content;  // By the source of the payload, if it did not sign `manifest`.
  std::optional<PayloadEncryption> announced_encryption;  // With announced_content.
  std::optional<PayloadSecret> payload_secret;            // Only on the orbital node.
  std::map<NodeId, PeerProgress> peers;

  std::map<RecordSection, Bytes> sections;  // Empty except while the record is read or written.

  // Where a user submitted or changed the transfer.
  std::string idempotency_key;
  std::uint64_t submission_index = 0;
  bool is_abandonment_requested = false;
  std::optional<std::int32_t> requested_priority;
  bool is_admitted = false;  // On its orbital node: its deadline was on track in the last schedule.
  bool has_admitted_reservation = false;  // Of a pull: its storage stays reserved across restarts.
  // Of a pull on its orbital node: how much of the payload or the file each other orbital node has supplied.
  std::map<NodeId, std::uint64_t> neighbor_bytes;

  // Not stored.
  bool is_tentative = false;  // Its manifest is not yet durable, so no other node may learn of it.
  IntervalSet receiving;      // Passed to the store and not yet durable.
  IntervalSet revoked;        // Acknowledged once, then lost by the custodian.
  IntervalSet freed;          // By this node. A read that fails for that reason is no sign of corruption.
  MonotonicTime activity_time;
  // Changes when the ranges are reset. A read or a send of another generation no longer concerns this entry.
  std::uint32_t payload_generation = 0;
  // On a gateway: the PriorityRegister of requested_priority, and the priority that the gateway last listed.
  std::uint64_t priority_version = 0;
  std::uint64_t priority_revision = 0;
  std::optional<std::int32_t> listed_priority;

  const PeerProgress& get_progress(NodeId peer) const;  // Empty for an unknown peer.
  const Content* find_content() const;
  const PayloadEncryption* find_encryption() const;  // From the same manifest as the content.
  // Null for a payload that is not encrypted, and if this node lacks the secret.
  std::shared_ptr<const PayloadCipher> create_cipher(const KeyRing& keys) const;
  std::uint64_t get_manifest_revision() const { return manifest ? manifest->revision : 0; }
  // Whether its manifest announces a final state, so that no payload needs to move.
  bool is_closed() const { return manifest && is_final(manifest->outcome.state); }
  Range get_payload_range() const { return {0, descriptor ? descriptor->size_bytes : 0}; }

  // The union of get_ranges(peer, progress) over all peers.
  template <typename Projection>
  IntervalSet unite_ranges(const Projection& get_ranges) const {
    IntervalSet ranges;
    for (const auto& [peer, progress] : peers) ranges |= get_ranges(peer, progress);
    return ranges;
  }
  IntervalSet get_claimed_ranges() const;
  // claim.replicated, without the ranges whose every second holder has reported their loss or has restarted.
  IntervalSet get_replicated_ranges(const Claim& claim) const;
  // At the source of a push: the replicated ranges of `station` that another node's own signal claims too.
  IntervalSet get_confirmed_ranges(NodeId station) const;
  // The ranges of which exactly one copy is known, given those that this node holds.
  IntervalSet get_single_copy_ranges(IntervalSet held_ranges) const;

  OBT_FIELDS(id, orbital_node, direction, descriptor, manifest, peers, sections, idempotency_key,
             submission_index, is_abandonment_requested, requested_priority, payload_tag, is_admitted,
             has_admitted_reservation, neighbor_bytes, payload_secret)
};

// Reads a record of the custody table, of any version.
CustodyEntry decode_entry_record(ByteView bytes);

}  // namespace obt
