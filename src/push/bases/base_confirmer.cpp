#include "push/bases/base_confirmer.h"

#include <spdlog/spdlog.h>

namespace obt {

BaseConfirmer::BaseConfirmer(const NodeContext& context, MessageRouter& router, const Catalog& catalog,
                             ObjectStore& store, HistoryPredicate is_history_known)
    : context_(context),
      router_(router),
      catalog_(catalog),
      store_(store),
      is_history_known_(std::move(is_history_known)) {
  router_.add_handler<BaseOffer>(std::bind_front(&BaseConfirmer::handle_offer, this));
}

// The node repeats its offer until it has a reply, and sends whole checkpoints meanwhile.
void BaseConfirmer::handle_offer(const MessageOrigin& origin, const BaseOffer& offer) {
  for (const BaseKey& key : offer.keys) validate_stream_name(key.stream);
  if (!context_.is_orbital(origin.node) || offer.keys.size() > kMaximumBasesPerMessage ||
      !is_history_known_(origin.node, origin.boot_id) || !busy_nodes_.insert(origin.node).second)
    return;
  const auto reply = std::make_shared<BaseConfirmation>(BaseConfirmation{origin.boot_id});
  const auto check_bases = [this, offer, reply, name = context_.get_name(origin.node),
                            now = context_.get_wall_time()] {
    for (const BaseKey& key : offer.keys) {
      const StreamRetention retention = compute_retention(store_, catalog_, name, key.stream, now);
      // The store shows another gateway's deletion before the catalog does.
      if (retention.current_key == key && store_.find_absent_objects({retention.current_file_key}).empty()) {
        reply->retained_keys.push_back(key);
      } else if (key.sequence <= retention.newest_sequence) {
        reply->rejected_keys.push_back(key);
      }
    }
  };
  context_.loop.submit_work(WorkLane::kRequest, check_bases,
                            [this, reply, node = origin.node](const std::optional<Error>& error) {
                              busy_nodes_.erase(node);
                              if (!error) return router_.send_message(node, *reply);
                              spdlog::debug("event=base_confirmation_failed error=\"{}\"", error->what());
                            });
}

}  // namespace obt
