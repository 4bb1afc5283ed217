// The questions that a catalog answers, and its answers.
#pragma once

#include <functional>
#include <set>

#include "archive/status/group_step.h"

namespace obt {

// Matches a transfer if `text` is part of its stream or its file name, or if one of `nodes` is its orbital
// node or holds some of it. The text is not searched in final transfers before the newest
// kSearchedFinalCount.
struct CatalogSearch {
  std::string text;                     // In lower case.
  std::map<NodeId, std::string> nodes;  // With their names.

  OBT_FIELDS(text, nodes)
};
inline constexpr std::uint64_t kSearchedFinalCount = 100'000;

using NodeNameFilter = std::function<bool(const std::string& node_name)>;  // Null selects every name.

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
  std::optional<CatalogSearch> search;
  std::vector<std::string> stream_prefixes;  // The stream starts with one of them.
  NodeNameFilter node_filter;

  bool matches_stream(std::string_view name) const;
  OBT_FIELDS(node_name, direction, stream, sequence, file_name, is_deleted, before, limit, search,
             stream_prefixes)
};

bool matches_query(const TransferStatus& status, const CatalogQuery& query);
// The database ignores the letter case of node names, but each spelling has its own log and files in the
// archive. An empty node_name matches.
bool matches_node_spelling(const TransferStatus& status, const std::string& node_name);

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
  bool completes_step = false;  // Of a group.
};

struct CatalogCounts {
  std::map<TransferState, std::uint64_t> by_state;
  std::uint64_t deleted_count = 0;  // The visible transfers whose files were deleted.

  OBT_FIELDS(by_state, deleted_count)
};

}  // namespace obt
