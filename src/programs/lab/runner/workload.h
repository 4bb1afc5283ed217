// Plays a scenario's users and operators through the nodes' APIs: transfers, `abandon` and `load_plan`.
#pragma once

#include <set>

#include "api/client.h"
#include "programs/lab/analysis/observation.h"
#include "programs/lab/runner/run_clock.h"

namespace obt {

class Workload {
 public:
  Workload(const Scenario& scenario, const ClusterConfig& cluster, RunClock& clock);

  std::vector<std::function<void()>> create_tasks();  // Each needs a thread, and ends when the clock stops.
  std::vector<ObservedTransfer> get_transfers() const;
  std::set<std::size_t> get_withdrawn_rows() const;  // Known to be refused or abandoned.

 private:
  using RowQueue =
      std::set<std::pair<Duration, std::size_t>>;  // The time and index of each stream's next row.

  NodeId get_submitter(std::size_t row_index) const;
  ApiClient create_client(NodeId node);
  std::optional<std::size_t> take_next_row(RowQueue& queue);
  void submit_rows(NodeId submitter, RowQueue& queue);
  std::vector<std::size_t> select_batch(std::size_t row_index) const;
  Json submit_batch(ApiClient& client, const std::vector<std::size_t>& row_indexes) const;
  Json submit_row(ApiClient& client, std::size_t row_index) const;
  void abandon_row(const ScenarioEvent& event);
  std::optional<std::string> wait_for_transfer_id(std::size_t row_index);
  void load_plan(const ScenarioEvent& event);
  // Retries while the node is unavailable. Returns nullopt if the run ends or the node rejects the request.
  std::optional<Json> retry_request(const std::function<Json()>& send_request,
                                    ErrorCode retryable_code = ErrorCode::kUnavailable);

  const Scenario& scenario_;
  const ClusterConfig& cluster_;
  RunClock& clock_;
  std::map<std::size_t, std::size_t> successors_;  // The next row of the same stream.
  mutable std::mutex mutex_;
  std::map<NodeId, RowQueue> queues_;
  std::vector<ObservedTransfer> transfers_;
  std::set<std::size_t> withdrawn_rows_;
};

}  // namespace obt
