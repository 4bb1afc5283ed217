// Decides whether a gateway may use its store, and whether it can. See journal/archive-identity.md.
#pragma once

#include "archive/messages.h"
#include "core/problem.h"
#include "messaging/message_router.h"
#include "object_store/guarded_store.h"

namespace obt {

// Why a gateway cannot publish.
struct ArchiveObstacle {
  ProblemKind kind;
  std::string message;
  std::string remedy;
};

class ArchiveMonitor {
 public:
  // Blocks for a first probe. has_history: this disk knows of visible files, so the archive is not new.
  ArchiveMonitor(NodeContext& context, PeerTable& peers, MessageRouter& router, GuardedStore& store,
                 bool has_history);

  const std::optional<ArchiveObstacle>& get_obstacle() const { return obstacle_; }
  bool is_store_open() const { return is_open_; }
  bool has_remembered_archive() const { return !memory_.ids.empty(); }
  bool is_archive_new() const;  // Nobody remembered it when this process started.
  bool is_rollback_reported() const { return is_rollback_reported_; }  // Even if it was accepted since.
  std::uint64_t get_generation() const { return probe_result_.identity.generation; }
  bool has_confirmation(NodeId witness) const;  // It has replied, and remembers no other archive.
  void request_reply(NodeId witness);
  // Starts a new generation, because the store lacks records that it had.
  void report_rollback(const std::string& evidence);
  // The operator declares that the store is the archive, whatever it lacks.
  void accept_store(EventLoop::Completion completion);

  ObserverList<> obstacle_observers;
  ObserverList<> generation_observers;  // Before the store is used in a generation.

 private:
  StoreProbe create_probe();
  void start_probe();
  void handle_probe_result(const StoreProbe& probe, StoreProbeResult result);
  void handle_probe_timeout();
  void handle_reply(const MessageOrigin& origin, const ArchiveReply& reply);
  void request_missing_replies();
  std::optional<ArchiveObstacle> find_identity_obstacle() const;
  std::optional<NodeId> find_awaited_witness() const;
  void update_state();
  void report_mismatches();
  void update_memory();
  void set_obstacle(std::optional<ArchiveObstacle> obstacle);
  const ArchiveIds& get_store_ids() const { return probe_result_.identity.ids; }

  NodeContext& context_;
  PeerTable& peers_;
  MessageRouter& router_;
  GuardedStore& store_;
  const bool has_history_;
  const MonotonicTime start_time_ = context_.loop.get_time();
  ArchiveMemory memory_;
  const bool had_memory_at_start_ = !memory_.ids.empty();
  std::map<NodeId, ArchiveMemory> replies_;  // Their ids are from before this process announced any.
  StoreProbeResult probe_result_;
  ArchivePositions verified_positions_;
  std::optional<std::string> probe_error_;
  std::optional<std::string> rollback_evidence_;
  std::optional<ArchiveObstacle> obstacle_;
  std::vector<EventLoop::Completion> acceptances_;
  std::uint64_t open_generation_ = 0;
  // The store's counters when the last probe, or its timeout, started.
  std::uint64_t activity_count_ = 0;
  std::uint64_t success_count_ = 0;
  bool is_open_ = false;
  bool is_rollback_reported_ = false;
  bool is_probing_ = false;
  Timer probe_timer_{context_.loop, [this] { start_probe(); }};
  Timer timeout_timer_{context_.loop, [this] { handle_probe_timeout(); }};
};

}  // namespace obt
