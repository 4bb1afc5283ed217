// The records of one orbital node's pull log: the tickets and outcomes of its pulls.
#pragma once

#include "archive/object_store/record_log.h"
#include "archive/status/transfer_status.h"
#include "format/manifest/manifest.h"

namespace obt {

inline constexpr int kTicketEpochShift = 40;  // The upper bits of a ticket number are its epoch.

// Which payloads the archive encodes before it replies to a pull.
struct PayloadPlan {
  std::optional<HeldBase> base;
  // The node has not offered `base`, so the delta is only an alternative to a payload without a base.
  bool is_base_assumed = false;

  OBT_FIELDS(base, is_base_assumed)
};

struct IssuedTicket {
  Manifest request;
  std::uint64_t number = 0;
  std::optional<Content> content;  // Absent if the object did not exist.
  std::string idempotency_key;
  // The shard is being recompressed. No gateway sends `content` until the log has the final ticket.
  bool is_provisional = false;
  std::optional<PayloadPlan> payload_plan;  // If present, `content` is only the input of the encoder.

  OBT_FIELDS(request, number, content, idempotency_key, is_provisional, payload_plan)
};

struct PullOutcome {
  Manifest request;  // Unsigned, with the final state and the sequence number.
  WallTime time;
  std::optional<Reason> refusal_reason;  // Present if the archive refused the pull.

  OBT_FIELDS(request, time, refusal_reason)
};

// The sequence number of a visible pull on its node's current disk. nullopt: that disk lacks the pull.
using InboxSequence = std::optional<std::uint64_t>;

inline Reason explain_lost_pull(std::string_view node_name) {
  return {ReasonCode::kLostWithDisk,
          fmt::format("it was lost with the disk of {}; pull it again if it is still needed", node_name)};
}

// The pulls of many shards, which get their tickets only shortly before their turn. See data_set.h.
struct DataSet {
  Manifest request;  // What the pulls share. Its name is the prefix, and their ids follow its id.
  Sha256Digest list_digest{};
  std::uint64_t mean_payload_bytes = 0;
  IntervalSet indices;            // In the list, of the shards whose pulls have no ticket yet.
  std::string idempotency_key;    // The user's.
  bool is_key_of_stream = false;  // Its token has stream prefixes.
  std::map<std::uint64_t, std::string> replacement_keys;  // By index: the keys of repeated deliveries.

  OBT_FIELDS(request, list_digest, mean_payload_bytes, indices, idempotency_key, is_key_of_stream,
             replacement_keys)
};

struct PullRecord {
  std::vector<IssuedTicket> tickets;
  std::map<std::string, TransferId> last_requests;  // By stream.
  std::vector<PullOutcome> outcomes;
  std::vector<TransferId> lost_ids;  // Visible pulls that the node has lost with its disk.
  // The content of pulls that were provisional or had none, also of requests without a ticket. No gateway
  // replies with a file that neither these nor `tickets` name.
  std::vector<IssuedTicket> final_tickets;

  // Of lost pulls whose disk has returned, and of those that another disk has published again.
  std::map<TransferId, std::uint64_t> found_sequences;
  std::vector<DataSet> data_sets;                     // They follow `tickets` in their streams.
  std::map<TransferId, std::uint64_t> data_set_ends;  // Their indices below these have ended their wait.
  std::vector<TransferStatus> refusals;  // Of pushes and pulls that were refused at their submission.

  bool empty() const {
    return tickets.empty() && outcomes.empty() && lost_ids.empty() && final_tickets.empty() &&
           found_sequences.empty() && data_sets.empty() && data_set_ends.empty() && refusals.empty();
  }
  OBT_FIELDS(kRetiredField<std::uint64_t>, tickets, last_requests, outcomes, lost_ids, final_tickets,
             kRetiredField<std::vector<TransferId>>, found_sequences, data_sets, data_set_ends, refusals)
};

}  // namespace obt
