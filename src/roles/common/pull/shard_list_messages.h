// The messages with which an orbital node lists the archive's shards, one page at a time.
#pragma once

#include "custody/messaging/messages.h"

namespace obt {

struct ShardSummary {
  std::string name;  // Without the prefix.
  std::uint64_t size_bytes = 0;
  Sha256Digest sha256{};
  bool is_directory = false;

  OBT_FIELDS(name, size_bytes, sha256, is_directory)
};

struct ShardListRequest {
  static constexpr MessageType kType = MessageType::kShardListRequest;
  std::uint64_t nonce = 0;
  std::string prefix;
  std::uint64_t offset = 0;    // The number of shards that the sender has.
  Sha256Digest list_digest{};  // Of the list that they are from.

  OBT_FIELDS(nonce, prefix, offset, list_digest)
};

// If the archive's list no longer has the requested digest, the page is the first of the current one.
struct ShardListPage {
  static constexpr MessageType kType = MessageType::kShardListPage;
  std::uint64_t nonce = 0;
  Sha256Digest list_digest{};
  std::uint64_t shard_count = 0;  // Of the whole list.
  std::uint64_t offset = 0;
  std::vector<ShardSummary> shards;
  std::string error;  // Of the store. The other members are then empty, except for `nonce`.

  OBT_FIELDS(nonce, list_digest, shard_count, offset, shards, error)
};

}  // namespace obt
