#include "archive/files/run_forks.h"

namespace obt {
namespace {

WallTime get_last_creation_time(const GroupStep& step) {
  WallTime time;
  for (const TransferStatus& member : step.members) time = std::max(time, get_creation_time(member.id));
  return time;
}

bool precedes_in_stream(const GroupStep& step, const GroupStep& other) {
  std::map<std::pair<std::string, std::string>, std::uint64_t> sequences;  // By node name and stream.
  for (const TransferStatus& member : step.members) {
    const CheckpointFile file = describe_checkpoint_file(member);
    if (!file.is_order_unproven) sequences[{file.node_name, file.stream}] = file.sequence;
  }
  return std::ranges::any_of(other.members, [&](const TransferStatus& member) {
    const CheckpointFile file = describe_checkpoint_file(member);
    const auto entry = sequences.find({file.node_name, file.stream});
    return !file.is_order_unproven && entry != sequences.end() && entry->second < file.sequence;
  });
}

// Whether the labels of these two steps alone show that their runs have diverged.
bool have_diverged_labels(const GroupStep& newest, const GroupStep& step) {
  RunGraph graph;
  for (const GroupStep* added_step : {&newest, &step}) {
    for (const TransferStatus& member : added_step->members)
      graph.add_member(describe_checkpoint_file(member));
  }
  return !graph.list_diverged_runs(std::vector{format_run_key(newest), format_run_key(step)}).empty();
}

}  // namespace

// Without a lineage, a run continues only the runs whose steps all precede it in a stream.
bool may_follow_descendant(const GroupStep& step, const GroupStep& descendant) {
  return !descendant.get_label().lineage.empty() && format_run_key(step) != format_run_key(descendant) &&
         (step.get_label().step > descendant.get_label().step ||
          get_last_creation_time(step) > get_last_creation_time(descendant)) &&
         !precedes_in_stream(step, descendant);
}

bool has_overtaken_descendant(const GroupStep& step, const GroupStep& descendant) {
  return step.get_label().step > descendant.get_label().step &&
         get_last_creation_time(step) > get_last_creation_time(descendant) &&
         may_follow_descendant(step, descendant);
}

// A run with a lower attempt than a diverged run is neither its rival nor a link between that and the newest.
std::set<std::string> list_divergence_evidence(HistoryRuns& runs) {
  const std::vector<GroupStep>& steps = runs.newest_complete_steps;
  std::vector<std::string> keys;
  keys.reserve(steps.size());
  for (const GroupStep& step : steps) keys.push_back(format_run_key(step));
  const std::vector<std::string> diverged_keys = runs.graph.list_diverged_runs(keys);
  std::optional<std::uint64_t> lowest_attempt;
  for (std::size_t index = 1; index < steps.size(); ++index) {
    if (std::ranges::count(diverged_keys, keys[index]) > 0 &&
        !have_diverged_labels(steps.front(), steps[index]))
      lowest_attempt = steps[index].get_label().attempt;
  }
  std::set<std::string> evidence_keys;
  for (const GroupStep& step : steps) {
    if (lowest_attempt && step.get_label().attempt >= *lowest_attempt)
      evidence_keys.insert(format_run_key(step));
  }
  return evidence_keys;
}

}  // namespace obt
