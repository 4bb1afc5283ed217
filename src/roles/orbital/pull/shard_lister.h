// Fetches the list of the archive's shards below a prefix, over as many contacts as that takes.
#pragma once

#include "archive/status/reason.h"
#include "custody/messaging/message_router.h"
#include "roles/common/pull/shard_list_messages.h"

namespace obt {

// Only the loop's thread may use it until it is complete.
struct ShardListing {
  std::string prefix;
  std::vector<ShardSummary> shards;  // In the order of `obt shards`.
  bool is_complete = false;
  Reason wait_reason;  // kWaitingForReply while it makes progress.
};

class ShardLister {
 public:
  ShardLister(NodeContext& context, PeerTable& peers, MessageRouter& router);

  // The requests end when the caller releases the result.
  std::shared_ptr<const ShardListing> begin_listing(const std::string& prefix);
  bool is_listing() const { return !fetches_.empty(); }

 private:
  struct Fetch {
    std::weak_ptr<ShardListing> listing;
    Sha256Digest list_digest{};
    MonotonicTime next_request_time;
    std::string store_error;
  };

  void send_requests();
  void handle_page(const MessageOrigin& origin, const ShardListPage& page);

  NodeContext& context_;
  PeerTable& peers_;
  MessageRouter& router_;
  std::map<std::uint64_t, Fetch> fetches_;  // By nonce.
  Timer request_timer_{context_.loop, [this] { send_requests(); }};
};

}  // namespace obt
