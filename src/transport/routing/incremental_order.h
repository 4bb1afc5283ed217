// Extends a computed send order by single files, at a cost that hardly depends on its length.
#pragma once

#include <unordered_map>

#include "transport/routing/contact_graph.h"
#include "transport/routing/scheduler.h"
#include "transport/routing/send_order.h"

namespace obt {

// It follows the rules of compute_send_order(). Queue offsets are rounded up by a few percent, so it may
// reject a deadline that would just fit, and never accepts one that does not.
class IncrementalOrder {
 public:
  struct Placement {
    SendRank rank;
    double inserted_bytes = 0;  // Of the file, and of the predecessors that move forward with it.
    double end_offset = 0;
  };

  // Load a computed order with clear_order(), and then append_file() in send order. slack_bytes is the delay
  // that the file's admitted deadline tolerates, or kUnlimited.
  void clear_order();
  void append_file(const TransferDemand& demand, SendRank rank, double slack_bytes);

  // A known file keeps its position in its stream. A new one is the last.
  Placement find_placement(const TransferDemand& demand, std::uint64_t finish_tag,
                           const std::optional<DeadlineBudget>& budget) const;
  // Returns the predecessors that have moved forward.
  std::vector<RankChange> insert_file(const TransferDemand& demand, const Placement& placement,
                                      double slack_bytes);
  double count_bytes() const;
  // Both ignore an unknown id.
  void set_remaining_bytes(const TransferId& id, double remaining_bytes);
  void remove_file(const TransferId& id);

 private:
  struct File {
    TransferId id;
    SendRank rank;
    double remaining_bytes = 0;
    std::size_t stream_key = 0;
    File* predecessor = nullptr;
    File* successor = nullptr;
  };
  struct Stream {
    File* last_file = nullptr;
    double remaining_bytes = 0;
  };
  // Consecutive files of the order. Groups grow with their offset, so their number is logarithmic.
  struct Group {
    SendRank first_rank;
    SendRank last_rank;
    double size_bytes = 0;
    double slack_bytes = kUnlimited;

    void merge_group(const Group& other);  // `other` starts within or after this group.
  };

  File& ensure_file(const TransferDemand& demand);
  Placement evaluate_rank(const TransferDemand& demand, SendRank rank) const;
  bool delays_admitted_deadline(const Placement& placement) const;
  void add_group_bytes(SendRank rank, double size_bytes);
  void insert_group(const Group& group);
  void merge_groups();

  std::unordered_map<TransferId, File> files_;
  std::unordered_map<std::size_t, Stream> streams_;  // By the hash of the name.
  std::vector<Group> groups_;
  std::size_t merged_group_count_ = 0;
};

}  // namespace obt
