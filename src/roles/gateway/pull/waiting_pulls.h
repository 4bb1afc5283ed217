// The statuses of the pulls of data sets that have no ticket yet. No catalog has them, so they are derived.
#pragma once

#include "roles/gateway/pull/data_set.h"

namespace obt {

struct NamedDataSet {
  std::shared_ptr<const DataSet> data_set;
  std::string node_name;
  bool is_node_decommissioned = false;
};

bool may_match_query(const NamedDataSet& data_set, CatalogQuery query);  // Whatever its shards are.

// These two block and throw Error.
std::optional<TransferStatus> find_waiting_pull(std::span<const NamedDataSet> data_sets,
                                                ShardListStore& lists, const TransferId& id);
void add_waiting_pulls(std::vector<NamedDataSet> data_sets, ShardListStore& lists, const CatalogQuery& query,
                       CatalogPage& page);

}  // namespace obt
