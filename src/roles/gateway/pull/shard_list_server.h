// Sends orbital nodes the shards below a prefix. Any gateway can continue a listing that another has begun.
#pragma once

#include "archive/object_store/object_store.h"
#include "custody/messaging/message_router.h"
#include "roles/common/pull/shard_list_messages.h"

namespace obt {

class ShardListServer {
 public:
  ShardListServer(NodeContext& context, MessageRouter& router, ObjectStore& store);

 private:
  struct Listing {
    std::vector<ShardSummary> shards;
    Sha256Digest digest{};
  };
  using RequestMap = std::map<std::pair<NodeId, std::uint64_t>, ShardListRequest>;  // By node and nonce.
  struct PrefixState {
    Listing listing;
    MonotonicTime use_time;
    RequestMap served_requests;   // The running read of the store answers them.
    RequestMap waiting_requests;  // They arrived after it began, so it may lack a shard that preceded them.
  };

  void handle_request(const MessageOrigin& origin, const ShardListRequest& request);
  void read_listing(const std::string& prefix);
  void send_page(NodeId orbital_node, const ShardListRequest& request, const Listing& listing);
  void expire_listings();

  NodeContext& context_;
  MessageRouter& router_;
  ObjectStore& store_;
  std::map<std::string, PrefixState> prefixes_;
  Timer expiry_timer_{context_.loop, [this] { expire_listings(); }};
};

}  // namespace obt
