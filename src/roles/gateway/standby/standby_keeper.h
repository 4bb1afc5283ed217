// Orders the newest checkpoint for each standby that this gateway owns. See journal/standby-orders.md.
//
// A standby's orders are pulls whose idempotency keys have consecutive numbers, so every gateway finds the
// last one, and two gateways add the next one once. One is due whenever the last names another checkpoint
// than the newest.
#pragma once

#include "archive/files/published_files.h"
#include "base/core/retried_job.h"
#include "roles/gateway/standby/standby_rules.h"
#include "roles/node/node_role.h"

namespace obt {

class StandbyKeeper {
 public:
  struct Handlers {
    // False while the gateway cannot use its store, or catches up with the pushes or with the node's pulls.
    // kNoNode asks about no pulls.
    std::function<bool(NodeId)> is_catalog_current;
    // Unlike a user's requests, these two confirm nothing, and so do not wait for the mirror.
    std::function<void(NodeId, const Submission&, StatusCallback, ErrorCallback)> submit_pull;
    std::function<void(const TransferStatus&, StatusCallback, ErrorCallback)> abandon_pull;
  };

  StandbyKeeper(const NodeContext& context, const PeerTable& peers, Catalog& catalog,
                std::shared_ptr<ObjectStore> store, Handlers handlers);

 private:
  // Each epoch and each generation of a rule numbers its orders from 1.
  struct OrderPosition {
    std::uint64_t generation = 0;
    std::uint64_t epoch = 0;
    std::uint64_t number = 0;

    bool operator==(const OrderPosition&) const = default;
  };
  // What this process has seen since it became the standby's owner.
  struct OrderHistory {
    OrderPosition last_position;
    std::optional<TransferId> last_id;  // A refused pull gives up its key.
    std::set<TransferId> own_ids;       // Pending, and ordered here, so no report of theirs was missed.
    std::optional<MonotonicTime> refusal_time;  // Of the last order.
    bool is_submitting = false;
  };
  struct StandbyState {
    OrderPosition last_position;
    std::optional<TransferStatus> last_order;
    std::vector<TransferStatus> pending_orders;  // Without those that are being abandoned.
    std::optional<TransferStatus> due_push;      // The newest checkpoint, if the last order will not do.
    bool may_be_outdated = false;                // Of due_push. See kMayBeOutdatedBit.
  };

  JobAttempt prepare_review();
  // These three block.
  void read_orders(const StandbyStream& standby, const std::string& node_name, const OrderHistory& history,
                   StandbyState& state) const;
  void read_due_push(const StandbyRule& rule, const NodeNames& names, std::span<const std::string> markers,
                     StandbyState& state) const;
  std::optional<TransferStatus> find_newest_push(const std::set<std::string>& log_names, NodeId source,
                                                 const std::string& stream, const NodeNames& names) const;
  void update_standby(const StandbyStream& standby, const StandbyState& state);
  void submit_order(const StandbyStream& standby, const StandbyState& state);

  const NodeContext& context_;
  const PeerTable& peers_;
  Catalog& catalog_;
  const std::shared_ptr<ObjectStore> store_;
  const PublishedFiles files_;
  const Handlers handlers_;
  StandbyRules rules_{*store_};  // The loop's thread reads them only between attempts.
  std::map<StandbyStream, OrderHistory> histories_;
  RetriedJob job_;
};

}  // namespace obt
