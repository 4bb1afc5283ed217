#include "roles/gateway/pull/shard_collector.h"

#include "custody/ledger/custody_policy.h"

namespace obt {
namespace {

constexpr Duration kPassInterval = 10s;
constexpr int kIdleTimeFactor = 2;  // Passes take at most a third of the time.
constexpr ProblemKind kShardCollectionBlocked{"shard_collection_blocked", Severity::kWarning};

}  // namespace

ShardCollector::ShardCollector(NodeContext& context, const PeerTable& peers, const PullSource& pulls,
                               PullUsageSurvey& survey, ObjectStore& store,
                               std::function<bool()> is_catching_up, ReportGate find_report_wait)
    : context_(context),
      peers_(peers),
      pulls_(pulls),
      survey_(survey),
      store_(store),
      is_catching_up_(std::move(is_catching_up)),
      find_report_wait_(std::move(find_report_wait)),
      collection_(store) {
  timer_.arm_after(kPassInterval);
}

std::vector<NodeId> ShardCollector::list_active_gateways() const {
  std::vector<NodeId> gateways = context_.cluster.list_nodes(Role::kArchive);
  std::erase_if(gateways, [this](NodeId gateway) {
    return gateway != context_.self && context_.policy->is_decommissioned(gateway);
  });
  std::ranges::sort(gateways);
  return gateways;
}

void ShardCollector::start_pass() {
  if (is_catching_up_()) return timer_.arm_after(kPassInterval);
  pass_start_time_ = context_.get_time();
  const std::vector<NodeId> gateways = list_active_gateways();
  const bool is_collector = gateways.front() == context_.self;
  std::set<std::string> gateway_names;
  for (const NodeId gateway : gateways) gateway_names.insert(context_.get_name(gateway));
  context_.loop.submit_work(
      WorkLane::kRequest,
      [=, this, positions = pulls_.get_log_positions(/*is_owned_only=*/true)] {
        remove_obsolete_lookup_markers(store_, positions);
        if (gateway_names != recovered_gateways_) collection_.recover_interrupted_work(gateway_names);
        recovered_gateways_ = gateway_names;
        if (is_collector) collection_.load_retirements();
        if (!is_collector || !collection_.needs_usage()) collection_.discard_candidates();
      },
      [this, is_collector](const std::optional<Error>& error) {
        is_collector && !error && collection_.needs_usage() ? request_usage() : finish_pass(kNoNode, error);
      });
}

// A silent gateway may serve pulls whose records the store has lost.
void ShardCollector::request_usage() {
  for (const NodeId gateway : list_active_gateways()) {
    if (gateway != context_.self && !peers_.is_open(gateway)) return skip_pass(gateway, std::nullopt);
  }
  if (awaits_reports()) return skip_pass(kNoNode, std::nullopt);
  survey_.collect_usage([this, gateways = peers_.get_open_gateways()](const RpcResult<PullUsage>& usage) {
    usage.error || gateways != peers_.get_open_gateways() ? skip_pass(kNoNode, usage.error)
                                                          : collect_shards(usage.reply);
  });
}

void ShardCollector::collect_shards(const PullUsage& usage) {
  const NodeId unheard_node = usage.unheard_node;
  collection_.retain_content_before(unheard_node == kNoNode ? std::nullopt
                                                            : std::optional(usage.disk_creation_time));
  const UsageScope scope = collection_.has_candidates() ? UsageScope::kCurrent : UsageScope::kReported;
  context_.loop.submit_work(
      WorkLane::kRequest,
      [this, scope, reported = usage] {
        collection_.run_pass([&] { return read_shard_usage(store_, reported, scope); });
      },
      [this, unheard_node](const std::optional<Error>& error) {
        finish_pass(collection_.has_retained_old_content() ? unheard_node : kNoNode, error);
      });
}

void ShardCollector::skip_pass(NodeId silent_gateway, const std::optional<Error>& error) {
  context_.loop.submit_work(
      WorkLane::kRequest, [this] { collection_.discard_candidates(); },
      [=, this](const std::optional<Error>& store_error) {
        finish_pass(silent_gateway, error ? error : store_error);
      });
}

// Until then, a gateway or an orbital node may have a pull whose records the store has lost.
bool ShardCollector::awaits_reports() const {
  return std::ranges::any_of(context_.cluster.list_nodes(Role::kOrbital),
                             [this](NodeId node) { return find_report_wait_(node).has_value(); });
}

void ShardCollector::finish_pass(NodeId silent_node, const std::optional<Error>& error) {
  timer_.arm_after(std::max(kPassInterval, kIdleTimeFactor * (context_.get_time() - pass_start_time_)));
  const bool may_have_work =
      collection_.has_retirements() || (error && error->get_code() == ErrorCode::kMalformedData);
  if (!may_have_work || (!error && silent_node == kNoNode))
    return context_.problems.clear_problem(kShardCollectionBlocked);
  const std::string name = context_.get_name(silent_node);
  const bool is_orbital = context_.is_orbital(silent_node);
  const char* cause = is_orbital
                          ? " has had no contact since its gateway's disk was new, and may be pulling them"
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

}  // namespace obt
