#include "programs/lab/simulator/file_deleter.h"

#include <spdlog/spdlog.h>

#include "archive/files/file_retention.h"
#include "archive/object_store/directory/directory_store.h"
#include "archive/object_store/record_log.h"
#include "programs/lab/scenario_cluster.h"
#include "programs/lab/simulator/group_audit.h"
#include "roles/gateway/mirror/mirror_driver.h"

namespace obt {

FileDeleter::FileDeleter(SimulationContext& context, const SimulatedNodes& nodes, SimulatedClient& client,
                         PublicationMonitor& publications)
    : context_(context), nodes_(nodes), client_(client), publications_(publications) {
  for (const FileDeletion& deletion : context_.settings.file_deletions)
    context_.scheduler.schedule_at(deletion.time, [this, &deletion] { send_request(deletion); });
}

void FileDeleter::send_request(const FileDeletion& deletion) {
  client_.send_request(
      deletion.node, [this, &deletion](SimulatedNode& node, const SimulatedClient::Completion& completion) {
        const auto files = std::make_shared<std::vector<DeletedFile>>();
        const auto finish_request = [this, files, completion](const std::optional<Error>& error) {
          if (error) spdlog::info("the mirror lacks the deletion: {}", error->what());
          if (!error) std::ranges::copy(*files, std::back_inserter(deleted_files_));
          completion();
        };
        node.get_loop().submit_work(
            WorkLane::kRequest, [this, &node, &deletion, files] { delete_files(node, deletion, *files); },
            [&node, finish_request](const std::optional<Error>& error) {
              if (error) spdlog::info("the deletion failed: {}", error->what());
              MirrorDriver* mirror = node.get_engine().find_store_mirror();
              mirror ? mirror->confirm_log(kDeletionLogKey, finish_request) : finish_request(std::nullopt);
            });
      });
}

void FileDeleter::delete_files(SimulatedNode& node, const FileDeletion& deletion,
                               std::vector<DeletedFile>& deleted_files) {
  const NodeConfig& config = node.get_config();
  if (node.get_engine().get_snapshot().is_catching_up)
    throw Error(ErrorCode::kUnavailable, "{} is catching up", config.name);
  const PublishedFiles files(node.get_engine().get_catalog(),
                             node.find_archive()
                                 ? std::shared_ptr<ObjectStore>(node.find_archive()->get_object_store())
                                 : create_directory_store({config.data_directory, config.name},
                                                          node.get_file_system(), context_.random));
  const auto delete_batch = [&](const std::vector<TransferStatus>& statuses,
                                const DeletionCondition& condition = {}) {
    const Duration start = context_.get_time();
    const std::optional<std::uint64_t> newest_step = find_newest_stored_step(context_, node.get_store_disk());
    for (const TransferStatus& status : statuses) {
      spdlog::info("client deletes {}", status.path);
      publications_.expect_deletion(status.path);
      context_.record_fault(FaultType::kFileLoss, node.find_archive() ? kObjectStore : config.id, 0s)
          .row_index = parse_transfer_name(status.name).value();
    }
    if (!statuses.empty()) files.delete_files(statuses, DeletionKind::kRemoval, condition);
    for (const TransferStatus& status : statuses) {
      deleted_files.push_back({{start, context_.get_time()}, config.id, status});
      if (const GroupMember* member = find_group_member(status);
          deletion.kept_count && member && newest_step <= member->step) {
        context_.add_violation(Promise::kCustody, parse_transfer_name(status.name),
                               "prune has deleted it although the store has no newer complete step");
      }
    }
  };
  const ScenarioTransfer& row = context_.scenario.transfers[deletion.row_index];
  CatalogQuery query{.node_name = context_.scenario.get_node(row.node).name,
                     .direction = row.direction,
                     .stream = row.stream,
                     .states = {TransferState::kVisible},
                     .is_deleted = false};
  if (deletion.kept_count)
    return visit_expired_files(files, query, {.kept_count = *deletion.kept_count}, delete_batch);
  query.file_name = format_transfer_name(deletion.row_index);
  delete_batch(files.list_files(query).statuses);
}

std::optional<std::string> FileDeleter::find_undeleted_file() const {
  const FaultIndex faults = context_.index_faults();
  for (const auto& [period, deleter, status] : deleted_files_) {
    const bool is_push = status.direction == Direction::kPush;
    // A push can be published again if the record of its publication or of its deletion is lost.
    const ScenarioTransfer& transfer = context_.scenario.transfers[parse_transfer_name(status.name).value()];
    const std::string log_key =
        format_log_key(Direction::kPush, context_.scenario.get_node(transfer.node).name);
    const auto has_lost_record = [&, deletion_time = period.start](const ObservedFault& fault) {
      return fault.type == FaultType::kRecordLoss && fault.start >= transfer.time &&
             (fault.damaged_logs.contains(log_key) ||
              (fault.damaged_logs.contains(kDeletionLogKey) && fault.start >= deletion_time));
    };
    if (faults.find_disk_loss(is_push ? kObjectStore : deleter, period, context_.get_time()) ||
        (is_push && faults.find_fault(has_lost_record)))
      continue;
    if (nodes_.at(deleter).get_file_system().select_disk(status.path).get_status(status.path))
      return status.path + " exists although its deletion was acknowledged";
  }
  return std::nullopt;
}

}  // namespace obt
