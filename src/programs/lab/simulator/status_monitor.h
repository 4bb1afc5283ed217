// Reads each node's statuses, problems and events, as its users do.
#pragma once

#include "programs/lab/simulator/simulated_node.h"

namespace obt {

class StatusMonitor {
 public:
  StatusMonitor(SimulationContext& context, const SimulatedNodes& nodes) : context_(context), nodes_(nodes) {}

  // Extends Observation::pending_statuses and ::problems. Adds a violation for a repeated event or a rejected
  // cursor.
  void poll_nodes();
  // Whether a node lists a problem that must end with its cause, and has had too little time to clear it.
  bool has_unsettled_problem() const;
  std::optional<std::string> find_missing_event() const;
  // A missing file that a gateway has abandoned, and that its orbital node still reports as failed.
  std::optional<std::string> find_unreported_abandonment() const;

 private:
  struct EventConsumer {
    std::uint64_t cursor = 0;
    Duration cursor_time{};  // When the consumer got `cursor`.
    std::set<TransferId> ids;
  };

  void sample_statuses(const SimulatedNode& node);
  void sample_problems(const SimulatedNode& node);
  void read_events(const SimulatedNode& node);

  SimulationContext& context_;
  const SimulatedNodes& nodes_;
  Duration poll_time_ = -1s;  // Of the previous poll.
  std::map<std::pair<NodeId, TransferId>, std::size_t>
      status_indexes_;  // Into Observation::pending_statuses.
  std::map<std::pair<NodeId, std::string>, std::size_t> problem_indexes_;
  std::map<NodeId, EventConsumer> consumers_;
};

}  // namespace obt
