#include "programs/cli/watch/checkpoint_scan.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <deque>

namespace obt {
namespace {

// `file` has weights, and its directory is not a checkpoint of the layout.
Verdict explain_other_weights(const Path& file, const std::optional<Step>& directory_step) {
  const Path directory = file.parent_path();
  if (file.extension() == ".distcp" && !exists(directory / "__0_0.distcp"))
    return {Verdict::kUnproven, "it lacks __0_0.distcp, which may be on another rank's disk"};
  const bool has_other_marker = exists(directory / "trainer_state.json") || exists(directory / ".metadata") ||
                                exists(directory / "__0.metadata");
  const bool may_be_in_progress = directory_step && directory_step->is_labeled && !has_other_marker;
  return {may_be_in_progress ? Verdict::kUnfinished : Verdict::kUnproven,
          fmt::format("it has {}, but not the marker that the options ask for", file.filename().string())};
}

class Scanner {
 public:
  Scanner(const Path& directory, const Layout& layout, bool is_recursive)
      : layout_(layout), is_recursive_(is_recursive), root_(canonical(directory)) {
    add_children(directory, "");
    // Links such as `latest` come last, so that a checkpoint has its own name.
    for (; !links_.empty(); links_.pop_front()) add_path(links_.front().first, links_.front().second);
  }

  std::vector<Checkpoint> checkpoints;

 private:
  void add_children(const Path& directory, const std::string& directory_name) {
    const bool is_root = directory_name.empty();
    std::optional<Path> other_weights;
    for (const auto& child : std::filesystem::directory_iterator(directory)) {
      const Path& path = child.path();
      const std::string name =
          (is_root ? "" : directory_name + std::string(kPathSeparator)) + path.filename().string();
      if (has_temporary_name(path) || path.filename() == "lost+found") continue;
      const bool is_searched = is_root || is_recursive_;
      if (child.is_symlink()) {
        if (is_searched) links_.emplace_back(path, name);
      } else if (!(is_searched && add_path(path, name)) && has_weights_extension(path) &&
                 !layout_.excludes_other_weights) {
        other_weights = std::min(other_weights.value_or(path), path);
        if (is_root)
          checkpoints.push_back({name, path, {}, {}, {Verdict::kUnproven, "nothing declares it finished"}});
      }
    }
    if (!other_weights || is_root) return;
    const std::optional<Step> step = parse_step(directory_name);
    checkpoints.push_back({directory_name, directory, step, {}, explain_other_weights(*other_weights, step)});
  }

  // Empty unless `directory` is named after a step, and its subdirectories are the parts of that step.
  std::set<std::string> list_part_names(const Path& directory) const {
    const std::optional<Step> step = parse_step(directory.filename());
    if (!is_recursive_ || !step || !step->is_labeled) return {};
    std::set<std::string> names;
    bool has_checkpoint = false;
    for (const Path& path : std::filesystem::directory_iterator(directory)) {
      if (!is_directory(path) || has_temporary_name(path)) continue;
      const bool is_checkpoint = layout_.is_checkpoint(path);
      if (!is_checkpoint &&
          !std::any_of(std::filesystem::recursive_directory_iterator(path), {}, has_weights_extension))
        continue;
      if (!is_part_name(path.filename()) || parse_step(path.filename()).value_or(Step()).is_labeled)
        return {};
      has_checkpoint |= is_checkpoint;
      names.insert(path.filename());
    }
    return has_checkpoint ? names : std::set<std::string>();
  }

  // Returns false for a file that is no checkpoint.
  bool add_path(const Path& path, const std::string& name) try {
    const bool is_checkpoint = layout_.is_checkpoint(path);
    if (!is_checkpoint && !is_directory(path)) return false;
    const Path target = canonical(path);
    const bool is_outbox = exists(path / "entries") && exists(path / "lock");
    if (is_outbox || has_temporary_name(target) ||
        (root_ / "").native().starts_with((target / "").native()) || !visited_paths_.insert(target).second)
      return true;
    if (is_checkpoint) {
      CheckpointFiles files(path);
      checkpoints.push_back({name, path, parse_step(name), std::move(files)});
    } else if (std::set<std::string> part_names = list_part_names(path); !part_names.empty()) {
      CheckpointFiles files(path);
      checkpoints.push_back({.name = name,
                             .path = path,
                             .step = parse_step(name),
                             .files = std::move(files),
                             .part_names = std::move(part_names)});
    } else {
      add_children(path, name);
    }
    return true;
  } catch (const std::runtime_error& error) {
    // Otherwise the job has deleted or renamed it during the scan.
    if (std::error_code ignored_error;
        status(path, ignored_error).type() != std::filesystem::file_type::not_found)
      checkpoints.push_back({name, path, parse_step(name), {}, {Verdict::kUnproven, error.what()}, true});
    return true;
  }

  const Layout& layout_;
  bool is_recursive_;
  Path root_;
  std::set<Path> visited_paths_;  // Canonical.
  std::deque<std::pair<Path, std::string>> links_;
};

bool is_earlier(const Checkpoint& left, const Checkpoint& right) {
  if (!left.step || !right.step) return std::pair(!left.step, left.name) < std::pair(!right.step, right.name);
  if (left.step->run != right.step->run)
    return strverscmp(left.step->run.c_str(), right.step->run.c_str()) < 0;
  // Of a checkpoint and its copy, such as step-5 and best-step-5, the shorter name is likelier the original.
  return std::tuple(left.step->numbers, left.name.size(), left.name) <
         std::tuple(right.step->numbers, right.name.size(), right.name);
}

}  // namespace

std::vector<Checkpoint> scan_checkpoints(const Path& directory, const Layout& layout, bool is_recursive) {
  std::vector<Checkpoint> checkpoints = Scanner(directory, layout, is_recursive).checkpoints;
  std::ranges::sort(checkpoints, is_earlier);
  return checkpoints;
}

}  // namespace obt
