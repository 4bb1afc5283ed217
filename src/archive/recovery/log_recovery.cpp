#include "archive/recovery/log_recovery.h"

#include "archive/publication/log_assignment.h"
#include "archive/publication/node_publisher.h"
#include "archive/status/status_text.h"
#include "base/core/deferred_error.h"
#include "custody/store/node_records.h"

namespace obt {
namespace {

constexpr std::string_view kEpochRecord = "recovered_epoch";

PublicationOutcome to_restatement(const TransferStatus& status) {
  Manifest manifest{.id = status.id,
                    .orbital_node = status.orbital_node,
                    .stream = status.stream,
                    .name = status.name,
                    .content = status.content,
                    .deadline = status.deadline,
                    .priority = status.priority};
  manifest.order.position = status.position;
  return {.manifest = manifest,
          .state = status.state,
          .sequence = status.sequence,
          .path = status.path,
          .time = status.final_time.value_or(WallTime()),
          .node_name = status.node_name,
          .is_order_unproven = status.is_order_unproven,
          .is_missing = status.is_deleted && !is_supply_stream(status.stream)};
}

}  // namespace

bool is_logged_outcome(const TransferStatus& status) {
  return status.direction == Direction::kPush && is_final(status.state) &&
         status.state != TransferState::kRefused && !status.stream.empty();
}

std::vector<PublicationOutcome> create_restatements(const PublishedFiles& files,
                                                    std::vector<TransferStatus> statuses) {
  // An abandoned push and one that a user has deleted have no file that the store could have lost.
  const auto statuses_without_file = std::ranges::partition(statuses, [](const TransferStatus& status) {
    return status.state != TransferState::kAbandoned && (!status.is_deleted || status.is_missing);
  });
  for (TransferStatus& status : statuses_without_file) status.is_deleted = false;
  files.mark_incomplete_files({statuses.begin(), statuses_without_file.begin()});
  std::vector<PublicationOutcome> outcomes;
  std::ranges::transform(statuses, std::back_inserter(outcomes), to_restatement);
  return outcomes;
}

LogRecovery::LogRecovery(const NodeContext& context, ArchiveMonitor& monitor, Catalog& catalog,
                         std::shared_ptr<ObjectStore> store, Publisher& publisher,
                         std::function<void()> handle_completion)
    : context_(context),
      monitor_(monitor),
      catalog_(catalog),
      store_(std::move(store)),
      publisher_(publisher),
      handle_completion_(std::move(handle_completion)) {
  monitor_.record_recovery(context_.self, read_node_record<std::uint64_t>(context.store, kEpochRecord));
  start_recovery();
}

void LogRecovery::start_recovery() {
  if (is_finished()) return;
  publisher_.set_recovering(true);
  comparison_job_.schedule_attempt();
}

JobAttempt LogRecovery::prepare_comparison() {
  const auto differences = std::make_shared<Differences>();
  for (const NodeId node : context_.cluster.list_nodes(Role::kOrbital))
    differences->lost_outcomes.try_emplace(context_.get_name(node));
  return {[this, differences] {
            files_.apply_new_deletions();
            DeferredError().run_step([this] { files_.finish_deletions(); });  // CatalogIndexer retries.
            std::vector<std::string> former_names;
            for (const CatalogStream& stream : catalog_.list_streams({.direction = Direction::kPush})) {
              if (differences->lost_outcomes.try_emplace(stream.node_name).second)
                former_names.push_back(stream.node_name);
            }
            for (const auto& entry : differences->lost_outcomes) compare_log(entry.first, *differences);
            for (const std::string& name : former_names) {
              std::vector<PublicationOutcome>& outcomes = differences->lost_outcomes.at(name);
              // The catalog compares names case-insensitively.
              std::erase_if(outcomes, [&](const auto& outcome) { return outcome.node_name != name; });
              restate_former_outcomes(*store_, name, context_.self, outcomes);
            }
          },
          [this, differences, epoch = monitor_.get_epoch()] {
            if (epoch == monitor_.get_epoch()) resolve_differences(std::move(*differences), epoch);
          }};
}

void LogRecovery::compare_log(const std::string& node_name, Differences& differences) const {
  std::unordered_map<TransferId, std::pair<TransferState, std::uint64_t>> logged_outcomes;
  std::set<TransferId> logged_loss_ids;
  index_log(catalog_, *store_, node_name, {0, UINT64_MAX}, [&](const TransferStatus& status) {
    logged_outcomes[status.id] = {status.state, status.sequence};
    if (status.is_missing) logged_loss_ids.insert(status.id);
  });
  const CatalogQuery query{.node_name = node_name, .direction = Direction::kPush};
  // A backup can have the records of files that it lacks. After an earlier restore of it, the catalog lists
  // them as missing. Those are read first, because the publisher concurrently makes them visible again.
  CatalogQuery failed_query = query;
  failed_query.states = {TransferState::kFailed};
  std::vector<TransferStatus> missing_files;
  catalog_.visit_statuses(
      [&](const TransferStatus& status) {
        if (status.is_missing && !logged_loss_ids.contains(status.id)) missing_files.push_back(status);
      },
      failed_query);
  files_.mark_incomplete_files(missing_files);
  std::set<TransferId> absent_ids;
  for (const TransferStatus& file : missing_files) {
    if (file.is_deleted) absent_ids.insert(file.id);
  }
  CatalogQuery visible_query = query;
  visible_query.states = {TransferState::kVisible};
  files_.visit_vanished_files(visible_query, [&](const std::vector<TransferStatus>& files) {
    for (const TransferStatus& file : files) absent_ids.insert(file.id);
  });
  // A file system tool may have copied a part of a file. In a remote store an object appears whole.
  visible_query.is_deleted = false;
  const auto check_length = [&](TransferStatus file) {
    if (is_supply_stream(file.stream) || absent_ids.contains(file.id)) return;
    files_.mark_incomplete_files({&file, 1});
    if (file.is_deleted) absent_ids.insert(file.id);
  };
  if (!store_->is_remote()) catalog_.visit_statuses(check_length, visible_query);
  std::vector<TransferStatus> lost_statuses;
  const auto compare_status = [&](TransferStatus status) {
    if (!is_logged_outcome(status)) return;
    const auto logged = logged_outcomes.find(status.id);
    if (logged != logged_outcomes.end() && logged->second != std::pair(status.state, status.sequence)) {
      // A gateway decided the push again before the restore was noticed.
      std::tie(status.state, status.sequence) = logged->second;
      differences.changed_outcomes.push_back(copy_with_missing_flag(std::move(status), false));
    } else if (logged == logged_outcomes.end() || absent_ids.contains(status.id)) {
      lost_statuses.push_back(std::move(status));
    }
  };
  catalog_.visit_statuses(compare_status, query);
  std::vector<PublicationOutcome>& outcomes = differences.lost_outcomes[node_name];
  outcomes = create_restatements(files_, std::move(lost_statuses));
  if (!monitor_.is_promotion_epoch()) return;
  // No copy of a file that the mirror lacked was released. Without a record its push stays ahead of the
  // stream's cursor, so it is published again in order.
  std::erase_if(outcomes, [&](const PublicationOutcome& outcome) {
    if (!outcome.is_missing || logged_outcomes.contains(outcome.manifest.id)) return false;
    differences.unmirrored_files.emplace_back(describe_outcome(outcome)).reason = {
        ReasonCode::kWaitingForRepublication,
        "the promoted mirror lacked it; waiting for a node to send its copy again"};
    return true;
  });
}

void LogRecovery::resolve_differences(Differences differences, std::uint64_t epoch) {
  for (TransferStatus& status : differences.changed_outcomes) {
    status.path =
        status.state == TransferState::kAbandoned ? "" : format_visible_path(context_.cluster, status);
    catalog_.amend_status(std::move(status));
  }
  for (TransferStatus& file : differences.unmirrored_files) catalog_.amend_status(std::move(file));
  compared_epoch_ = epoch;
  // This gateway can add only outcomes, and the chains of a log that it has followed.
  std::vector<NodeId> nodes = context_.cluster.list_nodes(Role::kOrbital);
  std::erase_if(nodes, [&](NodeId node) {
    return differences.lost_outcomes[context_.get_name(node)].empty() && !publisher_.has_log_state(node);
  });
  const auto finish_step = [this, epoch, remaining_count = std::make_shared<std::size_t>(nodes.size() + 1)] {
    if (--*remaining_count == 0) finish_recovery(epoch);
  };
  for (const NodeId node : nodes) {
    publisher_.get_node(node).restate_outcomes(
        std::exchange(differences.lost_outcomes[context_.get_name(node)], {}), finish_step);
  }
  // No publisher reports the outcomes of a former name.
  for (const auto& [node_name, outcomes] : differences.lost_outcomes) {
    for (const PublicationOutcome& outcome : outcomes) catalog_.amend_status(describe_outcome(outcome));
  }
  finish_step();
}

void LogRecovery::finish_recovery(std::uint64_t epoch) {
  if (epoch != monitor_.get_epoch()) return;
  monitor_.record_recovery(context_.self, epoch);
  put_node_record(context_.store, kEpochRecord, epoch);
  publisher_.set_recovering(false);
  handle_completion_();
}

}  // namespace obt
