// Keeps the repeated pulls whose shards the node could not check, and checks them in a later contact.
#pragma once

#include "archive/status/catalog.h"
#include "archive/status/submission.h"
#include "base/core/round_robin_set.h"
#include "custody/messaging/message_router.h"
#include "roles/common/pull/messages.h"

namespace obt {

class DeferredChecks {
 public:
  // Gets the repeated submission, with shard_sha256. If it throws Error, the check is repeated.
  using ResultHandler = std::function<void(Submission)>;

  DeferredChecks(NodeContext& context, PeerTable& peers, MessageRouter& router, Catalog& catalog,
                 ResultHandler handle_result);

  void add_check(const TransferId& pull_id, const Submission& submission);  // Durable with the next commit.
  void remove_check(const TransferId& pull_id);
  void handle_reply(const ShardCheck& reply);

 private:
  struct Check {
    Submission submission;
    std::uint64_t nonce = 0;  // A lookup from before the submission has another.
  };

  void send_batch();
  void finish_checks(const ShardCheck& reply);

  NodeContext& context_;
  const PeerTable& peers_;
  MessageRouter& router_;
  Catalog& catalog_;
  ResultHandler handle_result_;
  std::map<TransferId, Check> checks_;
  RoundRobinSet<TransferId> waiting_ids_;
  std::set<TransferId> batch_ids_;  // They are sent until the gateway replies.
  Timer send_timer_{context_.loop, [this] { send_batch(); }};
};

}  // namespace obt
