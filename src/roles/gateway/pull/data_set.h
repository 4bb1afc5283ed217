// The shard lists of data sets, and the pulls that a DataSet stands for. See journal/data-set-records.md.
//
// A list is a write-once record that has its digest as its name, so the pulls of all nodes share it. It fixes
// the content of each shard, which the collector keeps while a pull waits for its ticket.
#pragma once

#include <deque>
#include <mutex>

#include "archive/shards/shard_scan.h"
#include "archive/status/catalog.h"
#include "roles/common/idempotency_keys.h"
#include "roles/gateway/pull/pull_log.h"

namespace obt {

inline constexpr std::size_t kMaximumDataSetSize = 8192;  // More shards become several data sets.

struct ListedShard {
  std::string name;
  Content content;

  OBT_FIELDS(name, content)
};

struct ShardList {
  std::vector<ListedShard> shards;

  OBT_FIELDS(shards)
};

// Keeps the lists that were read last. Methods block, are thread-safe and throw Error.
class ShardListStore {
 public:
  explicit ShardListStore(ObjectStore& store) : store_(store) {}

  Sha256Digest put_list(const ShardList& list);
  std::shared_ptr<const ShardList> find_list(const Sha256Digest& digest);  // Null if it is lost or damaged.

 private:
  ObjectStore& store_;
  std::mutex mutex_;
  std::deque<std::pair<Sha256Digest, std::shared_ptr<const ShardList>>> recent_lists_;
};

using DataSetList = std::vector<std::shared_ptr<const DataSet>>;  // Those of one stream are in its order.

// A user's request for a data set, until the pull log has it.
struct DataSetRequest {
  Submission submission;  // Its name is the prefix.
  DataSet data_set;       // After its acceptance, as the log has it.
  // The results of resolve_data_set_keys().
  std::map<std::uint64_t, TransferId> repeated_ids;  // By index: the pulls that already deliver those shards.
  std::optional<Error> key_conflict;                 // The data set is then logged without pulls.
};

// The pull of the shard at `index`, without a number.
IssuedTicket create_shard_ticket(const DataSet& data_set, std::uint64_t index, const ListedShard& shard);
TransferStatus describe_waiting_pull(const DataSet& data_set, std::uint64_t index, const ListedShard& shard);
// The index that a waiting pull with that id would have. Only the list can confirm a keyed id.
std::optional<std::uint64_t> find_shard_index(const DataSet& data_set, const TransferId& id);

// The remaining functions block and throw Error.

// Returns request.data_set without the shards that its idempotency key has already requested. `pending` and
// the catalog must have all earlier records of the node's log.
DataSet resolve_data_set_keys(DataSetRequest& request, const DataSetList& pending, ShardListStore& lists,
                              const Catalog& catalog, const GroundDestination& destination);
void add_data_set_usage(const DataSetList& data_sets, ShardListStore& lists, ShardUsage& usage);

}  // namespace obt
