// Finds the transfer of a user's idempotency key, or the key under which a new one is stored.
//
// A key has a list of transfers. Each after the first delivers a shard that was replaced or lost, and is
// stored under a key that names its predecessor.
#pragma once

#include "archive/status/catalog.h"
#include "archive/status/submission.h"

namespace obt {

struct GroundDestination {
  NodeId id = kNoNode;
  std::vector<std::string>
      names;  // Of the node and of its pull log. Only keys up to release 0.4.0 have them.
};

struct KeyResolution {
  std::optional<TransferStatus> transfer;  // The last one of the key.
  std::string new_key;                     // Of the next one.
  std::set<std::string> unused_keys;       // The resolution holds until a transfer gets one of them.
};

// It depends only on the user's key, the destination's id and, in a data set, the shard's name.
std::string format_ground_request_key(const Submission& submission, NodeId destination);
// The stored key of the first ground request with that key, and of the one that follows a transfer.
std::string format_first_ground_key(const Submission& submission, NodeId destination);
std::string format_replacement_key(const TransferId& replaced_id);
// The user's key of a standby's restore of `object`. superseded_id is zero, or an earlier restore of it.
std::string format_standby_key(const std::string& stream, const std::string& object,
                               const Sha256Digest& sha256, const TransferId& superseded_id);

// These block and throw Error. They leave the transfer in the catalog's memory.
std::optional<TransferStatus> read_key_holder(const Catalog& catalog, const std::string& stored_key);
KeyResolution resolve_idempotency_key(const Catalog& catalog, const Submission& submission,
                                      const std::optional<GroundDestination>& destination = std::nullopt);

}  // namespace obt
