#include "archive/files/retention_enforcer.h"

#include <ranges>

#include "archive/files/catalog_indexer.h"
#include "custody/store/node_records.h"

namespace obt {
namespace {

constexpr ProblemKind kRetentionFailed{"retention_failed", Severity::kWarning};
constexpr ProblemKind kRetentionSuspended{"retention_suspended", Severity::kWarning};
constexpr ProblemKind kKeptFileDamaged{"kept_file_damaged", Severity::kCritical};
constexpr std::string_view kRetentionCursorsRecord = "retention_cursors";
constexpr const char* kWaitSubject = "stations";
constexpr Duration kEnforcementInterval = 5s;
constexpr Duration kDamageCheckInterval = 10min;
// No cursor shows that another gateway has written a log of a former name.
constexpr Duration kCursorLifetime = 1h;

RetentionRule create_retention_rule(const RetentionPolicy& policy, WallTime now) {
  return {policy.kept_count, policy.minimum_age ? std::optional(now - *policy.minimum_age) : std::nullopt};
}

}  // namespace

RetentionEnforcer::RetentionEnforcer(const NodeContext& context, const PeerTable& peers, Catalog& catalog,
                                     std::shared_ptr<ObjectStore> store,
                                     std::function<bool()> can_read_archive,
                                     std::function<DeletionClearance()> get_clearance)
    : context_(context),
      peers_(peers),
      catalog_(catalog),
      store_(std::move(store)),
      can_read_archive_(std::move(can_read_archive)),
      get_clearance_(std::move(get_clearance)),
      job_(context.loop, context.problems,
           {.problem_kind = kRetentionFailed,
            .action = "apply the retention rules",
            .maximum_retry_delay = 20s},
           [this] { return prepare_enforcement(); }) {
  auto stored = read_node_record<StoredCursors>(context_.store, kRetentionCursorsRecord);
  applied_position_ = stored.applied_position;
  clearing_time_ = stored.clearing_time;
  cursors_ = std::move(stored.nodes);
  job_.schedule_attempt(kEnforcementInterval);
}

JobAttempt RetentionEnforcer::prepare_enforcement() {
  job_.schedule_attempt(kEnforcementInterval);
  if (!can_read_archive_()) return {};
  const DeletionClearance clearance = get_clearance_();
  const WallTime now = clearance.get_expiry_time(context_.get_wall_time());
  const NodeNames previous_names = std::exchange(node_names_, list_orbital_names(context_.cluster));
  policies_.set_node_names(node_names_);
  if (now < clearing_time_ || now >= clearing_time_ + kCursorLifetime ||
      (!previous_names.empty() && previous_names != node_names_)) {
    clearing_time_ = now;
    clear_cursors();
    log_names_.reset();
  }
  Assignment assignment{.time = now, .clearance = clearance};
  if (!policies_.get_policies().empty()) {
    const std::vector<NodeId> nodes = context_.cluster.list_nodes(Role::kOrbital);
    const auto is_owned = [this](NodeId node) { return peers_.select_gateway(node) == context_.self; };
    if (nodes.empty() || is_owned(nodes.front())) assignment.configured_names.emplace();
    for (const NodeId node : nodes) {
      if (is_owned(node)) assignment.node_names.insert(context_.get_name(node));
      if (assignment.configured_names) assignment.configured_names->insert(context_.get_name(node));
    }
  }
  return {[this, assignment] { enforce_policies(assignment); },
          [this, position = policies_.get_position()] {
            report_problems();
            if (std::exchange(have_cursors_changed_, false)) store_cursors();
            if (position != policies_.get_position()) job_.schedule_attempt();
          }};
}

void RetentionEnforcer::clear_cursors() {
  cursors_.clear();
  group_cursors_.clear();
  last_member_cursor_ = 0;
}

// A restart examines a damaged file again.
void RetentionEnforcer::store_cursors() {
  StoredCursors stored{applied_position_, clearing_time_, cursors_};
  std::erase_if(stored.nodes, [](const auto& item) {
    return std::ranges::any_of(std::views::values(item.second.streams),
                               [](const StreamCursor& stream) { return !stream.damage_reasons.empty(); });
  });
  put_node_record(context_.store, kRetentionCursorsRecord, stored);
}

void RetentionEnforcer::enforce_policies(Assignment assignment) {
  policies_.read_new_records();
  if (std::exchange(applied_position_, policies_.get_position()) != policies_.get_position()) clear_cursors();
  const bool needs_clock =
      std::ranges::any_of(std::views::values(policies_.get_policies()),
                          [](const RetentionPolicy& policy) { return policy.minimum_age.has_value(); });
  wait_cause_ = policies_.get_policies().empty() ? "" : assignment.clearance.store_doubt;
  if (wait_cause_.empty() && needs_clock && !assignment.clearance.clock_offset)
    wait_cause_ = kUnconfirmedClockText;
  if (!wait_cause_.empty()) return;
  if (assignment.configured_names) {
    if (!log_names_) log_names_ = store_->list_children(kPublicationLogsKey);
    for (const std::string& name : *log_names_) {
      if (!assignment.configured_names->contains(name) && is_log_key(format_log_key(Direction::kPush, name)))
        assignment.node_names.insert(name);
    }
  }
  std::erase_if(cursors_, [&](const auto& entry) { return !assignment.node_names.contains(entry.first); });

  NodeCursors next_cursors;
  std::vector<BlockingJob> index_jobs;
  for (const std::string& name : assignment.node_names) {
    const NodeCursor& cursor = cursors_[name];
    const std::optional<Receipt> log_end =
        store_->find_log_registry()->find_receipt(format_log_key(Direction::kPush, name));
    if (log_end == cursor.log_end && assignment.time < cursor.due_time) continue;
    next_cursors[name] = {log_end, WallTime::max(), cursor.streams};
    index_jobs.emplace_back([this, &name] { index_new_records(catalog_, *store_, name); });
  }
  try {
    store_->run_jobs(index_jobs);
  } catch (const Error&
               error) {  // Retention must free a full disk, and an outdated catalog only keeps more files.
    if (error.get_code() != ErrorCode::kStorageExhausted) throw;
    for (NodeCursor& cursor : std::views::values(next_cursors)) cursor.due_time = assignment.time;
  }
  std::vector<RetentionTask> tasks;
  for (auto& [name, cursor] : next_cursors) select_tasks(name, assignment.time, cursor, tasks);
  GroupCursors next_group_cursors = select_group_tasks(assignment, tasks);
  run_tasks(tasks, next_cursors, next_group_cursors, assignment.time);
  for (auto& [history, cursor] : next_group_cursors) group_cursors_[history] = std::move(cursor);
  for (auto& [name, cursor] : next_cursors) {
    for (const StreamCursor& stream : std::views::values(cursor.streams))
      cursor.due_time = std::min(cursor.due_time, stream.due_time);
    cursors_[name] = std::move(cursor);
    have_cursors_changed_ = true;
  }
}

void RetentionEnforcer::select_tasks(const std::string& node_name, WallTime now, NodeCursor& cursor,
                                     std::vector<RetentionTask>& tasks) {
  std::map<std::string, StreamCursor> previous_cursors = std::exchange(cursor.streams, {});
  for (const CatalogStream& stream :
       files_.list_streams({.node_name = node_name, .direction = Direction::kPush})) {
    const std::vector<TransferStatus> newest_files =
        catalog_.list_files(stream, UINT64_MAX, 1, Catalog::Freshness::kAny);
    const RetentionPolicy* policy =
        newest_files.empty() ? nullptr : policies_.find_policy(newest_files.front());
    if (policy == nullptr) continue;
    StreamCursor& stream_cursor = cursor.streams[stream.name] = std::move(previous_cursors[stream.name]);
    if (now < stream_cursor.due_time &&
        (stream_cursor.ignores_new_files || stream_cursor.newest_sequence == newest_files.front().sequence))
      continue;
    stream_cursor = {newest_files.front().sequence};
    tasks.push_back({stream, create_retention_rule(*policy, now)});
  }
}

RetentionEnforcer::GroupCursors RetentionEnforcer::select_group_tasks(const Assignment& assignment,
                                                                      std::vector<RetentionTask>& tasks) {
  if (policies_.get_policies().empty()) return {};
  if (const std::uint64_t count = catalog_.get_rebuild_count(); std::exchange(rebuild_count_, count) != count)
    last_member_cursor_ = 0;
  const GroupListing changes = files_.list_groups({.after_cursor = last_member_cursor_});
  for (const GroupHistory& history : changes.histories) {
    files_.visit_group_steps(history, std::nullopt, [&](const std::vector<GroupStep>& steps) {
      GroupCursor& cursor = group_cursors_[history];
      cursor.node_name = steps.front().members.front().node_name;
      cursor.due_time = WallTime::min();
      return false;
    });
  }
  last_member_cursor_ = changes.last_cursor;
  GroupCursors next_cursors;
  std::shared_ptr<const RetentionTable> policies;  // Each deletion reads new records into policies_.
  for (const auto& [history, cursor] : group_cursors_) {
    if (assignment.time < cursor.due_time || !assignment.node_names.contains(cursor.node_name)) continue;
    if (!policies) policies = std::make_shared<RetentionTable>(policies_);
    const auto find_rule = [policies, now = assignment.time](const TransferStatus& member) {
      const RetentionPolicy* policy = policies->find_policy(member, find_group_member(member)->group);
      return policy != nullptr ? std::optional(create_retention_rule(*policy, now)) : std::nullopt;
    };
    next_cursors[history] = {cursor.node_name, WallTime::max()};
    tasks.push_back({.group = GroupRetention{history, find_rule}});
  }
  return next_cursors;
}

// A change of the policies is followed by PublishedFiles::fence_deletions(). So a deletion either precedes
// the end of that command, or finds the change.
void RetentionEnforcer::run_tasks(std::span<const RetentionTask> tasks, NodeCursors& cursors,
                                  GroupCursors& group_cursors, WallTime now) {
  const auto confirm_policies = [this, rebuild_count = catalog_.get_rebuild_count()] {
    catalog_.check_rebuild_count(rebuild_count);
    policies_.read_new_records();
    if (policies_.get_position() != applied_position_)
      throw Error(ErrorCode::kUnavailable, "they have changed");
  };
  const auto update_cursor = [&](const TransferStatus& file, const auto& update) {
    const GroupMember* label = find_group_member(file);
    label != nullptr ? update(group_cursors.at({label->group, label->history_id}))
                     : update(cursors.at(file.node_name).streams.at(file.stream));
  };
  // No cursor shows that a pull has ended. A damaged file must not be hashed in each round.
  const auto report_pulled_file = [&](const TransferStatus& file) {
    update_cursor(file, [&](auto& cursor) {
      if (cursor.damage_reasons.empty()) cursor.due_time = now;
    });
  };
  const auto delete_batch = [&](const std::vector<TransferStatus>& files,
                                const DeletionCondition& condition) {
    const auto confirm_deletion = [&] {
      confirm_policies();
      condition.confirm_deletion();
    };
    std::vector<TransferStatus> deleted_files = files;
    files_.delete_unpulled_files(deleted_files, DeletionKind::kRemoval,
                                 {confirm_deletion, condition.successors});
    if (deleted_files.size() < files.size()) std::ranges::for_each(files, report_pulled_file);
  };
  const auto report_damage = [&](const TransferStatus& file, const std::string& reason) {
    update_cursor(file, [&](auto& cursor) {
      cursor.damage_reasons[file.path] = reason;
      cursor.due_time = now + kDamageCheckInterval;
    });
  };
  visit_expired_files(files_, tasks, delete_batch,
                      {.report_damage = report_damage,
                       .report_pulled_file = report_pulled_file,
                       .thread_count = kRetentionThreadCount});
  for (const RetentionTask& task : tasks) {
    const std::optional<Duration> delay = find_next_expiry_delay(files_, task);
    if (!delay) continue;
    const WallTime expiry_time = now + std::min(*delay, kCursorLifetime);
    if (task.group) {
      GroupCursor& cursor = group_cursors.at(task.group->history);
      cursor.due_time = std::min(cursor.due_time, expiry_time);
    } else {
      StreamCursor& cursor = cursors.at(task.stream.node_name).streams.at(task.stream.name);
      cursor.due_time = std::min(cursor.due_time, expiry_time);
      cursor.ignores_new_files = cursor.damage_reasons.empty();
    }
  }
}

void RetentionEnforcer::report_problems() {
  const std::string gateway_name = context_.get_name(context_.self);
  std::set<std::string> obsolete_paths = std::exchange(damaged_paths_, {});
  std::map<std::string, std::string> damage_reasons;
  for (const NodeCursor& node : std::views::values(cursors_)) {
    for (const StreamCursor& stream : std::views::values(node.streams))
      damage_reasons.insert(stream.damage_reasons.begin(), stream.damage_reasons.end());
  }
  for (const GroupCursor& group : std::views::values(group_cursors_))
    damage_reasons.insert(group.damage_reasons.begin(), group.damage_reasons.end());
  for (const auto& [path, reason] : damage_reasons) {
    obsolete_paths.erase(path);
    damaged_paths_.insert(path);
    context_.problems.report_problem(
        kKeptFileDamaged,
        {.subject = path,
         .message = fmt::format("retention keeps an older file in addition to {}: {}", path, reason),
         .remedy = fmt::format("Restore it from a backup, or run: obt rm {} --node {}", path, gateway_name)});
  }
  for (const std::string& path : obsolete_paths) context_.problems.clear_problem(kKeptFileDamaged, path);

  if (wait_cause_.empty()) {
    context_.problems.clear_problem(kRetentionSuspended, kWaitSubject);
  } else {
    context_.problems.report_problem(
        kRetentionSuspended,
        {.subject = kWaitSubject,
         .message = "retention deletes nothing yet, because " + wait_cause_,
         .remedy = "Bring the stations into contact, or `obt decommission` those that are lost."});
  }
  const auto suspended_count =
      std::ranges::count_if(std::views::values(policies_.get_policies()),
                            std::bind_front(&RetentionPolicies::is_suspended, &policies_));
  if (suspended_count == 0) return context_.problems.clear_problem(kRetentionSuspended);
  context_.problems.report_problem(
      kRetentionSuspended,
      {.message =
           fmt::format("{} retention rules delete nothing, because the store may have lost a change to them "
                       "before `obt archive accept`",
                       suspended_count),
       .remedy = "Set or remove each suspended rule of: obt retention list --node " + gateway_name});
}

}  // namespace obt
