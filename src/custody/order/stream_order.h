// The order in which one stream's pending transfers receive their sequence numbers. No I/O.
//
// Pushes go by ordinal and index. Transfers without a position precede them: pushes of format version 1, each
// after its predecessor, and an inbox's pulls, by ticket number. Pulls of release 0.2.0 have none, and go
// first, in the order in which they were added.
#pragma once

#include <functional>
#include <set>
#include <unordered_map>

#include "custody/order/stream_cursor.h"

namespace obt {

struct OrderedTransfer {
  TransferId id;
  std::uint64_t sequence = 0;
  bool is_order_unproven = false;
};

class StreamOrder {
 public:
  using OutcomePredicate = std::function<bool(const TransferId&)>;
  using Visitor = std::function<bool(const OrderedTransfer&)>;

  // has_outcome is asked only about predecessors of format version 1.
  StreamOrder(const ChainOrder& chains, const StreamCursor& cursor, OutcomePredicate has_outcome)
      : chains_(chains), cursor_(cursor), has_outcome_(std::move(has_outcome)) {}

  void add_transfer(const Manifest& manifest);  // It must not be pending.
  void remove_transfer(const TransferId& id);   // No effect unless it is pending.
  // Removes and returns the transfers that can no longer get a sequence number.
  std::vector<TransferId> take_superseded_transfers();

  // Visits the transfers that could be decided in a row, while `visitor` returns true.
  void visit_in_order(const Visitor& visitor) const;
  const StreamEntry* find_first() const;
  Obstacle find_obstacle(const TransferId& id) const;
  bool is_before(const TransferId& id, const TransferId& later_id) const;  // False if that is not yet known.
  // The last linked chain whose start position is behind what the cursor or the pending pushes show.
  std::optional<ChainId> find_chain_after_loss() const;
  std::vector<ChainEnd> list_chain_ends() const;     // The last pending push of each chain.
  std::vector<TransferId> list_chain_heads() const;  // The first.

 private:
  using RankedIds = std::set<std::pair<std::uint64_t, TransferId>>;

  struct RankedEntry : StreamEntry {
    std::uint64_t rank = 0;  // Its key in roots_ or in pending_chains_.
  };

  bool visit_unchained(StreamCursor& cursor, const Visitor& visitor) const;
  std::vector<const RankedIds*> list_linked_chains() const;  // By ordinal.
  std::vector<TransferId> list_successors(const TransferId& id) const;
  bool awaits_version_1_predecessor(const StreamCursor& cursor, const StreamEntry& entry) const;
  bool is_root_superseded(const StreamCursor& cursor, const StreamEntry& entry) const;

  const ChainOrder& chains_;
  const StreamCursor& cursor_;
  OutcomePredicate has_outcome_;
  std::unordered_map<TransferId, RankedEntry> entries_;
  std::map<ChainId, RankedIds> pending_chains_;
  // These describe the transfers without a position.
  RankedIds roots_;                                    // Their predecessors are not pending.
  std::set<std::pair<TransferId, TransferId>> edges_;  // (predecessor, pending successor)
  std::size_t unchained_count_ = 0;
  std::uint64_t added_pull_count_ = 0;
};

}  // namespace obt
