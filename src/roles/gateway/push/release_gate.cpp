#include "roles/gateway/push/release_gate.h"

#include "format/manifest/base_key.h"
#include "roles/gateway/mirror/mirror_driver.h"

namespace obt {
namespace {

constexpr ProblemKind kReleaseBlocked{"release_blocked", Severity::kCritical};
constexpr Duration kConditionLifetime = 1s;
constexpr Duration kFileReadTimeout = 500ms;  // The reply also concerns transfers that need no read.
constexpr Duration kStoreWaitInterval = 200ms;
constexpr Duration kWatchInterval = 5s;
constexpr std::size_t kMaximumPushesPerRead = 1024;
constexpr std::size_t kWatchedPushesPerRead = 256;

// API threads insert and evict final statuses at any time. In this order, a change gives nullopt.
std::optional<TransferStatus> find_final_status(const Catalog& catalog, const TransferId& id) {
  return catalog.has_final_status(id) ? catalog.find_status(id) : std::nullopt;
}

Problem explain_blocked_release(const StoredFileState& state, const std::string& gateway_name) {
  const std::string id = to_string(state.push.id);
  const std::string deletion = fmt::format("obt rm {} --node {}", id, gateway_name);
  const std::string acceptance = "obt archive accept --node " + gateway_name;
  return {
      .subject = id,
      .node = state.push.orbital_node,
      .message = fmt::format("other nodes keep their copies of {}, because {}", state.push.path, state.cause),
      .remedy =
          state.condition == FileCondition::kAbsent
              ? fmt::format(
                    "If a consumer took the file, run `{}`, or `obt prune --vanished` for all such "
                    "files. If the store lost it, copy it back, or have it published again with `{}`.",
                    deletion, acceptance)
              : fmt::format("Repair the file. Or remove it from the store, and have it published again with "
                            "`{}`. To discard every copy, run `{}`.",
                            acceptance, deletion),
      .transfer_id = id};
}

}  // namespace

ReleaseGate::ReleaseGate(const NodeContext& context, Ledger& ledger, Catalog& catalog,
                         StatusPublisher& statuses, const ArchiveMonitor& monitor, MirrorDriver& mirror,
                         std::shared_ptr<ObjectStore> store, StateHandler handle_state)
    : context_(context),
      ledger_(ledger),
      catalog_(catalog),
      statuses_(statuses),
      monitor_(monitor),
      mirror_(mirror),
      files_(catalog, std::move(store)),
      handle_state_(std::move(handle_state)),
      read_job_(context.loop, context.problems, {.subject = "releases", .action = "check published files"},
                [this] { return prepare_read(); }),
      hash_job_(context.loop, context.problems, {.subject = "changed files", .action = "hash a changed file"},
                [this] { return prepare_hashing(); }) {}

bool ReleaseGate::has_valid_outcomes() const {
  return monitor_.get_failed_receipts().empty() && monitor_.has_recovered_stored_epoch();
}

std::optional<TransferStatus> ReleaseGate::find_decided_push(const TransferId& id) const {
  std::optional<TransferStatus> status = find_final_status(catalog_, id);
  return status && status->direction == Direction::kPush ? std::move(status) : std::nullopt;
}

bool ReleaseGate::record_own_commit(const TransferId& id) {
  if (!has_valid_outcomes()) return false;
  if (!mirror_.is_required()) {
    record_condition(id, FileCondition::kPresent);
    return true;
  }
  const std::optional<TransferStatus> push = catalog_.find_status(id);
  if (push && push->state == TransferState::kVisible && !push->is_missing && !push->is_deleted &&
      !is_supply_stream(push->stream) && !is_awaiting_mirror(id))
    await_mirror({*push, FileCondition::kPresent});
  return false;
}

bool ReleaseGate::is_awaiting_mirror(const TransferId& id) const {
  const auto wait = mirror_waits_.find(id);
  return wait != mirror_waits_.end() && !wait->second.is_confirmed;
}

bool ReleaseGate::take_mirror_confirmation(const StoredFileState& state) {
  if (is_awaiting_mirror(state.push.id)) return false;
  const auto wait = mirror_waits_.extract(state.push.id);
  return wait && wait.mapped().epoch == monitor_.get_epoch() &&
         wait.mapped().state.condition == state.condition &&
         wait.mapped().state.push.sequence == state.push.sequence;
}

// After a long wait, the primary is read again.
void ReleaseGate::await_mirror(const StoredFileState& state) {
  const TransferId id = state.push.id;
  recent_conditions_.erase(id);
  if (!mirror_waits_.try_emplace(id, MirrorWait{state, monitor_.get_epoch()}).second) return;
  mirror_.confirm_push(state,
                       [this, id, expiry_time = context_.get_time() + kConditionLifetime](bool is_confirmed) {
                         MirrorWait& wait = mirror_waits_.at(id);
                         wait.is_confirmed = true;
                         if (!is_confirmed) {
                           mirror_waits_.erase(id);
                         } else if (context_.get_time() < expiry_time && has_valid_outcomes() &&
                                    wait.epoch == monitor_.get_epoch()) {
                           return apply_state(StoredFileState(wait.state));
                         }
                         request_read(id);
                       });
}

void ReleaseGate::record_condition(const TransferId& id, FileCondition condition) {
  const MonotonicTime now = context_.loop.get_time();
  if (now >= next_cleanup_time_) {
    std::erase_if(recent_conditions_, [&](const auto& item) { return item.second.second <= now; });
    next_cleanup_time_ = now + kConditionLifetime;
  }
  recent_conditions_[id] = {condition, now + kConditionLifetime};
}

void ReleaseGate::request_read(const TransferId& id) {
  if (is_awaiting_mirror(id)) return;
  requested_ids_.insert(id);
  read_job_.schedule_attempt();
}

void ReleaseGate::prepare_reply(const std::vector<TransferId>& ids, std::function<void()> callback) {
  PendingReply reply{.callback = std::move(callback)};
  for (const TransferId& id : ids) {
    if (ledger_.find_entry(id) != nullptr || !find_decided_push(id) || is_awaiting_mirror(id)) continue;
    recent_conditions_.erase(id);
    request_read(reply.ids.emplace_back(id));
  }
  if (reply.ids.empty() || !can_read_store() || read_job_.get_last_error()) return reply.callback();
  pending_replies_[++reply_count_] = std::move(reply);
  context_.loop.schedule_callback(context_.loop.get_time() + kFileReadTimeout, [this, key = reply_count_] {
    if (const auto late_reply = pending_replies_.extract(key)) late_reply.mapped().callback();
  });
}

Holding ReleaseGate::describe_holding(NodeId holder, const TransferId& id) {
  const std::optional<TransferStatus> status = find_final_status(catalog_, id);
  if (!status || status->direction != Direction::kPush) return {.id = id, .is_released = status.has_value()};
  // It names no transfer, so the holder keeps its copy and sends nothing, but counts its query as answered.
  Holding no_answer;
  const auto recent = recent_conditions_.find(id);
  if (recent == recent_conditions_.end() || recent->second.second <= context_.loop.get_time() ||
      !has_valid_outcomes()) {
    waiting_holders_[id].insert(holder);
    request_read(id);
    return no_answer;
  }
  const FileCondition condition = recent->second.first;
  if (allows_release(condition)) return {.id = id, .is_released = true};
  if (condition == FileCondition::kLost) return {.id = id};  // The holder then sends its copy.
  waiting_holders_[id].insert(holder);
  if (condition == FileCondition::kUnavailable || !context_.is_orbital(holder)) return no_answer;
  // Without an answer, NoticeSequencer would defer the stream's later notices. Evicted segments need no
  // repair, and count as no copy.
  const IntervalSet segments = Range{0, UINT32_MAX};
  return {.id = id, .segments = segments, .evicted_segments = segments};
}

JobAttempt ReleaseGate::prepare_read() {
  if (requested_ids_.empty()) return {};
  if (!can_read_store()) {
    read_job_.schedule_attempt(kStoreWaitInterval);
    return {};
  }
  const auto pushes = std::make_shared<std::vector<TransferStatus>>();
  while (!requested_ids_.empty() && pushes->size() < kMaximumPushesPerRead) {
    const TransferId id = requested_ids_.extract(requested_ids_.begin()).value();
    if (std::optional<TransferStatus> push = find_decided_push(id)) {
      pushes->push_back(*std::move(push));
    } else {
      catalog_.load_statuses({id}, [this, id] {  // The status has left the memory.
        if (find_decided_push(id)) request_read(id);
      });
    }
  }
  const auto states = std::make_shared<std::vector<StoredFileState>>();
  const auto repeat_read = [this, pushes] {
    for (const TransferStatus& push : *pushes) request_read(push.id);
    send_replies(/*includes_unread=*/true);
  };
  return {[this, pushes, states] {
            *states = files_.read_file_states(*pushes, HashPolicy::kNeverHash);
            monitor_.get_registry().run_confirmation_check();
          },
          [this, states, repeat_read, epoch = monitor_.get_epoch()] {
            if (!has_valid_outcomes() || epoch != monitor_.get_epoch()) return repeat_read();
            for (const StoredFileState& state : *states) apply_state(state);
            send_replies(/*includes_unread=*/false);
            read_job_.schedule_attempt();
          },
          [repeat_read](const Error&) { repeat_read(); }};
}

JobAttempt ReleaseGate::prepare_hashing() {
  if (unverified_pushes_.empty()) return {};
  const auto state = std::make_shared<StoredFileState>(StoredFileState{unverified_pushes_.begin()->second});
  return {[this, state] {
            *state = files_.read_file_states({&state->push, 1}).front();
          },
          [this, state] {
            unverified_pushes_.erase(state->push.id);
            // Only a read that finds the remembered result may release the push.
            allows_release(state->condition) ? request_read(state->push.id) : apply_state(*state);
            hash_job_.schedule_attempt();
          }};
}

void ReleaseGate::apply_state(const StoredFileState& state) {
  const TransferId& id = state.push.id;
  // A republication or a restatement has changed the outcome during the read.
  if (const auto push = catalog_.find_status(id);
      !push || std::tie(push->state, push->sequence, push->is_missing) !=
                   std::tie(state.push.state, state.push.sequence, state.push.is_missing))
    return request_read(id);
  if (!take_mirror_confirmation(state) && allows_release(state.condition) && mirror_.is_required())
    return await_mirror(state);
  record_condition(id, state.condition);
  if (state.condition == FileCondition::kUnverified) {
    unverified_pushes_.insert_or_assign(id, state.push);
    return hash_job_.schedule_attempt();
  }
  if (allows_release(state.condition)) {
    for (const NodeId holder : waiting_holders_[id]) statuses_.send_final_notice(holder, id);
  }
  handle_state_(state);
  update_watch(state);
}

void ReleaseGate::update_watch(const StoredFileState& state) {
  const TransferId& id = state.push.id;
  // CatalogIndexer reports a lost file.
  const bool is_blocked = !allows_release(state.condition) && state.condition != FileCondition::kLost;
  if (is_blocked) {
    context_.problems.report_problem(kReleaseBlocked,
                                     explain_blocked_release(state, context_.get_name(context_.self)));
  } else {
    waiting_holders_.erase(id);
    if (watched_pushes_.erase(id) > 0) context_.problems.clear_problem(kReleaseBlocked, to_string(id));
  }
  if (!is_blocked && ledger_.find_entry(id) == nullptr) return;
  watched_pushes_.insert(id);
  watch_timer_.arm_after(kWatchInterval);
}

void ReleaseGate::send_replies(bool includes_unread) {
  const auto is_unread = [this](const TransferId& id) { return requested_ids_.contains(id); };
  for (auto reply = pending_replies_.begin(); reply != pending_replies_.end();) {
    if (includes_unread || std::ranges::none_of(reply->second.ids, is_unread)) {
      pending_replies_.extract(reply++).mapped().callback();
    } else {
      ++reply;
    }
  }
}

void ReleaseGate::reread_watched_pushes() {
  auto position = watched_pushes_.upper_bound(last_reread_id_);
  for (std::size_t count = std::min(watched_pushes_.size(), kWatchedPushesPerRead); count > 0; --count) {
    if (position == watched_pushes_.end()) position = watched_pushes_.begin();
    request_read(last_reread_id_ = *position++);
  }
  if (!watched_pushes_.empty()) watch_timer_.arm_after(kWatchInterval);
}

}  // namespace obt
