#include "roles/gateway/bases/base_confirmer.h"

#include <spdlog/spdlog.h>

#include "format/manifest/restore_path.h"

namespace obt {

BaseConfirmer::BaseConfirmer(const NodeContext& context, MessageRouter& router, const Catalog& catalog,
                             ObjectStore& store, EncodingQueue& encoder, HistoryPredicate is_history_known,
                             std::function<void(NodeId)> handle_pulled_base)
    : context_(context),
      router_(router),
      catalog_(catalog),
      store_(store),
      encoder_(encoder),
      is_history_known_(std::move(is_history_known)),
      handle_pulled_base_(std::move(handle_pulled_base)) {
  router_.add_handler<BaseOffer>(std::bind_front(&BaseConfirmer::handle_offer, this));
}

// The node repeats its offer until it has a reply, and sends whole checkpoints meanwhile.
void BaseConfirmer::handle_offer(const MessageOrigin& origin, const BaseOffer& offer) {
  for (const BaseKey& key : offer.keys) validate_stream_name(key.stream);
  for (const PulledBase& pulled : offer.pulled_bases) {
    validate_object_name(pulled.base.origin);
    if (!is_pulled_base(pulled.base.file.sequence)) return;
  }
  if (!context_.is_orbital(origin.node) ||
      std::max(offer.keys.size(), offer.pulled_bases.size()) > kMaximumBasesPerMessage ||
      !is_history_known_(origin.node, origin.boot_id) || !busy_nodes_.insert(origin.node).second)
    return;
  const auto reply = std::make_shared<BaseConfirmation>(BaseConfirmation{origin.boot_id});
  const auto absent_bases = std::make_shared<std::vector<PulledBase>>();
  const auto check_bases = [this, offer, reply, absent_bases, name = context_.get_name(origin.node),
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
    for (const PulledBase& pulled : offer.pulled_bases) {
      if (reference_pulled_base(store_, name, pulled)) {
        reply->retained_keys.push_back(pulled.get_key());
      } else {
        absent_bases->push_back(pulled);
      }
    }
  };
  // An encoding that ends during the check may have ended after it.
  std::set<BaseKey> encoded_keys;
  for (const auto& [key, has_ended] : has_encoding_ended_) {
    if (has_ended) encoded_keys.insert(key);
  }
  const auto send_reply = [this, reply, absent_bases, encoded_keys, node = origin.node,
                           has_pulled_bases =
                               !offer.pulled_bases.empty()](const std::optional<Error>& error) {
    busy_nodes_.erase(node);
    if (has_pulled_bases) handle_pulled_base_(node);
    if (error) return spdlog::debug("event=base_confirmation_failed error=\"{}\"", error->what());
    for (const PulledBase& pulled : *absent_bases) {
      if (parse_restore_path(pulled.base.origin) && !encoded_keys.contains(pulled.get_key())) {
        encode_pulled_base(pulled);
      } else {
        reply->rejected_keys.push_back(pulled.get_key());
      }
    }
    for (const auto* keys : {&reply->retained_keys, &reply->rejected_keys}) {
      for (const BaseKey& key : *keys) has_encoding_ended_.erase(key);
    }
    router_.send_message(node, *reply);
  };
  context_.loop.submit_work(WorkLane::kRequest, check_bases, send_reply);
}

// The node has pulled a delta of the file, or the file itself.
void BaseConfirmer::encode_pulled_base(const PulledBase& pulled) {
  if (!has_encoding_ended_.emplace(pulled.get_key(), false).second) return;
  const BaseFile& file = pulled.base.file;
  const Content content{.size_bytes = file.size_bytes,
                        .sha256 = file.sha256,
                        .is_directory = file.is_directory,
                        .origin = pulled.base.origin};
  encoder_.submit_task({content}, [this, key = pulled.get_key()](const std::optional<Error>&) {
    if (has_encoding_ended_.contains(key)) has_encoding_ended_[key] = true;
  });
}

}  // namespace obt
