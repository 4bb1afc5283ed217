// The control messages that put pushes in order. docs/disk-loss.md describes their use.
#pragma once

#include "archive/status/reason.h"
#include "custody/messaging/messages.h"
#include "custody/order/lineage.h"

namespace obt {

struct StreamBlockage {
  TransferId id;                       // The push has failed, or waits for a silent node.
  bool lacks_manifests = false;        // It waits for the manifests of earlier pushes instead.
  std::optional<Sha256Digest> sha256;  // Of a failed push, which a push of the same file repairs.

  bool operator==(const StreamBlockage&) const = default;
  OBT_FIELDS(id, lacks_manifests, sha256)
};
// Each stream's oldest blockages, in order.
using StreamBlockages = std::map<std::string, std::vector<StreamBlockage>>;

// From an orbital node to its gateway, throughout each contact.
struct ChainReport {
  static constexpr MessageType kType = MessageType::kChainReport;
  Lineage lineage;
  ClosedChains closed_chains;
  bool has_wait_reason = false;               // From a ChainNotice. The notice that withdraws it may be lost.
  std::optional<std::uint64_t> blockage_tag;  // From the last ChainNotice, or 0. Release 0.3.0 has none.

  OBT_FIELDS(lineage, closed_chains, has_wait_reason, blockage_tag)
};

// The answer, if it tells the node anything.
struct ChainNotice {
  static constexpr MessageType kType = MessageType::kChainNotice;
  ChainSummary summary;
  std::optional<Reason> wait_reason;  // Set while the node's streams wait for silent ground nodes.
  StreamBlockages blockages;
  std::uint64_t blockage_tag = 0;  // A hash of `blockages`, or 0 if there are none.

  OBT_FIELDS(summary, wait_reason, blockages, blockage_tag)
};

// From a gateway to another ground node. It asks for one page of an orbital node's manifests.
struct SurveyQuery {
  static constexpr MessageType kType = MessageType::kSurveyQuery;
  std::uint64_t nonce = 0;
  NodeId orbital_node = kNoNode;
  std::optional<TransferId> after_id;

  OBT_FIELDS(nonce, orbital_node, after_id)
};

struct SurveyReply {
  static constexpr MessageType kType = MessageType::kSurveyReply;
  std::uint64_t nonce = 0;
  NodeId orbital_node = kNoNode;
  std::vector<Manifest> manifests;
  std::optional<TransferId> last_id;  // Set if a further page may follow.
  // See CustodyScopeKeeper::check_continuity(). Release 0.4.0 sends none.
  std::optional<bool> has_continuity;

  OBT_FIELDS(nonce, orbital_node, manifests, last_id, has_continuity)
};

}  // namespace obt
