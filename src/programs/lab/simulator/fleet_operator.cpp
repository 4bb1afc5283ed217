#include "programs/lab/simulator/fleet_operator.h"

#include <spdlog/spdlog.h>

namespace obt {
namespace {

constexpr Duration kFleetCommandInterval = 700ms;

bool is_rotating(const FleetMember& member) { return member.details.rotation_state != RotationState::kNone; }

// As the API does, it takes each node's report from the gateway that has its last one.
std::map<NodeId, KeyReport> collect_key_reports(const std::vector<const SimulatedNode*>& gateways) {
  std::vector<NodeSummary> summaries;
  for (const SimulatedNode* gateway : gateways)
    std::ranges::copy(gateway->get_engine().get_snapshot().nodes, std::back_inserter(summaries));
  std::ranges::stable_sort(summaries, {}, [](const NodeSummary& summary) {
    return std::tuple(summary.fleet_version, !summary.key_proposal.empty(), summary.update_time);
  });
  std::map<NodeId, KeyReport> reports;
  for (const NodeSummary& summary : summaries) {
    KeyReport& report =
        reports[summary.node] = {.fleet_version = summary.fleet_version, .key_ids = {summary.key_id}};
    std::ranges::copy(summary.accepted_key_ids, std::back_inserter(report.key_ids));
    if (!summary.key_proposal.empty()) report.proposal = decode_tagged<KeyProposal>(summary.key_proposal);
  }
  return reports;
}

}  // namespace

KeyPair create_simulated_fleet_key() { return KeyPair(KeySeed{0xFF}); }

FleetOperator::FleetOperator(SimulationContext& context, const SimulatedNodes& nodes)
    : context_(context), nodes_(nodes) {
  const auto schedule_change = [this](const FleetChange& change) {
    ++scheduled_count_;
    context_.scheduler.schedule_at(change.time, [this, change] { apply_change(change); });
  };
  std::ranges::for_each(context_.settings.fleet_changes, schedule_change);
  if (const auto& addition = context_.settings.station_addition; addition && scheduled_count_ > 0) {
    excluded_nodes_.insert(addition->station);
    schedule_change({FleetChangeType::kApply, addition->time, addition->station});
  }
}

void FleetOperator::apply_change(const FleetChange& change) {
  --scheduled_count_;
  const auto is_removal = [&](const FleetChange& other) {
    return other.type == FleetChangeType::kRemoval && other.node == change.node && other.time <= change.time;
  };
  if (change.type == FleetChangeType::kRemoval) {
    excluded_nodes_.insert(change.node);
    context_.record_fault(FaultType::kDecommission, change.node, std::nullopt);
  } else if (std::ranges::none_of(context_.settings.fleet_changes, is_removal)) {
    excluded_nodes_.erase(change.node);
  }
  requests_new_keys_ |= change.type == FleetChangeType::kRotation;
  needs_revision_ = true;
  if (!std::exchange(is_polling_, true)) run_command();
}

// It forces each step of a rotation in every other case. A node without a pass is then locked out for a
// while.
void FleetOperator::revise_document(const std::vector<const SimulatedNode*>& gateways) {
  ClusterConfig cluster = context_.cluster;
  const auto is_excluded = [this](NodeId node) { return excluded_nodes_.contains(node); };
  std::erase_if(cluster.nodes, [&](const NodeConfig& node) { return is_excluded(node.id); });
  std::erase_if(cluster.links,
                [&](const LinkConfig& link) { return is_excluded(link.from) || is_excluded(link.to); });
  const std::uint64_t seed = context_.scenario.seed;
  FleetEdit edit{
      .cluster = cluster,
      .read_issued_keys =
          [&](const NodeConfig& node) { return IssuedKeys{create_seeded_key_set(node.id, seed).own_keys}; },
      .reports = collect_key_reports(gateways),
      .requests_new_keys = std::exchange(requests_new_keys_, false),
      .ignores_lagging_nodes = seed % 4 < 2};
  for (const ScenarioEvent& event : context_.scenario.events) {
    if (event.action == EventAction::kKill && !event.duration && event.time <= context_.get_time())
      edit.reports[event.target].is_out_of_service = true;
  }
  for (const FleetChange& change : context_.settings.fleet_changes) {
    if (change.type != FleetChangeType::kRemoval || change.time > context_.get_time()) continue;
    const NodeConfig& node = context_.cluster.get_node(change.node);
    edit.running_nodes.push_back({.id = node.id,
                                  .name = node.name,
                                  .role = node.role,
                                  .keys = {edit.read_issued_keys(node).keys.front().get_public_key()}});
  }
  FleetRevision revision = revise_fleet_document(*document_, edit, create_simulated_fleet_key());
  needs_revision_ = false;
  if (revision.document.header.version == document_->header.version) return;
  document_ = std::make_shared<FleetDocument>(std::move(revision.document));
  spdlog::info("OPERATOR applies fleet version {}", get_fleet_version_number(document_->header.version));
  context_.record_progress();
  for (const auto& [id, node] : nodes_) context_.record_fault(FaultType::kKeyChange, id, 0s);
}

// The operator loads the document again only if no responsive ground node has it.
void FleetOperator::run_command() {
  context_.scheduler.schedule_after(kFleetCommandInterval, [this] { run_command(); });
  std::vector<const SimulatedNode*> gateways;
  for (const NodeId id : context_.cluster.list_nodes(Role::kArchive)) {
    if (nodes_.at(id).is_responsive() && !excluded_nodes_.contains(id)) gateways.push_back(&nodes_.at(id));
  }
  if (gateways.empty()) return;
  const SimulatedNode& gateway = *context_.random.draw_element(gateways);
  if (needs_revision_ ||
      std::ranges::any_of(document_->members, [](const auto& entry) { return is_rotating(*entry.second); }))
    revise_document(gateways);
  if (std::ranges::any_of(nodes_, [this](const auto& entry) {
        return entry.second.is_responsive() && entry.second.get_config().role != Role::kOrbital &&
               entry.second.get_membership().get_version() == document_->header.version;
      }))
    return;
  gateway.get_loop().run_callback([&gateway, document = document_] {
    if (gateway.get_membership().get_version() < document->header.version)
      gateway.get_engine().load_fleet_document(document, [](const std::optional<Error>&) {});
  });
}

std::optional<std::string> FleetOperator::find_unfinished_change() const {
  if (scheduled_count_ > 0 || needs_revision_) return "a fleet change has not been applied";
  for (const auto& [id, member] : document_->members) {
    const SimulatedNode& node = nodes_.at(id);
    if (member->identity.is_removed || !node.is_running()) continue;
    if (node.get_membership().get_version() != document_->header.version)
      return node.get_config().name + " lacks the last fleet document";
    if (is_rotating(*member)) return node.get_config().name + " has not finished its key rotation";
  }
  return std::nullopt;
}

}  // namespace obt
