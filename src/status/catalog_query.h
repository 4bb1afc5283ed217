// The questions that a catalog answers, and its answers.
#pragma once

#include <set>

#include "status/transfer_status.h"

namespace obt {

// An empty or absent member matches every transfer.
struct CatalogQuery {
  std::string node_name;
  std::optional<Direction> direction;
  std::string stream;
  std::uint64_t sequence = 0;
  std::string file_name;           // The last component of the transfer's name.
  std::set<TransferState> states;  // As get_reported_state() returns them.
  std::optional<bool> is_deleted;
  std::optional<TransferId> before;  // Only lower ids.
  std::size_t limit = SIZE_MAX;
};

struct CatalogPage {
  std::vector<TransferStatus> statuses;  // The matches with the highest ids, in ascending order.
  bool is_truncated = false;             // Matches with lower ids exist.
};

struct CatalogStream {
  std::string node_name;
  Direction direction = Direction::kPush;
  std::string name;
};

struct CatalogEvent {
  std::uint64_t cursor = 0;
  TransferStatus status;
};

struct CatalogCounts {
  std::map<TransferState, std::uint64_t> by_state;
};

}  // namespace obt
