#include "archive/files/file_retention.h"

#include <climits>
#include <deque>
#include <ranges>
#include <semaphore>

#include "archive/status/status_text.h"
#include "base/core/parallel_jobs.h"
#include "base/security/stream_prefixes.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumExpiredBatchSize = 1000;
constexpr int kMaximumLargeHashCount = 4;  // Each can have 64 MiB of an S3 object in memory.
// An unchanged file has half the evidence that a deletion needs, and one that has just been hashed all of it.
constexpr int kRequiredEvidence = 2;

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

// The ids of a run and of the runs that it continues. Only steps of one branch displace each other: a
// satellite can deliver a higher attempt after the job has moved, and the moved job's run may be live.
using Branch = std::set<std::string>;

// Each run is in one branch, which is the first that continues it.
std::vector<Branch> list_branches(const PublishedFiles& files, const GroupHistory& history) {
  std::vector<Branch> branches;
  std::map<std::string, std::size_t> branch_indices;  // By run id, also of runs that only a lineage names.
  std::optional<std::size_t> default_index;           // Of the first run without a lineage.
  files.visit_group_steps(history, std::nullopt, [&](const std::vector<GroupStep>& steps) {
    for (const GroupStep& step : steps) {
      const GroupMember& label = step.get_label();
      const std::size_t index =
          branch_indices.try_emplace(label.run_id, default_index.value_or(branches.size())).first->second;
      if (index == branches.size()) branches.emplace_back();
      branches[index].insert(label.run_id);
      if (label.lineage.empty() && !default_index) default_index = index;
      for (const auto run_id : std::views::split(label.lineage, ','))
        branch_indices.try_emplace(std::string(run_id.begin(), run_id.end()), index);
    }
    return true;
  });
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
    std::erase_if(steps, [&](const GroupStep& step) { return !branch.contains(step.get_label().run_id); });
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
  struct KeptFiles {
    std::uint64_t required_count = 0;
    std::set<std::string> keys;  // Two pushes at one path count as one file.
    std::set<TransferId> push_ids;
    int evidence = 0;

    bool is_complete() const { return keys.size() >= required_count; }
  };

  struct ExpiredFiles {
    const RetentionTask* task = nullptr;
    std::set<TransferId> kept_ids;
    std::vector<TransferStatus> files;
    std::vector<GroupStep> kept_steps;
  };

  void run_task(const RetentionTask& task) {
    if (has_failed_) return;
    try {
      if (task.group) {
        for (const Branch& branch : list_branches(files_, task.group->history)) prune_branch(task, branch);
        return;
      }
      std::uint64_t kept_count = task.rule.kept_count;
      bool has_expired_file = false;
      visit_surplus_files(files_, task, [&](const TransferStatus& file, std::uint64_t newer_count) {
        has_expired_file = is_deletable(file, task.rule);
        // If a second file stays anyway, neither has to be hashed.
        if (has_expired_file && kept_count == 1 && newer_count > 1) kept_count = 2;
        return !has_expired_file;
      });
      if (has_expired_file) select_expired_files(task, kept_count);
    } catch (const Error& error) {
      // A store can fail each request for one damaged object like an outage.
      record_error(error, /*is_fatal=*/error.get_code() != ErrorCode::kUnavailable);
    }
  }

  void prune_branch(const RetentionTask& task, const Branch& branch) {
    std::uint64_t first_kept_count = 0;  // Before the newest member that expires.
    std::uint64_t required_count = 0;
    visit_surplus_members(
        files_, *task.group, branch, count_any_step,
        [&](const GroupStep& step, std::span<const SurplusMember> members, std::uint64_t kept_count) {
          for (const SurplusMember& member : select_deletable_members(step, members)) {
            if (first_kept_count == 0) first_kept_count = kept_count;
            required_count = std::max(required_count, std::min(member.rule.kept_count, kept_count));
          }
          return true;
        });
    if (first_kept_count == 0) return;
    // If a second step stays anyway, neither has to be hashed.
    first_kept_count = std::min<std::uint64_t>(first_kept_count, 2);
    select_expired_members(task, branch, {first_kept_count}, std::max(required_count, first_kept_count));
  }

  // A restore needs every rank. A conflict must not seem to be resolved by the deletion of one of its files.
  std::vector<SurplusMember> select_deletable_members(const GroupStep& step,
                                                      std::span<const SurplusMember> members) const {
    std::vector<SurplusMember> deletable_members;
    for (const SurplusMember& member : members) {
      if (is_deletable(*member.file, member.rule)) deletable_members.push_back(member);
    }
    const auto is_read_by_pull = [this](const TransferStatus& file) {
      return is_pulled(file, pulled_files_);
    };
    if (std::ranges::any_of(step.members, is_read_by_pull) ||
        (deletable_members.size() < step.members.size() && step.get_state() == StepState::kConflict))
      return {};
    return deletable_members;
  }

  void select_expired_members(const RetentionTask& task, const Branch& branch, KeptFiles kept_files,
                              std::uint64_t required_count) {
    ExpiredFiles expired{&task};
    const auto should_count = [&](const GroupStep& step) {
      if (expired.kept_steps.size() >= required_count) return false;
      std::optional<GroupStep> intact_step = check_kept_step(step, kept_files);
      if (!intact_step) return false;
      expired.kept_steps.push_back(*std::move(intact_step));
      return true;
    };
    const auto expire_members = [&](const GroupStep& step, std::span<const SurplusMember> members,
                                    std::uint64_t) {
      std::vector<SurplusMember> expired_members;
      if (kept_files.evidence >= kRequiredEvidence) expired_members = select_deletable_members(step, members);
      for (const SurplusMember& member : expired_members) expired.files.push_back(*member.file);
      if (expired.files.size() >= kMaximumExpiredBatchSize / 2)
        submit_existing_files({&task, {}, std::exchange(expired.files, {}), expired.kept_steps});
      return true;
    };
    visit_surplus_members(files_, *task.group, branch, should_count, expire_members);
    submit_existing_files(std::move(expired));
  }

  // Returns the step with one intact member for each rank, and adds the evidence of its weakest rank.
  std::optional<GroupStep> check_kept_step(const GroupStep& step, KeptFiles& kept_files) {
    GroupStep intact_step;
    int evidence = INT_MAX;
    for (const StoredFileState& state : files_.inspect_objects(step.members, HashPolicy::kNeverHash)) {
      const std::uint32_t rank = find_group_member(state.push)->rank;
      KeptFiles rank_files = kept_files;
      if (rank != intact_step.members.size() || state.condition == FileCondition::kLost ||
          !check_kept_file(state, rank_files))
        continue;
      evidence = std::min(evidence, rank_files.evidence);
      intact_step.members.push_back(state.push);
    }
    if (intact_step.members.size() < step.get_label().rank_count) return std::nullopt;
    kept_files.evidence = evidence;
    return intact_step;
  }

  void record_error(const Error& error, bool is_fatal) {
    const std::scoped_lock lock(batch_mutex_);
    if (!error_ || (is_fatal && !has_failed_)) error_ = error;
    if (is_fatal) has_failed_ = true;
  }

  bool is_deletable(const TransferStatus& file, const RetentionRule& rule) const {
    const auto is_old = [&](const TransferStatus& push) {
      return get_publication_time(push) < *rule.published_before;
    };
    return !is_pulled(file, pulled_files_) &&
           (!rule.published_before ||
            (is_old(file) && std::ranges::all_of(files_.list_other_pushes_at_path(file), is_old)));
  }

  void select_expired_files(const RetentionTask& task, std::uint64_t kept_count) {
    KeptFiles kept_files{kept_count};
    std::set<std::string> expired_keys;
    std::vector<TransferStatus> expired_files;
    files_.visit_indexed_files(task.stream, Catalog::Freshness::kAny, [&](std::vector<TransferStatus> batch) {
      std::erase_if(batch, find_group_member);
      std::span<TransferStatus> remaining_files = batch;
      while (!remaining_files.empty() && !kept_files.is_complete()) {
        const std::size_t count = std::min<std::uint64_t>(remaining_files.size(),
                                                          kept_files.required_count - kept_files.keys.size());
        add_kept_files(remaining_files.first(count), kept_files);
        remaining_files = remaining_files.subspan(count);
      }
      for (TransferStatus& file : remaining_files) {
        const std::string key = format_file_key(file);
        if (kept_files.keys.contains(key) || !expired_keys.insert(key).second) continue;
        if (!is_deletable(file, task.rule)) continue;
        for (TransferStatus& push : files_.list_other_pushes_at_path(file)) {
          if (push.content->sha256 == file.content->sha256 && find_group_member(push) == nullptr)
            expired_files.push_back(std::move(push));
        }
        expired_files.push_back(std::move(file));
      }
      if (expired_files.size() >= kMaximumExpiredBatchSize / 2)
        submit_existing_files({&task, kept_files.push_ids, std::exchange(expired_files, {})});
      return true;
    });
    submit_existing_files({&task, kept_files.push_ids, std::move(expired_files)});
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
          check_kept_file(state, kept_files)) {
        kept_files.keys.insert(key);
        kept_files.push_ids.insert(state.push.id);
      }
    }
  }

  // Returns whether the file counts. It adds the file's evidence, or reports its damage.
  bool check_kept_file(StoredFileState state, KeptFiles& kept_files) {
    using enum FileCondition;
    const bool needs_evidence = kept_files.evidence < kRequiredEvidence;
    if (state.condition == kUnverified && !needs_evidence) state = verify_changed_file(state.push);
    if (state.condition == kAbsent) return false;
    if (state.condition == kUnavailable) throw Error(ErrorCode::kUnavailable, "{}", state.cause);
    const bool is_unchanged = state.condition == kPresent;
    const bool is_only_evidence = is_unchanged && needs_evidence && kept_files.required_count == 1;
    const bool is_mirrored = is_only_evidence && options_.is_mirrored(state.push);
    const bool should_hash = is_unchanged
                                 ? is_only_evidence && !is_mirrored
                                 : needs_evidence || !files_.list_other_pushes_at_path(state.push).empty();
    const std::string reason = state.condition == kDamaged ? state.cause
                               : should_hash               ? hash_file(state.push)
                                                           : "";
    TransferStatus file = state.push;
    // It may have been deleted during a read.
    if (should_hash || !reason.empty()) files_.mark_absent_files({&file, 1});
    if (file.is_deleted) return false;
    if (!reason.empty()) {
      report_damage(file, reason);
      return false;
    }
    kept_files.evidence += should_hash || is_mirrored ? kRequiredEvidence : 1;
    return true;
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
    try {
      visitor_(std::move(batch), [&] {
        for (const ExpiredFiles& group : groups) confirm_kept_files(group);
      });
    } catch (const KeptFileDeleted&) {
      for (const ExpiredFiles& group : groups) pending_tasks_.insert(group.task);
    }
  }

  void confirm_kept_files(const ExpiredFiles& group) const {
    if (!files_.confirm_group_steps(group.kept_steps)) throw KeptFileDeleted();
    std::set<TransferId> unconfirmed_ids = group.kept_ids;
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
    const GroupMember& label = *find_group_member(member);
    const bool matches_step =
        !step || (step->number == label.step && step->run_id.value_or(label.run_id) == label.run_id);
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
    for (const Branch& branch : list_branches(files, task.group->history)) {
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
