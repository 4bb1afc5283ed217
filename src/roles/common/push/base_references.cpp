#include "roles/common/push/base_references.h"

namespace obt {

BaseReferences::BaseReferences(const NodeContext& context, MessageRouter& router, Ledger& ledger,
                               ReleasePolicy release_policy)
    : router_(router), release_policy_(std::move(release_policy)) {
  ledger.subscribe({EntryEvent::kManifestChanged}, std::bind_front(&BaseReferences::add_reference, this));
  ledger.release_observers.add_observer(std::bind_front(&BaseReferences::remove_reference, this));
  router_.add_handler<BaseQuery>(
      [this, &context, &ledger](const MessageOrigin& origin, const BaseQuery& query) {
        if (context.is_gateway(origin.node))
          ledger.call_after_events([this, gateway = origin.node, query] { send_release(gateway, query); });
      });
}

void BaseReferences::add_reference(const CustodyEntry& entry) {
  if (entry.direction != Direction::kPush || !entry.manifest || !entry.manifest->content->base) return;
  const BaseKey key = create_base_key(entry.manifest->stream, *entry.manifest->content->base);
  if (base_keys_.emplace(entry.id, key).second) ++reference_counts_[key];
}

void BaseReferences::remove_reference(const CustodyEntry& entry) {
  const auto reference = base_keys_.extract(entry.id);
  if (reference && --reference_counts_.at(reference.mapped()) == 0)
    reference_counts_.erase(reference.mapped());
}

void BaseReferences::send_release(NodeId gateway, const BaseQuery& query) {
  BaseRelease release{query.owner_name};
  for (const ObsoleteBase& base : query.bases) {
    const std::optional<UnknownDeltaScope> scope =
        release_policy_ ? release_policy_(base) : UnknownDeltaScope::kAllNodes;
    if (scope && !is_referenced(base.key)) release.bases.push_back({base.key, *scope});
  }
  if (!release.bases.empty()) router_.send_message(gateway, release);
}

}  // namespace obt
