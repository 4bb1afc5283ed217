#include "programs/lab/simulator/simulated_client.h"

#include <spdlog/spdlog.h>

#include "programs/lab/scenario_cluster.h"
#include "programs/lab/simulator/durability_audit.h"
#include "programs/lab/simulator/simulated_content.h"
#include "roles/gateway/fleet/fleet_reader.h"
#include "roles/gateway/pull/data_set.h"

namespace obt {
namespace {

constexpr Duration kRetryInterval = 200ms;

void find_status(SimulatedNode& node, const TransferId& id,
                 const std::function<void(const std::optional<TransferStatus>&)>& callback) {
  const std::optional<TransferStatus> status = node.get_engine().get_catalog().find_status(id);
  if (status || node.find_archive() == nullptr) return callback(status);
  node.get_engine().get_fleet_reader().find_transfers(
      {.ids = {id}}, [=](const RpcResult<TransferSearch>& result) {
        const auto& transfers = result.reply.transfers;
        callback(transfers.contains(id) ? std::optional(transfers.at(id).status) : std::nullopt);
      });
}

}  // namespace

void SimulatedClient::prepare_sources(Archive& archive) {
  for (std::size_t index = 0; index < context_.scenario.transfers.size(); ++index) {
    const RowContent content = open_row_content(context_.settings, index);
    const bool is_put_later = std::ranges::any_of(context_.settings.shard_puts, [&](const ShardPut& put) {
      return put.row_index == index && !put.is_replacement;
    });
    if (context_.scenario.transfers[index].direction == Direction::kPull && !is_put_later)
      archive.put_shard({.object = format_transfer_name(index),
                         .is_directory = content.is_directory,
                         .source = content.source});
    context_.observation.transfers[index].source_sha256 = hash_source(content.source);
  }
}

void SimulatedClient::schedule_submissions() {
  std::map<std::tuple<NodeId, Direction, std::string_view>, std::size_t> last_indexes;
  for (std::size_t index = 0; index < context_.scenario.transfers.size(); ++index) {
    const ScenarioTransfer& transfer = context_.scenario.transfers[index];
    const auto [entry, is_first] =
        last_indexes.try_emplace({transfer.node, transfer.direction, transfer.stream}, index);
    if (is_first || context_.settings.overlaps_submissions) {
      schedule_submission(index);
    } else {
      successor_indexes_[std::exchange(entry->second, index)] = index;
    }
  }
}

void SimulatedClient::schedule_operator_actions() {
  for (const PriorityChange& change : context_.settings.priority_changes) {
    context_.scheduler.schedule_at(change.time, [this, &change] { change_priority(change); });
  }
  for (const Decommission& action : context_.settings.decommissions)
    context_.scheduler.schedule_at(action.time,
                                   [this, &action] { decommission_node(action.gateway, action.node); });
  for (const StreamRelease& action : context_.settings.stream_releases) {
    context_.scheduler.schedule_at(action.time, [this, &action] {
      const std::optional<TransferStatus>& reply = context_.observation.transfers[action.row_index].reply;
      if (reply) abandon_predecessors(action.node, *reply);
    });
  }
  for (int step = 0; const Duration time : context_.settings.key_rotation_times) {
    context_.scheduler.schedule_at(time, [this, step = ++step] {
      spdlog::info("operator distributes step {} of a key rotation", step);
      for (auto& [id, node] : nodes_) {
        node.set_key_rotation_step(step);
        context_.record_fault(FaultType::kKeyChange, id, 0s);
      }
    });
  }
  const std::optional<StationDrain>& drain = context_.settings.station_drain;
  if (!drain) return;
  context_.observation.faults.push_back({FaultType::kDrain, drain->station, drain->start, drain->end});
  context_.progress_time = drain->end;
  const Request update_draining = [this, &drain](SimulatedNode& station, const Completion& completion) {
    spdlog::info("client sets draining={}", context_.get_time() < drain->end);
    station.get_engine().set_draining(context_.get_time() < drain->end);
    if (context_.get_time() < drain->end) completion();  // The end is repeated after every restart.
  };
  for (const Duration time : {drain->start, drain->end}) {
    context_.scheduler.schedule_at(time, [=, this] { send_request(drain->station, update_draining); });
  }
}

void SimulatedClient::change_priority(const PriorityChange& change) {
  const std::optional<TransferStatus>& reply = context_.observation.transfers[change.row_index].reply;
  if (!reply) return;
  send_command(
      change.node, reply->id, fmt::format("sets the priority of {} to {}", reply->name, change.priority),
      [this, &change, id = reply->id](Engine& engine, const Completion& completion,
                                      const ErrorCallback& retry) {
        engine.set_priority(id, change.priority,
                            create_acknowledgment_recorder(change.node, change.priority, completion), retry);
      });
}

void SimulatedClient::abandon_transfer(NodeId node, std::size_t row_index) {
  const std::optional<TransferStatus>& reply = context_.observation.transfers[row_index].reply;
  if (!reply)
    return context_.scheduler.schedule_after(kRetryInterval,
                                             [=, this] { abandon_transfer(node, row_index); });
  if (reply->state != TransferState::kRefused) abandon_transfer(node, *reply);
}

void SimulatedClient::abandon_transfer(NodeId node, const TransferStatus& status) {
  send_command(node, status.id, "abandons " + status.name,
               [=, this](Engine& engine, const Completion& completion, const ErrorCallback& retry) {
                 engine.abandon_transfer(
                     status.id, create_acknowledgment_recorder(node, std::nullopt, completion), retry);
                 // A gateway may know a transfer by its id alone.
                 if (const auto row_index = status.name.empty() ? context_.find_row_index(status.id)
                                                                : parse_transfer_name(status.name))
                   record_abandon_request(*row_index);
               });
}

void SimulatedClient::abandon_predecessors(NodeId node, const TransferStatus& status) {
  send_command(node, status.id, "abandons the predecessors of " + status.name,
               [=, this](Engine& engine, const Completion& completion, const ErrorCallback& retry) {
                 engine.abandon_predecessors(
                     status.id,
                     [=, this](const TransferStatus&) {
                       record_acknowledgment({status.id, true});
                       completion();
                     },
                     retry);
                 const std::size_t row_index = parse_transfer_name(status.name).value();
                 const Duration reply_time = context_.observation.transfers[row_index].reply_time;
                 for (std::size_t index = 0; index < context_.scenario.transfers.size(); ++index) {
                   const ScenarioTransfer& row = context_.scenario.transfers[index];
                   // The row itself may have an earlier attempt, whose reply was lost. A later ground request
                   // may reach the archive first.
                   const bool may_precede = index <= row_index || row.ordered_by != kNoNode ||
                                            context_.observation.transfers[index].overlap_time.value_or(
                                                kUnlimitedDuration) <= reply_time;
                   if (may_precede && row.node == status.orbital_node && row.direction == status.direction &&
                       row.stream == status.stream)
                     record_abandon_request(index);
                 }
               });
}

void SimulatedClient::record_acknowledgment(const AbandonmentKey& key) {
  acknowledgment_times_[key] = context_.get_time();
}

bool SimulatedClient::is_acknowledged(const AbandonmentKey& key) const {
  const auto time = acknowledgment_times_.find(key);
  const auto may_lose_command = [&](const ObservedFault& fault) {
    const bool is_recorder =
        fault.node == kObjectStore || context_.scenario.get_node(fault.node).role == Role::kOrbital;
    return is_recorder && fault.start >= time->second &&
           (fault.type == FaultType::kDiskLoss || fault.type == FaultType::kRecordLoss);
  };
  return time != acknowledgment_times_.end() &&
         std::ranges::none_of(context_.observation.faults, may_lose_command);
}

void SimulatedClient::record_abandon_request(std::size_t row_index) {
  std::optional<Duration>& request_time = context_.observation.transfers.at(row_index).abandon_request_time;
  request_time = request_time.value_or(context_.get_time());
}

Engine::StatusCallback SimulatedClient::create_acknowledgment_recorder(NodeId node,
                                                                       std::optional<std::int32_t> priority,
                                                                       const Completion& completion) {
  return [=, this, request_time = context_.get_time()](const TransferStatus& reply) {
    spdlog::info("the command for {} is acknowledged: state={}", reply.name, to_string(reply.state));
    if (!priority) record_acknowledgment({reply.id, false});
    context_.observation.commands.push_back({request_time, context_.get_time(), node, priority, reply});
    completion();
  };
}

// Like the API, it first looks the transfer up.
void SimulatedClient::send_command(NodeId node, const TransferId& id, const std::string& description,
                                   const TransferCommandCall& call) {
  send_request(node, [=, this](SimulatedNode& target, const Completion& completion) {
    spdlog::info("client {}", description);
    const ErrorCallback handle_error = [=, this](const Error& error) {
      const bool is_repeated = error.get_code() == ErrorCode::kUnavailable;
      spdlog::info("{}: {}", is_repeated ? "client will repeat its request" : "that was rejected",
                   error.what());
      completion();
      if (is_repeated)
        context_.scheduler.schedule_after(kRetryInterval,
                                          [=, this] { send_command(node, id, description, call); });
    };
    find_status(target, id, [=, &target](const std::optional<TransferStatus>& status) {
      try {
        if (!status) throw Error(ErrorCode::kNotFound, "the transfer is not known");
        call(target.get_engine(), completion, handle_error);
      } catch (const Error& error) {
        handle_error(error);
      }
    });
  });
}

void SimulatedClient::decommission_node(NodeId gateway, NodeId node) {
  context_.record_fault(FaultType::kDecommission, node, 0s);
  send_request(gateway, [=, this](SimulatedNode& target, const Completion& completion) {
    spdlog::info("client decommissions {}", context_.scenario.get_node(node).name);
    target.get_engine().decommission_node(node, [=, this](const std::optional<Error>& error) {
      completion();
      if (error) context_.scheduler.schedule_after(1s, [=, this] { decommission_node(gateway, node); });
    });
  });
}

void SimulatedClient::load_plan(NodeId node, const std::vector<ScenarioContact>& plan) {
  send_request(node, [&plan](SimulatedNode& target, const Completion& completion) {
    target.get_engine().load_plan(
        std::make_shared<ContactPlan>(0, create_plan_contacts(plan, kSimulationEpoch)),
        [completion](std::optional<std::uint64_t>) { completion(); });
  });
}

void SimulatedClient::send_request(NodeId node, const Request& request,
                                   const std::shared_ptr<bool>& is_complete,
                                   std::uint64_t attempted_start_count) {
  if (*is_complete) return;
  SimulatedNode& target = nodes_.at(node);
  if (target.is_running() && target.get_start_count() != attempted_start_count) {
    attempted_start_count = target.get_start_count();
    target.get_loop().run_callback([=, &target] { request(target, [is_complete] { *is_complete = true; }); });
  }
  context_.scheduler.schedule_after(
      kRetryInterval, [=, this] { send_request(node, request, is_complete, attempted_start_count); });
}

void SimulatedClient::schedule_submission(std::size_t row_index) {
  const ScenarioTransfer& transfer = context_.scenario.transfers[row_index];
  const Request request = [this, row_index, &transfer](SimulatedNode& node, const Completion& completion) {
    const auto handle_reply = [this, &node, row_index, completion](const TransferStatus& status) {
      completion();
      record_reply(node, row_index, status);
    };
    spdlog::info("client submits row {}", row_index + 1);
    if (transfer.direction == Direction::kPush) return submit_push(node, row_index, handle_reply);
    if (context_.settings.uses_data_sets && transfer.ordered_by != kNoNode)
      return submit_data_set(node, row_index, handle_reply);
    submit_pull(node, row_index, handle_reply);
  };
  const NodeId submitter = transfer.ordered_by == kNoNode ? transfer.node : transfer.ordered_by;
  context_.scheduler.schedule_at(transfer.time, [=, this] {
    if (context_.settings.overlaps_submissions)
      context_.observation.transfers[row_index].overlap_time = context_.get_time();
    send_request(submitter, request);
  });
}

void SimulatedClient::submit_pull(SimulatedNode& node, std::size_t row_index,
                                  const Engine::StatusCallback& callback) {
  node.get_engine().submit_pull(context_.scenario.transfers[row_index].node,
                                create_submission(context_.scenario, row_index, kSimulationEpoch), callback,
                                [=, this, &node](const Error&) {
                                  node.get_loop().schedule_callback(
                                      node.get_loop().get_time() + kRetryInterval,
                                      [=, this, &node] { submit_pull(node, row_index, callback); });
                                });
}

void SimulatedClient::submit_data_set(SimulatedNode& node, std::size_t row_index,
                                      const Engine::StatusCallback& callback) {
  const auto request = std::make_shared<DataSetRequest>(
      DataSetRequest{create_submission(context_.scenario, row_index, kSimulationEpoch)});
  const auto shard = std::make_shared<ListedShard>(ListedShard{std::exchange(request->submission.name, "")});
  const auto retry = [=, this, &node](const auto&...) {
    node.get_loop().schedule_callback(node.get_loop().get_time() + kRetryInterval,
                                      [=, this, &node] { submit_data_set(node, row_index, callback); });
  };
  const auto put_list = [=, &archive = *node.find_archive()] {
    const std::optional<Content> content = archive.find_shard(shard->name);
    if (!content) return;
    shard->content = *content;
    request->data_set = {.list_digest = ShardListStore(*archive.get_object_store()).put_list({{*shard}}),
                         .mean_payload_bytes = content->payload_bytes,
                         .indices = Range{0, 1},
                         .idempotency_key = request->submission.idempotency_key};
  };
  const auto handle_reply = [=, &node](const TransferStatus&) {
    if (request->repeated_ids.empty()) return callback(describe_waiting_pull(request->data_set, 0, *shard));
    find_status(node, request->repeated_ids.at(0),
                [=](const std::optional<TransferStatus>& pull) { pull ? callback(*pull) : retry(); });
  };
  node.get_loop().submit_work(WorkLane::kRequest, put_list,
                              [=, this, &node](const std::optional<Error>& error) {
                                if (error) return retry();
                                if (request->data_set.indices.empty())
                                  return submit_pull(node, row_index, callback);
                                node.get_engine().submit_data_set(context_.scenario.transfers[row_index].node,
                                                                  request, handle_reply, retry);
                              });
}

void SimulatedClient::submit_push(SimulatedNode& node, std::size_t row_index,
                                  const Engine::StatusCallback& callback) {
  Submission submission = create_submission(context_.scenario, row_index, kSimulationEpoch);
  const RowContent content = open_row_content(context_.settings, row_index);
  submission.is_directory = content.is_directory;
  submission.size_bytes = content.size_bytes;
  node.get_engine().begin_push(submission, [=, this, &node](const Engine::PushStart& start) {
    if (const auto* status = std::get_if<TransferStatus>(&start)) return callback(*status);
    write_push(node, row_index, std::get<std::shared_ptr<PushWriter>>(start), callback);
  });
}

void SimulatedClient::write_push(SimulatedNode& node, std::size_t row_index,
                                 const std::shared_ptr<PushWriter>& writer,
                                 const Engine::StatusCallback& callback) {
  const auto write_content = [=, this] {
    writer->write_file(open_row_content(context_.settings, row_index).source);
  };
  node.get_loop().submit_work(
      WorkLane::kWrite, write_content, [=, this, &node](const std::optional<Error>& error) {
        if (!error) {
          context_.row_indexes[writer->get_payload()->get_descriptor().id] = row_index;
          return node.get_engine().commit_push(writer, callback);
        }
        spdlog::info("writing row {} failed: {}", row_index + 1, error->what());
        node.get_engine().cancel_push(writer);
        node.get_loop().schedule_callback(node.get_loop().get_time() + 1s,
                                          [=, this, &node] { submit_push(node, row_index, callback); });
      });
}

void SimulatedClient::record_reply(SimulatedNode& node, std::size_t row_index, const TransferStatus& status) {
  spdlog::info("reply to row {}: id={} state={} reason=\"{}\"", row_index + 1, to_string(status.id),
               to_string(status.state), status.reason.text);
  ObservedTransfer& transfer = context_.observation.transfers[row_index];
  if (transfer.reply)
    return context_.add_violation(Promise::kNoSilentDrop, row_index, "one submission got two replies");
  transfer.reply = status;
  transfer.reply_time = context_.get_time();
  context_.row_indexes[status.id] = row_index;
  ++reply_count_;
  // After a restart, the reply may be to a repeated submission whose ranges have already been evicted.
  if (status.direction == Direction::kPush && !is_final(status.state) && status.custody_bytes == 0 &&
      node.get_start_count() == 1) {
    audit_durable_ranges(context_, node, status.id, Range{0, status.content->payload_bytes});
  }
  if (const auto successor = successor_indexes_.find(row_index); successor != successor_indexes_.end())
    schedule_submission(successor->second);
}

}  // namespace obt
