// Tells a restarted orbital node which of its copies the archive still retains as bases.
#pragma once

#include "messaging/message_router.h"
#include "push/bases/base_retention.h"

namespace obt {

class BaseConfirmer {
 public:
  // Whether the catalog has every outcome that was logged before that process of the orbital node started.
  using HistoryPredicate = std::function<bool(NodeId, const BootId&)>;

  BaseConfirmer(const NodeContext& context, MessageRouter& router, const Catalog& catalog, ObjectStore& store,
                HistoryPredicate is_history_known);

 private:
  void handle_offer(const MessageOrigin& origin, const BaseOffer& offer);

  const NodeContext& context_;
  MessageRouter& router_;
  const Catalog& catalog_;
  ObjectStore& store_;
  const HistoryPredicate is_history_known_;
  std::set<NodeId> busy_nodes_;  // Their offers are being checked.
};

}  // namespace obt
