// Turns a user's submission into the id and the manifest of a new transfer.
#pragma once

#include "archive/status/submission.h"
#include "custody/messaging/planned_rate.h"

namespace obt {

class TransferFactory {
 public:
  explicit TransferFactory(NodeContext& context);

  // Validates the names. The manifest is unsigned and has neither content nor a predecessor.
  Manifest create_manifest(NodeId orbital_node, Direction direction, const Submission& submission);
  // Like a pull's manifest. No other transfer gets one of the pull_count ids that follow its own.
  Manifest create_data_set_manifest(NodeId orbital_node, const Submission& submission,
                                    std::uint64_t pull_count);
  std::uint64_t allocate_submission_index();

 private:
  struct Counters {
    std::uint64_t last_submission_index = 0;
    OBT_FIELDS(kRetiredField<TransferId>, last_submission_index)
  };

  NodeContext& context_;
  Counters counters_;
  std::uint64_t last_data_set_ms_ = 0;
  std::uint64_t last_nonce_;  // It starts at a random value, so that a rollback repeats no id.
};

// Smaller segments waste less of a slow link at a cutoff, and larger ones spend less on headers.
std::uint32_t select_segment_bytes(const NodeContext& context, NodeId orbital_node, Direction direction);

// Equal for the ground requests of one stream with one idempotency key. Empty for a request without a key.
std::string derive_ground_request_key(const Manifest& request);

// Gives the id of a ground request the hash of its stored key, in place of any earlier one.
TransferId embed_key_hash(TransferId id, const std::string& idempotency_key);

// How far `id` follows `first`, which has no key hash. If `id` has one, the result is modulo its counter.
std::uint64_t count_ids_between(const TransferId& first, const TransferId& id);

}  // namespace obt
