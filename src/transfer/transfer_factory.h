// Turns a user's submission into the id and the manifest of a new transfer.
#pragma once

#include "messaging/planned_rate.h"
#include "status/submission.h"

namespace obt {

class TransferFactory {
 public:
  explicit TransferFactory(NodeContext& context);

  // Validates the names. The manifest is unsigned and has neither content nor a predecessor.
  // earlier_id is an id that an earlier process of this node allocated; see is_provably_newer().
  Manifest create_manifest(NodeId orbital_node, Direction direction, const Submission& submission,
                           const std::optional<TransferId>& earlier_id = std::nullopt);
  std::uint64_t allocate_submission_index();

 private:
  struct Counters {
    TransferId last_id;
    std::uint64_t last_submission_index = 0;
    OBT_FIELDS(last_id, last_submission_index)
  };

  TransferId allocate_id(const std::optional<TransferId>& earlier_id);

  NodeContext& context_;
  Counters counters_;
  std::uint64_t process_tag_;
};

// Whether one process allocated both ids. Other pairs match with probability 2^-24.
bool have_same_process_tag(const TransferId& first, const TransferId& second);
// Whether the ids show, whatever the clock did, that `id` was allocated after other_id: by the same process,
// or by one that had read an id of that process from its disk.
bool is_provably_newer(const TransferId& id, const TransferId& other_id);

// Smaller segments waste less of a slow link at a cutoff, and larger ones spend less on headers.
std::uint32_t select_segment_bytes(const NodeContext& context, NodeId orbital_node, Direction direction);

}  // namespace obt
