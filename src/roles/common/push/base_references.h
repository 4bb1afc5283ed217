// Counts the pending pushes on this node that need each base, and answers BaseQuery with that.
#pragma once

#include "custody/ledger/ledger.h"
#include "custody/messaging/message_router.h"
#include "roles/common/push/base_messages.h"

namespace obt {

class BaseReferences {
 public:
  // Is asked about each queried base. Returns nullopt if the node needs it apart from its pending pushes.
  using ReleasePolicy = std::function<std::optional<UnknownDeltaScope>(const ObsoleteBase&)>;

  // A ground node has no release_policy.
  BaseReferences(const NodeContext& context, MessageRouter& router, Ledger& ledger,
                 ReleasePolicy release_policy = {});

  bool is_referenced(const BaseKey& key) const {
    return reference_counts_.contains(
        create_base_key(key.stream, {.sequence = key.sequence, .sha256 = key.sha256}));
  }

 private:
  void add_reference(const CustodyEntry& entry);
  void remove_reference(const CustodyEntry& entry);
  void send_release(NodeId gateway, const BaseQuery& query);

  MessageRouter& router_;
  const ReleasePolicy release_policy_;
  std::map<TransferId, BaseKey> base_keys_;
  std::map<BaseKey, std::size_t> reference_counts_;
};

}  // namespace obt
