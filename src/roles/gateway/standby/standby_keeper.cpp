#include "roles/gateway/standby/standby_keeper.h"

#include <spdlog/spdlog.h>

#include "archive/status/status_text.h"
#include "roles/common/idempotency_keys.h"

namespace obt {
namespace {

constexpr Duration kReviewInterval = 1s;
constexpr Duration kIdleReviewInterval = 5s;  // Without rules.
constexpr Duration kRefusalRetryInterval = 10min;
constexpr std::size_t kExaminedPullCount = 32;

// Whether the standby has received another checkpoint since `pull` ended. Ids depend on the gateways' clocks,
// and a new disk can repeat sequence numbers, so both must agree.
bool is_superseded(const TransferStatus& pull, std::span<const TransferStatus> pulls) {
  return is_final(pull.state) && std::ranges::any_of(pulls, [&](const TransferStatus& other) {
           return other.state == TransferState::kVisible && other.name != pull.name && other.id > pull.id &&
                  other.sequence > pull.sequence;
         });
}

}  // namespace

StandbyKeeper::StandbyState StandbyKeeper::read_state(const std::string& node_name,
                                                      const StandbyStream& standby,
                                                      const NodeNames& names) const {
  const StandbyRule& rule = rules_.get_rules().at(standby);
  const std::string source_name = find_source_name(rule, names, catalog_);
  StandbyState state{files_.find_newest_push({source_name, Direction::kPush, rule.source_stream}),
                     catalog_
                         .list_statuses({.node_name = node_name,
                                         .direction = Direction::kPull,
                                         .stream = standby.stream,
                                         .limit = kExaminedPullCount})
                         .statuses};
  if (!state.newest_push && source_name != rule.source_node_name) {  // Its files keep the former name.
    state.newest_push =
        files_.find_newest_push({rule.source_node_name, Direction::kPush, rule.source_stream});
    if (state.newest_push && names.contains(state.newest_push->orbital_node) &&
        names.at(state.newest_push->orbital_node) != source_name)
      state.newest_push.reset();
  }
  if (state.newest_push && state.newest_push->is_deleted) state.newest_push.reset();
  std::erase_if(state.pulls, [](const TransferStatus& pull) { return pull.kept_file_count == 0; });
  return state;
}

StandbyKeeper::StandbyKeeper(const NodeContext& context, const PeerTable& peers, Catalog& catalog,
                             std::shared_ptr<ObjectStore> store, TransferEndpoint& gateway,
                             std::function<bool()> is_catalog_current)
    : context_(context),
      peers_(peers),
      catalog_(catalog),
      store_(std::move(store)),
      files_(catalog, store_),
      gateway_(gateway),
      is_catalog_current_(std::move(is_catalog_current)),
      job_(context.loop, context.problems,
           {.subject = "standbys", .action = "keep the standbys up to date", .maximum_retry_delay = 20s},
           [this] { return prepare_review(); }) {
  job_.schedule_attempt(kIdleReviewInterval);
}

JobAttempt StandbyKeeper::prepare_review() {
  job_.schedule_attempt(rules_.get_rules().empty() ? kIdleReviewInterval : kReviewInterval);
  if (!is_catalog_current_()) return {};
  std::map<NodeId, std::string> owned_names;
  for (const auto& [standby, rule] : rules_.get_rules()) {
    if (context_.is_orbital(standby.node) && peers_.select_gateway(standby.node) == context_.self &&
        !context_.policy->is_decommissioned(standby.node))
      owned_names[standby.node] = context_.get_name(standby.node);
  }
  const auto states = std::make_shared<std::map<StandbyStream, StandbyState>>();
  return {[this, states, owned_names, names = list_orbital_names(context_.cluster)] {
            rules_.read_new_records();
            for (const auto& [standby, rule] : rules_.get_rules()) {
              if (owned_names.contains(standby.node))
                (*states)[standby] = read_state(owned_names.at(standby.node), standby, names);
            }
          },
          [this, states, had_rules = !rules_.get_rules().empty()] {
            for (const auto& [standby, state] : *states) update_standby(standby, state);
            if (!had_rules && !rules_.get_rules().empty()) job_.schedule_attempt();
          }};
}

// A pull that has begun is finished first. Otherwise a standby whose link is slower than the job would never
// get a checkpoint. A superseded checkpoint is the newest again after `obt rm` or a change of the source, and
// is then pulled under a new idempotency key.
void StandbyKeeper::update_standby(const StandbyStream& standby, const StandbyState& state) try {
  if (!state.newest_push) return;
  const std::string object = format_file_key(*state.newest_push);
  const auto ignore_status = [](const TransferStatus&) {};
  const auto log_error = [](const Error& error) {
    spdlog::warn("event=standby_delayed error=\"{}\"", error.what());
  };
  TransferId superseded_id;
  for (const TransferStatus& pull : state.pulls) {
    if (pull.name == object && is_superseded(pull, state.pulls)) {
      superseded_id = std::max(superseded_id, pull.id);
    } else if (pull.name == object) {
      const bool may_repeat = pull.reason.code == ReasonCode::kLostWithDisk ||
                              (pull.state == TransferState::kRefused &&
                               context_.get_wall_time() - *pull.final_time > kRefusalRetryInterval);
      if (!may_repeat) return;
    } else if (!is_final(pull.state) && pull.reason.code != ReasonCode::kAbandonmentRequested) {
      if (pull.custody_bytes > 0 && pull.state != TransferState::kFailed) return;
      gateway_.abandon_transfer(pull.id, ignore_status, log_error);
    }
  }
  const StandbyRule& rule = rules_.get_rules().at(standby);
  gateway_.submit_pull(standby.node,
                       {.stream = standby.stream,
                        .name = object,
                        .priority = rule.priority,
                        .idempotency_key = format_standby_key(
                            standby.stream, object, state.newest_push->content->sha256, superseded_id),
                        .token_name = rule.token_name,
                        .kept_file_count = rule.kept_count},
                       ignore_status, log_error);
} catch (const Error& error) {  // The next review tries again.
  spdlog::warn("event=standby_delayed error=\"{}\"", error.what());
}

}  // namespace obt
