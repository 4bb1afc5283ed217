// The order in which one stream's pending transfers receive their sequence numbers. No I/O.
//
// Pending transfers form a forest under their predecessors. A root is ready if its predecessor has a sequence
// number or it has none, and blocked if its predecessor is unknown. Several ready roots are a fork: orphaned
// transfers go first, then the lowest id.
#pragma once

#include <functional>
#include <set>
#include <unordered_map>

#include "manifest/transfer_id.h"

namespace obt {

struct StreamPosition {
  std::uint64_t last_sequence = 0;
  // The last visible transfer, or the last of the abandoned ones that directly follow it.
  std::optional<TransferId> last_id;
  TransferId maximum_id;  // Of the transfers that have sequence numbers.
  std::optional<TransferId> last_visible_id;

  OBT_FIELDS(last_sequence, last_id, maximum_id, last_visible_id)
};

// Also reads version 1, which ends before last_visible_id.
StreamPosition decode_stream_position(ByteView bytes);

enum class StreamEffect {
  kVisible,
  kAbandonedSuccessor,  // Its predecessor is StreamPosition::last_id.
  kAbandonedOnOtherBranch,
};

struct OrderedTransfer {
  TransferId id;
  std::uint64_t sequence = 0;
  bool follows_predecessor = false;  // It comes directly after its predecessor.
  bool has_competitor = false;       // Another pending branch could take this sequence number.
};

class StreamOrder {
 public:
  explicit StreamOrder(const StreamPosition& position = {}) : position_(position) {}

  // Adds a transfer or changes its predecessor. is_predecessor_decided is ignored for a pending predecessor.
  void add_transfer(const TransferId& id, const std::optional<TransferId>& predecessor,
                    bool is_predecessor_decided);
  void remove_transfer(const TransferId& id);  // Its successors become blocked.
  void mark_orphaned(const TransferId& id);
  // Removes `id` if it is pending. Its successors become ready. `sequence` may be an earlier one.
  void assign_sequence(const TransferId& id, std::uint64_t sequence, StreamEffect effect);

  // Visits the transfers that descend from ready roots, in order, while `visitor` returns true.
  void visit_in_order(const std::function<bool(const OrderedTransfer&)>& visitor) const;
  std::optional<TransferId> find_blocker(const TransferId& id) const;
  std::vector<TransferId> list_successors(const TransferId& id) const;
  bool is_blocked_root(const TransferId& id) const { return blocked_roots_.contains(get_rank(id)); }
  bool has_blocked_root() const { return !blocked_roots_.empty(); }
  const StreamPosition& get_position() const { return position_; }
  void set_position(const StreamPosition& position) { position_ = position; }

 private:
  struct Entry {
    std::optional<TransferId> predecessor;
    bool is_orphaned = false;
  };

  struct Rank {
    bool is_known_to_source = true;
    TransferId id;

    auto operator<=>(const Rank&) const = default;
  };

  Rank get_rank(const TransferId& id) const { return {!entries_.at(id).is_orphaned, id}; }

  StreamPosition position_;
  std::unordered_map<TransferId, Entry> entries_;
  std::set<std::pair<TransferId, TransferId>> edges_;  // (predecessor, pending successor)
  std::set<Rank> ready_roots_;
  std::set<Rank> blocked_roots_;
};

}  // namespace obt
