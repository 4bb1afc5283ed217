#include "roles/gateway/pull/waiting_pulls.h"

#include <ranges>

#include "archive/status/status_text.h"

namespace obt {
namespace {

TransferStatus describe_named_pull(const NamedDataSet& named, std::uint64_t index, const ShardList& list) {
  TransferStatus status = describe_waiting_pull(*named.data_set, index, list.shards.at(index));
  status.node_name = named.node_name;
  if (!named.is_node_decommissioned) return status;
  status.state = TransferState::kFailed;
  status.reason = {
      ReasonCode::kNodeDecommissioned,
      fmt::format("{} is decommissioned; the pull resumes if it is heard again, or run: obt abandon {}",
                  named.node_name, to_string(status.id))};
  return status;
}

// Adds the data set's matches to `matches`, which keeps the highest ids, one more than the limit.
void add_waiting_matches(const NamedDataSet& named, const ShardList& list, const CatalogQuery& query,
                         std::map<TransferId, TransferStatus>& matches) {
  for (const Range range : std::views::reverse(named.data_set->indices)) {
    for (std::uint64_t index = range.end; index-- > range.begin;) {
      TransferStatus status = describe_named_pull(named, index, list);
      if (matches.size() > query.limit && status.id < matches.begin()->first) return;
      if (matches_query(status, query)) matches.emplace(status.id, std::move(status));
      if (matches.size() > query.limit && matches.size() - query.limit > 1) matches.erase(matches.begin());
    }
  }
}

}  // namespace

bool may_match_query(const NamedDataSet& data_set, CatalogQuery query) {
  query.file_name.clear();
  query.search.reset();
  TransferStatus status = describe_manifest(data_set.data_set->request);
  status.node_name = data_set.node_name;
  status.state = data_set.is_node_decommissioned ? TransferState::kFailed : TransferState::kQueued;
  return matches_query(status, query);
}

std::optional<TransferStatus> find_waiting_pull(std::span<const NamedDataSet> data_sets,
                                                ShardListStore& lists, const TransferId& id) {
  for (const NamedDataSet& named : data_sets) {
    const std::optional<std::uint64_t> index = find_shard_index(*named.data_set, id);
    const auto list = index ? lists.find_list(named.data_set->list_digest) : nullptr;
    if (!list) continue;
    if (TransferStatus status = describe_named_pull(named, *index, *list); status.id == id) return status;
  }
  return std::nullopt;
}

void add_waiting_pulls(std::vector<NamedDataSet> data_sets, ShardListStore& lists, const CatalogQuery& query,
                       CatalogPage& page) {
  std::map<TransferId, TransferStatus> matches;
  for (const TransferStatus& status : page.statuses) matches.emplace(status.id, status);
  std::ranges::sort(data_sets, std::greater(),
                    [](const NamedDataSet& named) { return named.data_set->request.id; });
  for (const NamedDataSet& named : data_sets) {
    if (matches.size() > query.limit &&
        named.data_set->request.id.creation_ms < matches.begin()->first.creation_ms)
      break;
    if (const auto list = lists.find_list(named.data_set->list_digest))
      add_waiting_matches(named, *list, query, matches);
  }
  page.is_truncated |= matches.size() > query.limit;
  if (matches.size() > query.limit) matches.erase(matches.begin());
  page.statuses.clear();
  std::ranges::move(std::views::values(matches), std::back_inserter(page.statuses));
}

}  // namespace obt
