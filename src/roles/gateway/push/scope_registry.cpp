#include "roles/gateway/push/scope_registry.h"

#include <charconv>

#include "archive/object_store/record_format.h"
#include "archive/object_store/record_log.h"

namespace obt {
namespace {

constexpr const char* kCustodyKey = "custody";
constexpr const char* kCustodyLossesKey = "custody/losses";
constexpr const char* kOriginName = "origin";
constexpr int kGenerationEpochShift = 32;
constexpr Duration kStoreProbeWait = 200ms;

using ScopeTable = std::map<NodeId, CustodyScope>;

std::string format_scope_key(NodeId node) { return fmt::format("{}/{}", kCustodyKey, node); }
std::string format_loss_key(std::string_view name) { return fmt::format("{}/{}", kCustodyLossesKey, name); }

std::set<std::uint64_t> list_numbered_children(ObjectStore& store, const std::string& key) {
  std::set<std::uint64_t> numbers;
  for (const std::string_view name : store.list_children(key)) {
    std::uint64_t number = 0;
    if (std::from_chars(name.begin(), name.end(), number).ptr == name.end()) numbers.insert(number);
  }
  return numbers;
}

struct ScopeRecord {
  std::uint64_t version = 0;  // 0: the node has no record.
  ScopeStatement statement;
};

ScopeRecord read_scope_record(ObjectStore& store, NodeId node) {
  const std::set<std::uint64_t> versions = list_numbered_children(store, format_scope_key(node));
  if (versions.empty()) return {};
  // A damaged record, or one that has just been replaced, has every node and no generation.
  const ScopeStatement unknown{.scope = kAllNodeIds};
  const std::string key = fmt::format("{}/{}", format_scope_key(node), *versions.rbegin());
  return {*versions.rbegin(), load_intact_record<ScopeStatement>(store, key, unknown).value_or(unknown)};
}

void record_loss(ObjectStore& store, const std::string& name) {
  if (!store.create_record(format_loss_key(name), encode_record(ScopeTable())))
    store.sync_records(kCustodyLossesKey);
}

// Earlier versions are removed, so a successful create_record() alone does not show that this one is the
// last.
ScopeReply store_statement(ObjectStore& store, NodeId node, const ScopeStatement& statement) {
  const ScopeRecord previous = read_scope_record(store, node);
  const std::string directory = format_scope_key(node);
  if (previous.version > 0 && previous.statement.nonce == statement.nonce) {
    store.sync_records(directory);
    return {statement.nonce, true, previous.version};
  }
  if (previous.version != statement.base_version) return {statement.nonce, false, previous.version};
  if (previous.version > 0 ? previous.statement.continuity_tag != statement.continuity_tag
                           : statement.has_witnessed)
    record_loss(store, fmt::format("{}-{}-{:x}", node, previous.version, statement.continuity_tag));
  const std::uint64_t version = previous.version + 1;
  const bool is_created =
      store.create_record(fmt::format("{}/{}", directory, version), encode_record(statement));
  const std::set<std::uint64_t> versions = list_numbered_children(store, directory);
  const std::uint64_t last_version = versions.empty() ? 0 : *versions.rbegin();
  for (const std::uint64_t stored_version : versions) {
    if (is_created && stored_version < version)
      store.remove_record(fmt::format("{}/{}", directory, stored_version));
  }
  return {statement.nonce, is_created && last_version == version, last_version};
}

// A station of 0.4.0 takes custody for any node.
void record_legacy_station(ObjectStore& store, NodeId station) {
  const ScopeRecord previous = read_scope_record(store, station);
  if (previous.version > 0 && previous.statement.continuity_tag == 0) return;
  if (!store_statement(store, station, {.base_version = previous.version, .scope = kAllNodeIds}).is_stored)
    throw Error(ErrorCode::kUnavailable, "another archive node is writing {}", format_scope_key(station));
}

}  // namespace

// One attempt's requests and results. Its methods block.
struct ScopeRegistry::Batch {
  ObjectStore& store;
  const ScopeTable& file_scopes;
  std::uint64_t epoch = 0;
  std::map<NodeId, ScopeStatement> statements;
  std::vector<Lookup> lookups;
  std::vector<NodeId> legacy_stations;
  std::optional<std::uint64_t> refresh_count;
  // For a refresh: the configured ground nodes, each with the version of the command that took it out of
  // service.
  std::map<NodeId, std::optional<std::uint64_t>> ground_nodes;
  std::map<NodeId, ScopeReply> replies;
  std::uint64_t generation = 0;

  void run_requests() {
    if (refresh_count) refresh_losses();
    for (const NodeId station : legacy_stations) record_legacy_station(store, station);
    std::vector<BlockingJob> jobs;
    jobs.reserve(statements.size());
    for (const auto& entry : statements) {
      jobs.emplace_back([this, &entry, &reply = replies[entry.first]] {
        reply = store_statement(store, entry.first, entry.second);
      });
    }
    store.run_jobs(jobs);
    const std::vector<std::string> losses = store.list_children(kCustodyLossesKey);
    generation = (epoch << kGenerationEpochShift) + losses.size() + 1;
    std::optional<ScopeTable> origin;
    if (!lookups.empty() && epoch == 0 && losses == std::vector<std::string>{kOriginName})
      origin = load_intact_record<ScopeTable>(store, format_loss_key(kOriginName));
    for (Lookup& lookup : lookups) {
      std::ranges::copy_if(lookup.stations,
                           std::inserter(lookup.unrelated_stations, lookup.unrelated_stations.end()),
                           [&](NodeId station) { return is_unrelated(lookup, station, origin); });
    }
  }

  // A node that is out of service answers no survey, so the holders of its copies must answer for it.
  void refresh_losses() const {
    const std::vector<std::string> losses = store.list_children(kCustodyLossesKey);
    const std::set<std::uint64_t> recorded_nodes = list_numbered_children(store, kCustodyKey);
    if (losses.empty() && recorded_nodes.empty() &&
        list_log_keys(store) == std::vector<std::string>{kDeletionLogKey}) {
      ScopeTable origin = file_scopes;
      for (const auto& [node, service_version] : ground_nodes) origin.try_emplace(node);
      store.create_record(format_loss_key(kOriginName), encode_record(origin));
    }
    const auto ensure_loss = [&](const std::string& name) {
      if (!std::ranges::binary_search(losses, name)) record_loss(store, name);
    };
    for (const auto& [node, service_version] : ground_nodes) {
      if (service_version) ensure_loss(fmt::format("{}-service-{}", node, *service_version));
    }
    for (const std::uint64_t node : recorded_nodes) {
      if (!ground_nodes.contains(node))
        ensure_loss(fmt::format("{}-{}-removed", node, read_scope_record(store, node).version));
    }
  }

  bool is_unrelated(const Lookup& lookup, NodeId station, const std::optional<ScopeTable>& origin) const {
    const auto has_node = [&](const ScopeTable& scopes) {
      return scopes.contains(station) && scopes.at(station).contains_range(get_id_range(lookup.orbital_node));
    };
    if (has_node(file_scopes)) return false;
    const auto [version, statement] = read_scope_record(store, station);
    // A station that was added later has another plan file.
    if (version == 0)
      return origin && origin->contains(station) && !has_node(*origin) && lookup.is_node_upgraded;
    return statement.generation == generation &&
           !statement.scope.contains_range(get_id_range(lookup.orbital_node));
  }
};

ScopeRegistry::ScopeRegistry(CustodyAgent& agent, const DiskMonitor& disk_monitor,
                             const ContactPlan& file_plan, ObjectStore& store,
                             const ArchiveMonitor& archive_monitor, const DecommissionList& decommissions)
    : agent_(agent),
      store_(store),
      archive_monitor_(archive_monitor),
      decommissions_(decommissions),
      file_scopes_(compute_planned_scopes(file_plan.get_contacts(), context_.cluster.has_crosslinks())),
      keeper_(agent, disk_monitor, file_plan,
              std::bind_front(&ScopeRegistry::handle_statement, this, context_.self)),
      job_(context_.loop, context_.problems,
           {.subject = kCustodyKey, .action = "update the stations' custody scopes"},
           [this] { return prepare_batch(); }) {
  agent.router.add_handler<ScopeStatement>(
      [this](const MessageOrigin& origin, const ScopeStatement& statement) {
        if (origin.path == MessagePath::kDirect && context_.is_station(origin.node))
          handle_statement(origin.node, statement);
      });
  job_.schedule_attempt();
}

bool ScopeRegistry::has_disclaimed(NodeId station, NodeId orbital_node) const {
  const auto scope = announced_scopes_.find(station);
  return scope != announced_scopes_.end() && !scope->second.contains_range(get_id_range(orbital_node));
}

void ScopeRegistry::find_unrelated_stations(NodeId orbital_node, bool is_node_upgraded,
                                            std::vector<NodeId> stations,
                                            std::function<void(std::set<NodeId>)> callback) {
  std::erase_if(lookups_, [&](const Lookup& lookup) { return lookup.orbital_node == orbital_node; });
  // The station's own plan file may have these contacts too.
  for (const Contact& contact :
       context_.plan->list_upcoming_contacts(orbital_node, WallTime::min(), SIZE_MAX))
    std::erase(stations, contact.station);
  lookups_.push_back({orbital_node, is_node_upgraded, std::move(stations), std::move(callback)});
  schedule_refresh();
}

void ScopeRegistry::handle_contact_change(NodeId peer, ContactState state) {
  announced_scopes_.erase(peer);
  keeper_.handle_contact_change(peer, state);
}

void ScopeRegistry::handle_peer_status(NodeId peer, const PeerStatus& status) {
  if (!context_.is_station(peer)) return;
  if (status.uses_plan_requests) {
    legacy_stations_.erase(peer);
  } else if (legacy_stations_.try_emplace(peer, false).second) {
    job_.schedule_attempt();
  }
}

void ScopeRegistry::schedule_refresh() {
  ++refresh_count_;
  job_.schedule_attempt();
}

void ScopeRegistry::handle_statement(NodeId node, const ScopeStatement& statement) {
  if (statement.nonce == 0) {
    announced_scopes_[node] = statement.scope;
    return;
  }
  pending_statements_[node] = statement;
  job_.schedule_attempt();
}

JobAttempt ScopeRegistry::prepare_batch() {
  if (archive_monitor_.get_obstacle()) return {};  // Its end schedules a refresh.
  if (!archive_monitor_.has_current_store()) {
    job_.schedule_attempt(kStoreProbeWait);
    return {};
  }
  const auto batch = std::make_shared<Batch>(Batch{store_, file_scopes_, archive_monitor_.get_epoch(),
                                                   pending_statements_, std::exchange(lookups_, {})});
  for (const auto& [station, is_recorded] : legacy_stations_) {
    if (!is_recorded) batch->legacy_stations.push_back(station);
  }
  if (refresh_count_ != finished_refresh_count_) {
    batch->refresh_count = refresh_count_;
    batch->ground_nodes[context_.self];
    for (const NodeId node : agent_.peers.list_other_ground_nodes()) {
      const ServiceRecord service = decommissions_.get_service(node);
      batch->ground_nodes[node] =
          service.state == ServiceState::kInService ? std::nullopt : std::optional(service.version);
    }
  }
  return {[batch] { batch->run_requests(); }, [this, batch] { finish_batch(*batch); },
          [batch](const Error&) {
            for (const Lookup& lookup : batch->lookups) lookup.callback({});
          }};
}

void ScopeRegistry::finish_batch(const Batch& batch) {
  finished_refresh_count_ = batch.refresh_count.value_or(finished_refresh_count_);
  for (const NodeId station : batch.legacy_stations) {
    if (legacy_stations_.contains(station)) legacy_stations_[station] = true;
  }
  if (std::exchange(generation_, batch.generation) != generation_) agent_.signals.broadcast_status();
  CustodyScope unplanned_nodes;
  for (const NodeConfig& node : context_.cluster.nodes) {
    if (!batch.replies.empty() && node.role == Role::kOrbital && !node.is_removed &&
        context_.plan->list_upcoming_contacts(node.id, WallTime::min(), 1).empty())
      unplanned_nodes.add_range(get_id_range(node.id));
  }
  for (auto [node, reply] : batch.replies) {
    reply.unplanned_nodes = unplanned_nodes;
    if (pending_statements_.at(node).nonce == reply.nonce) pending_statements_.erase(node);
    reply.generation = generation_;
    node == context_.self ? keeper_.handle_reply(reply) : agent_.router.send_message(node, reply);
  }
  keeper_.handle_generation(context_.self, generation_);
  for (const Lookup& lookup : batch.lookups) lookup.callback(lookup.unrelated_stations);
}

}  // namespace obt
