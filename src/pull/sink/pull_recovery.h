// A node cannot tell a restart from a wipe or a rollback. So a stream that gains a pull after a restart
// publishes nothing until a gateway confirms that the node has lost no earlier pull of it.
#pragma once

#include "transfer/messages.h"
#include "transfer/node_role.h"

namespace obt {

class PullRecovery {
 public:
  explicit PullRecovery(CustodyAgent& agent);

  // Records a ground order. Returns whether a later order of its gateway came first, because another gateway
  // knew that an earlier process had adopted this one. It is then a lost pull.
  bool detect_late_order(const Manifest& order);
  // Call these right after the entry is registered, so that they share its commit.
  void add_new_pull(const CustodyEntry& entry);
  void add_lost_pull(const CustodyEntry& entry);

  bool is_recovering(const std::string& stream) const;
  // Whether this process accepted the pull as a new one, so that it is newer than every lost pull.
  bool is_new(const CustodyEntry& entry) const;
  // Whether the pull was accepted after the stream's last complete audit, so that lost pulls may precede it.
  bool is_unaudited(const CustodyEntry& entry) const;
  bool may_have_published_unaudited(const std::string& stream) const {
    return audits_.contains(stream) && audits_.at(stream).has_allowed_publication;
  }

  ObserverList<const std::string&> recovery_observers;  // The stream may publish again.

 private:
  struct Stream {
    std::optional<TransferId> first_new_id;
    std::uint64_t first_new_index = UINT64_MAX;
    std::uint64_t nonce = 0;
  };

  struct LastOrder {
    TransferId id;
    bool is_late = false;

    OBT_FIELDS(id, is_late)
  };

  struct IncompleteAudit {
    std::uint64_t first_submission_index = 0;
    bool awaits_reply = false;
    bool has_allowed_publication = false;

    OBT_FIELDS(first_submission_index, awaits_reply, has_allowed_publication)
  };

  void start_audit(const CustodyEntry& entry);
  void send_requests();
  void handle_reply(const MessageOrigin& origin, const PullAuditReply& reply);
  void handle_change(const CustodyEntry& entry);
  void finish_audit(const std::string& stream, bool is_complete);

  CustodyAgent& agent_;
  std::map<std::string, Stream> streams_;
  std::map<std::string, IncompleteAudit> audits_;                   // Stored.
  std::map<NodeId, std::map<std::string, LastOrder>> last_orders_;  // Stored. By gateway and stream.
  std::map<std::string, TransferId> lost_pull_ids_;  // Stored. By stream: one that its open audit has found.
  Timer request_timer_{agent_.context.loop, [this] { send_requests(); }};
};

}  // namespace obt
