#include "archive/recovery/archive_monitor.h"

#include <spdlog/spdlog.h>

#include "archive/object_store/store_check.h"
#include "archive/object_store/store_reserve.h"
#include "archive/publication/log_state.h"
#include "archive/publication/publication_log.h"
#include "archive/recovery/receipt_book.h"
#include "custody/store/node_records.h"

namespace obt {
namespace {

constexpr ProblemKind kStoreUnavailable{"store_unavailable", Severity::kCritical};
constexpr ProblemKind kStoreEmpty{"store_empty", Severity::kCritical};
constexpr ProblemKind kStoreForeign{"store_foreign", Severity::kCritical};
constexpr ProblemKind kStoreRolledBack{"store_rolled_back", Severity::kCritical};

constexpr std::string_view kMemoryRecord = "archive";
constexpr std::string_view kRecoveriesRecord = "recovered_gateways";
constexpr Duration kProbeInterval = 1s;
constexpr Duration kProbeTimeout = 2s;

struct MoveRecord {
  std::string store;
  std::string unique_name;  // Two moves to one location have different receipts.

  OBT_FIELDS(store, unique_name)
};

Receipt create_epoch_receipt(std::uint64_t epoch) { return {kDeletionLogKey, {.epoch = epoch}}; }

// Two servers may have a bucket of the same name. A move between two endpoints of one bucket stops no
// gateway.
std::string format_store_location(const ArchiveConfig& config) {
  return config.endpoint.empty() ? config.store : fmt::format("{} at {}", config.store, config.endpoint);
}

}  // namespace

ArchiveMonitor::ArchiveMonitor(NodeContext& context, GuardedStore& store, StoreMigration migrate_store)
    : context_(context),
      store_(store),
      registry_(*store.find_log_registry()),
      migrate_store_(std::move(migrate_store)),
      memory_(read_node_record<Memory>(context.store, kMemoryRecord)),
      recovered_epochs_(read_node_record<std::map<NodeId, std::uint64_t>>(context.store, kRecoveriesRecord)) {
  registry_.set_confirmation_check([this] { mirror_states_.check_attachment(store_); });
  for (const Receipt& receipt : memory_.failed_receipts) registry_.request_verification(receipt);
  // A rollback must be noticed before the first request, also in the log of a former name, which no publisher
  // reads.
  for (const auto& [name, state] : load_log_states(context.store, context.cluster)) {
    if (state.position.next_index > 0)
      registry_.request_verification({format_log_key(Direction::kPush, name), state.position});
  }
  Probe probe = create_probe();
  std::optional<Error> probe_error;
  try {
    run_probe(probe);
  } catch (const Error& error) {
    // `rm` and `prune` need a gateway on a full store, and after a power loss the store may start later.
    // Only a store that answers, and is unsafe or of a later release, ends the start.
    if (error.get_code() == ErrorCode::kInvalidArgument || error.get_code() == ErrorCode::kMalformedData)
      throw;
    probe_error = error;
  }
  if (probe_error) store_.refuse_access(StoreAccess::kAny, probe_error->what());
  finish_probe(std::move(probe), probe_error);
  probe_timer_.arm_after(kProbeInterval);
}

Receipt ArchiveMonitor::get_receipt(const std::string& log_key) const {
  const Receipt start{log_key, {.epoch = get_epoch()}};
  const std::optional<Receipt> receipt = registry_.find_receipt(start.log);
  return receipt && receipt->is_newer_than(start) ? *receipt : start;
}

std::optional<std::uint64_t> ArchiveMonitor::find_attachment_id() const {
  const MirrorState state = mirror_states_.get_state();
  if (!has_found_primary_ || !get_failed_receipts().empty() || state.is_mirror() ||
      state.role == MirrorRole::kDamaged)
    return std::nullopt;
  return state.is_attached() || state.role == MirrorRole::kSuperseded ? state.attachment_id : 0;
}

// The record outlasts a restart during which that gateway is down.
void ArchiveMonitor::record_recovery(NodeId gateway, std::uint64_t epoch) {
  if (std::exchange(recovered_epochs_[gateway], epoch) != epoch && gateway != context_.self)
    put_node_record(context_.store, kRecoveriesRecord, recovered_epochs_);
}

void ArchiveMonitor::accept_store(EventLoop::Completion completion) {
  acceptances_.push_back(std::move(completion));
  probe_timer_.arm_after(0s);
}

ArchiveMonitor::Probe ArchiveMonitor::create_probe() {
  const std::optional<std::uint64_t>& configured_id = context_.cluster.archive.id;
  Probe probe{.expected_ids = configured_id ? ArchiveIds{*configured_id} : memory_.ids,
              .has_unlogged_move =
                  !memory_.store.empty() && memory_.store != format_store_location(context_.cluster.archive),
              .is_store_accessible = !obstacle_};
  registry_.request_routine_verification();
  registry_.request_verification(create_epoch_receipt(memory_.epoch));
  if (acceptances_.empty()) return probe;
  probe.closed_logs.emplace();
  for (const NodeId node : context_.cluster.list_nodes(Role::kOrbital))
    probe.closed_logs->insert(format_log_key(Direction::kPush, context_.get_name(node)));
  return probe;
}

void ArchiveMonitor::start_probe() {
  if (std::exchange(is_probing_, true)) return;
  success_count_ = store_.get_success_count();
  timeout_timer_.arm_after(kProbeTimeout);
  const auto probe = std::make_shared<Probe>(create_probe());
  context_.loop.submit_work(
      WorkLane::kRequest, [this, probe] { run_probe(*probe); },
      [this, probe, acceptances = std::exchange(acceptances_, {})](std::optional<Error> error) {
        is_probing_ = false;
        timeout_timer_.cancel();
        probe_timer_.arm_after(acceptances_.empty() ? kProbeInterval : 0s);
        finish_probe(*probe, error);
        if (!error && !is_store_identified_)
          error = Error(ErrorCode::kInvalidArgument, "{}. {}", obstacle_->message, obstacle_->remedy);
        if (probe->has_begun_epoch) error.reset();  // The obstacle reports the failure of a later step.
        for (const EventLoop::Completion& completion : acceptances) completion(error);
        listener_->handle_probe_end();
      });
}

void ArchiveMonitor::run_probe(Probe& probe) {
  ObjectStore& store = store_.get_unguarded_store();
  const bool was_intact = was_store_intact_.exchange(false);
  const StoreIdentity identity = read_store_identity(store);
  probe.store_ids = identity.ids;
  if (!probe.has_expected_id()) return;
  require_primary_role(store_, mirror_states_);
  if (!identity.has_usable_format(migrated_format_)) {
    store_.refuse_access(StoreAccess::kAny, "the store has not been converted to this release's format");
    probe.is_store_accessible = false;
  }
  if (identity.format.value_or(kStoreFormat) != kStoreFormat || !was_intact || probe.closed_logs) {
    migrate_store_(store);
    migrated_format_ = read_store_identity(store).format.value_or(kStoreFormat);
  }
  probe.store_format = migrated_format_;
  verify_receipts(probe);
  was_store_intact_ = probe.failed_receipts.empty();
  if (!probe.failed_receipts.empty()) {
    // The store may have been unmounted for a part of the verification.
    probe.store_ids = read_archive_ids(store);
    if (!probe.has_expected_id()) return;
  }
  if (probe.closed_logs) {
    write_using_reserve(store, [&] { begin_epoch(store, *probe.closed_logs, probe.failed_receipts); });
    probe.has_begun_epoch = true;
    checked_failure_count_.reset();  // A restored store has no reserve.
    verify_receipts(probe);
  }
  // At first, and after a failed write, the probe writes too: the store may be full or read-only.
  const std::uint64_t failed_write_count = store_.get_failed_write_count();
  if (!probe.failed_receipts.empty()) return;
  update_move_log(probe);
  if (checked_failure_count_ == failed_write_count) return;
  if (store.read_record(kCopyCursorKey)) store.remove_record(kCopyCursorKey);
  check_store(store, name_);
  store_.refill_reserve();
  if (failed_write_count > 0) check_free_space(store, name_);
  checked_failure_count_ = failed_write_count;
}

void ArchiveMonitor::verify_receipts(Probe& probe) {
  ObjectStore& store = store_.get_unguarded_store();
  // They are listed first, so that none is of an epoch that begins during this probe.
  std::vector<Receipt> receipts = registry_.list_unverified_receipts();
  const std::uint64_t epoch_number = read_epoch_number(store);
  receipts.push_back(create_epoch_receipt(epoch_number));  // It fails if that record is damaged.
  probe.epoch = registry_.get_epoch();
  if (probe.epoch->number != epoch_number)
    probe.epoch = std::make_shared<Epoch>(read_epoch(store, epoch_number).value_or(Epoch()));

  std::vector<BlockingJob> jobs;
  jobs.reserve(receipts.size());
  for (Receipt& receipt : receipts) {
    jobs.emplace_back([&] {
      if (open_log(store, receipt.log).matches_position(receipt.position, *probe.epoch))
        registry_.mark_verified(std::exchange(receipt, {}));
    });
  }
  store.run_jobs(jobs);
  std::erase(receipts, Receipt());
  probe.failed_receipts = std::move(receipts);
  probe.has_compared_receipts = true;
}

// The former store lacks the new record, so the receipt stops each gateway that still uses that store. The
// log is read through the guard, which refuses access while there is an obstacle.
void ArchiveMonitor::update_move_log(Probe& probe) {
  const std::uint64_t epoch = probe.epoch->number;
  if (!probe.is_store_accessible || epoch != get_epoch() ||
      (move_log_epoch_ == epoch && !probe.has_unlogged_move))
    return;
  const RecordLog log(store_, kMoveLogKey);
  LogProgress progress;
  while (!progress.is_at_end) progress = log.read_records<MoveRecord>(progress.end);
  move_log_epoch_ = epoch;
  if (!probe.has_unlogged_move) return;
  const MoveRecord record{store_.format_location(kIdentityKey), store_.create_staging_name()};
  probe.has_unlogged_move = !log.append_record(progress.end, record).is_appended;
}

// A store that completes other requests is only busy.
void ArchiveMonitor::handle_probe_timeout() {
  if (std::exchange(success_count_, store_.get_success_count()) != store_.get_success_count())
    return timeout_timer_.arm_after(kProbeInterval);
  is_store_readable_ = false;
  if (!obstacle_) report_unavailability(fmt::format("no response for {} s", to_seconds(kProbeTimeout)));
}

// A full store fails only the probe's write, which is its last step.
void ArchiveMonitor::finish_probe(Probe probe, const std::optional<Error>& error) {
  const bool was_readable = std::exchange(is_store_readable_, !error || probe.has_compared_receipts);
  const bool has_new_result =
      probe.has_compared_receipts && (!is_store_identified_ || probe.epoch->number > get_epoch() ||
                                      probe.failed_receipts != get_failed_receipts());
  if (!error || (error->get_code() == ErrorCode::kStorageExhausted && has_new_result))
    handle_probe_result(std::move(probe));
  if (error)
    report_unavailability(error->what(),
                          error->get_code() == ErrorCode::kStorageExhausted && is_store_identified_);
  // The obstacle of a full store may be unchanged.
  if (obstacle_ && is_store_readable_ && !was_readable) listener_->handle_store_obstacle();
}

void ArchiveMonitor::handle_probe_result(Probe probe) {
  is_store_identified_ = probe.has_expected_id();
  if (!is_store_identified_) {
    ArchiveObstacle obstacle = explain_identity(probe);
    store_.refuse_access(StoreAccess::kAny, obstacle.message);
    return set_obstacle(std::move(obstacle));
  }
  store_.set_write_check(
      [&store = store_.get_unguarded_store(), ids = probe.expected_ids, format = probe.store_format] {
        const StoreIdentity identity = read_store_identity(store);
        return identity.has_usable_format(format) &&
               Probe{.expected_ids = ids, .store_ids = identity.ids}.has_expected_id();
      });
  probe.failed_receipts.resize(std::min(probe.failed_receipts.size(), kMaximumReceiptCount));
  has_found_primary_ = true;
  const Memory memory{
      probe.store_ids, std::max(memory_.epoch, probe.epoch->number), probe.failed_receipts,
      probe.has_unlogged_move ? memory_.store : format_store_location(context_.cluster.archive)};
  if (std::exchange(memory_, memory) != memory) {
    put_node_record(context_.store, kMemoryRecord, memory_);
    context_.store.request_commit([] {});
  }
  if (probe.epoch->number > get_epoch()) {
    spdlog::info("event=archive_epoch_found epoch={}", probe.epoch->number);
    registry_.set_epoch(*probe.epoch);
    mirror_states_.allow_earlier_state();  // The operator has accepted the store as it is.
    listener_->handle_new_epoch();
  }
  const std::optional<ArchiveObstacle> obstacle =
      probe.failed_receipts.empty() ? std::nullopt : std::optional(explain_rollback(probe));
  obstacle ? store_.refuse_access(StoreAccess::kWrite, obstacle->message) : store_.allow_access();
  set_obstacle(obstacle);
}

ArchiveObstacle ArchiveMonitor::explain_identity(const Probe& probe) const {
  const std::string& store = context_.cluster.archive.store;
  if (probe.expected_ids.empty()) {
    return {
        probe.store_ids.empty() ? kStoreEmpty : kStoreForeign,
        fmt::format("store {} may be empty or foreign, because the cluster file has no archive id", store),
        "If it is the fleet's store, run `obt archive format`, and give every archive node that cluster "
        "file."};
  }
  const std::string remedy =
      "Mount or configure the fleet's store. To replace a lost archive, delete `id` from [archive] in the "
      "cluster "
      "file, and run `obt archive format`.";
  if (probe.store_ids.empty()) {
    return {kStoreEmpty,
            fmt::format("store {} is empty, but the fleet has archive {:016x}", store,
                        probe.expected_ids.front()),
            remedy};
  }
  return {kStoreForeign,
          fmt::format("store {} is foreign: it holds archive {:016x}, but the fleet has archive {:016x}",
                      store, probe.store_ids.front(), probe.expected_ids.front()),
          remedy};
}

ArchiveObstacle ArchiveMonitor::explain_rollback(const Probe& probe) const {
  const auto& [log, position] = probe.failed_receipts.front();
  const std::string acceptance = "obt archive accept --node " + name_;
  std::string remedy = "Put the records back, or continue without them: " + acceptance;
  if (std::ranges::count(probe.failed_receipts, kMoveLogKey, &Receipt::log) > 0) {
    remedy =
        "The archive has moved to another store: start this node with a cluster file that names that store. "
        "To give up what only that store has, run: " +
        acceptance;
  } else if (context_.cluster.archive.mirror || mirror_states_.get_state().is_attached()) {
    remedy =
        "Put the records back. Or make the mirror, which has what was confirmed, the `store` of [archive], "
        "and "
        "run `obt archive promote`. If it lacks them too, run: " +
        acceptance;
  }
  return {kStoreRolledBack,
          fmt::format("store {} was rolled back or has lost records: {} is missing, damaged or different",
                      context_.cluster.archive.store,
                      position.epoch > probe.epoch->number
                          ? fmt::format("the record of epoch {}", position.epoch)
                          : RecordLog(store_, log).format_key(position.next_index - 1)),
          remedy};
}

// A rollback stays reported, because only a successful probe can show that it has ended.
void ArchiveMonitor::report_unavailability(const std::string& cause, bool is_store_full) {
  if (obstacle_ && obstacle_->kind.name == kStoreRolledBack.name) return;
  set_obstacle(
      {{kStoreUnavailable, fmt::format("store {} is unavailable: {}", context_.cluster.archive.store, cause),
        "Check the store, and the gateway's network, credentials and clock.", is_store_full}});
}

void ArchiveMonitor::set_obstacle(std::optional<ArchiveObstacle> obstacle) {
  if (obstacle && obstacle_ ? obstacle->message == obstacle_->message : !obstacle && !obstacle_) return;
  if (obstacle_ && (!obstacle || obstacle->kind.name != obstacle_->kind.name))
    context_.problems.clear_problem(obstacle_->kind);
  obstacle_ = std::move(obstacle);
  if (obstacle_)
    context_.problems.report_problem(obstacle_->kind,
                                     {.message = obstacle_->message, .remedy = obstacle_->remedy});
  listener_->handle_store_obstacle();
}

}  // namespace obt
