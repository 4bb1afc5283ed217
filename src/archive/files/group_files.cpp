// The steps of groups. They are derived from the publication logs, so the store has no record of them.
#include <fmt/ranges.h>

#include "archive/files/catalog_indexer.h"
#include "archive/files/published_files.h"
#include "archive/files/run_forks.h"

namespace obt {
namespace {

// Of the members at one rank, one that exists comes first.
const TransferStatus& select_rank_file(std::span<const TransferStatus> files) {
  const auto file = std::ranges::find_if(files, std::not_fn(std::mem_fn(&TransferStatus::is_deleted)));
  return file == files.end() ? files.front() : *file;
}

bool is_complete_step(const GroupStep& step) { return step.get_state() == StepState::kComplete; }

// The newest complete step, and that of each run that has diverged from it.
std::vector<GroupStep> select_latest_steps(HistoryRuns runs) {
  std::vector<GroupStep>& steps = runs.newest_complete_steps;
  std::vector<std::string> keys;
  keys.reserve(steps.size());
  for (const GroupStep& step : steps) keys.push_back(format_run_key(step));
  std::vector<std::string> diverged_keys = runs.graph.list_diverged_runs(keys);
  for (const GroupStep& step : steps) {
    if (has_overtaken_descendant(step, steps.front())) diverged_keys.push_back(format_run_key(step));
  }
  std::erase_if(steps, [&](const GroupStep& step) {
    const std::string key = format_run_key(step);
    return key != keys.front() && std::ranges::count(diverged_keys, key) == 0;
  });
  return std::move(steps);
}

}  // namespace

std::vector<TransferStatus> select_rank_files(const GroupStep& step) {
  std::vector<TransferStatus> files;
  for (const std::span<const TransferStatus> rank_files : step.split_by_rank())
    files.push_back(select_rank_file(rank_files));
  return files;
}

// A deletion follows the publication of the step that it keeps, so the deletions are read first.
void PublishedFiles::read_all_logs() const {
  apply_new_deletions();
  std::vector<BlockingJob> jobs;
  for (const std::string& name : store_->list_children(kPublicationLogsKey)) {
    if (is_log_key(format_log_key(Direction::kPush, name)))
      jobs.emplace_back([this, name] { index_new_records(catalog_, *store_, name); });
  }
  store_->run_jobs(jobs);
}

void PublishedFiles::visit_group_steps(const GroupHistory& history, std::optional<std::uint64_t> number,
                                       const std::function<bool(std::vector<GroupStep>)>& visitor) const {
  for (StepPosition end;;) {
    std::vector<GroupStep> steps = split_by_run(catalog_.list_group_members(history, end, number));
    if (steps.empty()) return;
    end = {steps.front().get_label().attempt, steps.front().get_label().step};
    if (!visitor(std::move(steps))) return;
  }
}

std::string format_run_key(const GroupStep& step) {
  return format_run_key(describe_checkpoint_file(step.members.front()));
}

HistoryRuns PublishedFiles::list_runs(const GroupHistory& history) const {
  HistoryRuns runs;
  std::map<std::string, bool> has_complete_step;  // By the key of the run.
  visit_group_steps(history, std::nullopt, [&](std::vector<GroupStep> steps) {
    for (GroupStep& step : steps) {
      for (const TransferStatus& member : step.members)
        runs.graph.add_member(describe_checkpoint_file(member));
      const auto [run, is_new] = has_complete_step.try_emplace(format_run_key(step));
      if (is_new) runs.keys.push_back(run->first);
      if (is_complete_step(step) && !std::exchange(run->second, true))
        runs.newest_complete_steps.push_back(std::move(step));
    }
    return true;
  });
  return runs;
}

std::string PublishedFiles::format_unique_step_path(const GroupMember& label) const {
  std::size_t match_count = 0;
  for (const GroupHistory& history : list_groups({.group = label.group}).histories) {
    visit_group_steps(history, label.step, [&](const std::vector<GroupStep>& steps) {
      for (const GroupStep& step : steps) match_count += step.get_label().run_id == label.run_id;
      return true;
    });
  }
  return format_step_path(label, /*is_exact=*/match_count > 1);
}

std::vector<GroupStep> PublishedFiles::select_indexed_steps(const std::string& group,
                                                            const StepSelector& selector) const {
  std::vector<GroupStep> complete_steps;
  std::vector<GroupStep> unusable_steps;
  for (const GroupHistory& history : list_groups({.group = group}).histories) {
    if (!selector.number) {
      std::ranges::move(select_latest_steps(list_runs(history)), std::back_inserter(complete_steps));
      continue;
    }
    visit_group_steps(history, selector.number, [&](std::vector<GroupStep> steps) {
      for (GroupStep& step : steps) {
        if (!selector.matches_label(step.get_label())) continue;
        if (is_complete_step(step)) {
          complete_steps.push_back(std::move(step));
          return false;
        }
        unusable_steps.push_back(std::move(step));
      }
      return true;
    });
  }
  return complete_steps.empty() ? unusable_steps : complete_steps;
}

std::vector<GroupStep> PublishedFiles::select_group_steps(const std::string& group,
                                                          const StepSelector& selector) const {
  const std::uint64_t rebuild_count = catalog_.get_rebuild_count();
  const std::string deletions_source = format_group_deletions_source(group);
  // A deletion is recorded before its removal, so a file that is absent in two rounds has vanished.
  for (std::set<TransferId> absent_ids;;) {
    const std::uint64_t deletion_count = catalog_.read_position(deletions_source);
    read_all_logs();
    std::vector<GroupStep> steps = select_indexed_steps(group, selector);
    // Another thread may have applied the deletion of a step whose successor this round has not read.
    bool is_stable = catalog_.read_position(deletions_source) == deletion_count;
    for (GroupStep& step : steps) {
      mark_absent_files(step.members);
      for (TransferStatus& member : step.members) {
        member.is_deleted |= member.is_missing;
        if (member.is_deleted && absent_ids.insert(member.id).second) is_stable = false;
      }
    }
    catalog_.check_rebuild_count(rebuild_count);
    if (is_stable) return steps;
  }
}

std::optional<std::string> explain_unusable_steps(std::span<const GroupStep> steps) {
  const GroupStep& step = steps.front();
  const std::string path = format_step_path(step.get_label());
  if (step.get_state() == StepState::kConflict) {
    return fmt::format(
        "{} is unusable: ranks [{}] have different files or rank counts; `obt rm` the wrong ones", path,
        fmt::join(step.list_conflicting_ranks(), ", "));
  }
  if (step.get_state() == StepState::kIncomplete)
    return fmt::format("{} is incomplete: it awaits ranks [{}]", path,
                       fmt::join(step.list_awaited_ranks(), ", "));
  if (steps.size() > 1 && steps[1].get_label().history_id == step.get_label().history_id) {
    std::vector<std::string> paths;
    for (const GroupStep& other : steps) paths.push_back(format_step_path(other.get_label()));
    return fmt::format(
        "{} are the newest steps of runs that have diverged, as when a satellite delivers steps after its "
        "job "
        "has moved: select one by that path, or `obt rm` the steps of the abandoned runs",
        fmt::join(paths, " and "));
  }
  if (steps.size() > 1) {
    return fmt::format(
        "{} and {} have no known order, because a launch has started without the group's newest step: select "
        "one by that path, or delete the steps of one history",
        path, format_step_path(steps[1].get_label()));
  }
  for (const TransferStatus& file : select_rank_files(step)) {
    if (!file.is_deleted) continue;
    if (file.reason.code == ReasonCode::kWaitingForRepublication)
      return fmt::format("{} awaits rank {}: {}", path, find_group_member(file)->rank, file.reason.text);
    return fmt::format("the store lacks {}, which is rank {} of {}: copy it back, or run `obt rm {}`",
                       file.path, find_group_member(file)->rank, path, path);
  }
  return std::nullopt;
}

std::optional<TransferStatus> PublishedFiles::find_group_file(const RestorePath& path) const {
  const std::vector<GroupStep> steps = select_group_steps(path.stream, path.step_rank->step);
  if (steps.empty() || !is_complete_step(steps.front())) return std::nullopt;
  std::vector<TransferStatus> files = select_rank_files(steps.front());
  if (path.step_rank->rank >= files.size()) return std::nullopt;
  TransferStatus& file = files[path.step_rank->rank];
  file.is_deleted = explain_unusable_steps(steps).has_value();
  return std::move(file);
}

bool PublishedFiles::confirm_group_steps(std::span<const GroupStep> steps) const {
  std::vector<TransferStatus> members;
  for (const GroupStep& step : steps) std::ranges::copy(step.members, std::back_inserter(members));
  read_push_logs(members);
  return std::ranges::all_of(steps, [this](const GroupStep& step) {
    const GroupMember& label = step.get_label();
    const auto contains_step = [&](const GroupStep& current_step) {
      std::set<TransferId> ids;
      for (const TransferStatus& member : current_step.members) ids.insert(member.id);
      return is_complete_step(current_step) &&
             std::ranges::all_of(step.members, [&](const auto& member) { return ids.contains(member.id); });
    };
    return std::ranges::any_of(split_by_run(catalog_.list_group_members({label.group, label.history_id},
                                                                        {label.attempt, label.step + 1})),
                               contains_step);
  });
}

}  // namespace obt
