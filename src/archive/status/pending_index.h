// The pending transfers that need attention, indexed so that listing them does not scan the queue.
#pragma once

#include <set>

#include "archive/status/transfer_status.h"

namespace obt {

// Each list has a limited length, but omits no orbital node. The counts cover all transfers.
struct PendingDigest {
  std::uint64_t blocked_stream_count = 0;
  std::vector<TransferStatus> blocking_transfers;  // The oldest failed transfer of each blocked stream.
  std::uint64_t at_risk_count = 0;
  std::vector<TransferStatus> at_risk_transfers;  // Late or infeasible, and not failed.
  std::uint64_t single_copy_bytes = 0;
  std::vector<TransferStatus> single_copy_transfers;  // The oldest first.
};

class PendingIndex {
 public:
  void add_status(const TransferStatus& status);
  void remove_status(const TransferStatus& status);  // As it was added.
  PendingDigest create_digest(const std::map<TransferId, TransferStatus>& statuses, std::size_t limit) const;

  std::vector<TransferId> list_unticketed_pulls(NodeId orbital_node, const std::string& stream) const;

 private:
  class ExampleSet {
   public:
    void add_status(const TransferStatus& status);
    void remove_status(const TransferStatus& status);
    std::size_t count_ids() const { return ids_.size(); }
    std::set<TransferId> select_ids(std::size_t limit) const;  // The oldest, and the oldest of each node.

   private:
    std::set<TransferId> ids_;
    std::map<NodeId, std::set<TransferId>> node_ids_;
  };

  std::set<std::tuple<NodeId, std::string, TransferId>> unticketed_pulls_;
  std::map<std::tuple<NodeId, Direction, std::string>, std::set<TransferId>> failed_ids_;  // By stream.
  ExampleSet at_risk_ids_;
  ExampleSet single_copy_ids_;
  std::uint64_t single_copy_bytes_ = 0;
};

}  // namespace obt
