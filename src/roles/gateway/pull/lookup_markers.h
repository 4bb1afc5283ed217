// Keeps the collector from missing a pull that has looked its shard up, and whose ticket is not logged yet. A
// gateway marks the index of its next record before the lookup. The collector reads the names, then reads
// each log to its end, and appends an empty record if that index is marked. The gateway's append then fails,
// and it repeats the lookup. Functions block and throw Error.
#pragma once

#include "archive/shards/shard_scan.h"
#include "roles/gateway/pull/data_set.h"

namespace obt {

using PullLogPositions = std::map<std::string, LogPosition>;  // By log key.

void add_ticket_usage(const IssuedTicket& ticket, ShardUsage& usage);  // Does not block.
// Call it before any lookup for `record`, which is to be appended at `index`.
void create_lookup_marker(ObjectStore& store, const std::string& log_key, std::uint64_t index,
                          const PullRecord& record);
// Adds each data set, and the content of each ticket, from `positions` on. Any later ticket is looked up
// after this call began.
void add_logged_usage(ObjectStore& store, const PullLogPositions& positions, ShardUsage& usage,
                      DataSetList& data_sets);
void remove_obsolete_lookup_markers(ObjectStore& store, const PullLogPositions& positions);

}  // namespace obt
