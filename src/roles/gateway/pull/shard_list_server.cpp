#include "roles/gateway/pull/shard_list_server.h"

#include "archive/shards/shard_names.h"
#include "custody/messaging/planned_rate.h"
#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

constexpr Duration kListingLifetime = 10s;
constexpr Duration kListPageUplinkTime = 100ms;
constexpr std::uint64_t kMinimumListPageBytes = kKibibyte;
constexpr std::uint64_t kMaximumListPageBytes = 64 * kKibibyte;
constexpr std::size_t kMaximumListedPrefixCount = 64;  // A further request is dropped, and repeated.

}  // namespace

ShardListServer::ShardListServer(NodeContext& context, MessageRouter& router, ObjectStore& store)
    : context_(context), router_(router), store_(store) {
  router_.add_handler<ShardListRequest>(std::bind_front(&ShardListServer::handle_request, this));
}

void ShardListServer::handle_request(const MessageOrigin& origin, const ShardListRequest& request) {
  if (!context_.is_orbital(origin.node)) return;
  if (prefixes_.size() >= kMaximumListedPrefixCount && !prefixes_.contains(request.prefix)) return;
  PrefixState& state = prefixes_[request.prefix];
  state.use_time = context_.get_time();
  expiry_timer_.arm_after(kListingLifetime);
  if (request.offset > 0 && request.list_digest == state.listing.digest)
    return send_page(origin.node, request, state.listing);
  const std::pair key(origin.node, request.nonce);
  if (state.served_requests.contains(key)) return;
  state.waiting_requests[key] = request;
  if (state.served_requests.empty()) read_listing(request.prefix);
}

void ShardListServer::read_listing(const std::string& prefix) {
  PrefixState& state = prefixes_.at(prefix);
  state.served_requests = std::exchange(state.waiting_requests, {});
  if (state.served_requests.empty()) return;
  const auto listing = std::make_shared<Listing>();
  context_.loop.submit_work(
      WorkLane::kRequest,
      [&store = store_, prefix, listing] {
        for (const ShardEntry& shard : list_shards(store, prefix)) {
          listing->shards.push_back({shard.object.substr(prefix.size()), shard.content.size_bytes,
                                     shard.content.sha256, shard.content.is_directory});
        }
        listing->digest = compute_sha256(encode_value(listing->shards));
      },
      [this, &state, prefix, listing](const std::optional<Error>& error) {
        if (!error) state.listing = std::move(*listing);
        state.use_time = context_.get_time();
        for (const auto& [key, request] : state.served_requests) {
          error
              ? router_.send_message(key.first, ShardListPage{.nonce = request.nonce, .error = error->what()})
              : send_page(key.first, request, state.listing);
        }
        read_listing(prefix);
      });
}

void ShardListServer::send_page(NodeId orbital_node, const ShardListRequest& request,
                                const Listing& listing) {
  ShardListPage page{request.nonce, listing.digest, listing.shards.size(),
                     request.list_digest == listing.digest ? request.offset : 0};
  const BitRate uplink = estimate_planned_rate(context_, orbital_node, Direction::kPull);
  std::uint64_t free_bytes = std::clamp(compute_capacity_bytes(uplink, kListPageUplinkTime),
                                        kMinimumListPageBytes, kMaximumListPageBytes);
  for (std::uint64_t index = page.offset; index < listing.shards.size() && free_bytes > 0; ++index)
    free_bytes = subtract_saturating(free_bytes,
                                     encode_tagged(page.shards.emplace_back(listing.shards[index])).size());
  router_.send_message(orbital_node, page);
}

void ShardListServer::expire_listings() {
  std::erase_if(prefixes_, [this](const auto& item) {
    return item.second.served_requests.empty() &&
           context_.get_time() - item.second.use_time >= kListingLifetime;
  });
  if (!prefixes_.empty()) expiry_timer_.arm_after(kListingLifetime);
}

}  // namespace obt
