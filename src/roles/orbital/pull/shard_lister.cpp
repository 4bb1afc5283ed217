#include "roles/orbital/pull/shard_lister.h"

namespace obt {
namespace {

constexpr Duration kListRequestTimeout = 1s;
constexpr Duration kListPathCheckInterval = 100ms;

}  // namespace

ShardLister::ShardLister(NodeContext& context, PeerTable& peers, MessageRouter& router)
    : context_(context), peers_(peers), router_(router) {
  router_.add_handler<ShardListPage>(std::bind_front(&ShardLister::handle_page, this));
}

std::shared_ptr<const ShardListing> ShardLister::begin_listing(const std::string& prefix) {
  auto listing = std::make_shared<ShardListing>(ShardListing{prefix});
  fetches_[context_.random.draw_value<std::uint64_t>()].listing = listing;
  send_requests();
  return listing;
}

void ShardLister::send_requests() {
  const NodeId gateway = peers_.select_gateway(context_.self);
  for (auto next = fetches_.begin(); next != fetches_.end();) {
    auto& [nonce, fetch] = *next;
    const std::shared_ptr<ShardListing> listing = fetch.listing.lock();
    next = listing ? std::next(next) : fetches_.erase(next);
    if (!listing) continue;
    request_timer_.arm_after(kListPathCheckInterval);
    if (gateway == kNoNode || !router_.has_path(gateway)) {
      listing->wait_reason = {
          peers_.get_open_peers().empty() ? ReasonCode::kWaitingForContact : ReasonCode::kArchiveUnreachable,
          "waiting for a contact with a station that reaches the archive, to list the shards"};
      continue;
    }
    listing->wait_reason =
        fetch.store_error.empty()
            ? Reason{ReasonCode::kWaitingForReply, "waiting for the archive's list of shards"}
            : Reason{ReasonCode::kStoreUnavailable,
                     "the archive cannot list the shards: " + fetch.store_error};
    if (context_.get_time() < fetch.next_request_time) continue;
    fetch.next_request_time = context_.get_time() + kListRequestTimeout;
    router_.send_message(gateway,
                         ShardListRequest{nonce, listing->prefix, listing->shards.size(), fetch.list_digest});
  }
}

void ShardLister::handle_page(const MessageOrigin& origin, const ShardListPage& page) {
  if (!context_.is_gateway(origin.node) || !fetches_.contains(page.nonce)) return;
  Fetch& fetch = fetches_.at(page.nonce);
  const std::shared_ptr<ShardListing> listing = fetch.listing.lock();
  fetch.store_error = page.error;
  if (!listing || !page.error.empty()) return;
  const bool is_same_list = page.list_digest == fetch.list_digest;
  if (page.offset != (is_same_list ? listing->shards.size() : 0)) return;
  for (const ShardSummary& shard : page.shards) validate_object_name(listing->prefix + shard.name);
  listing->shards.resize(page.offset);
  listing->shards.insert(listing->shards.end(), page.shards.begin(), page.shards.end());
  fetch.list_digest = page.list_digest;
  fetch.next_request_time = context_.get_time();
  listing->is_complete = listing->shards.size() >= page.shard_count;
  if (listing->is_complete) fetches_.erase(page.nonce);
  send_requests();
}

}  // namespace obt
