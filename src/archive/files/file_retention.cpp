#include "archive/files/file_retention.h"

#include <deque>
#include <ranges>
#include <semaphore>

#include "archive/files/run_forks.h"
#include "archive/status/status_text.h"
#include "base/core/parallel_jobs.h"
#include "base/security/stream_prefixes.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumExpiredBatchSize = 1000;
constexpr int kMaximumLargeHashCount = 4;  // Each can have 64 MiB of an S3 object in memory.

struct KeptFileDeleted : std::exception {};

struct HashSlotReleaser {
  void operator()(std::counting_semaphore<>* slots) const { slots->release(); }
};
using HashSlot = std::unique_ptr<std::counting_semaphore<>, HashSlotReleaser>;

// The publishing node's clock may have been behind.
WallTime get_publication_time(const TransferStatus& file) {
  return std::max(file.final_time.value_or(WallTime()), get_creation_time(file.id));
}

// Visits the files that follow the newest kept_count in the catalog, with the number of newer ones that
// count.
void visit_surplus_files(const PublishedFiles& files, const RetentionTask& task,
                         const std::function<bool(const TransferStatus&, std::uint64_t)>& visitor) {
  std::uint64_t newer_count = 0;
  files.visit_indexed_files(
      task.stream, Catalog::Freshness::kAny, [&](const std::vector<TransferStatus>& batch) {
        return std::ranges::all_of(batch, [&](const TransferStatus& file) {
          if (find_group_member(file) != nullptr) return true;
          const bool should_continue = newer_count < task.rule.kept_count || visitor(file, newer_count);
          if (!file.is_order_unproven) ++newer_count;
          return should_continue;
        });
      });
}

struct SurplusMember {
  const TransferStatus* file = nullptr;
  RetentionRule rule;
};
// Gets the members of `step` that enough newer steps precede, and the number of those that count.
using SurplusVisitor = std::function<bool(const GroupStep& step, std::span<const SurplusMember> members,
                                          std::uint64_t kept_count)>;

// A run and the runs that it continues. Only steps of one branch displace each other: a satellite can deliver
// a higher attempt after the job has moved, and the moved job's run may be live.
using Branch = std::set<std::string>;

// Each run is in one branch, which is the first that continues it. A run starts another branch if it may have
// gone on after a fork, or if `latest` needs its label to detect diverged runs.
std::vector<Branch> list_branches(HistoryRuns& runs) {
  std::vector<Branch> branches;
  std::set<std::string> unassigned_keys(runs.keys.begin(), runs.keys.end());
  const std::set<std::string> evidence_keys = list_divergence_evidence(runs);
  for (const std::string& key : runs.keys) {
    if (!unassigned_keys.contains(key)) continue;
    Branch& branch = branches.emplace_back();
    for (const std::string& ancestor : runs.graph.list_ancestors(key)) {
      if (unassigned_keys.erase(ancestor) > 0) branch.insert(ancestor);
    }
    const GroupStep* newest_step = nullptr;
    for (const GroupStep& step : runs.newest_complete_steps) {
      const std::string run_key = format_run_key(step);
      if (!branch.contains(run_key)) continue;
      if (newest_step == nullptr) {
        newest_step = &step;
      } else if (run_key != key &&
                 (evidence_keys.contains(run_key) || may_follow_descendant(step, *newest_step))) {
        unassigned_keys.insert(branch.extract(run_key));
      }
    }
  }
  return branches;
}

// Visits the steps of `branch` from the newest while `visitor` returns true. A complete step counts if
// should_count() returns true, and tied runs count once. No member is surplus before one step counts.
void visit_surplus_members(const PublishedFiles& files, const GroupRetention& group, const Branch& branch,
                           const std::function<bool(const GroupStep&)>& should_count,
                           const SurplusVisitor& visitor) {
  std::uint64_t kept_count = 0;
  // From the first step that counts. An unusable step expires by this count too, because its other members
  // may have expired under a rule that keeps fewer steps.
  std::uint64_t position_count = 0;
  files.visit_group_steps(group.history, std::nullopt, [&](std::vector<GroupStep> steps) {
    std::erase_if(steps, [&](const GroupStep& step) { return !branch.contains(format_run_key(step)); });
    if (steps.empty()) return true;
    bool has_kept_step = false;
    for (const GroupStep& step : steps) {
      const bool is_complete = step.get_state() == StepState::kComplete;
      std::vector<SurplusMember> members;
      for (const TransferStatus& member : step.members) {
        const std::optional<RetentionRule> rule = kept_count > 0 ? group.find_rule(member) : std::nullopt;
        if (rule && (is_complete ? kept_count : position_count) >= rule->kept_count)
          members.push_back({&member, *rule});
      }
      if (!visitor(step, members, kept_count)) return false;
      has_kept_step = has_kept_step || (is_complete && should_count(step));
    }
    if (has_kept_step) ++kept_count;
    if (kept_count > 0) ++position_count;
    return true;
  });
}

bool count_any_step(const GroupStep&) { return true; }

void append_group_tasks(const PublishedFiles& files, const GroupQuery& groups,
                        const decltype(GroupRetention::find_rule)& find_rule,
                        std::vector<RetentionTask>& tasks) {
  try {
    files.read_all_logs();
  } catch (const Error& error) {  // It must free a full disk, and an outdated catalog only keeps more files.
    if (error.get_code() != ErrorCode::kStorageExhausted) throw;
  }
  for (GroupHistory& history : files.list_groups(groups).histories)
    tasks.push_back({.group = GroupRetention{std::move(history), find_rule}});
}

bool matches_member(const TransferStatus& member, const CatalogQuery& query) {
  return matches_node_spelling(member, query.node_name) && query.matches_stream(member.stream) &&
         covers_name(query.stream_prefixes, find_group_member(member)->group);
}

// It accepts an outdated catalog. Unknown publications only keep more files, and confirm_kept_files() finds
// the unknown deletions.
class RetentionScan {
 public:
  RetentionScan(const PublishedFiles& files, const ExpiredFileVisitor& visitor,
                const RetentionOptions& options)
      : files_(files), visitor_(visitor), options_(options) {}

  void run_tasks(std::span<const RetentionTask> tasks) {
    for (const RetentionTask& task : tasks) pending_tasks_.insert(&task);
    while (!pending_tasks_.empty()) {
      const std::vector current_tasks(pending_tasks_.begin(), pending_tasks_.end());
      pending_tasks_.clear();
      run_parallel_jobs(
          current_tasks.size(), [&](std::size_t index) { run_task(*current_tasks[index]); },
          options_.thread_count);
    }
    if (error_) throw Error(*error_);
  }

 private:
  // The files that stay, and in whose favor others expire.
  struct KeptFiles {
    std::set<std::string> keys;  // Two pushes at one path count as one file.
    std::set<TransferId> push_ids;
    std::vector<GroupStep> steps;
    std::vector<CheckpointFile> hashed_files;  // The newest file, or the ranks of the newest step.
  };

  struct ExpiredFiles {
    const RetentionTask* task = nullptr;
    KeptFiles kept_files;
    std::vector<TransferStatus> files;
  };

  void run_task(const RetentionTask& task) {
    if (has_failed_) return;
    try {
      if (task.group) {
        HistoryRuns runs = files_.list_runs(task.group->history);
        for (const Branch& branch : list_branches(runs)) prune_branch(task, branch, runs.graph);
        return;
      }
      bool has_expired_file = false;
      visit_surplus_files(files_, task, [&](const TransferStatus& file, std::uint64_t) {
        has_expired_file = has_expired(file, task.rule) && !is_pulled(file, {&file, 1});
        return !has_expired_file;
      });
      if (has_expired_file) select_expired_files(task);
    } catch (const Error& error) {
      // A store can fail each request for one damaged object like an outage.
      record_error(error, /*is_fatal=*/error.get_code() != ErrorCode::kUnavailable);
    }
  }

  void prune_branch(const RetentionTask& task, const Branch& branch, RunGraph& runs) {
    std::uint64_t required_count = 0;
    visit_surplus_members(
        files_, *task.group, branch, count_any_step,
        [&](const GroupStep& step, std::span<const SurplusMember> members, std::uint64_t kept_count) {
          for (const SurplusMember& member : select_deletable_members(step, members))
            required_count = std::max({required_count, std::min(member.rule.kept_count, kept_count), 1UL});
          return true;
        });
    if (required_count > 0) select_expired_members(task, branch, runs, required_count);
  }

  // A conflict must not seem to be resolved by the deletion of one of its files.
  std::vector<SurplusMember> select_deletable_members(const GroupStep& step,
                                                      std::span<const SurplusMember> members) {
    std::vector<SurplusMember> deletable_members;
    for (const SurplusMember& member : members) {
      if (has_expired(*member.file, member.rule)) deletable_members.push_back(member);
    }
    if (deletable_members.empty() || is_pulled(*deletable_members.front().file, step.members) ||
        (deletable_members.size() < step.members.size() && step.get_state() == StepState::kConflict))
      return {};
    return deletable_members;
  }

  void select_expired_members(const RetentionTask& task, const Branch& branch, RunGraph& runs,
                              std::uint64_t required_count) {
    KeptFiles kept_files;
    Succession succession;
    std::vector<TransferStatus> expired_files;
    const auto should_count = [&](const GroupStep& step) {
      if (kept_files.steps.size() >= required_count) return false;
      std::optional<GroupStep> intact_step = check_kept_step(step, /*must_hash=*/kept_files.steps.empty());
      if (!intact_step) return false;
      if (kept_files.steps.empty()) {
        for (const TransferStatus& member : intact_step->members)
          kept_files.hashed_files.push_back(describe_checkpoint_file(member));
        std::ranges::set_intersection(runs.list_ancestors(format_run_key(step)), branch,
                                      std::back_inserter(kept_files.hashed_files.front().continued_runs));
        succession = Succession(kept_files.hashed_files);
      }
      kept_files.steps.push_back(*std::move(intact_step));
      return true;
    };
    const auto expire_members = [&](const GroupStep& step, std::span<const SurplusMember> members,
                                    std::uint64_t) {
      if (members.empty() || !succession.has_successor(describe_checkpoint_file(step.members.front())))
        return true;
      // The step may be incomplete, or have arrived since list_branches().
      if (may_follow_descendant(step, kept_files.steps.front())) return true;
      for (const SurplusMember& member : select_deletable_members(step, members))
        expired_files.push_back(*member.file);
      if (expired_files.size() >= kMaximumExpiredBatchSize / 2)
        submit_existing_files({&task, kept_files, std::exchange(expired_files, {})});
      return true;
    };
    visit_surplus_members(files_, *task.group, branch, should_count, expire_members);
    submit_existing_files({&task, std::move(kept_files), std::move(expired_files)});
  }

  // Returns the step with one intact member for each rank.
  std::optional<GroupStep> check_kept_step(const GroupStep& step, bool must_hash) {
    GroupStep intact_step;
    for (const StoredFileState& state : files_.inspect_objects(step.members, HashPolicy::kNeverHash)) {
      if (find_group_member(state.push)->rank == intact_step.members.size() &&
          check_kept_file(state, must_hash))
        intact_step.members.push_back(state.push);
    }
    if (intact_step.members.size() < step.get_label().rank_count) return std::nullopt;
    return intact_step;
  }

  void record_error(const Error& error, bool is_fatal) {
    const std::scoped_lock lock(batch_mutex_);
    if (!error_ || (is_fatal && !has_failed_)) error_ = error;
    if (is_fatal) has_failed_ = true;
  }

  bool has_expired(const TransferStatus& file, const RetentionRule& rule) const {
    const auto is_old = [&](const TransferStatus& push) {
      return get_publication_time(push) < *rule.published_before;
    };
    return !rule.published_before ||
           (is_old(file) && std::ranges::all_of(files_.list_other_pushes_at_path(file), is_old));
  }

  // A restore needs every file of a checkpoint.
  bool is_pulled(const TransferStatus& expired_file, std::span<const TransferStatus> checkpoint) {
    const auto has_pull = [this](const TransferStatus& file) {
      return find_pull(file, pulled_files_).has_value();
    };
    if (std::ranges::none_of(checkpoint, has_pull)) return false;
    run_callback([&] { options_.report_pulled_file(expired_file); });
    return true;
  }

  void select_expired_files(const RetentionTask& task) {
    const std::uint64_t kept_count = task.rule.kept_count;
    KeptFiles kept_files;
    std::set<std::string> expired_keys;
    std::vector<TransferStatus> expired_files;
    files_.visit_indexed_files(task.stream, Catalog::Freshness::kAny, [&](std::vector<TransferStatus> batch) {
      std::erase_if(batch, find_group_member);
      std::span<TransferStatus> remaining_files = batch;
      while (!remaining_files.empty() && kept_files.keys.size() < kept_count) {
        const std::size_t count =
            std::min<std::uint64_t>(remaining_files.size(), kept_count - kept_files.keys.size());
        add_kept_files(remaining_files.first(count), kept_files);
        remaining_files = remaining_files.subspan(count);
      }
      Succession succession(kept_files.hashed_files);
      for (TransferStatus& file : remaining_files) {
        const std::string key = format_file_key(file);
        if (kept_files.keys.contains(key) || !expired_keys.insert(key).second) continue;
        if (!has_expired(file, task.rule) || is_pulled(file, {&file, 1})) continue;
        if (kept_count > 0 && file.direction == Direction::kPush &&
            !succession.has_successor(describe_checkpoint_file(file)))
          continue;
        for (TransferStatus& push : files_.list_other_pushes_at_path(file)) {
          if (push.content->sha256 == file.content->sha256 && find_group_member(push) == nullptr)
            expired_files.push_back(std::move(push));
        }
        expired_files.push_back(std::move(file));
      }
      if (expired_files.size() >= kMaximumExpiredBatchSize / 2)
        submit_existing_files({&task, kept_files, std::exchange(expired_files, {})});
      return true;
    });
    submit_existing_files({&task, std::move(kept_files), std::move(expired_files)});
  }

  void report_damage(const TransferStatus& file, const std::string& reason) {
    run_callback([&] {
      if (damaged_ids_.insert(file.id).second) options_.report_damage(file, reason);
    });
  }

  // A damaged file must not displace an intact one.
  void add_kept_files(std::span<TransferStatus> candidates, KeptFiles& kept_files) {
    if (candidates.front().direction == Direction::kPull) {  // Jobs may edit an inbox's files.
      files_.mark_absent_files(candidates);
      for (const TransferStatus& file : candidates) {
        if (!file.is_deleted) kept_files.keys.insert(format_file_key(file));
      }
      return;
    }
    for (const StoredFileState& state : files_.inspect_objects(candidates, HashPolicy::kNeverHash)) {
      const std::string key = format_file_key(state.push);
      // A file of unproven order may be older than those with lower sequence numbers.
      if (!state.push.is_order_unproven && !kept_files.keys.contains(key) &&
          check_kept_file(state, /*must_hash=*/kept_files.keys.empty())) {
        if (kept_files.keys.empty()) kept_files.hashed_files = {describe_checkpoint_file(state.push)};
        kept_files.keys.insert(key);
        kept_files.push_ids.insert(state.push.id);
      }
    }
  }

  // Returns whether the file counts, and reports its damage.
  bool check_kept_file(StoredFileState state, bool must_hash) {
    using enum FileCondition;
    must_hash = must_hash || has_failed_verification(state.push);
    if (state.condition == kUnverified && !must_hash) state = verify_changed_file(state.push);
    if (state.condition == kAbsent || state.condition == kLost) return false;
    if (state.condition == kUnavailable) throw Error(ErrorCode::kUnavailable, "{}", state.cause);
    const bool should_hash =
        must_hash || (state.condition != kPresent && !files_.list_other_pushes_at_path(state.push).empty());
    const std::string reason = state.condition == kDamaged ? state.cause
                               : should_hash               ? hash_file(state.push)
                                                           : "";
    TransferStatus file = state.push;
    // It may have been deleted during a read.
    if (should_hash || !reason.empty()) files_.mark_absent_files({&file, 1});
    if (!file.is_deleted && !reason.empty()) report_damage(file, reason);
    return !file.is_deleted && reason.empty();
  }

  bool has_failed_verification(const TransferStatus& file) {
    const std::scoped_lock lock(verification_mutex_);
    if (!failed_verifications_) failed_verifications_ = files_.list_failed_verifications();
    return failed_verifications_->contains(to_string(file.id));
  }

  // The result is cached for the object's fingerprint, because all kept files differ after a restore.
  StoredFileState verify_changed_file(const TransferStatus& file) {
    const HashSlot slot = acquire_hash_slot(file);
    check_cancellation();
    return files_.inspect_objects({&file, 1}, HashPolicy::kHashChangedObject).front();
  }

  std::string hash_file(const TransferStatus& file) {
    const HashSlot slot = acquire_hash_slot(file);
    return files_.verify_file(file, [this] { check_cancellation(); });
  }

  HashSlot acquire_hash_slot(const TransferStatus& file) {
    HashSlot slot;
    if (file.content->size_bytes > kMinimumPartBytes) {
      large_hash_slots_.acquire();
      slot.reset(&large_hash_slots_);
    }
    return slot;
  }

  // The files of the streams that finish during one call of the visitor form the next batch.
  void submit_existing_files(ExpiredFiles group) {
    files_.mark_absent_files(group.files);
    std::erase_if(group.files, std::mem_fn(&TransferStatus::is_deleted));
    if (group.files.empty()) return;
    std::unique_lock lock(batch_mutex_);
    pending_groups_.push_back(std::move(group));
    if (std::exchange(is_visiting_, true)) return;
    while (!pending_groups_.empty()) {
      std::vector<TransferStatus> batch;
      std::vector<ExpiredFiles> groups;
      for (;
           !pending_groups_.empty() &&
           (batch.empty() || batch.size() + pending_groups_.front().files.size() <= kMaximumExpiredBatchSize);
           pending_groups_.pop_front())
        std::ranges::move(groups.emplace_back(std::move(pending_groups_.front())).files,
                          std::back_inserter(batch));
      lock.unlock();
      run_callback([&] { visit_batch(std::move(batch), groups); });
      lock.lock();
    }
    is_visiting_ = false;
  }

  void visit_batch(std::vector<TransferStatus> batch, std::span<const ExpiredFiles> groups) {
    DeletionCondition condition{[&] {
      for (const ExpiredFiles& group : groups) confirm_kept_files(group);
    }};
    for (const ExpiredFiles& group : groups)
      std::ranges::copy(group.kept_files.hashed_files, std::back_inserter(condition.successors));
    try {
      visitor_(std::move(batch), condition);
    } catch (const KeptFileDeleted&) {
      for (const ExpiredFiles& group : groups) pending_tasks_.insert(group.task);
    }
  }

  void confirm_kept_files(const ExpiredFiles& group) const {
    if (!files_.confirm_group_steps(group.kept_files.steps)) throw KeptFileDeleted();
    std::set<TransferId> unconfirmed_ids = group.kept_files.push_ids;
    if (unconfirmed_ids.empty()) return;
    files_.visit_indexed_files(group.task->stream, Catalog::Freshness::kAny,
                               [&](const std::vector<TransferStatus>& batch) {
                                 for (const TransferStatus& file : batch) unconfirmed_ids.erase(file.id);
                                 return !unconfirmed_ids.empty();
                               });
    if (!unconfirmed_ids.empty()) throw KeptFileDeleted();
  }

  // A hash does not wait for another callback.
  void check_cancellation() {
    if (has_failed_) throw Error(ErrorCode::kUnavailable, "another stream has failed");
    const std::unique_lock lock(callback_mutex_, std::try_to_lock);
    if (lock) stop_on_error(options_.check_cancellation);
  }

  void run_callback(const std::function<void()>& callback) {
    const std::scoped_lock lock(callback_mutex_);
    stop_on_error(callback);
  }

  void stop_on_error(const std::function<void()>& callback) {
    try {
      callback();
    } catch (const Error& error) {
      record_error(error, /*is_fatal=*/true);
      throw;
    }
  }

  const PublishedFiles& files_;
  const ExpiredFileVisitor& visitor_;
  const RetentionOptions& options_;
  const PulledFiles pulled_files_ = files_.list_pulled_files();
  std::mutex verification_mutex_;
  std::optional<std::set<std::string>> failed_verifications_;
  std::counting_semaphore<> large_hash_slots_{kMaximumLargeHashCount};
  std::atomic<bool> has_failed_ = false;
  std::mutex callback_mutex_;  // Guards the next two members while tasks run.
  std::set<const RetentionTask*> pending_tasks_;
  std::set<TransferId> damaged_ids_;  // Those that are reported.
  std::mutex batch_mutex_;            // Guards the remaining members.
  std::deque<ExpiredFiles> pending_groups_;
  bool is_visiting_ = false;
  std::optional<Error> error_;
};

}  // namespace

void visit_expired_files(const PublishedFiles& files, std::span<const RetentionTask> tasks,
                         const ExpiredFileVisitor& visitor, const RetentionOptions& options) {
  if (!tasks.empty()) RetentionScan(files, visitor, options).run_tasks(tasks);
}

void visit_expired_files(const PublishedFiles& files, const CatalogQuery& query, const RetentionRule& rule,
                         const ExpiredFileVisitor& visitor, const RetentionOptions& options) {
  std::vector<RetentionTask> tasks;
  for (CatalogStream& stream : files.list_streams(query)) tasks.push_back({std::move(stream), rule});
  const GroupQuery groups{.node_name = query.node_name, .stream = query.stream};
  if (query.direction == Direction::kPush && !files.list_groups(groups).histories.empty()) {
    const auto find_rule = [&](const TransferStatus& member) {
      return matches_member(member, query) ? std::optional(rule) : std::nullopt;
    };
    append_group_tasks(files, groups, find_rule, tasks);
  }
  visit_expired_files(files, tasks, visitor, options);
}

void visit_expired_members(const PublishedFiles& files, const std::string& group,
                           const std::optional<StepSelector>& step, const CatalogQuery& query,
                           const RetentionRule& rule, const ExpiredFileVisitor& visitor,
                           const RetentionOptions& options) {
  const auto find_rule = [&](const TransferStatus& member) {
    const bool matches_step = !step || (step->number && step->matches_label(*find_group_member(member)));
    return matches_step && matches_member(member, query) ? std::optional(rule) : std::nullopt;
  };
  std::vector<RetentionTask> tasks;
  append_group_tasks(files, {.group = group}, find_rule, tasks);
  visit_expired_files(files, tasks, visitor, options);
}

std::optional<Duration> find_next_expiry_delay(const PublishedFiles& files, const RetentionTask& task) {
  std::optional<Duration> shortest_delay;
  const auto add_file = [&](const TransferStatus& file, const RetentionRule& rule) {
    if (!rule.published_before || get_publication_time(file) < *rule.published_before) return;
    const Duration delay = get_publication_time(file) - *rule.published_before;
    shortest_delay = std::min(delay, shortest_delay.value_or(delay));
  };
  if (task.group) {
    HistoryRuns runs = files.list_runs(task.group->history);
    for (const Branch& branch : list_branches(runs)) {
      visit_surplus_members(files, *task.group, branch, count_any_step,
                            [&](const GroupStep&, std::span<const SurplusMember> members, std::uint64_t) {
                              for (const SurplusMember& member : members) add_file(*member.file, member.rule);
                              return true;
                            });
    }
  } else if (task.rule.published_before) {
    visit_surplus_files(files, task, [&](const TransferStatus& file, std::uint64_t) {
      add_file(file, task.rule);
      return true;
    });
  }
  return shortest_delay;
}

}  // namespace obt
