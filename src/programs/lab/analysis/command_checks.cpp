// The check that an acknowledged command takes effect.
#include "programs/lab/analysis/promise_checker.h"

namespace obt {
namespace {

// Returns the time at which the row's file contradicts the abandonment.
std::optional<Duration> find_ignored_abandonment(const RunIndex& run, const ObservedCommand& command,
                                                 std::size_t row_index) {
  const TransferStatus& reply = command.reply;
  // The archive decides the outcome of a push, and the orbital node that of a pull.
  const bool needs_contact = run.is_orbital(command.node) == (reply.direction == Direction::kPush);
  for (const ObservedFile* file : run.rows[row_index].files) {
    const bool is_too_late = reply.state == TransferState::kAbandoned
                                 ? file->time > command.reply_time
                                 : run.faults.has_converged({command.reply_time, file->time},
                                                            needs_contact ? reply.orbital_node : kNoNode);
    if (is_too_late) return file->time;
  }
  return std::nullopt;
}

// Returns the time at which a node shows a priority that no acknowledged command has set.
std::optional<Duration> find_ignored_priority(const RunIndex& run, const ObservedCommand& command) {
  const TransferStatus& reply = command.reply;
  for (const ObservedStatus& observed : run.observation.pending_statuses) {
    const auto has_set_priority = [&](const ObservedCommand& other) {
      return other.reply.id == reply.id && other.priority == observed.status.priority;
    };
    if (observed.status.id == reply.id && observed.node == reply.orbital_node &&
        std::ranges::none_of(run.observation.commands, has_set_priority) &&
        run.faults.has_converged({command.reply_time, observed.end},
                                 command.node == observed.node ? kNoNode : observed.node))
      return observed.end;
  }
  return std::nullopt;
}

}  // namespace

void check_commands(const RunIndex& run, Findings& findings) {
  for (const ObservedCommand& command : run.observation.commands) {
    const std::optional<std::size_t> row_index = run.find_row_index(command.reply.id);
    const TransferState state = command.reply.state;
    if (!row_index || (is_final(state) && (command.priority || state != TransferState::kAbandoned))) continue;
    if (command.priority && run.observation.transfers[*row_index].abandon_request_time)
      continue;  // It sends nothing.
    const std::optional<Duration> time = command.priority
                                             ? find_ignored_priority(run, command)
                                             : find_ignored_abandonment(run, command, *row_index);
    if (!time) continue;
    const auto is_exempt = std::bind_front(&Findings::add_exemption, &findings, Promise::kNoSilentDrop,
                                           Limit::kForgottenFact, *row_index);
    const Period write_period{
        run.observation.transfers[*row_index].abandon_request_time.value_or(command.request_time),
        command.reply_time};
    // After the second kind of loss, the row has a second transfer, which the command did not name.
    if (is_exempt(run.is_orbital(command.node) ? run.faults.find_disk_loss(command.node, write_period, *time)
                                               : run.find_command_loss(*row_index, write_period, *time)) ||
        is_exempt(run.find_submission_loss(*row_index, run.observation.transfers[*row_index].reply_time)))
      continue;
    findings.violations.push_back(
        {Promise::kNoSilentDrop, *time, row_index,
         fmt::format("{} acknowledged its {} at {:.3f} s, which had no effect",
                     run.scenario.get_node(command.node).name,
                     command.priority ? "new priority" : "abandonment", to_seconds(command.reply_time))});
  }
}

}  // namespace obt
