#include "roles/gateway/mirror/mirror_supervisor.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "format/manifest/restore_path.h"
#include "migration/archive_migration.h"
#include "roles/gateway/pull/pull_log.h"

namespace obt {
namespace {

constexpr ProblemKind kMirrorIncomplete{"mirror_incomplete", Severity::kWarning};
constexpr ProblemKind kMirrorDetached{"mirror_detached", Severity::kWarning};
constexpr Duration kIdlePollInterval = 5s;
constexpr Duration kPollTimeout = 5s;
constexpr Duration kForeignRecordLifetime = 5s;
// Confirmations begin to wait for a new mirror once a pass leaves about this much to copy.
constexpr Duration kFinalFillingDuration = 30s;
constexpr Duration kUnloggedStateInterval = 1min;
constexpr Duration kForcedPassInterval = 6h;
constexpr Duration kPassRetryDelay = 2s;
constexpr int kIdleTimePerPassTime = 4;

PullReferences list_pull_references(const std::string& key, ByteView bytes) {
  const auto record = decode_record<PullRecord>(key, bytes);
  PullReferences references;
  for (const DataSet& data_set : record.data_sets)
    references.shard_list_keys.push_back(
        fmt::format("{}/{}", kShardListsKey, format_hex(data_set.list_digest)));
  for (const auto* tickets : {&record.tickets, &record.final_tickets}) {
    for (const IssuedTicket& ticket : *tickets) {
      if (!ticket.content) continue;
      const std::string& name = ticket.request.name;
      if (parse_restore_request(name)) {
        references.has_restore = true;
      } else if (!is_supply_stream(name)) {
        references.shard_names[ticket.content->payload_sha256] = name;
      }
    }
  }
  return references;
}

}  // namespace

MirrorSupervisor::MirrorSupervisor(const RoleServices& services, std::shared_ptr<GuardedStore> primary)
    : context_(services.agent.context),
      peers_(services.agent.peers),
      monitor_(*services.archive_monitor),
      primary_states_(monitor_.get_mirror_states()),
      catalog_(services.catalog),
      file_system_(services.file_system),
      primary_(std::move(primary)),
      uses_threads_(services.encoder_thread_count > 0) {
  open_mirror();
}

void MirrorSupervisor::handle_tick(const std::function<MirrorRepairScope()>& get_repair_scope) {
  open_mirror();
  if (mirror_ && !monitor_.has_current_store()) {
    // The primary may return without its last puts, which have no receipts.
    mirror_->expire_history_check();
    last_poll_time_.reset();
  }
  if (mirror_ && !poll_start_time_ && monitor_.has_current_store() && is_poll_due()) start_poll();
  if (mirror_ && last_poll_.mirror_state && !last_poll_.outage && can_write_mirror()) {
    if (!is_pass_running_ && is_coordinator()) start_pass();
    if (last_poll_.mirror_state->role == MirrorRole::kComplete && !last_poll_.lacks_epoch)
      repairer_.start_due_repairs(mirror_, get_repair_scope());
  }
  update_problems();
}

void MirrorSupervisor::cancel_copies() {
  if (mirror_) mirror_->cancel_copies();
}

// A detached mirror stays open, so that it gets the record of its detachment when it returns.
void MirrorSupervisor::open_mirror() {
  const ArchiveConfig& config = context_.cluster.archive;
  const MirrorState state = get_primary_state();
  const std::uint64_t attachment_id = state.attachment_id;
  if (mirror_ && !state.is_copied && mirror_->get_config().mirror == config.mirror &&
      mirror_->get_attachment_id() == attachment_id)
    return;
  if (mirror_) std::exchange(mirror_, nullptr)->cancel_copies();
  opening_error_.reset();
  if (!config.mirror || state.is_copied) return;  // The source of a copy may still use that mirror.
  last_poll_ = {};
  last_poll_time_.reset();
  next_pass_time_ = {};
  last_filling_duration_.reset();
  is_filled_ = false;
  awaited_gateways_.clear();
  pass_error_.reset();
  is_cleanup_due_ = true;
  try {
    mirror_ = std::make_shared<StoreMirror>(
        MirrorEnvironment{config, attachment_id, name_, primary_, catalog_, file_system_, context_.random,
                          migrate_archive, list_pull_references, uses_threads_});
  } catch (const Error& error) {
    opening_error_ = error.what();
  }
}

bool MirrorSupervisor::requires_mirror() const {
  const MirrorState state = get_primary_state();
  return state.requires_mirror() || (state.role == MirrorRole::kFilling && mirror_ &&
                                     (last_poll_.is_complete || (!has_polled_ && !find_outage())));
}

bool MirrorSupervisor::is_coordinator() const {
  return std::ranges::none_of(peers_.get_open_gateways(), [this](NodeId gateway) {
    return peers_.can_publish(gateway) && (gateway < context_.self || !peers_.can_publish(context_.self));
  });
}

std::optional<std::string> MirrorSupervisor::find_outage() const {
  if (get_primary_state().is_copied) {
    return "this store is a copy of its primary: run `obt archive format` to attach a mirror, or `obt "
           "archive "
           "detach`";
  }
  if (!context_.cluster.archive.mirror) return "this node's cluster file has no [archive.mirror]";
  if (get_primary_state().role == MirrorRole::kDamaged) return "a record below mirror/states is damaged";
  if (opening_error_) return opening_error_;
  if (poll_start_time_ && context_.get_time() - *poll_start_time_ >= kPollTimeout && !monitor_.get_obstacle())
    return fmt::format("no response for {} s", to_seconds(kPollTimeout));
  return last_poll_.outage;
}

bool MirrorSupervisor::can_write_mirror() const {
  return get_primary_state().is_attached() && monitor_.has_current_store() &&
         monitor_.get_failed_receipts().empty();
}

bool MirrorSupervisor::is_poll_due() const {
  const bool is_steady = !find_outage() && !is_cleanup_due_ && !last_poll_.lacks_epoch &&
                         last_poll_.mirror_state && last_poll_.mirror_state->role == MirrorRole::kComplete;
  return !last_poll_time_ || context_.get_time() - *last_poll_time_ >= kIdlePollInterval ||
         (get_primary_state().is_attached() && !is_steady);
}

void MirrorSupervisor::start_poll() {
  last_poll_time_ = poll_start_time_ = context_.get_time();
  if (context_.get_time() >= next_history_check_time_) {
    next_history_check_time_ = context_.get_time() + kForeignRecordLifetime;
    mirror_->expire_foreign_record();
  }
  const auto result =
      std::make_shared<PollResult>(PollResult{.is_complete = last_poll_.is_complete,
                                              .has_acknowledged = last_poll_.has_acknowledged,
                                              .has_cleaned = !std::exchange(is_cleanup_due_, false)});
  // The mirror of a primary that was rolled back is the better copy, until an operator accepts that primary.
  const bool can_confirm = monitor_.get_failed_receipts().empty();
  context_.loop.submit_work(
      WorkLane::kRequest,
      [this, mirror = mirror_, can_confirm, result] { poll_mirror(*mirror, can_confirm, *result); },
      [this, mirror = mirror_, result](const std::optional<Error>& error) {
        poll_start_time_.reset();
        has_polled_ = true;
        if (mirror != mirror_) return;
        if (error) result->outage = error->what();
        result->has_foreign_record = error && error->get_code() == ErrorCode::kAlreadyExists;
        is_cleanup_due_ |= !result->has_cleaned;
        last_poll_ = std::move(*result);
      });
}

void MirrorSupervisor::poll_mirror(StoreMirror& mirror, bool can_confirm, PollResult& result) const {
  const MirrorState primary_state = get_primary_state();
  if (primary_state.attachment_id != mirror.get_attachment_id()) return;
  if (!primary_state.is_attached()) {
    if (can_confirm) mirror.detach_unused_mirror(primary_states_);
    return;
  }
  try {
    result.mirror_state = mirror.check_state();
    result.is_complete = result.mirror_state->role == MirrorRole::kComplete;
  } catch (const Error& error) {
    // Only a mirror that follows this primary is compared with it.
    if (error.get_code() == ErrorCode::kAlreadyExists)
      result.is_complete = mirror.read_state().role == MirrorRole::kComplete;
    // Another store may be at the primary's location by now.
    if (!mirror.is_promoted() || MirrorStateLog().read_state(*primary_) != primary_state) throw;
    primary_states_.change_role(primary_->get_unguarded_store(), primary_state, MirrorRole::kSuperseded);
    throw;
  }
  if (can_confirm) mirror.record_primary_inode(*result.mirror_state);
  result.lacks_epoch = mirror.lacks_epoch();
  if (!result.has_cleaned) result.has_cleaned = mirror.try_discard_staging();
  if (primary_state.role != MirrorRole::kMirrored || result.mirror_state->role == MirrorRole::kComplete)
    return;
  if (!result.has_acknowledged) acknowledge_mirror(*primary_, primary_state.attachment_id, name_);
  result.has_acknowledged = true;
}

void MirrorSupervisor::start_pass() {
  const MonotonicTime now = context_.get_time();
  const MirrorState state = get_primary_state();
  if (!can_write_mirror() || now < next_pass_time_) return;
  if (state.role == MirrorRole::kFilling) return fill_mirror(state);
  if (last_poll_.lacks_epoch) {
    return submit_pass([](StoreMirror& mirror) { mirror.copy_store(); },
                       [this] { last_poll_.lacks_epoch = false; });
  }
  if (last_poll_.mirror_state->role == MirrorRole::kIncomplete) return complete_mirror();
  if (now < next_unlogged_pass_time_ && !pass_error_) return;  // Only a pass ends that error.
  const bool is_forced = now >= next_forced_pass_time_;
  submit_pass([is_forced](StoreMirror& mirror) { mirror.copy_unlogged_state(is_forced); },
              [this, is_forced, now] {
                if (is_forced) next_forced_pass_time_ = now + kForcedPassInterval;
                next_unlogged_pass_time_ =
                    context_.get_time() +
                    std::max(kUnloggedStateInterval, kIdleTimePerPassTime * (context_.get_time() - now));
              });
}

// Each pass copies what arrived during the previous one. If they stop getting shorter, this gateway alone is
// too slow, and the owners take over.
void MirrorSupervisor::fill_mirror(const MirrorState& primary_state) {
  if (is_filled_) {
    return submit_pass(
        [this, primary_state](StoreMirror&) {
          primary_states_.change_role(*primary_, primary_state, MirrorRole::kMirrored);
        },
        [] {});
  }
  submit_pass([](StoreMirror& mirror) { mirror.copy_store(); },
              [this, start_time = context_.get_time()] {
                const Duration duration = context_.get_time() - start_time;
                is_filled_ = duration <= kFinalFillingDuration ||
                             4 * duration >= 3 * last_filling_duration_.value_or(2 * duration);
                last_filling_duration_ = duration;
                start_pass();
              });
}

void MirrorSupervisor::complete_mirror() {
  const auto names = std::make_shared<std::vector<std::string>>();
  for (const NodeId gateway : context_.cluster.list_nodes(Role::kArchive)) {
    if (!context_.policy->is_decommissioned(gateway)) names->push_back(context_.get_name(gateway));
  }
  submit_pass(
      [this, names](StoreMirror& mirror) {
        for (const std::string& name : list_acknowledging_gateways(*primary_, mirror.get_attachment_id()))
          std::erase(*names, name);
        const MirrorState state = mirror.check_state();
        if (!names->empty() || state.role == MirrorRole::kComplete) return;
        mirror.copy_store();
        mirror.change_role(state, MirrorRole::kComplete);
      },
      [this, names] {
        awaited_gateways_ = std::move(*names);
        if (awaited_gateways_.empty()) spdlog::info("event=mirror_complete");
      });
}

void MirrorSupervisor::submit_pass(std::function<void(StoreMirror&)> work,
                                   std::function<void()> handle_success) {
  is_pass_running_ = true;
  context_.loop.submit_work(
      WorkLane::kRequest, [mirror = mirror_, work = std::move(work)] { work(*mirror); },
      [this, mirror = mirror_, handle_success = std::move(handle_success),
       start_time = context_.get_time()](const std::optional<Error>& error) {
        is_pass_running_ = false;
        if (mirror != mirror_) return;
        if (error && (!pass_error_ || std::string_view(error->what()) != pass_error_->what()))
          spdlog::warn("event=mirror_copy_failed cause={}", error->what());
        pass_error_ = error;
        if (!error) return handle_success();
        is_cleanup_due_ = true;
        next_pass_time_ = context_.get_time() + std::clamp(context_.get_time() - start_time, kPassRetryDelay,
                                                           kUnloggedStateInterval);
      });
}

void MirrorSupervisor::update_problems() {
  const MirrorState state = get_primary_state();
  const std::optional<MirrorConfig>& config = context_.cluster.archive.mirror;
  if (config && monitor_.find_attachment_id() && !state.is_attached() &&
      state.role != MirrorRole::kSuperseded) {
    context_.problems.report_problem(
        kMirrorDetached,
        {.message = fmt::format("{} is not attached, so confirmed files have one copy", config->store),
         .remedy = "Attach it with `obt archive format`, or remove [archive.mirror] from the cluster file."});
  } else {
    context_.problems.clear_problem(kMirrorDetached);
  }

  const bool is_incomplete =
      last_poll_.mirror_state && last_poll_.mirror_state->role == MirrorRole::kIncomplete;
  if (!is_coordinator()) pass_error_.reset();
  if (!mirror_ || !state.is_attached() ||
      !(is_incomplete || (!last_poll_.outage && (pass_error_ || repairer_.may_lack_data(mirror_)))))
    return context_.problems.clear_problem(kMirrorIncomplete);
  const std::optional<Error>& error = pass_error_ || is_incomplete ? pass_error_ : repairer_.get_error();
  Problem problem{.message = fmt::format("the mirror {} {}", config->store,
                                         is_incomplete ? "cannot be promoted before its first copy has ended"
                                         : error       ? "lacks some of the archive"
                                                 : "is being compared with the primary after an outage"),
                  .remedy = "Wait for the copy."};
  if (error) {
    problem.message += fmt::format(": {}", error->what());
    problem.remedy = "Repair that, or attach an empty store with `obt archive format`.";
  } else if (!awaited_gateways_.empty() && is_coordinator()) {
    problem.message += fmt::format(", which waits for {}", fmt::join(awaited_gateways_, ", "));
    problem.remedy = "Run each of them with [archive.mirror] in its cluster file, or decommission it.";
  }
  context_.problems.report_problem(kMirrorIncomplete, std::move(problem));
}

}  // namespace obt
