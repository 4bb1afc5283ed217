// The operators' commands, as write-once records that every gateway reads and appends to.
#pragma once

#include <deque>

#include "archive/object_store/log_follower.h"
#include "base/core/observer_list.h"
#include "base/core/problem.h"
#include "custody/messaging/messages.h"
#include "custody/store/custody_store.h"
#include "roles/common/priority_register.h"

namespace obt {

inline constexpr const char* kCommandLogKey = "logs/commands";
inline constexpr Duration kStoreTimeout =
    5s;  // How long a user's request waits for a store that makes no progress.

enum class CommandType {
  kUnknown,  // From a later version of obt.
  kAbandon,
  kAbandonPredecessors,
  kSetPriority,
  kRecordPriority,  // The priority in a manifest, so that a gateway with an older manifest lists it.
  kSetService,
  kMaximum = kSetService
};

struct LoggedCommand {
  CommandType type = CommandType::kUnknown;
  TransferId id;
  std::int32_t priority = 0;
  // CommandLog raises that of a new kSetPriority to its record's. Release 0.4.0 used `nonce` instead.
  std::uint64_t priority_version = 0;
  std::string node_name;
  ServiceRecord service;    // If it is submitted with version 0, it gets the next version of node_name.
  std::uint64_t nonce = 0;  // Set by CommandLog, which recognizes it after an append whose reply was lost.
  std::string token_name;
  NodeId node = kNoNode;  // Without it, as from release 0.3.0, `service` applies to any id of node_name.
  std::optional<std::uint64_t> last_ticket_number;  // When the predecessors of a pull were abandoned.
  std::uint64_t manifest_revision =
      0;  // Of a kRecordPriority. 0 from release 0.3.0, which logged no `priority`.

  PriorityRegister get_register() const { return {priority, priority_version, manifest_revision}; }

  OBT_FIELDS(type, id, priority, priority_version, node_name, service, nonce, token_name, node,
             kRetiredField<WallTime>, last_ticket_number, manifest_revision)
};

struct CommandRecord {
  std::vector<LoggedCommand> commands;

  OBT_FIELDS(commands)
};

// The calls come at the end of the log, so they never show a command that a later record supersedes.
class CommandListener {
 public:
  virtual ~CommandListener() = default;
  virtual void handle_transfer_commands(const std::vector<TransferId>& /*ids*/) {}
  virtual void handle_service_command() {}
  virtual void handle_command_append() {}   // By this gateway.
  virtual void handle_command_log_end() {}  // The first read of an epoch is complete.
};

class CommandLog final : private LogClient<CommandRecord> {
 public:
  CommandLog(EventLoop& loop, RandomSource& random, ProblemRegistry& problems, CustodyStore& local_store,
             ObjectStore& store, CommandListener& listener);

  // `completion` runs after the listener, or with an error after kStoreTimeout, when the command may or may
  // not be in the log. A command without `completion` is retried without limit.
  void submit_command(LoggedCommand command, EventLoop::Completion completion = nullptr);
  void schedule_read() { follower_.schedule_read(); }
  bool has_reached_end() const { return follower_.has_reached_end(); }

  const LoggedCommand* find_command(const TransferId& id, CommandType type) const;  // Null if there is none.
  std::optional<PriorityRegister> find_priority(const TransferId& id) const;        // The newest in the log.
  std::vector<TransferId> list_transfer_ids() const;                                // Of all commands.
  void erase_commands(const TransferId& id);                                        // The transfer is final.
  // The state of the id, with the highest version of either the id or the name.
  ServiceRecord get_service(const std::string& node_name, NodeId node) const;
  const LoggedCommand* find_service_command(const std::string& node_name, NodeId node) const;

 private:
  struct QueuedCommand {
    LoggedCommand command;
    EventLoop::Completion completion;
    MonotonicTime submission_time;
  };

  std::optional<CommandRecord> propose_record() override;
  void apply_records(const LogSegment<CommandRecord>& segment) override;
  void handle_log_end() override { listener_.handle_command_log_end(); }
  void handle_store_error(const Error& error, const std::optional<CommandRecord>& uncertain_record) override;

  void apply_command(LoggedCommand command);
  void expire_commands();
  void poll_log();
  void store_state();

  EventLoop& loop_;
  RandomSource& random_;
  ProblemRegistry& problems_;
  CustodyStore& local_store_;
  CommandListener& listener_;
  std::map<std::pair<TransferId, CommandType>, LoggedCommand> transfer_commands_;
  std::map<std::pair<std::string, NodeId>, LoggedCommand>
      service_commands_;  // The highest version of each node.
  std::deque<QueuedCommand> queue_;
  // These three await the end of the log.
  std::vector<TransferId> changed_ids_;
  bool has_service_changed_ = false;
  std::vector<EventLoop::Completion> due_completions_;
  MonotonicTime progress_time_ = loop_.get_time();  // Of the last operation that succeeded.
  std::optional<Error> last_error_;
  LogFollower<CommandRecord> follower_;
  Timer expiry_timer_{loop_, [this] { expire_commands(); }};
  Timer store_timer_{loop_, [this] { store_state(); }};
  Timer poll_timer_{loop_, [this] { poll_log(); }};
};

}  // namespace obt
