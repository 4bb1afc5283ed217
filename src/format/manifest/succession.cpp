#include "format/manifest/succession.h"

#include <ranges>

namespace obt {
namespace {

std::pair<std::uint64_t, std::uint64_t> get_checkpoint_order(const CheckpointFile& file) {
  return file.member ? std::pair(file.member->attempt, file.member->step)
                     : std::pair(std::uint64_t{0}, file.sequence);
}

std::uint32_t get_rank_count(const CheckpointFile& file) { return file.member ? file.member->rank_count : 1; }

}  // namespace

// No run id has a '/'.
std::string format_run_key(const CheckpointFile& file) {
  const GroupMember& member = file.member.value();
  return member.run_id.empty() ? fmt::format("{}/{}", file.node_name, member.attempt) : member.run_id;
}

void RunGraph::add_member(const CheckpointFile& file) {
  Run& run = runs_[format_run_key(file)];
  const Run previous_run = ancestors_.empty() ? Run() : run;
  run.attempt = std::max(run.attempt, file.member->attempt);
  run.has_lineage |= !file.member->lineage.empty();
  for (const auto run_id : std::views::split(file.member->lineage, ','))
    run.parents.emplace(run_id.begin(), run_id.end());
  run.parents.insert(file.continued_runs.begin(), file.continued_runs.end());
  // A file of unproven order follows nothing, and nothing follows it.
  const Range added = file.is_order_unproven ? Range{0, UINT64_MAX} : Range{file.sequence, file.sequence + 1};
  Range& range = run.sequences.try_emplace({file.node_name, file.stream}, added).first->second;
  range = {std::min(range.begin, added.begin), std::max(range.end, added.end)};
  if (run != previous_run) ancestors_.clear();
}

bool RunGraph::Run::follows_run(const Run& other) const {
  return attempt >= other.attempt && std::ranges::any_of(sequences, [&](const auto& entry) {
           const auto other_entry = other.sequences.find(entry.first);
           return other_entry != other.sequences.end() && other_entry->second.end <= entry.second.begin;
         });
}

const std::set<std::string>& RunGraph::list_ancestors(const std::string& run_key) {
  std::set<std::string>& ancestors = ancestors_[run_key];  // If it is cached, the loop ends at once.
  for (std::vector<std::string> pending_keys{run_key}; !pending_keys.empty();) {
    const std::string key = std::move(pending_keys.back());
    pending_keys.pop_back();
    if (!ancestors.insert(key).second || !runs_.contains(key)) continue;
    const Run& run = runs_.at(key);
    pending_keys.insert(pending_keys.end(), run.parents.begin(), run.parents.end());
    if (run.has_lineage) continue;
    for (const auto& [other_key, other] : runs_) {
      if (!ancestors.contains(other_key) && run.follows_run(other)) pending_keys.push_back(other_key);
    }
  }
  return ancestors;
}

// A job has one ancestor for each attempt. Lineages can be truncated or absent, so a run that the newest does
// not name has diverged only if another run has taken its attempt.
std::vector<std::string> RunGraph::list_diverged_runs(std::span<const std::string> run_keys) {
  if (run_keys.empty()) return {};
  const Run& newest = runs_.at(run_keys.front());
  const std::set<std::string>& ancestors = list_ancestors(run_keys.front());
  std::vector<std::string> diverged_keys{run_keys.front()};
  for (const std::string& key : run_keys) {
    const Run& run = runs_.at(key);
    // Such a job may pass no attempts at all.
    if (ancestors.contains(key) || (run.attempt == 0 && !newest.has_lineage)) continue;
    const auto is_rival = [&](const std::string& other_key) {
      return runs_.at(other_key).attempt == run.attempt && !list_ancestors(key).contains(other_key) &&
             !list_ancestors(other_key).contains(key);
    };
    const auto named_count = newest.has_lineage ? ancestors.size() : 1;
    if (run.attempt + named_count > newest.attempt || std::ranges::any_of(run_keys, is_rival))
      diverged_keys.push_back(key);
  }
  if (diverged_keys.size() == 1) diverged_keys.clear();
  return diverged_keys;
}

Succession::Succession(std::span<const CheckpointFile> files) {
  for (const CheckpointFile& file : files) add_file(file);
}

Succession::Series& Succession::get_series(const CheckpointFile& file) {
  return file.member ? series_[{true, file.member->group, file.member->history_id}]
                     : series_[{false, file.node_name, file.stream}];
}

void Succession::add_file(const CheckpointFile& file) {
  Series& series = get_series(file);
  if (file.member) series.runs.add_member(file);
  if (!file.member && file.is_order_unproven) return;
  const auto [attempt, number] = get_checkpoint_order(file);
  series.checkpoints[{attempt, number, file.member ? format_run_key(file) : file.key}].try_emplace(
      {file.member ? file.member->rank : 0, file.key}, file);
}

void Succession::add_queued_file(CheckpointFile file) {
  add_file(file);
  file.member.reset();
  add_file(file);
}

void Succession::visit_later_checkpoints(const CheckpointFile& file,
                                         const std::function<bool(const Checkpoint&)>& visitor) {
  Series& series = get_series(file);
  if (file.member) series.runs.add_member(file);
  for (const auto& [position, checkpoint] : series.checkpoints) {
    const auto& [attempt, number, run_key] = position;
    if (std::pair(attempt, number) <= get_checkpoint_order(file)) return;
    if (file.member && !series.runs.list_ancestors(run_key).contains(format_run_key(file))) continue;
    if (!visitor(checkpoint)) return;
  }
}

std::vector<CheckpointFile> Succession::find_successor(const CheckpointFile& file,
                                                       const IntactCheck& is_intact) {
  std::vector<CheckpointFile> successor;
  visit_later_checkpoints(file, [&](const Checkpoint& checkpoint) {
    const std::uint32_t rank_count = get_rank_count(checkpoint.begin()->second);
    std::map<std::uint32_t, Sha256Digest> digests;  // By rank.
    for (const auto& [position, candidate] : checkpoint) {
      if (get_rank_count(candidate) != rank_count ||
          digests.try_emplace(position.first, candidate.sha256).first->second != candidate.sha256)
        return true;  // The step has a conflict.
    }
    if (digests.size() < rank_count) return true;
    for (const auto& [position, candidate] : checkpoint) {
      if (position.first == successor.size() && is_intact(candidate)) successor.push_back(candidate);
    }
    if (successor.size() < rank_count) successor.clear();
    return successor.empty();
  });
  return successor;
}

bool Succession::has_successor(const CheckpointFile& file) {
  return has_successor(file, [](const CheckpointFile&) { return true; });
}

std::vector<CheckpointFile> Succession::list_later_files(const CheckpointFile& file) {
  std::vector<CheckpointFile> files;
  visit_later_checkpoints(file, [&](const Checkpoint& checkpoint) {
    std::ranges::copy(std::views::values(checkpoint), std::back_inserter(files));
    return true;
  });
  return files;
}

}  // namespace obt
