#include "roles/gateway/standby/standby_keeper.h"

#include <spdlog/spdlog.h>

#include "archive/files/catalog_indexer.h"
#include "archive/files/closed_logs.h"
#include "archive/publication/log_assignment.h"
#include "archive/status/status_text.h"
#include "roles/common/idempotency_keys.h"
#include "roles/common/pull/standby_order.h"

namespace obt {
namespace {

constexpr Duration kReviewInterval = 1s;
constexpr Duration kIdleReviewInterval = 5s;  // Without rules.
constexpr Duration kRefusalRetryInterval = 10min;

void log_delay(const Error& error) { spdlog::warn("event=standby_delayed error=\"{}\"", error.what()); }

std::string format_order_key(const std::string& stream, std::uint64_t generation, std::uint64_t epoch,
                             std::uint64_t number) {
  const std::string text = fmt::format("{}/{}/{}/{}", stream, generation, epoch, number);
  return "standby-" + format_hex(compute_sha256(as_bytes(text)));
}

// The last of the consecutive numbers after `number` that are used, or `number` itself.
std::uint64_t find_last_number(std::uint64_t number, const std::function<bool(std::uint64_t)>& is_used) {
  std::uint64_t step = 1;
  for (; is_used(number + step); step *= 2) number += step;
  while ((step /= 2) > 0) {
    if (is_used(number + step)) number += step;
  }
  return number;
}

// A path of an earlier epoch can have another push now.
bool restores_push(const TransferStatus& pull, const TransferStatus& push, bool is_from_current_epoch) {
  return pull.name == format_file_key(push) &&
         (is_from_current_epoch || !pull.content || pull.content->sha256 == push.content->sha256);
}

bool is_encoded(const TransferStatus& pull) {
  return pull.content && pull.reason.code != ReasonCode::kWaitingForReply;
}

// Whether the pull could begin, but has no link or no storage, so that replacing it wastes nothing. Without a
// report, custody_bytes is 0 also if an earlier process or another gateway has received the reports.
bool is_idle(const TransferStatus& pull, const std::set<TransferId>& own_ids) {
  constexpr std::array kIdleReasons{ReasonCode::kWaitingForContact, ReasonCode::kPlanExhausted,
                                    ReasonCode::kWaitingForCapacity, ReasonCode::kWaitingForNodeStorage};
  return is_encoded(pull) && pull.custody_bytes == 0 &&
         (pull.remote_update_time || own_ids.contains(pull.id)) &&
         std::ranges::count(kIdleReasons, pull.reason.code) > 0;
}

}  // namespace

StandbyKeeper::StandbyKeeper(const NodeContext& context, const PeerTable& peers, Catalog& catalog,
                             std::shared_ptr<ObjectStore> store, Handlers handlers)
    : context_(context),
      peers_(peers),
      catalog_(catalog),
      store_(std::move(store)),
      files_(catalog, store_),
      handlers_(std::move(handlers)),
      job_(context.loop, context.problems,
           {.subject = "standbys", .action = "keep the standbys up to date", .maximum_retry_delay = 20s},
           [this] { return prepare_review(); }) {
  job_.schedule_attempt(kIdleReviewInterval);
}

JobAttempt StandbyKeeper::prepare_review() {
  job_.schedule_attempt(rules_.get_rules().empty() ? kIdleReviewInterval : kReviewInterval);
  const auto is_owned = [this](const StandbyStream& standby) {
    return rules_.get_rules().contains(standby) && context_.is_orbital(standby.node) &&
           peers_.select_gateway(standby.node) == context_.self &&
           !context_.policy->is_decommissioned(standby.node);
  };
  std::erase_if(histories_, [&](const auto& entry) { return !is_owned(entry.first); });
  if (!handlers_.is_catalog_current(kNoNode)) return {};
  std::map<StandbyStream, OrderHistory> histories;
  for (const auto& [standby, rule] : rules_.get_rules()) {
    if (is_owned(standby) && handlers_.is_catalog_current(standby.node) && !histories_[standby].is_submitting)
      histories[standby] = histories_[standby];
  }
  const auto states = std::make_shared<std::map<StandbyStream, StandbyState>>();
  return {[this, states, histories, names = list_orbital_names(context_.cluster)] {
            rules_.read_new_records();
            if (histories.empty()) return;
            const std::vector<std::string> markers = store_->list_children(kLogNodesKey);
            for (const auto& [standby, history] : histories) {
              if (!rules_.get_rules().contains(standby) || !names.contains(standby.node)) continue;
              read_orders(standby, names.at(standby.node), history, (*states)[standby]);
              read_due_push(rules_.get_rules().at(standby), names, markers, (*states)[standby]);
            }
          },
          [this, states, had_rules = !rules_.get_rules().empty()] {
            for (const auto& [standby, state] : *states) update_standby(standby, state);
            if (!had_rules && !rules_.get_rules().empty()) job_.schedule_attempt();
          }};
}

// A restored archive may have forgotten orders. The standby would refuse their keys, so each epoch has its
// own.
void StandbyKeeper::read_orders(const StandbyStream& standby, const std::string& node_name,
                                const OrderHistory& history, StandbyState& state) const {
  const std::uint64_t generation = rules_.get_generation(standby);
  const auto read_last_order = [&](std::uint64_t epoch) {
    const auto read_order = [&](std::uint64_t number) {
      const Submission submission{.idempotency_key =
                                      format_order_key(standby.stream, generation, epoch, number)};
      return read_key_holder(catalog_, format_first_ground_key(submission, standby.node));
    };
    const OrderPosition& known = history.last_position;
    const OrderPosition last{
        generation, epoch,
        find_last_number(known.generation == generation && known.epoch == epoch ? known.number : 0,
                         [&](std::uint64_t number) { return read_order(number).has_value(); })};
    state.last_order =
        last == known && history.last_id ? catalog_.read_status(*history.last_id) : read_order(last.number);
    return last;
  };
  std::uint64_t epoch = store_->find_log_registry()->get_epoch()->number;
  state.last_position = read_last_order(epoch);
  while (!state.last_order && epoch > 0) read_last_order(--epoch);
  if (!state.last_order && generation == 0) {  // Release 0.5.0 did not number its orders.
    for (TransferStatus& file : catalog_.list_files({node_name, Direction::kPull, standby.stream}, UINT64_MAX,
                                                    1, Catalog::Freshness::kAny)) {
      if (file.kept_file_count > 0 && file.orbital_node == standby.node) state.last_order = std::move(file);
    }
  }
  state.pending_orders =
      catalog_
          .list_statuses({.node_name = node_name,
                          .direction = Direction::kPull,
                          .stream = standby.stream,
                          .states = {TransferState::kQueued, TransferState::kActive, TransferState::kFailed}})
          .statuses;
  std::erase_if(state.pending_orders, [](const TransferStatus& pull) {
    return pull.kept_file_count == 0 || is_final(pull.state) ||
           pull.reason.code == ReasonCode::kAbandonmentRequested;
  });
  // This process may have taken over from release 0.5.0.
  if (state.last_position.number == 0 && generation == 0 && !state.pending_orders.empty())
    state.last_order = state.pending_orders.back();
}

// Files keep the name under which they were published, and sequence numbers continue through a rename.
std::optional<TransferStatus> StandbyKeeper::find_newest_push(const std::set<std::string>& log_names,
                                                              NodeId source, const std::string& stream,
                                                              const NodeNames& names) const {
  const auto is_from_source = [&](const TransferStatus& push) {  // Or from a node that it has replaced.
    return push.orbital_node == source || !names.contains(push.orbital_node);
  };
  std::optional<TransferStatus> newest;
  for (const std::string& name : log_names) {
    std::optional<TransferStatus> push = files_.find_newest_push({name, Direction::kPush, stream});
    const bool is_current_name = !names.contains(source) || names.at(source) == name;
    if (push && !(is_current_name ? is_from_source(*push) : push->orbital_node == source)) {
      push.reset();  // Another node has published under that name since.
      files_.visit_indexed_files({name, Direction::kPush, stream}, Catalog::Freshness::kCurrent,
                                 [&](std::vector<TransferStatus> files) {
                                   const auto file =
                                       std::ranges::find(files, source, &TransferStatus::orbital_node);
                                   if (file != files.end()) push = std::move(*file);
                                   return !push;
                                 });
    }
    if (push && (!newest || push->sequence > newest->sequence)) newest = std::move(push);
  }
  return newest;
}

// An order that a user has abandoned stays the last one until another checkpoint is the newest.
void StandbyKeeper::read_due_push(const StandbyRule& rule, const NodeNames& names,
                                  std::span<const std::string> markers, StandbyState& state) const {
  const std::string source_name = find_source_name(rule, names, catalog_);
  const auto named_node = std::ranges::find(names, source_name, &NodeNames::value_type::second);
  const NodeId source = named_node == names.end() ? rule.source_node : named_node->first;
  std::set<std::string> log_names = list_marked_logs(markers, source);
  log_names.insert({source_name, rule.source_node_name});
  const auto find_due_push = [&]() -> std::optional<TransferStatus> {
    std::optional<TransferStatus> push = find_newest_push(log_names, source, rule.source_stream, names);
    const std::optional<TransferStatus>& order = state.last_order;
    if (!push || push->is_deleted ||
        (order && restores_push(*order, *push, state.last_position.number > 0) &&
         order->state != TransferState::kRefused && order->reason.code != ReasonCode::kLostWithDisk))
      return std::nullopt;
    return push;
  };
  if (!find_due_push() || (names.contains(source) && is_log_closed(*store_, source_name))) return;
  for (const std::string& name : log_names) index_new_records(catalog_, *store_, name);  // Past a reopening.
  std::optional<TransferStatus> push = find_due_push();
  if (!push) return;
  if (push->is_order_unproven) {  // A push of another disk may be newer.
    const std::optional<TransferStatus> latest = files_.find_push({push->node_name, push->stream});
    if (!latest || latest->id != push->id) return;
  }
  state.may_be_outdated = !has_push_in_current_epoch(*store_, push->node_name, push->stream);
  state.due_push = std::move(push);
}

// An order is replaced only while it is idle, and stays until its successor is encoded. Otherwise a standby
// would never get a checkpoint if its link or the encoder were slower than the job.
void StandbyKeeper::update_standby(const StandbyStream& standby, const StandbyState& state) try {
  OrderHistory& history = histories_[standby];
  const std::optional<TransferStatus>& last_order = state.last_order;
  if (history.last_position != state.last_position)
    history = {.last_position = state.last_position, .own_ids = std::move(history.own_ids)};
  if (last_order && !is_final(last_order->state)) history.last_id = last_order->id;
  std::erase_if(history.own_ids, [&](const TransferId& id) {
    return std::ranges::count(state.pending_orders, id, &TransferStatus::id) == 0;
  });
  const bool is_last_order_ready = std::ranges::any_of(state.pending_orders, [&](const TransferStatus& pull) {
    return last_order && pull.id == last_order->id && is_encoded(pull) &&
           pull.state != TransferState::kFailed;
  });
  bool may_order = true;
  for (const TransferStatus& pull : state.pending_orders) {
    const bool is_last = last_order && pull.id == last_order->id;
    const bool has_failed = pull.state == TransferState::kFailed;
    const bool is_replaced = has_failed ? !is_last || state.due_push
                                        : !is_last && is_last_order_ready && is_idle(pull, history.own_ids);
    if (is_replaced)
      handlers_.abandon_pull(
          pull, [](const TransferStatus&) {}, log_delay);
    may_order &= has_failed || is_idle(pull, history.own_ids);
  }
  if (!state.due_push || !may_order) return;
  if (last_order && last_order->state == TransferState::kRefused &&
      last_order->name == format_file_key(*state.due_push)) {
    if (!history.refusal_time) history.refusal_time = context_.get_time();
    if (context_.get_time() - *history.refusal_time < kRefusalRetryInterval) return;
  }
  submit_order(standby, state);
} catch (const Error& error) {  // The next review tries again.
  histories_[standby].is_submitting = false;
  log_delay(error);
}

void StandbyKeeper::submit_order(const StandbyStream& standby, const StandbyState& state) {
  const StandbyRule& rule = rules_.get_rules().at(standby);
  OrderPosition position = state.last_position;
  ++position.number;
  histories_[standby].is_submitting = true;
  handlers_.submit_pull(
      standby.node,
      {.stream = standby.stream,
       .name = format_file_key(*state.due_push),
       .priority = rule.priority,
       .idempotency_key =
           format_order_key(standby.stream, position.generation, position.epoch, position.number),
       .token_name = rule.token_name,
       .kept_file_count = std::min(rule.kept_count, kMayBeOutdatedBit - 1) |
                          (state.may_be_outdated ? kMayBeOutdatedBit : 0)},
      [this, standby, position](const TransferStatus& order) {
        OrderHistory& history = histories_[standby];
        history = {.last_position = position, .last_id = order.id, .own_ids = std::move(history.own_ids)};
        history.own_ids.insert(order.id);
        job_.schedule_attempt();
      },
      [this, standby](const Error& error) {
        histories_[standby].is_submitting = false;
        log_delay(error);
      });
}

}  // namespace obt
