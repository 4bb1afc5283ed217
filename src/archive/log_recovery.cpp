#include "archive/log_recovery.h"

#include <spdlog/spdlog.h>

#include <unordered_set>

#include "archive/catalog_indexer.h"
#include "status/status_text.h"
#include "store/node_records.h"

namespace obt {
namespace {

constexpr std::string_view kGenerationRecord = "archive_generation";
constexpr Duration kRetryDelay = 500ms;

PublicationOutcome to_restatement(const TransferStatus& status) {
  Manifest manifest{.id = status.id,
                    .orbital_node = status.orbital_node,
                    .stream = status.stream,
                    .name = status.name,
                    .content = status.content,
                    .deadline = status.deadline,
                    .priority = status.priority};
  manifest.position = status.position;
  return {.manifest = manifest,
          .state = status.state,
          .sequence = status.sequence,
          .path = status.path,
          .time = status.final_time.value_or(WallTime()),
          .node_name = status.node_name,
          .is_order_unproven = status.is_order_unproven,
          .is_missing = status.is_deleted && status.state != TransferState::kAbandoned &&
                        !is_supply_stream(status.stream)};
}

}  // namespace

bool is_logged_outcome(const TransferStatus& status) {
  return status.direction == Direction::kPush && is_final(status.state) &&
         status.state != TransferState::kRefused && !status.stream.empty();
}

std::vector<PublicationOutcome> create_restatements(const PublishedFiles& files,
                                                    std::vector<TransferStatus> statuses) {
  const auto abandonments = std::ranges::partition(
      statuses, [](const TransferStatus& status) { return status.state != TransferState::kAbandoned; });
  files.mark_absent_files({statuses.begin(), abandonments.begin()});
  std::vector<PublicationOutcome> outcomes;
  std::ranges::transform(statuses, std::back_inserter(outcomes), to_restatement);
  return outcomes;
}

LogRecovery::LogRecovery(NodeContext& context, ArchiveMonitor& monitor, Catalog& catalog,
                         std::shared_ptr<ObjectStore> store, Publisher& publisher)
    : context_(context),
      monitor_(monitor),
      catalog_(catalog),
      store_(std::move(store)),
      publisher_(publisher),
      recovered_generation_(read_node_record<std::uint64_t>(context.store, kGenerationRecord)) {
  monitor_.generation_observers.add_observer([this] { handle_generation(); });
  if (monitor_.is_store_open()) handle_generation();
}

void LogRecovery::handle_generation() {
  if (recovered_generation_ == 0 && !monitor_.is_rollback_reported())
    finish_recovery(monitor_.get_generation());
  if (is_finished() && !is_comparing_) return;
  for (const NodeId node : context_.cluster.list_nodes(Role::kOrbital)) publisher_.restart_log(node);
  comparison_timer_.arm_after(0s);
}

void LogRecovery::start_comparison() {
  if (std::exchange(is_comparing_, true)) return;
  const auto outcomes = std::make_shared<OutcomesByNode>();
  for (const NodeId node : context_.cluster.list_nodes(Role::kOrbital))
    outcomes->try_emplace(context_.get_name(node));
  context_.loop.submit_work(
      WorkLane::kRequest,
      [this, outcomes] {
        files_.forget_deletions();
        files_.finish_deletions();
        for (const CatalogStream& stream : catalog_.list_streams({.direction = Direction::kPush}))
          outcomes->try_emplace(stream.node_name);
        for (auto& [node_name, node_outcomes] : *outcomes)
          node_outcomes = create_restatements(files_, find_lost_outcomes(node_name));
      },
      [this, outcomes, generation = monitor_.get_generation()](const std::optional<Error>& error) {
        is_comparing_ = false;
        if (error) spdlog::warn("comparing the catalog with the store will be retried: {}", error->what());
        if (error || generation != monitor_.get_generation()) return comparison_timer_.arm_after(kRetryDelay);
        restate_outcomes(std::move(*outcomes));
      });
}

std::vector<TransferStatus> LogRecovery::find_lost_outcomes(const std::string& node_name) const {
  std::unordered_set<TransferId> intact_ids;
  index_log(catalog_, *store_, node_name, 0, [&](const TransferId& id) { intact_ids.insert(id); });
  const CatalogQuery query{.node_name = node_name, .direction = Direction::kPush};
  // A backup that copied objects/ before records/ has the records of files that it lacks.
  for (const TransferId& id : files_.list_absent_newest_files(query)) intact_ids.erase(id);
  std::vector<TransferStatus> statuses;
  catalog_.visit_statuses(
      [&](const TransferStatus& status) {
        if (is_logged_outcome(status) && !intact_ids.contains(status.id)) statuses.push_back(status);
      },
      query);
  return statuses;
}

void LogRecovery::restate_outcomes(OutcomesByNode outcomes) {
  const std::vector<NodeId> nodes = context_.cluster.list_nodes(Role::kOrbital);
  const auto finish_step = [this, generation = monitor_.get_generation(),
                            remaining_count = std::make_shared<std::size_t>(nodes.size() + 1)] {
    if (--*remaining_count == 0) finish_recovery(generation);
  };
  for (const NodeId node : nodes)
    publisher_.restate_outcomes(node, std::exchange(outcomes[context_.get_name(node)], {}), finish_step);
  // Nothing is appended to the log of a node that has left the cluster.
  for (const auto& [node_name, node_outcomes] : outcomes) {
    for (const PublicationOutcome& outcome : node_outcomes) catalog_.amend_status(describe_outcome(outcome));
  }
  finish_step();
}

void LogRecovery::finish_recovery(std::uint64_t generation) {
  if (generation != monitor_.get_generation()) return;
  recovered_generation_ = generation;
  put_node_record(context_.store, kGenerationRecord, generation);
  for (const NodeId node : context_.cluster.list_nodes(Role::kOrbital)) publisher_.resume_log(node);
}

}  // namespace obt
