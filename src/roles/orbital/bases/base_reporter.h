// Tells an orbital node's gateway which bases need a confirmation, and which the node has released.
#pragma once

#include "roles/common/push/base_references.h"
#include "roles/common/transfer_registry.h"
#include "roles/orbital/bases/base_cache.h"

namespace obt {

class BaseReporter {
 public:
  BaseReporter(const NodeContext& context, PeerTable& peers, MessageRouter& router, Ledger& ledger,
               const Catalog& catalog, TransferRegistry& registry, BaseCache& bases);
  void schedule_offers();

 private:
  void send_offer();
  void handle_confirmation(const MessageOrigin& origin, const BaseConfirmation& confirmation);
  std::optional<UnknownDeltaScope> release_base(const ObsoleteBase& base);

  const NodeContext& context_;
  const PeerTable& peers_;
  MessageRouter& router_;
  const Catalog& catalog_;
  BaseCache& bases_;
  BaseReferences references_;
  std::set<ChainId> own_chains_;  // Of this process's pushes.
  Timer offer_timer_{context_.loop, [this] { send_offer(); }};
};

}  // namespace obt
