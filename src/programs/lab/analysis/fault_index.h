// The faults of a run, and the questions that the checks ask about them. A null result means that no fault
// explains the behaviour in question.
#pragma once

#include "programs/lab/analysis/observation.h"

namespace obt {

struct Period {  // Both ends are included.
  Duration start{};
  Duration end = kUnlimitedDuration;
};

inline constexpr NodeId kAnyNode = std::numeric_limits<NodeId>::max();  // Also matches kObjectStore.

// Whether orbital node `node` has a replaced disk that had completed no new pull by `time`.
bool may_precede_first_contact(const Scenario& scenario, const Observation& observation, NodeId node,
                               Duration time);
// Whether `fault` of the store can have removed a record that was written during write_period.
bool covers_record(const ObservedFault& fault, Period write_period);
std::string format_fault(const Scenario& scenario, const ObservedFault& fault);

class FaultIndex {
 public:
  FaultIndex(const Scenario& scenario,
             std::vector<ObservedFault> faults);  // Adds the scenario's clock errors.

  const std::vector<ObservedFault>& get_faults() const { return faults_; }  // Sorted by start.
  template <std::predicate<const ObservedFault&> Predicate>
  const ObservedFault* find_fault(const Predicate& is_match) const {
    const auto fault = std::ranges::find_if(faults_, is_match);
    return fault == faults_.end() ? nullptr : &*fault;
  }
  // The first fault of `node` with one of `types` that overlaps `period`.
  const ObservedFault* find_fault(NodeId node, const std::vector<FaultType>& types, Period period = {}) const;
  const ObservedFault* find_outage(NodeId node, Period period) const;
  const ObservedFault* find_corruption(NodeId node, const TransferId& id, Duration time) const;
  const ObservedFault* find_file_loss(NodeId node, std::size_t row_index, Duration time) const;
  // The first disk loss by `time` that removed what `node`, or kObjectStore, wrote during write_period.
  const ObservedFault* find_disk_loss(NodeId node, Period write_period, Duration time) const;
  // The same for a record of the store's log with log_key, which can also expire or be damaged.
  const ObservedFault* find_record_loss(const std::string& log_key, Period write_period, Duration time) const;
  // The same for the record of a ground request or a command. A mirror has it from the reply on.
  const ObservedFault* find_request_loss(const std::string& log_key, Period request_period,
                                         Duration time) const;

  // Whether every ground node must know at period.end what happened by period.start, because the period ends
  // with a long time without faults. Unless orbital_node is kNoNode, that node must know it too.
  bool has_converged(Period period, NodeId orbital_node) const;

 private:
  const Scenario& scenario_;
  std::vector<ObservedFault> faults_;
};

}  // namespace obt
