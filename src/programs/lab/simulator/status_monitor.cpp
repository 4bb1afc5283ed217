#include "programs/lab/simulator/status_monitor.h"

namespace obt {
namespace {

constexpr std::size_t kEventPageSize = 1000;

}  // namespace

void StatusMonitor::poll_nodes() {
  for (const auto& [id, node] : nodes_) {
    if (!node.is_responsive()) continue;
    sample_problems(node);
    if (node.get_config().role == Role::kStation) continue;
    sample_statuses(node);
    read_events(node);
  }
  poll_time_ = context_.get_time();
}

bool StatusMonitor::has_unsettled_problem() const {
  const FaultIndex faults = context_.index_faults();
  return std::ranges::any_of(context_.observation.problems, [&](const ObservedProblem& problem) {
    return problem.end == poll_time_ && !is_persistent_problem(problem.kind) &&
           !faults.has_converged({problem.start, problem.end}, problem.orbital_node);
  });
}

std::optional<std::string> StatusMonitor::find_unreported_abandonment() const {
  for (const NodeId id : context_.cluster.list_nodes(Role::kOrbital)) {
    const SimulatedNode& node = nodes_.at(id);
    if (!node.is_running()) continue;
    for (const TransferStatus& file : node.get_engine().get_catalog().list_missing_files(SIZE_MAX)) {
      for (const NodeId gateway : context_.cluster.list_nodes(Role::kArchive)) {
        if (!nodes_.at(gateway).is_running()) continue;
        const auto status = nodes_.at(gateway).get_engine().get_catalog().read_status(file.id);
        if (status && get_reported_state(*status) == TransferState::kAbandoned)
          return fmt::format("{} still reports the abandoned {} as failed", node.get_config().name,
                             file.name);
      }
    }
  }
  return std::nullopt;
}

std::optional<std::string> StatusMonitor::find_missing_event() const {
  std::optional<std::string> description;
  for (const auto& entry : consumers_) {
    const SimulatedNode& node = nodes_.at(entry.first);
    if (!node.is_running()) continue;
    node.get_engine().get_catalog().visit_statuses([&](const TransferStatus& status) {
      if (is_final(status.state) && !is_supply_stream(status.stream) && !entry.second.ids.contains(status.id))
        description = fmt::format("{} has no event for the {} {}", node.get_config().name,
                                  to_string(status.state), status.name);
    });
  }
  return description;
}

void StatusMonitor::sample_statuses(const SimulatedNode& node) {
  const Duration now = context_.get_time();
  std::vector<ObservedStatus>& periods = context_.observation.pending_statuses;
  const auto get_key = [](const TransferStatus& status) {
    return std::tie(status.state, status.reason.code, status.priority, status.blocking_predecessor);
  };
  node.get_engine().get_catalog().visit_pending_statuses([&](const TransferStatus& status) {
    const auto [entry, is_new] = status_indexes_.try_emplace({node.get_config().id, status.id});
    if (is_new || periods[entry->second].end != poll_time_ ||
        get_key(periods[entry->second].status) != get_key(status)) {
      entry->second = periods.size();
      periods.push_back({now, now, node.get_config().id, status});
    }
    periods[entry->second].end = now;
  });
}

void StatusMonitor::sample_problems(const SimulatedNode& node) {
  const Duration now = context_.get_time();
  std::vector<ObservedProblem>& periods = context_.observation.problems;
  const NodeSnapshot snapshot = node.get_engine().get_snapshot();
  for (const ProblemGroup& group : snapshot.nodes.front().problems) {
    const auto [entry, is_new] = problem_indexes_.try_emplace({node.get_config().id, group.kind});
    if (is_new || periods[entry->second].end != poll_time_) {
      entry->second = periods.size();
      periods.push_back({now, now, node.get_config().id, group.kind});
    }
    periods[entry->second].end = now;
    periods[entry->second].message = group.examples.at(0).message;
    for (const NodeId id : context_.cluster.list_nodes(Role::kOrbital)) {
      if (id == node.get_config().id || id == group.examples[0].node)
        periods[entry->second].orbital_node = id;
    }
  }
}

void StatusMonitor::read_events(const SimulatedNode& node) {
  const NodeConfig& config = node.get_config();
  EventConsumer& consumer = consumers_[config.id];
  try {
    for (const CatalogEvent& event :
         node.get_engine().get_catalog().wait_for_events(consumer.cursor, kEventPageSize, 0s)) {
      consumer.cursor = event.cursor;
      consumer.cursor_time = context_.get_time();
      if (const std::optional<std::size_t> row_index = context_.find_row_index(event.status.id);
          row_index && config.role == Role::kOrbital && event.status.state == TransferState::kRefused &&
          event.status.reason.code == ReasonCode::kDeadlineInfeasible)
        context_.observation.transfers[*row_index].has_refusal_event = true;
      if (!consumer.ids.insert(event.status.id).second)
        context_.add_violation(Promise::kNoSilentDrop, context_.find_row_index(event.status.id),
                               config.name + " repeats its event");
    }
  } catch (const Error& error) {
    const FaultIndex faults = context_.index_faults();
    if (!faults.find_disk_loss(config.id, {consumer.cursor_time, consumer.cursor_time}, context_.get_time()))
      context_.add_violation(Promise::kNoSilentDrop, std::nullopt,
                             fmt::format("{} rejects its own event cursor: {}", config.name, error.what()));
    consumer = {};
  }
}

}  // namespace obt
