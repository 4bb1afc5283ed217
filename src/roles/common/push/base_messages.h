// The control messages about the bases of deltas. docs/compression.md describes their use.
#pragma once

#include "archive/shards/pulled_bases.h"
#include "custody/messaging/messages.h"
#include "format/manifest/base_key.h"

namespace obt {

inline constexpr std::size_t kMaximumBasesPerMessage = 32;

// From a gateway to an orbital node: the store has lost this base.
struct BaseRequest {
  static constexpr MessageType kType = MessageType::kBaseRequest;
  TransferId id;  // Of the delta that waits. The id of no transfer if the base's own file is missing.
  std::string stream;
  BaseFile base;
  std::int32_t priority = 0;

  OBT_FIELDS(id, stream, base, priority)
};

// The reply if the node has lost the base too.
struct BaseLoss {
  static constexpr MessageType kType = MessageType::kBaseLoss;
  TransferId id;

  OBT_FIELDS(id)
};

// From an orbital node to its gateway: the copies that this process has found on its disk, or pulled.
struct BaseOffer {
  static constexpr MessageType kType = MessageType::kBaseOffer;
  std::vector<BaseKey> keys;
  std::vector<PulledBase> pulled_bases;

  OBT_FIELDS(keys, pulled_bases)
};

// The reply. The archive keeps the retained ones until process boot_id, or a later one, releases them.
struct BaseConfirmation {
  static constexpr MessageType kType = MessageType::kBaseConfirmation;
  BootId boot_id{};
  std::vector<BaseKey> retained_keys;
  std::vector<BaseKey> rejected_keys;

  OBT_FIELDS(boot_id, retained_keys, rejected_keys)
};

// A retained base that no gateway confirms any more.
struct ObsoleteBase {
  BaseKey key;
  TransferId push_id;               // Of the push that has these bytes.
  ChainId chain{};                  // Of that push.
  bool is_retired = false;          // Its file is deleted, so the orbital node is to stop using it.
  bool is_stream_complete = false;  // No file of its stream is missing from the store.

  OBT_FIELDS(key, push_id, chain, is_retired, is_stream_complete)
};

// From a gateway to any node: which of these bases can it do without?
struct BaseQuery {
  static constexpr MessageType kType = MessageType::kBaseQuery;
  std::string owner_name;  // Of the orbital node that pushed them.
  std::vector<ObsoleteBase> bases;

  OBT_FIELDS(owner_name, bases)
};

// Which ground nodes may hold a delta that the orbital node's running process does not know.
enum class UnknownDeltaScope {
  kAllNodes,        // The node may have lost its disk since it pushed the base.
  kNodesInService,  // An earlier process pushed the base, and the disk knows that push.
  kNone,            // The running process pushed the base.
  kMaximum = kNone,
};

struct ReleasedBase {
  BaseKey key;
  UnknownDeltaScope scope = UnknownDeltaScope::kAllNodes;  // From an orbital node only.

  OBT_FIELDS(key, scope)
};

// The reply: no pending push of the sender needs these bases, and the sender creates none that does.
struct BaseRelease {
  static constexpr MessageType kType = MessageType::kBaseRelease;
  std::string owner_name;
  std::vector<ReleasedBase> bases;

  OBT_FIELDS(owner_name, bases)
};

}  // namespace obt
