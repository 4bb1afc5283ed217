#include "roles/gateway/mirror/mirror_driver.h"

#include <ranges>

#include "archive/files/retention_policies.h"
#include "archive/status/status_text.h"
#include "roles/common/command_log.h"
#include "roles/gateway/standby/standby_rules.h"

namespace obt {
namespace {

constexpr Duration kMirrorTickInterval = 1s;
constexpr Duration kFailureNoticeLifetime = 3s;
constexpr Duration kVerificationInterval = 10s;
constexpr Duration kFirstCopyRetryDelay = 20ms;
constexpr Duration kMaximumCopyRetryDelay = 1s;
constexpr Duration kCommandTimeout = 10min;  // A deletion may wait for the copy of a large file.
// A former primary should not even begin to write to a promoted mirror. Safety needs only the later check.
constexpr Duration kStateCheckLifetime = 1s;
constexpr std::size_t kMaximumPublicationJobCount = 24;
constexpr std::size_t kMaximumRecordJobCount = 8;
constexpr std::size_t kMaximumRequestsPerJob = 1024;

Error make_mirror_error(const MirrorState& primary_state, const std::string& cause) {
  return {ErrorCode::kUnavailable, "the mirror {} is unavailable: {}", primary_state.peer_store, cause};
}

}  // namespace

struct MirrorDriver::Job {
  enum class Result { kWaiting, kConfirmed, kOutdated };
  struct Item {
    std::uint64_t number = 0;
    std::uint64_t end_index = 0;
    std::optional<StoredFileState> file;
    Result result = Result::kWaiting;
  };

  std::shared_ptr<StoreMirror> mirror;
  std::uint64_t epoch = 0;
  LogCopyTask task;
  bool should_check_first = false;
  std::vector<Item> items;  // For the first requests of the log.
  LogCopyProgress progress;
  bool has_checked_state = false;
};

MirrorDriver::MirrorDriver(const RoleServices& services, std::shared_ptr<GuardedStore> primary,
                           const SummaryTable& summaries, PullLogLookup get_pull_log_key)
    : context_(services.agent.context),
      peers_(services.agent.peers),
      router_(services.agent.router),
      monitor_(*services.archive_monitor),
      get_pull_log_key_(std::move(get_pull_log_key)),
      supervisor_(services, std::move(primary)),
      lag_reporter_(context_, summaries) {
  router_.add_handler<MirrorFailureNotice>(std::bind_front(&MirrorDriver::handle_failure_notice, this));
  tick_timer_.arm_after(0s);
}

std::shared_ptr<StoreMirror> MirrorDriver::get_required_mirror() const {
  const MirrorState state = supervisor_.get_primary_state();
  if (state.role == MirrorRole::kSuperseded) throw make_mirror_error(state, "it was promoted");
  if (!supervisor_.requires_mirror()) return nullptr;
  if (const std::optional<std::string> outage = supervisor_.find_outage())
    throw make_mirror_error(state, *outage);
  const std::shared_ptr<StoreMirror>& mirror = supervisor_.get_mirror();
  if (!mirror || mirror->get_attachment_id() != state.attachment_id)
    throw make_mirror_error(state, "this node has yet to open it");
  return mirror;
}

// A deleted file needs its commit in the mirror, and then its deletion.
void MirrorDriver::confirm_push(const StoredFileState& state, PushCallback callback) {
  if (state.condition == FileCondition::kDeleted) {
    callback = [this, callback = std::move(callback)](bool is_confirmed) {
      if (!is_confirmed) return callback(false);
      add_request(kDeletionLogKey, kNoNode, {.push_callback = callback});
    };
  }
  add_request(format_log_key(Direction::kPush, state.push.node_name), state.push.orbital_node,
              {.file = state, .push_callback = std::move(callback)});
}

void MirrorDriver::confirm_log(const std::string& log_key, EventLoop::Completion completion) {
  std::optional<Error> error;
  try {
    if (get_required_mirror()) return add_request(log_key, kNoNode, {.completion = std::move(completion)});
  } catch (const Error& outage) {
    error = explain_unconfirmed_change(outage);
  }
  completion(error);
}

StatusCallback MirrorDriver::confirm_before_reply(std::function<std::string()> get_log_key,
                                                  StatusCallback callback, ErrorCallback error_callback) {
  return [this, get_log_key = std::move(get_log_key), callback = std::move(callback),
          error_callback = std::move(error_callback)](const TransferStatus& status) {
    if (!is_required() || status.state == TransferState::kRefused) return callback(status);
    confirm_log(get_log_key(), [=](const std::optional<Error>& error) {
      if (!error) return callback(status);
      error_callback({error->get_code(), "transfer {}: {}", to_string(status.id), error->what()});
    });
  };
}

void MirrorDriver::add_request(const std::string& log_key, NodeId orbital_node, Request request) {
  request.end_index = monitor_.get_receipt(log_key).position.next_index;
  request.time = context_.get_time();
  reset_outdated_indices();
  Log& log = logs_[log_key];
  if (request.completion) log.retry_time = {};
  const std::uint64_t end_index = (log.requests[++request_count_] = std::move(request)).end_index;
  raise_target(log_key, end_index, orbital_node);
}

void MirrorDriver::raise_target(const std::string& log_key, std::uint64_t end_index, NodeId orbital_node) {
  Log& log = logs_[log_key];
  log.target_index = std::max(log.target_index, end_index);
  if (orbital_node != kNoNode) log.orbital_node = orbital_node;
  enqueue_log(log_key);
}

void MirrorDriver::enqueue_log(const std::string& log_key) {
  Log& log = logs_.at(log_key);
  if (!log.has_work() || log.is_queued || log.is_running || context_.get_time() < log.retry_time) return;
  log.is_queued = true;
  (log_key.starts_with(kPublicationLogsKey) ? publication_queue_ : record_queue_).push_back(log_key);
  start_timer_.arm_after(0s);  // The other outcomes of a batch join the same job.
}

void MirrorDriver::handle_tick() {
  tick_timer_.arm_after(kMirrorTickInterval);
  supervisor_.handle_tick([this] { return get_repair_scope(); });
  reset_outdated_indices();
  if (is_required()) {
    follow_receipts();
    verify_next_log();
    announce_failure();
    const std::optional<std::string> outage = supervisor_.find_outage();
    for (auto& [log_key, log] : logs_) {
      fail_commands(log, outage.value_or(fmt::format("it is behind in {}", log_key)),
                    context_.get_time() - (outage ? 0s : kCommandTimeout));
      enqueue_log(log_key);
    }
    start_jobs();
  } else if (!logs_.empty()) {
    end_all_requests();
  }
  update_lag_problems();
}

MirrorRepairScope MirrorDriver::get_repair_scope() const {
  MirrorRepairScope scope{.is_coordinator = supervisor_.is_coordinator()};
  for (const NodeId node : context_.cluster.list_nodes(Role::kOrbital)) {
    (peers_.select_gateway(node) == context_.self ? scope.own_logs : scope.other_logs)
        .insert({format_log_key(Direction::kPush, context_.get_name(node)), get_pull_log_key_(node)});
  }
  return scope;
}

void MirrorDriver::announce_failure() {
  const auto is_failing = [](const auto& entry) {
    return entry.second.error && entry.first.starts_with(kPublicationLogsKey);
  };
  if (std::ranges::none_of(logs_, is_failing)) return;
  for (const NodeId gateway : peers_.get_open_gateways())
    router_.send_message(gateway, MirrorFailureNotice{supervisor_.get_primary_state().attachment_id});
}

void MirrorDriver::handle_failure_notice(const MessageOrigin& origin, const MirrorFailureNotice& notice) {
  if (context_.is_gateway(origin.node) &&
      notice.attachment_id == supervisor_.get_primary_state().attachment_id)
    failure_expiry_times_[origin.node] = context_.get_time() + kFailureNoticeLifetime;
}

// Only the owner copies a publication log, so that each file is sent once. While the owner's copies fail, a
// gateway whose command waits for the log copies it too, and thus learns the cause.
bool MirrorDriver::should_copy_log(NodeId orbital_node, bool is_awaited) const {
  if (!context_.is_orbital(orbital_node)) return true;
  const NodeId owner = peers_.select_gateway(orbital_node);
  return owner == context_.self || (is_awaited && failure_expiry_times_.contains(owner) &&
                                    context_.get_time() < failure_expiry_times_.at(owner));
}

// A new epoch may have shortened the logs, so the requests of the previous one end.
void MirrorDriver::reset_outdated_indices() {
  const bool has_new_epoch = std::exchange(epoch_, monitor_.get_epoch()) != monitor_.get_epoch();
  if (std::exchange(mirror_, supervisor_.get_mirror()) == supervisor_.get_mirror() && !has_new_epoch) return;
  if (has_new_epoch) end_all_requests();
  for (Log& log : std::views::values(logs_)) log.mirrored_index.reset();
}

void MirrorDriver::follow_receipts() {
  const auto follow_receipt = [this](const std::string& log_key, NodeId orbital_node) {
    raise_target(log_key, monitor_.get_receipt(log_key).position.next_index, orbital_node);
  };
  for (const NodeId node : context_.cluster.list_nodes(Role::kOrbital)) {
    if (peers_.select_gateway(node) != context_.self) continue;
    follow_receipt(format_log_key(Direction::kPush, context_.get_name(node)), node);
    follow_receipt(get_pull_log_key_(node), node);
  }
  if (!supervisor_.is_coordinator()) return;
  for (const char* log_key : {kDeletionLogKey, kCommandLogKey, kRetentionLogKey, kStandbyLogKey, kMoveLogKey})
    follow_receipt(log_key, kNoNode);
}

// No new record of an idle log would show that the mirror has lost its last ones, or has foreign ones. A
// foreign deletion removes files, so that log is verified each time.
void MirrorDriver::verify_next_log() {
  if (logs_.empty() || context_.get_time() < next_verification_time_) return;
  next_verification_time_ = context_.get_time() + kVerificationInterval;
  auto next = logs_.upper_bound(last_verified_log_);
  if (next == logs_.end()) next = logs_.begin();
  last_verified_log_ = next->first;
  for (const auto& log : {next, logs_.find(kDeletionLogKey)}) {
    if (log != logs_.end() && !log->second.is_running) log->second.mirrored_index.reset();
  }
}

void MirrorDriver::start_jobs() {
  if (!mirror_ || !is_required() || !monitor_.has_current_store() || !monitor_.get_failed_receipts().empty())
    return;
  const auto start_queued_jobs = [this](std::deque<std::string>& queue, std::size_t& job_count,
                                        std::size_t maximum_job_count) {
    for (; !queue.empty() && job_count < maximum_job_count; queue.pop_front()) {
      ++job_count;
      start_job(queue.front());
    }
  };
  start_queued_jobs(publication_queue_, publication_job_count_, kMaximumPublicationJobCount);
  start_queued_jobs(record_queue_, record_job_count_, kMaximumRecordJobCount);
}

void MirrorDriver::start_job(const std::string& log_key) {
  Log& log = logs_.at(log_key);
  log.is_queued = false;
  log.is_running = true;
  log.last_attempt_time = context_.get_time();
  const bool may_copy = !log_key.starts_with(kPublicationLogsKey) ||
                        should_copy_log(log.orbital_node, log.mirrored_index < log.awaited_index);
  const auto job = std::make_shared<Job>(
      Job{mirror_,
          epoch_,
          {log_key, log.target_index, may_copy},
          !last_success_time_ || context_.get_time() - *last_success_time_ > kStateCheckLifetime});
  for (const auto& [number, request] : log.requests | std::views::take(kMaximumRequestsPerJob))
    job->items.push_back({number, request.end_index, request.file});
  context_.loop.submit_work(
      WorkLane::kRequest, [job] { run_job(*job); },
      [this, job](const std::optional<Error>& error) { finish_job(*job, error); });
}

void MirrorDriver::run_job(Job& job) {
  StoreMirror& mirror = *job.mirror;
  if (job.should_check_first) mirror.check_state();
  job.progress = mirror.copy_records(job.task);
  std::vector<Job::Item*> unchecked_items;
  std::vector<TransferStatus> unchecked_pushes;
  bool has_result = false;
  for (Job::Item& item : job.items) {
    if (item.end_index > job.progress.end_index) continue;
    has_result = true;
    item.result = Job::Result::kConfirmed;
    if (item.file && item.file->condition == FileCondition::kPresent &&
        !job.progress.copied_keys.contains(format_file_key(item.file->push))) {
      unchecked_items.push_back(&item);
      unchecked_pushes.push_back(item.file->push);
    }
  }
  const std::set<TransferId> absent_ids = mirror.ensure_files(unchecked_pushes);
  for (Job::Item* item : unchecked_items) {
    if (absent_ids.contains(item->file->push.id)) item->result = Job::Result::kOutdated;
  }
  if (has_result) mirror.check_state();
  job.has_checked_state = has_result || job.should_check_first;
}

void MirrorDriver::finish_job(const Job& job, const std::optional<Error>& error) {
  const std::string& log_key = job.task.log_key;
  const MonotonicTime now = context_.get_time();
  --(log_key.starts_with(kPublicationLogsKey) ? publication_job_count_ : record_job_count_);
  start_timer_.arm_after(0s);
  reset_outdated_indices();
  Log& log = logs_.at(log_key);
  log.is_running = false;
  if (job.mirror != mirror_ || job.epoch != epoch_) return enqueue_log(log_key);

  bool has_progress = false;
  std::vector<std::pair<Request, bool>> ended_requests;
  if (error) {
    if (!log.error) log.error_time = now;
    last_success_time_.reset();
    supervisor_.request_cleanup();
  } else {
    if (job.has_checked_state) last_success_time_ = now;
    has_progress = std::exchange(log.mirrored_index, job.progress.end_index) != job.progress.end_index;
    // The node's owner follows the rest of its log.
    if (!job.task.may_copy && log.requests.empty()) log.target_index = job.progress.end_index;
    for (const Job::Item& item : job.items) {
      if (item.result == Job::Result::kWaiting) continue;
      has_progress = true;
      if (auto request = log.requests.extract(item.number))
        ended_requests.emplace_back(std::move(request.mapped()), item.result == Job::Result::kConfirmed);
    }
  }
  log.error = error;
  // A job that has only verified the log is no reason to delay the next one.
  const bool is_stalled = error || (!has_progress && job.progress.end_index < job.task.end_index);
  log.retry_delay =
      is_stalled ? std::clamp(2 * log.retry_delay, kFirstCopyRetryDelay, kMaximumCopyRetryDelay) : 0s;
  log.retry_time = now + log.retry_delay;
  context_.loop.schedule_callback(log.retry_time, [this, log_key] { enqueue_log(log_key); });
  if (error) return fail_commands(log, error->what(), now);
  follow_awaited_logs(log, job.progress.awaited_ends);
  for (const auto& [request, is_confirmed] : ended_requests)
    request.completion ? request.completion(std::nullopt) : request.push_callback(is_confirmed);
}

// The log of a former name has no owner that follows it.
void MirrorDriver::follow_awaited_logs(Log& waiting_log,
                                       const std::map<std::string, std::uint64_t>& awaited_ends) {
  const auto has_command = [&] {
    return std::ranges::any_of(std::views::values(waiting_log.requests),
                               [](const Request& request) { return request.completion != nullptr; });
  };
  for (const auto& [log_key, end_index] : awaited_ends) {
    const auto node =
        std::ranges::find(context_.cluster.nodes, Path(log_key).filename().native(), &NodeConfig::name);
    const NodeId orbital_node = node == context_.cluster.nodes.end() ? kNoNode : node->id;
    if (should_copy_log(orbital_node, has_command())) {
      raise_target(log_key, end_index, orbital_node);
      // A deletion ends the error of the file that it names, so only a later failure counts.
      if (const Log& log = logs_.at(log_key); log.error)
        fail_commands(waiting_log, log.error->what(), log.last_attempt_time - kMaximumCopyRetryDelay);
    }
    // Two gateways that kept copying one file could fill a mirror that has space for it.
    if (logs_.contains(log_key)) logs_.at(log_key).awaited_index = has_command() ? end_index : 0;
  }
}

void MirrorDriver::fail_commands(Log& log, const std::string& cause, MonotonicTime latest_request_time) {
  std::vector<EventLoop::Completion> completions;
  std::erase_if(log.requests, [&](const auto& entry) {
    const Request& request = entry.second;
    if (!request.completion || request.time > latest_request_time) return false;
    completions.push_back(request.completion);
    return true;
  });
  for (const EventLoop::Completion& completion : completions)
    completion(explain_unconfirmed_change(make_mirror_error(supervisor_.get_primary_state(), cause)));
}

// The callbacks are deferred, because they may add requests.
void MirrorDriver::end_all_requests() {
  std::optional<Error> error;
  if (is_required()) error = Error(ErrorCode::kUnavailable, "the archive has begun a new epoch");
  for (auto& [log_key, log] : logs_) {
    log.target_index = log.awaited_index = 0;
    log.error.reset();
    for (const auto& [number, request] : std::exchange(log.requests, {})) {
      context_.loop.schedule_callback(context_.get_time(), [error, request = request] {
        request.completion ? request.completion(error) : request.push_callback(/*is_confirmed=*/false);
      });
    }
  }
}

void MirrorDriver::update_lag_problems() {
  const MirrorState state = supervisor_.get_primary_state();
  MirrorLag lag{.store = state.peer_store};
  // ArchiveMonitor reports the failure of the primary, which also fails every copy.
  if (!state.is_attached() || monitor_.get_obstacle()) return lag_reporter_.report_lag(lag);
  lag.outage = supervisor_.find_outage();
  if (supervisor_.has_foreign_record()) lag.cause = ErrorCode::kAlreadyExists;
  for (const Log& log : std::views::values(logs_)) {
    if (log.error && !lag.outage && context_.get_time() - log.error_time >= kMirrorTickInterval) {
      lag.outage = log.error->what();
      lag.cause = log.error->get_code();
    }
    for (const Request& request : std::views::values(log.requests)) {
      if (request.file) lag.add_push(context_.get_time() - request.time, request.file->push);
    }
  }
  lag_reporter_.report_lag(lag);
}

}  // namespace obt
