// The users and the operator of a simulated fleet. They call engines as the HTTP API does.
#pragma once

#include "programs/lab/simulator/simulated_node.h"

namespace obt {

class SimulatedClient {
 public:
  SimulatedClient(SimulationContext& context, SimulatedNodes& nodes) : context_(context), nodes_(nodes) {}

  void prepare_sources(Archive& archive);  // Hashes every row's content, and puts the shards of pulls.
  void schedule_submissions();
  void schedule_operator_actions();
  void abandon_transfer(NodeId node, std::size_t row_index);
  void abandon_transfer(NodeId node, const TransferStatus& status);
  void abandon_predecessors(NodeId node, const TransferStatus& status);
  void decommission_node(NodeId gateway, NodeId node);
  void load_plan(NodeId node, const std::vector<ScenarioContact>& plan);
  using AbandonmentKey = std::pair<TransferId, bool>;     // The flag: it abandons the predecessors.
  bool is_acknowledged(const AbandonmentKey& key) const;  // And no fault can have undone it since.
  bool has_all_replies() const { return reply_count_ == context_.scenario.transfers.size(); }

  using Completion = std::function<void()>;
  using Request = std::function<void(SimulatedNode&, const Completion&)>;

  // Runs `request` on the node's loop, and again after each restart until it calls its completion.
  void send_request(NodeId node, const Request& request,
                    const std::shared_ptr<bool>& is_complete = std::make_shared<bool>(),
                    std::uint64_t attempted_start_count = 0);

 private:
  using TransferCommandCall = std::function<void(Engine&, const Completion&, const ErrorCallback& retry)>;

  void change_priority(const PriorityChange& change);
  void schedule_submission(std::size_t row_index);
  void record_acknowledgment(const AbandonmentKey& key);
  void record_abandon_request(std::size_t row_index);
  Engine::StatusCallback create_acknowledgment_recorder(NodeId node, std::optional<std::int32_t> priority,
                                                        const Completion& completion);
  // Repeats `call` while its outcome is unknown. An Error that it throws is a rejection.
  void send_command(NodeId node, const TransferId& id, const std::string& description,
                    const TransferCommandCall& call);
  void submit_pull(SimulatedNode& node, std::size_t row_index, const Engine::StatusCallback& callback);
  void submit_data_set(SimulatedNode& node, std::size_t row_index, const Engine::StatusCallback& callback);
  void submit_push(SimulatedNode& node, std::size_t row_index, const Engine::StatusCallback& callback);
  void write_push(SimulatedNode& node, std::size_t row_index, const std::shared_ptr<PushWriter>& writer,
                  const Engine::StatusCallback& callback);
  void record_reply(SimulatedNode& node, std::size_t row_index, const TransferStatus& status);

  SimulationContext& context_;
  SimulatedNodes& nodes_;
  std::map<std::size_t, std::size_t> successor_indexes_;  // The next row of the same stream.
  std::map<AbandonmentKey, Duration> acknowledgment_times_;
  std::size_t reply_count_ = 0;
};

}  // namespace obt
