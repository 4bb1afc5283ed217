// Replaces the fast coding of a put by a stronger one. A job is a record in the store, so it survives
// restarts, and any gateway may run or repeat it. See journal/shard-compression.md.
#pragma once

#include <stop_token>

#include "archive/shards/shard_records.h"

namespace obt {

struct RecompressionJob {
  Sha256Digest sha256{};  // Of the file.
  std::uint64_t size_bytes = 0;

  auto operator<=>(const RecompressionJob&) const = default;
};

// Unless it cannot gain. `entry` is not yet committed, and the job codes a delta against what it replaces.
void request_recompression(ObjectStore& store, const ShardEntry& entry);
bool has_recompression_job(ObjectStore& store, const Content& content);
std::set<RecompressionJob> list_recompression_jobs(ObjectStore& store);
// Stores a smaller payload if there is one, and removes the job. Throws kUnavailable after a stop request.
void run_recompression_job(ObjectStore& store, const RecompressionJob& job, int thread_count,
                           const std::stop_token& stop_token = {});
// The same file with the smallest payload that the store has recorded for it, and any delta as its
// alternative.
Content find_recompressed_content(ObjectStore& store, const Content& content);
// That result if a node with node_version decodes it, and its payload exists and is not being collected.
// Otherwise `content`.
Content select_recompressed_content(ObjectStore& store, const Content& content, PayloadVersion node_version);

}  // namespace obt
