#include "roles/gateway/pull/shard_collector.h"

#include "archive/files/restore_claims.h"
#include "archive/shards/pulled_bases.h"
#include "custody/ledger/custody_policy.h"
#include "roles/gateway/pull/lookup_markers.h"

namespace obt {
namespace {

constexpr Duration kPassInterval = 10s;
constexpr int kIdleTimeFactor = 2;  // Passes take at most a third of the time.
constexpr std::size_t kSearchedPullCount = 64;
constexpr ProblemKind kShardCollectionBlocked{"shard_collection_blocked", Severity::kWarning};

bool is_unresolved(const TransferStatus& status) {
  return status.direction == Direction::kPull && !status.content && status.state != TransferState::kFailed;
}

// A node offers the last checkpoint that it has pulled in a stream as the base of that stream's next pull.
ShardUsage add_catalog_usage(const Catalog& catalog, ShardUsage usage) {
  std::set<std::pair<std::string, std::string>> unresolved_streams;
  catalog.visit_pending_statuses([&](const TransferStatus& status) {
    if (status.direction == Direction::kPull && status.content && status.content->origin.empty())
      usage.add_content(*status.content);
    if (!is_unresolved(status)) return;
    usage.unresolved_objects.insert(status.name);
    unresolved_streams.emplace(status.node_name, status.stream);
  });
  for (const CatalogStream& stream : catalog.list_streams({.direction = Direction::kPull})) {
    if (is_supply_stream(stream.name)) continue;
    for (const TransferStatus& pull : catalog.list_files(stream, UINT64_MAX, kSearchedPullCount)) {
      if (!pull.content || !pull.content->can_be_base) continue;
      usage.possible_bases.emplace(pull.name, pull.content->sha256);
      if (unresolved_streams.contains({stream.node_name, stream.name}))
        usage.file_digests.insert(pull.content->sha256);
      break;
    }
  }
  return usage;
}

ShardUsage add_claimed_usage(ObjectStore& store, ShardUsage usage) {
  for (const RestoreClaim& claim : list_restore_claims(store)) {
    usage.file_digests.insert(claim.sha256);
    if (claim.base_sha256) usage.file_digests.insert(*claim.base_sha256);
  }
  for (const auto& [owner_name, key] : list_pulled_bases(store)) usage.file_digests.insert(key.sha256);
  return usage;
}

}  // namespace

std::map<std::string, TransferId> list_unresolved_pulls(const Catalog& catalog) {
  std::map<std::string, TransferId> pulls;
  catalog.visit_pending_statuses([&](const TransferStatus& status) {
    if (is_unresolved(status)) pulls.emplace(status.name, status.id);
  });
  return pulls;
}

ShardCollector::ShardCollector(NodeContext& context, const PeerTable& peers, const Ledger& ledger,
                               const Catalog& catalog, SourceTracker& sources, const PullSource& pulls,
                               const PayloadPlanner& payloads, ObjectStore& store,
                               std::function<bool()> is_catching_up, ReportGate find_report_wait)
    : context_(context),
      peers_(peers),
      ledger_(ledger),
      catalog_(catalog),
      pulls_(pulls),
      payloads_(payloads),
      store_(store),
      is_catching_up_(std::move(is_catching_up)),
      find_report_wait_(std::move(find_report_wait)),
      new_disk_(context, sources),
      collection_(store) {
  timer_.arm_after(kPassInterval);
}

void ShardCollector::start_pass() {
  if (is_catching_up_()) return timer_.arm_after(kPassInterval);
  std::set<std::string> active_gateways;
  NodeId silent_gateway = kNoNode;
  bool is_collector = true;
  for (const NodeId gateway : context_.cluster.list_nodes(Role::kArchive)) {
    if (gateway != context_.self && context_.policy->is_decommissioned(gateway)) continue;
    active_gateways.insert(context_.get_name(gateway));
    is_collector = is_collector && gateway >= context_.self;
    if (gateway != context_.self && !peers_.is_open(gateway)) silent_gateway = gateway;
  }
  const bool knows_all_pulls = silent_gateway == kNoNode && !awaits_reports();
  const NodeId unheard_node = new_disk_.find_unheard_node();
  collection_.retain_content_before(unheard_node == kNoNode ? std::nullopt
                                                            : std::optional(new_disk_.get_creation_time()));
  ShardUsageReader get_usage = [this, data_sets = pulls_.list_data_sets()] {
    ShardUsage usage = add_claimed_usage(store_, add_catalog_usage(catalog_, {}));
    add_data_set_usage(data_sets, pulls_.get_shard_lists(), usage);
    return usage;
  };
  if (collection_.has_candidates()) get_usage = create_usage_reader();  // No other pass deletes.
  const auto run_pass = [=, this, positions = pulls_.get_log_positions()] {
    if (is_collector) remove_obsolete_lookup_markers(store_, positions);
    if (active_gateways != recovered_gateways_) collection_.recover_interrupted_work(active_gateways);
    recovered_gateways_ = active_gateways;
    if (is_collector && knows_all_pulls) return collection_.run_pass(get_usage);
    collection_.discard_candidates();
    if (is_collector) collection_.load_retirements();
  };
  context_.loop.submit_work(
      WorkLane::kRequest, run_pass,
      [=, this, start_time = context_.get_time()](const std::optional<Error>& error) {
        const bool awaits_orbital_node = silent_gateway == kNoNode && collection_.has_retained_old_content();
        const NodeId silent_node = awaits_orbital_node ? unheard_node : silent_gateway;
        update_problem(is_collector ? silent_node : kNoNode, error);
        timer_.arm_after(std::max(kPassInterval, kIdleTimeFactor * (context_.get_time() - start_time)));
      });
}

// Until then, a gateway or an orbital node may have a pull whose records the store has lost.
bool ShardCollector::awaits_reports() const {
  return std::ranges::any_of(context_.cluster.list_nodes(Role::kOrbital),
                             [this](NodeId node) { return find_report_wait_(node).has_value(); });
}

void ShardCollector::update_problem(NodeId silent_node, const std::optional<Error>& error) {
  const bool may_have_work =
      collection_.has_retirements() || (error && error->get_code() == ErrorCode::kMalformedData);
  if (!may_have_work || (!error && silent_node == kNoNode))
    return context_.problems.clear_problem(kShardCollectionBlocked);
  const std::string name = context_.get_name(silent_node);
  const bool is_orbital = context_.is_orbital(silent_node);
  const char* cause = is_orbital
                          ? " has had no contact since this node's disk was new, and may be pulling them"
                          : " is silent, and may serve pulls of them";
  context_.problems.report_problem(
      kShardCollectionBlocked,
      {.node = is_orbital && !error ? silent_node : kNoNode,
       .message = fmt::format("the space of deleted and replaced shards is not freed: {}",
                              error ? error->what() : name + cause),
       .remedy = error
                     ? "Restore access to the store, or restore or delete the record that the message names."
                     : fmt::format("{2} {0}, or run `obt decommission {0} --node {1}`.", name,
                                   context_.get_name(context_.self),
                                   is_orbital ? "Wait for a contact of" : "Restore")});
}

ShardUsageReader ShardCollector::create_usage_reader() const {
  return [this, ledger_usage = list_ledger_usage(), positions = pulls_.get_log_positions(),
          known_data_sets = pulls_.list_data_sets()] {
    ShardUsage usage = ledger_usage;
    DataSetList data_sets = known_data_sets;
    add_logged_usage(store_, positions, usage, data_sets);
    add_data_set_usage(data_sets, pulls_.get_shard_lists(), usage);
    return add_claimed_usage(store_, add_catalog_usage(catalog_, std::move(usage)));
  };
}

// The catalog follows the ledger with a delay.
ShardUsage ShardCollector::list_ledger_usage() const {
  ShardUsage usage;
  const bool is_restored =
      std::ranges::any_of(pulls_.get_log_positions(), [](const auto& item) { return item.second.epoch > 0; });
  for (const auto& [id, entry] : ledger_.get_entries()) {
    // A station may still hold a reply or an offer with the version that a lost record had.
    if (is_restored && entry.direction == Direction::kPull && entry.manifest && !entry.manifest->content)
      usage.unresolved_objects.insert(entry.manifest->name);
    const Content* content = entry.direction == Direction::kPull ? entry.find_content() : nullptr;
    if (content != nullptr && content->origin.empty()) usage.add_content(*content);
    if (const std::optional<PlannedPull> pull = payloads_.find_plan(entry))
      add_ticket_usage({.content = pull->file, .payload_plan = pull->plan}, usage);
  }
  return usage;
}

}  // namespace obt
