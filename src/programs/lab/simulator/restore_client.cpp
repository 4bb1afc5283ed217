#include "programs/lab/simulator/restore_client.h"

#include <spdlog/spdlog.h>

#include "archive/object_store/record_log.h"
#include "programs/lab/scenario_cluster.h"

namespace obt {
namespace {

constexpr Duration kPollInterval = 200ms;

}  // namespace

bool may_lack_published_file(const SimulationContext& context, std::size_t row_index) {
  const FaultIndex faults = context.index_faults();
  const Duration now = context.get_time();
  const std::string& node_name = context.scenario.get_node(context.scenario.transfers[row_index].node).name;
  const auto has_lost_record = [&](const ObservedFile& file) {
    return parse_transfer_name(file.name) == row_index &&
           faults.find_record_loss(format_log_key(Direction::kPush, node_name), {file.time, file.time}, now);
  };
  // A push that a promoted mirror lacks is pending again, and can be abandoned.
  const bool is_abandoned_after_promotion =
      faults.find_fault(kObjectStore, {FaultType::kPromotion}) &&
      context.observation.transfers[row_index].abandon_request_time &&
      std::ranges::count(context.observation.files, format_transfer_name(row_index), &ObservedFile::name) ==
          0;
  return is_abandoned_after_promotion || faults.find_file_loss(kObjectStore, row_index, now) ||
         std::ranges::any_of(context.observation.files, has_lost_record);
}

RestoreClient::RestoreClient(SimulationContext& context, const SimulatedNodes& nodes, SimulatedClient& client,
                             const PublicationMonitor& publications)
    : context_(context), nodes_(nodes), client_(client), publications_(publications) {
  for (std::size_t index = 0; index < context_.settings.restores.size(); ++index)
    context_.scheduler.schedule_at(context_.settings.restores[index].time,
                                   [this, index] { request_restore(index); });
}

void RestoreClient::request_restore(std::size_t index) {
  const PushRestore& restore = context_.settings.restores[index];
  const std::vector<ObservedFile>& files = context_.observation.files;
  const auto file = std::ranges::find(files, format_transfer_name(restore.row_index), &ObservedFile::name);
  // A file appears before its commit record exists.
  const auto lists_file = [&](const auto& entry) {
    const SimulatedNode& node = entry.second;
    const std::optional<TransferStatus>& reply = context_.observation.transfers[restore.row_index].reply;
    return reply && node.is_running() && node.find_archive() &&
           node.get_engine().get_catalog().has_final_status(reply->id);
  };
  if (file == files.end() || std::ranges::none_of(nodes_, lists_file))
    return context_.scheduler.schedule_after(kPollInterval, [this, index] { request_restore(index); });
  const Submission submission{
      .stream = std::string(kRestoreStream),
      .name = fmt::format("objects/{}/{}/{}/{}", context_.scenario.get_node(file->node).name, file->stream,
                          file->sequence, file->name),
      .idempotency_key = fmt::format("restore-{}", index + 1)};
  ++pending_count_;
  request_periods_[index].start = context_.get_time();
  client_.send_request(restore.ordered_by == kNoNode ? restore.node : restore.ordered_by,
                       [=, this](SimulatedNode& node, const SimulatedClient::Completion& completion) {
                         submit_restore(node, index, submission, completion);
                       });
}

void RestoreClient::submit_restore(SimulatedNode& node, std::size_t index, const Submission& submission,
                                   const SimulatedClient::Completion& completion) {
  spdlog::info("client restores {}", submission.name);
  node.get_engine().submit_pull(
      context_.settings.restores[index].node, submission,
      [=, this](const TransferStatus& reply) {
        spdlog::info("reply to the restore of {}: id={} state={}", reply.name, to_string(reply.id),
                     to_string(reply.state));
        completion();
        replies_[index] = reply;
        request_periods_.at(index).end = context_.get_time();
        --pending_count_;
      },
      [=, this, &node](const Error&) {
        node.get_loop().schedule_callback(node.get_loop().get_time() + 500ms, [=, this, &node] {
          submit_restore(node, index, submission, completion);
        });
      });
}

// Whether both the store and the gateway that accepted the ground request have lost it, and no node lists it.
bool RestoreClient::is_ticket_forgotten(std::size_t index) const {
  const PushRestore& restore = context_.settings.restores[index];
  const FaultIndex faults = context_.index_faults();
  const Period period = request_periods_.at(index);
  const auto destroys_gateway = [&](const ObservedFault& fault) {
    return fault.node == restore.ordered_by && fault.destroys_machine();
  };
  const auto lists_request = [&](const SimulatedNode& node) {
    return node.is_running() && node.get_engine().get_catalog().read_status(replies_.at(index).id);
  };
  return faults.find_request_loss(
             format_log_key(Direction::kPull, context_.scenario.get_node(restore.node).name), period,
             context_.get_time()) &&
         (faults.find_disk_loss(restore.ordered_by, period, context_.get_time()) ||
          faults.find_fault(destroys_gateway)) &&
         std::ranges::none_of(nodes_, lists_request, &SimulatedNodes::value_type::second);
}

// Whether its node refused it as `out_of_order`, after it had accepted it on a replaced disk and restarted.
bool RestoreClient::is_position_unproven(std::size_t index) const {
  const PushRestore& restore = context_.settings.restores[index];
  const FaultIndex faults = context_.index_faults();
  const Period period = request_periods_.at(index);
  const auto status = nodes_.at(restore.node).get_engine().get_catalog().read_status(replies_.at(index).id);
  return restore.ordered_by == kNoNode && status && status->state == TransferState::kRefused &&
         status->reason.code == ReasonCode::kOutOfOrder &&
         faults.find_fault(restore.node, {FaultType::kDiskLoss}, {{}, period.end}) &&
         may_precede_first_contact(context_.scenario, context_.observation, restore.node, period.start) &&
         faults.find_fault(restore.node, {FaultType::kCrash}, {period.start});
}

// Whether the store has lost its ticket, and a node lists it as refused for that.
bool RestoreClient::is_refused_without_ticket(const TransferId& id) const {
  const auto has_lost_ticket = [&](const ObservedFault& fault) {
    return fault.type != FaultType::kPromotion && fault.lost_ticket_ids.contains(id);
  };
  const auto lists_refusal = [&](const SimulatedNode& node) {
    const auto status = node.is_running() ? node.get_engine().get_catalog().read_status(id) : std::nullopt;
    return status && status->state == TransferState::kRefused &&
           status->reason.code == ReasonCode::kOutOfOrder;
  };
  return std::ranges::any_of(context_.observation.faults, has_lost_ticket) &&
         std::ranges::any_of(nodes_, lists_refusal, &SimulatedNodes::value_type::second);
}

void RestoreClient::check_outcomes() const {
  const FaultIndex faults = context_.index_faults();
  for (const auto& [index, reply] : replies_) {
    const PushRestore& restore = context_.settings.restores[index];
    const SimulatedNode& node = nodes_.at(restore.node);
    if (publications_.was_restored(restore.node, restore.row_index) || !node.is_running()) continue;
    const auto lists_size_refusal = [&, id = reply.id](const SimulatedNode& other) {
      const auto status =
          other.is_running() ? other.get_engine().get_catalog().read_status(id) : std::nullopt;
      return status && status->reason.code == ReasonCode::kStorageExhausted &&
             node.get_config().storage_bytes;
    };
    const bool has_lost_disk = faults.find_fault(restore.node, {FaultType::kDiskLoss}, {restore.time});
    const bool is_too_large =
        has_lost_disk ? std::ranges::any_of(nodes_, lists_size_refusal, &SimulatedNodes::value_type::second)
                      : lists_size_refusal(node);
    const bool is_request_lost = restore.ordered_by == kNoNode ? has_lost_disk : is_ticket_forgotten(index);
    if (is_too_large || is_request_lost || is_position_unproven(index) ||
        is_refused_without_ticket(reply.id) || may_lack_published_file(context_, restore.row_index))
      continue;
    context_.add_violation(
        Promise::kNoSilentDrop, restore.row_index,
        fmt::format("its restore {} never appeared on {}", to_string(reply.id), node.get_config().name));
  }
}

}  // namespace obt
