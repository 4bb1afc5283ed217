#include "programs/cli/watch/series_proof.h"

#include <fmt/format.h>

#include <algorithm>

namespace obt {
namespace {

Verdict check_markers(const Checkpoint& checkpoint, const Layout& layout) {
  if (checkpoint.part_names.empty()) return layout.check_marker(*checkpoint.files);
  for (const std::string& name : checkpoint.part_names) {
    const Verdict verdict = layout.is_checkpoint(checkpoint.path / name)
                                ? layout.check_marker(CheckpointFiles(checkpoint.path / name))
                                : Verdict{Verdict::kUnfinished, "there is no marker"};
    if (verdict.kind != Verdict::kWhole)
      return {verdict.kind, fmt::format("in {}, {}", name, verdict.reason)};
  }
  return {};
}

// No marker ends a step that has several parts. A part that most other steps lack is an occasional one.
Verdict check_parts(const Checkpoint& checkpoint, const PartNamesByStep& other_steps) {
  std::map<std::string, std::size_t> step_counts;
  for (const auto& [step_name, part_names] : other_steps) {
    for (const std::string& name : part_names) {
      if (!checkpoint.part_names.contains(name) && 2 * ++step_counts[name] >= other_steps.size())
        return {Verdict::kUnfinished, fmt::format("it lacks {}, which {} has", name, step_name)};
    }
  }
  return {};
}

// The files of a save whose absence no index or rank count would show, with their numbers masked.
std::multiset<std::string> list_unindexed_files(const CheckpointFiles& files, const Layout& layout,
                                                bool trusts_rank_count) {
  const bool has_marker = files.entries.contains(layout.marker);
  std::multiset<std::string> paths;
  for (const auto& [path, entry] : files.entries) {
    if (matches_any_pattern(path, {"*.distcp", "*-of-*"}) ||
        (trusts_rank_count && matches_any_pattern(path, {"*_states.pt", "rng_state*"})))
      continue;
    // A file that a job adds after the marker, such as an evaluation's result, is no part of the save.
    if (has_weights_extension(path) ||
        (has_marker && !is_log_file(path) &&
         entry.modification_stamp <= files.entries.at(layout.marker).modification_stamp))
      paths.insert(mask_numbers(path));
  }
  return paths;
}

// A rotation deletes files in any order, and a copy creates them in any order, so a marker can be there
// without them. Then it has only a part of the files that each other checkpoint of its series has.
Verdict check_file_set(const Checkpoint& checkpoint, std::span<const Checkpoint* const> others,
                       const Layout& layout) {
  Verdict verdict;
  for (const Checkpoint* other : others) {
    const Verdict::Kind kind = check_markers(*other, layout).kind;
    if (kind == Verdict::kUnfinished) continue;
    const bool trusts_rank_count = check_rank_files(*other->files).kind != Verdict::kUnproven;
    const auto paths = list_unindexed_files(*checkpoint.files, layout, trusts_rank_count);
    const auto other_paths = list_unindexed_files(*other->files, layout, trusts_rank_count);
    if (other_paths != paths && std::ranges::includes(other_paths, paths)) {
      verdict = {Verdict::kUnproven,
                 fmt::format("it lacks {}, which {} has", *std::ranges::mismatch(other_paths, paths).in1,
                             other->name)};
    } else if (kind == Verdict::kWhole) {
      return {};
    }
  }
  return verdict;
}

}  // namespace

bool is_same_series(const Checkpoint& checkpoint, const std::string& other_name,
                    const std::optional<Step>& other_step) {
  return other_step && other_step->run == checkpoint.step->run && other_name != checkpoint.name &&
         mask_numbers(other_name) == mask_numbers(checkpoint.name);
}

Verdict check_checkpoint(const Checkpoint& checkpoint, std::span<const Checkpoint> checkpoints,
                         const Layout& layout, PartNamesByStep committed_parts) {
  Verdict verdict = check_markers(checkpoint, layout);
  if (verdict.kind == Verdict::kUnfinished) return verdict;
  if (Verdict files_verdict = check_files(*checkpoint.files); files_verdict.kind != Verdict::kWhole)
    return files_verdict;
  if (verdict.kind != Verdict::kWhole || !checkpoint.files->is_directory) return verdict;
  std::vector<const Checkpoint*> others;
  for (const Checkpoint& other : checkpoints) {
    if (!other.files || !is_same_series(checkpoint, other.name, other.step)) continue;
    others.push_back(&other);
    committed_parts[other.name].insert(other.part_names.begin(), other.part_names.end());
  }
  if (!checkpoint.part_names.empty()) verdict = check_parts(checkpoint, committed_parts);
  return verdict.kind == Verdict::kWhole ? check_file_set(checkpoint, others, layout) : verdict;
}

}  // namespace obt
