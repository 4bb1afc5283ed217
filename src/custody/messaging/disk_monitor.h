// Notices that this node runs on an empty or an older disk. Its witnesses, the stations and gateways that it
// talks to, remember the disk's identity and position, and this node remembers theirs.
#pragma once

#include "base/core/problem.h"
#include "custody/messaging/disk_history.h"
#include "custody/messaging/message_router.h"

namespace obt {

struct DiskReport {
  static constexpr MessageType kType = MessageType::kDiskReport;
  DiskState state;
  // The witness keeps the state of another boot until the node names that boot here, so a lost reply loses
  // nothing.
  std::optional<BootId> checked_boot_id;
  bool requests_reply = false;

  OBT_FIELDS(state, checked_boot_id, requests_reply)
};

struct DiskReportReply {
  static constexpr MessageType kType = MessageType::kDiskReportReply;
  DiskState remembered_state;
  bool is_superseded = false;  // The witness knew the reported disk before the remembered one.

  OBT_FIELDS(remembered_state, is_superseded)
};

class DiskMonitor {
 public:
  DiskMonitor(NodeContext& context, PeerTable& peers, MessageRouter& router,
              std::uint64_t directory_fingerprint, OldDiskHandler handle_old_disk);

  // Whether a witness has remembered another disk of this node.
  bool was_disk_replaced() const {
    return std::ranges::any_of(history_.losses,
                               [this](const auto& loss) { return loss.state.disk_id != history_.disk_id; });
  }
  // It changes with the disk, and when a witness shows that the disk lacks a state.
  std::uint64_t compute_history_tag() const;
  bool is_boot_checked()
      const;                 // Whether a witness has compared this process's disk with the last that it knew.
  void record_revocation();  // Witnesses then recognize an earlier copy of this disk.

 private:
  struct PeerRecord {
    NodeId node = kNoNode;
    DiskState state;
    std::vector<BootId> earlier_disk_ids;

    OBT_FIELDS(node, state, earlier_disk_ids)
  };
  struct Witness {
    std::optional<BootId> checked_boot_id;
    bool knows_boot = false;
    std::uint64_t reported_position = 0;
  };

  DiskState get_state() const;
  std::set<NodeId> list_witnesses() const;
  void send_reports();
  void update_witnesses(std::size_t limit);
  void send_report(NodeId witness_id);
  void handle_report(const MessageOrigin& origin, const DiskReport& report);
  void handle_reply(const MessageOrigin& origin, const DiskReportReply& reply);
  void expire_losses();
  void save_history();
  void update_problems();

  NodeContext& context_;
  const PeerTable& peers_;
  MessageRouter& router_;
  OldDiskHandler handle_old_disk_;
  DiskHistory history_;
  // A node that starts before the first planned contact is expected to have an empty disk.
  const bool has_missed_plan_start_ = context_.plan->get_contacts().empty() ||
                                      context_.plan->get_contacts().front().start < context_.get_wall_time();
  bool is_boot_durable_ = false;
  std::map<NodeId, Witness> witnesses_;
  std::map<NodeId, PeerRecord> peer_records_;
  Timer report_timer_{context_.loop, [this] { send_reports(); }};
  Timer expiry_timer_{context_.loop, [this] { expire_losses(); }};
};

}  // namespace obt
