// The pending transfers that need attention, indexed so that listing them does not scan the queue.
#pragma once

#include "archive/status/catalog_query.h"

namespace obt {

// Each list has a limited length, but omits no orbital node. The counts cover all transfers.
struct PendingDigest {
  std::uint64_t blocked_stream_count = 0;
  std::vector<TransferStatus> blocking_transfers;  // The oldest failed transfer of each blocked stream.
  std::uint64_t at_risk_count = 0;
  std::vector<TransferStatus> at_risk_transfers;  // Late or infeasible, and not failed.
  std::uint64_t single_copy_bytes = 0;
  std::vector<TransferStatus> single_copy_transfers;  // The oldest first.

  OBT_FIELDS(blocked_stream_count, blocking_transfers, at_risk_count, at_risk_transfers, single_copy_bytes,
             single_copy_transfers)
};

class PendingIndex {
 public:
  void add_status(const TransferStatus& status);
  void remove_status(const TransferStatus& status);  // As it was added.
  PendingDigest create_digest(const std::map<TransferId, TransferStatus>& statuses, std::size_t limit,
                              const NodeNameFilter& filter) const;
  void add_counts(CatalogCounts& counts, const NodeNameFilter& filter) const;

 private:
  struct NodeIndex {
    std::map<TransferState, std::uint64_t> counts;
    std::map<std::pair<Direction, std::string>, std::set<TransferId>> failed_ids;  // By stream.
    std::set<TransferId> at_risk_ids;
    std::set<TransferId> single_copy_ids;
    std::uint64_t single_copy_bytes = 0;
  };

  std::map<std::string, NodeIndex> nodes_;  // By name.
};

}  // namespace obt
