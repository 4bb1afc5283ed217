// The part of an archive's copy that copies and removes shards.
#pragma once

#include "archive/backup/store_copier.h"

namespace obt {

enum class LostShardPolicy { kIgnore, kReport };

// Both block and throw Error.
void copy_shards(StoreCopier& copier);
// Copies only the current versions of these names, with the state of their recompression, and these payloads.
void copy_shard_names(StoreCopier& copier, const std::vector<std::string>& objects, LostShardPolicy policy,
                      const std::vector<Sha256Digest>& payload_digests = {});

}  // namespace obt
