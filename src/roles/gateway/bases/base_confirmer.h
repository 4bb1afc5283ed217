// Tells an orbital node which of its copies the archive retains as bases, and retains those that it has
// pulled.
#pragma once

#include "archive/shards/encoding_queue.h"
#include "custody/messaging/message_router.h"
#include "roles/gateway/bases/base_retention.h"

namespace obt {

class BaseConfirmer {
 public:
  // Whether the catalog has every outcome that was logged before that process of the orbital node started.
  using HistoryPredicate = std::function<bool(NodeId, const BootId&)>;

  BaseConfirmer(const NodeContext& context, MessageRouter& router, const Catalog& catalog, ObjectStore& store,
                EncodingQueue& encoder, HistoryPredicate is_history_known,
                std::function<void(NodeId)> handle_pulled_base);  // The node may have a new pulled base.

 private:
  void handle_offer(const MessageOrigin& origin, const BaseOffer& offer);
  void encode_pulled_base(const PulledBase& pulled);

  const NodeContext& context_;
  MessageRouter& router_;
  const Catalog& catalog_;
  ObjectStore& store_;
  EncodingQueue& encoder_;
  const HistoryPredicate is_history_known_;
  const std::function<void(NodeId)> handle_pulled_base_;
  std::map<BaseKey, bool> has_encoding_ended_;  // Of the pulled bases without a reply.
  std::set<NodeId> busy_nodes_;                 // Their offers are being checked.
};

}  // namespace obt
