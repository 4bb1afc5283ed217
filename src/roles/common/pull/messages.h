// The control messages of pulls. docs/pulls.md describes their use.
#pragma once

#include "archive/status/messages.h"
#include "custody/messaging/messages.h"

namespace obt {

inline constexpr std::size_t kMaximumPullsPerList = 256;
inline constexpr std::size_t kMaximumDemandItems = 2 * kMaximumPullsPerList;  // For ranges, and for replies.
inline constexpr std::size_t kMaximumStalledPullsPerQuery = 32;

struct DemandItem {
  TransferId id;
  bool is_reply_demanded = false;
  IntervalSet ranges;      // Payload offsets. They may exceed a payload whose size the sender does not know.
  std::uint64_t rank = 0;  // From a station: orders the items of all its demands. Lower goes first.
  PayloadTag payload_tag = 0;  // A recipient with another payload sends none of `ranges`.
  // From orbit. A new value means that ranges have failed verification twice, so cached copies are suspect.
  std::uint32_t refetch_nonce = 0;

  bool operator==(const DemandItem&) const = default;
  OBT_FIELDS(id, is_reply_demanded, ranges, rank, payload_tag, refetch_nonce)
};

using DigestPrefix = std::array<std::uint8_t, 4>;

// What the recipient is to send of one node's pulls, in order. It replaces the sender's previous demand.
struct Demand {
  static constexpr MessageType kType = MessageType::kDemand;
  NodeId orbital_node = kNoNode;
  std::vector<DemandItem> items;
  // The ranges of an item that still awaits its reply are void if its content turns out to be among these.
  std::vector<DigestPrefix> held_digests;
  // An orbital node gets no payload that needs a higher one. 0 is from release 0.4.0, which gets no
  // ciphertext.
  PayloadVersion payload_version = 0;

  bool operator==(const Demand&) const = default;
  OBT_FIELDS(orbital_node, items, held_digests, payload_version)
};

// What an orbital node will probably demand, in order.
struct PrefetchList {
  static constexpr MessageType kType = MessageType::kPrefetchList;
  NodeId orbital_node = kNoNode;
  std::vector<DemandItem> items;

  OBT_FIELDS(orbital_node, items)
};

// From a gateway to a station: pulls whose cached data must not overtake their abandonment in the next
// contact.
struct WithheldPullList {
  static constexpr MessageType kType = MessageType::kWithheldPullList;
  std::vector<TransferId> ids;

  OBT_FIELDS(ids)
};

// What an orbital node lacks to continue a pull.
enum class PullObstacle { kTicket, kEarlierTicket, kContent, kReadableShard, kMaximum = kReadableShard };

struct StalledPull {
  TransferId id;
  PullObstacle obstacle = PullObstacle::kTicket;
  // kTicket: no earlier request of its stream needs a ticket, so it may follow this request.
  std::optional<TransferId> previous_request;
  std::uint64_t last_ticket_number = 0;  // kEarlierTicket: the last one that the stream has passed.

  OBT_FIELDS(id, obstacle, previous_request, last_ticket_number)
};

// From an orbital node to its gateway, which answers only for the pulls that it can help.
struct StalledPullList {
  static constexpr MessageType kType = MessageType::kStalledPullList;
  std::vector<StalledPull> pulls;

  OBT_FIELDS(pulls)
};

struct PullOffer {
  Manifest request;  // Unsigned, with the current ticket and content.
  bool is_abandonment_requested = false;
  std::optional<Reason> failure;  // Why the archive cannot read the shard.
  std::string abandoned_by;
  std::optional<AbandonedPrefix> abandoned_prefix;
  std::optional<Content> replacement;  // With `failure`: another payload of the same file.
  std::uint64_t priority_version = 0;  // Of request.priority, if a command has set that.
  bool is_last_request = false;        // It is the last request from orbit that its stream has in the log.
  // Of request.content. A node of release 0.4.0 would sign it if it were a field of `request`.
  std::optional<PayloadEncryption> encryption;

  OBT_FIELDS(request, is_abandonment_requested, failure, abandoned_by, abandoned_prefix, replacement,
             priority_version, kRetiredField<std::string>, is_last_request, encryption)
};

// From a gateway to an orbital node, which adopts the pulls that it does not know.
struct PullOfferList {
  static constexpr MessageType kType = MessageType::kPullOfferList;
  std::vector<PullOffer> offers;
  // By request: its stream's last request in the log, which it must name to get a ticket.
  std::map<TransferId, std::optional<TransferId>> last_requests;
  std::vector<TransferId> awaited_ids;  // The deferred requests that a ground request must follow.

  OBT_FIELDS(offers, last_requests, awaited_ids)
};

// From a gateway: pulls that the log records as visible. The orbital node returns it, with the other fields.
struct InboxCheck {
  static constexpr MessageType kType = MessageType::kInboxCheck;
  std::vector<TransferId> ids;
  std::vector<TransferId> unknown_ids;
  std::vector<std::uint64_t> sequences;             // One for each of `ids`. Empty from release 0.3.0.
  std::map<std::string, TransferId> last_requests;  // By stream. A check has these or `ids`.

  OBT_FIELDS(ids, unknown_ids, sequences, last_requests)
};

// A node may select any of the content's payloads.
inline PayloadVersion get_required_payload_version(const Content& content) {
  PayloadVersion version = content.payload_version;
  for (const PayloadVariant& variant : content.alternatives)
    version = std::max(version, variant.coding.value_or(PayloadCoding()).payload_version);
  return version;
}

inline DigestPrefix get_digest_prefix(const Sha256Digest& digest) {
  return {digest[0], digest[1], digest[2], digest[3]};
}

// Whether the outcome that a pull's node reports replaces another one in the log. They can differ after a
// decommission or a disk loss.
inline bool overrides_outcome(TransferState reported_state, TransferState logged_state) {
  using enum TransferState;
  return (logged_state == kAbandoned && reported_state == kRefused) ||
         ((logged_state == kAbandoned || logged_state == kRefused) && reported_state == kVisible);
}

inline Reason explain_lost_outcome(TransferState logged_state) {
  return {ReasonCode::kLostWithDisk, fmt::format("it ended as {} before this node's disk or the store was "
                                                 "restored; pull it again if it is still needed",
                                                 to_string(logged_state))};
}

inline std::optional<Reason> find_prefetch_refusal(std::string_view name, std::uint64_t size_bytes,
                                                   std::uint64_t prefetch_bytes) {
  if (prefetch_bytes == 0 || size_bytes <= prefetch_bytes) return std::nullopt;
  return Reason{ReasonCode::kStorageExhausted, fmt::format("{} has size_bytes={}, which exceeds prefetch={}",
                                                           name, size_bytes, prefetch_bytes)};
}

inline Reason explain_unproven_position(std::string_view cause) {
  return {ReasonCode::kOutOfOrder,
          fmt::format("it could be out of order: {}; pull it again if it is still needed", cause)};
}

// Whether the orbital node still waits for the turn of this request. One without a ticket is from release
// 0.2.0 or earlier, whose nodes ordered their pulls themselves.
inline bool awaits_ticket(const Manifest& request) { return request.ticket && request.ticket->number == 0; }
inline bool has_had_turn(const Manifest& request) { return request.ticket && request.ticket->number > 0; }

}  // namespace obt
