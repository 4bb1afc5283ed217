// A station takes custody from orbit only for the orbital nodes in its scope, which the store records. After
// a disk loss, a survey therefore waits only for the stations whose scopes have that node.
// docs/disk-loss.md has the rules, models/custody_scope.pml checks them, and journal/custody-scopes.md says
// why.
#pragma once

#include "custody/ledger/custody_agent.h"
#include "custody/messaging/disk_monitor.h"

namespace obt {

// A set of orbital nodes, as ranges of ids.
using CustodyScope = IntervalSet;

inline Range get_id_range(NodeId node) { return {node, std::uint64_t{node} + 1}; }
inline constexpr Range kAllNodeIds{0, std::uint64_t{1} << 32};

// The scopes that need no record: those of the plan file. With crosslinks, any node can use any pass.
std::map<NodeId, CustodyScope> compute_planned_scopes(std::span<const Contact> contacts, bool has_crosslinks);

// From a ground node to a gateway, which stores it as the record after base_version.
struct ScopeStatement {
  static constexpr MessageType kType = MessageType::kScopeStatement;
  std::uint64_t nonce = 0;  // 0: it is not to be stored, and only says which surveys should ask the sender.
  std::uint64_t base_version = 0;
  CustodyScope scope;
  // The number of losses that the sender had heard of. After another loss the record no longer counts.
  std::uint64_t generation = 0;
  // It changes when the sender loses its disk or acts as a witness. Either counts as a loss.
  std::uint64_t continuity_tag = 0;
  bool has_witnessed = false;

  OBT_FIELDS(nonce, base_version, scope, generation, continuity_tag, has_witnessed)
};

struct ScopeReply {
  static constexpr MessageType kType = MessageType::kScopeReply;
  std::uint64_t nonce = 0;
  bool is_stored = false;
  std::uint64_t version = 0;  // Of the sender's latest record.
  std::uint64_t generation = 0;
  CustodyScope unplanned_nodes;  // They have no contact in the plan, so any station may meet them.

  OBT_FIELDS(nonce, is_stored, version, generation, unplanned_nodes)
};

// While the store cannot be written, a ground node that a survey waits for can stand in for the record. Its
// reply is the same message, with the nodes for which it does so.
struct WitnessMessage {
  static constexpr MessageType kType = MessageType::kWitnessMessage;
  std::uint64_t nonce = 0;
  CustodyScope scope;
  bool is_reply = false;

  OBT_FIELDS(nonce, scope, is_reply)
};

// Keeps this ground node's record current.
class CustodyScopeKeeper {
 public:
  // A gateway passes its statements to submit_statement, and handle_reply() gets the result.
  CustodyScopeKeeper(CustodyAgent& agent, const DiskMonitor& disk_monitor, const ContactPlan& file_plan,
                     std::function<void(const ScopeStatement&)> submit_statement = nullptr);

  // Whether it keeps the manifest until the node is in its scope. A ground node that sends a copy keeps the
  // manifest too, and is awaited, so the scope of a second holder may follow later.
  bool defer_manifest(NodeId peer, const Manifest& manifest);
  bool awaits_record(NodeId peer) const { return context_.is_orbital(peer) && !is_in_scope(peer); }
  // False if the store may lack a loss of this node. A survey then waits for every station.
  bool check_continuity();

  void handle_contact_change(NodeId peer, ContactState state);
  void handle_generation(NodeId gateway, std::uint64_t generation);
  void handle_plan_change(const ContactPlan& local_plan);
  void handle_reply(const ScopeReply& reply);

 private:
  struct State {
    CustodyScope stored_scope;  // Every record that the store has or may get has these nodes.
    std::uint64_t version = 0;
    std::uint64_t witness_count = 0;
    std::optional<std::uint64_t> stored_tag;

    OBT_FIELDS(stored_scope, version, witness_count, stored_tag)
  };

  bool is_in_scope(NodeId orbital_node) const;
  std::uint64_t compute_continuity_tag() const;
  void extend_scope(const CustodyScope& nodes);
  void schedule_statement();
  void send_statement();
  void send_notices();
  NodeId select_gateway();
  CustodyScope list_waiting_nodes() const;
  void schedule_witness_request();
  void request_witness();
  void handle_witness_message(const MessageOrigin& origin, const WitnessMessage& message);
  void resume_custody(const CustodyScope& nodes);
  void save_state();

  CustodyAgent& agent_;
  const NodeContext& context_ = agent_.context;
  const DiskMonitor& disk_monitor_;
  const std::function<void(const ScopeStatement&)> submit_statement_;
  const CustodyScope file_scope_;
  State state_;
  CustodyScope desired_scope_;
  CustodyScope witnessed_scope_;
  std::uint64_t generation_ = 0;
  std::map<NodeId, std::uint64_t> reported_generations_;  // By gateway.
  std::optional<ScopeStatement> pending_statement_;
  bool is_record_current_ = false;
  std::size_t attempt_count_ = 0;
  WitnessMessage witness_request_;
  std::size_t unanswered_request_count_ = 0;
  std::map<NodeId, std::map<TransferId, Manifest>> deferred_manifests_;
  Timer statement_timer_{context_.loop, [this] { send_statement(); }};
  Timer notice_timer_{context_.loop, [this] { send_notices(); }};
  Timer witness_timer_{context_.loop, [this] { request_witness(); }};
};

}  // namespace obt
