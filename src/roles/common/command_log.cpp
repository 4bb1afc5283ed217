#include "roles/common/command_log.h"

#include <ranges>

#include "base/core/retried_job.h"
#include "custody/store/node_records.h"

namespace obt {
namespace {

constexpr Duration kPollInterval = 2s;  // A partitioned gateway gets no notice of a new record.
constexpr std::size_t kMaximumCommandsPerRecord = 256;
constexpr std::string_view kStateRecord = "command_log";
constexpr Duration kStoreDelay = 1s;

// The effect of the records before `position`, so that a restart need not read them.
struct StoredCommands {
  LogPosition position;
  std::vector<LoggedCommand> commands;

  OBT_FIELDS(position, commands)
};

}  // namespace

CommandLog::CommandLog(EventLoop& loop, RandomSource& random, ProblemRegistry& problems,
                       CustodyStore& local_store, ObjectStore& store, CommandListener& listener)
    : loop_(loop),
      random_(random),
      problems_(problems),
      local_store_(local_store),
      listener_(listener),
      follower_(loop, store, kCommandLogKey, *this) {
  const auto stored = read_node_record<StoredCommands>(local_store_, kStateRecord);
  follower_.set_position(stored.position);
  for (const LoggedCommand& command : stored.commands) apply_command(command);
  poll_timer_.arm_after(kPollInterval);
}

void CommandLog::store_state() {
  StoredCommands stored{follower_.get_position()};
  for (const auto& [key, command] : transfer_commands_) stored.commands.push_back(command);
  for (const auto& [name, command] : service_commands_) stored.commands.push_back(command);
  put_node_record(local_store_, kStateRecord, stored);
}

void CommandLog::poll_log() {
  follower_.schedule_read();
  poll_timer_.arm_after(kPollInterval);
}

void CommandLog::submit_command(LoggedCommand command, EventLoop::Completion completion) {
  command.nonce = random_.draw_value<std::uint64_t>();
  queue_.push_back({std::move(command), std::move(completion), loop_.get_time()});
  expiry_timer_.arm_after(kStoreTimeout);
  follower_.schedule_proposal();
}

const LoggedCommand* CommandLog::find_command(const TransferId& id, CommandType type) const {
  const auto command = transfer_commands_.find({id, type});
  return command == transfer_commands_.end() ? nullptr : &command->second;
}

std::optional<PriorityRegister> CommandLog::find_priority(const TransferId& id) const {
  const LoggedCommand* command = find_command(id, CommandType::kSetPriority);
  return command == nullptr ? std::nullopt : std::optional(command->get_register());
}

std::vector<TransferId> CommandLog::list_transfer_ids() const {
  std::vector<TransferId> ids;
  for (const auto& [key, command] : transfer_commands_) {
    if (ids.empty() || ids.back() != key.first) ids.push_back(key.first);
  }
  return ids;
}

void CommandLog::erase_commands(const TransferId& id) {
  transfer_commands_.erase(transfer_commands_.lower_bound({id, CommandType::kUnknown}),
                           transfer_commands_.upper_bound({id, CommandType::kMaximum}));
}

const LoggedCommand* CommandLog::find_service_command(const std::string& node_name, NodeId node) const {
  const LoggedCommand* newest = nullptr;
  for (const auto& [key, command] : service_commands_) {
    const bool is_match = command.node == kNoNode ? command.node_name == node_name : command.node == node;
    if (is_match && (newest == nullptr || newest->service.version < command.service.version))
      newest = &command;
  }
  return newest;
}

ServiceRecord CommandLog::get_service(const std::string& node_name, NodeId node) const {
  const LoggedCommand* command = find_service_command(node_name, node);
  ServiceRecord service = command == nullptr ? ServiceRecord() : command->service;
  for (auto other = service_commands_.lower_bound({node_name, 0});
       other != service_commands_.end() && other->first.first == node_name; ++other)
    service.version = std::max(service.version, other->second.service.version);
  return service;
}

std::optional<CommandRecord> CommandLog::propose_record() {
  if (queue_.empty()) return std::nullopt;
  CommandRecord record;
  std::map<std::string, std::uint64_t> versions;
  for (const QueuedCommand& queued : queue_ | std::views::take(kMaximumCommandsPerRecord)) {
    LoggedCommand& command = record.commands.emplace_back(queued.command);
    // A command that is appended again after a restore has no completion, and keeps its version.
    if (command.type == CommandType::kSetPriority && queued.completion) {
      command.priority_version =
          std::max({command.priority_version, compute_priority_version(follower_.get_position()),
                    compute_next_version(find_priority(command.id).value_or(PriorityRegister()))});
    }
    if (command.type != CommandType::kSetService) continue;
    std::uint64_t& version =
        versions.try_emplace(command.node_name, get_service(command.node_name, command.node).version)
            .first->second;
    if (command.service.version == 0) command.service.version = version + 1;
    version = std::max(version, command.service.version);
  }
  return record;
}

void CommandLog::apply_records(const LogSegment<CommandRecord>& segment) {
  progress_time_ = loop_.get_time();
  last_error_.reset();
  problems_.clear_problem(kStoreRequestFailed, kCommandLogKey);
  // apply_command() dequeues the commands that the restored store still has. The others are appended again.
  if (segment.is_restarted) {
    for (const auto& [key, command] : transfer_commands_) queue_.push_front({command});
    for (const auto& [name, command] : service_commands_) queue_.push_front({command});
  }
  for (const CommandRecord& record : segment.records) {
    for (const LoggedCommand& command : record.commands) apply_command(command);
  }
  if (!segment.records.empty()) store_timer_.arm_after(kStoreDelay);
  if (!segment.is_at_end) return;
  if (!changed_ids_.empty()) listener_.handle_transfer_commands(std::exchange(changed_ids_, {}));
  if (std::exchange(has_service_changed_, false)) listener_.handle_service_command();
  if (segment.is_appended) listener_.handle_command_append();
  for (const EventLoop::Completion& completion : std::exchange(due_completions_, {}))
    completion(std::nullopt);
}

void CommandLog::apply_command(LoggedCommand command) {
  std::erase_if(queue_, [&](const QueuedCommand& queued) {
    if (queued.command.nonce != command.nonce) return false;
    if (queued.completion) due_completions_.push_back(queued.completion);
    return true;
  });
  if (command.type == CommandType::kSetService) {
    const LoggedCommand* previous = find_service_command(command.node_name, command.node);
    if (previous != nullptr && command.service.version <= previous->service.version) return;
    service_commands_[{command.node_name, command.node}] = command;
    has_service_changed_ = true;
  } else if (command.type == CommandType::kSetPriority || command.type == CommandType::kRecordPriority) {
    const bool is_command = command.type == CommandType::kSetPriority;
    if (is_command && command.priority_version == 0) command.priority_version = command.nonce;
    const std::optional<PriorityRegister> previous = find_priority(command.id);
    // Of two commands in one record, which share a version, the second counts.
    const PriorityRegister next = command.get_register();
    if (previous && !next.is_newer_than(*previous) && previous->is_newer_than(next)) return;
    if (!is_command && command.manifest_revision == 0) return;
    transfer_commands_[{command.id, CommandType::kSetPriority}] = command;
    changed_ids_.push_back(command.id);
  } else if (command.type != CommandType::kUnknown) {
    transfer_commands_[{command.id, command.type}] = command;
    changed_ids_.push_back(command.id);
  }
}

void CommandLog::handle_store_error(const Error& error, const std::optional<CommandRecord>&) {
  last_error_ = error;
  if (loop_.get_time() - progress_time_ < kStoreTimeout) return;
  problems_.report_problem(kStoreRequestFailed,
                           {.subject = kCommandLogKey,
                            .message = fmt::format("cannot read or record commands: {}", error.what()),
                            .remedy = RetryOptions().remedy});
}

void CommandLog::expire_commands() {
  std::vector<EventLoop::Completion> completions;
  std::erase_if(queue_, [&](const QueuedCommand& queued) {
    if (!queued.completion) return false;
    const MonotonicTime expiry = std::max(queued.submission_time, progress_time_) + kStoreTimeout;
    const bool is_expired = expiry <= loop_.get_time();
    is_expired ? completions.push_back(queued.completion) : expiry_timer_.arm_at(expiry);
    return is_expired;
  });
  for (const EventLoop::Completion& completion : completions) {
    completion(
        Error(ErrorCode::kUnavailable,
              "the archive's store has not confirmed the command within {} s ({}), so it may or may not take "
              "effect; repeat it",
              to_seconds(kStoreTimeout), last_error_ ? last_error_->what() : "no reply"));
  }
}

}  // namespace obt
