// Accepts the pulls that users submit in orbit. It asks the archive whether the shard of a repeated pull has
// been replaced, and then requests it again. The reply waits for that only in a contact.
#pragma once

#include <deque>

#include "custody/messaging/message_router.h"
#include "custody/messaging/outbox.h"
#include "roles/orbital/pull/deferred_checks.h"
#include "roles/orbital/pull/inbox.h"

namespace obt {

class PullIntake {
 public:
  PullIntake(NodeContext& context, PeerTable& peers, MessageRouter& router, Catalog& catalog, Inbox& inbox);

  void submit_pull(Submission submission, StatusCallback callback, ErrorCallback error_callback);

 private:
  struct Request {
    Submission submission;
    StatusCallback callback;
    ErrorCallback error_callback;
    NodeId awaited_gateway = kNoNode;
    bool is_checked = false;
  };

  // Advances the submission's key to that of its last pull, and returns that pull.
  std::optional<TransferStatus> find_last_pull(Submission& submission) const;
  std::optional<TransferStatus> find_repeated_shard_pull(Submission& submission) const;
  void send_check(NodeId gateway, const std::vector<std::uint64_t>& nonces);
  void handle_check(const MessageOrigin& origin, const ShardCheck& check);
  void finish_check(std::uint64_t nonce);
  void accept_request(Request request);
  void request_if_replaced(Submission submission);

  NodeContext& context_;
  const PeerTable& peers_;
  MessageRouter& router_;
  const Catalog& catalog_;
  Inbox& inbox_;
  std::uint64_t last_nonce_ = 0;
  std::map<std::uint64_t, Request> requests_;
  std::map<std::string, std::deque<std::uint64_t>> stream_nonces_;  // The first of each awaits its check.
  Outbox<std::uint64_t> checks_;
  DeferredChecks deferred_checks_;
};

}  // namespace obt
