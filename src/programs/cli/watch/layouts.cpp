#include "programs/cli/watch/layouts.h"

#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>
#include <regex>

#include "base/config/text_values.h"
#include "programs/cli/watch/checkpoint_names.h"
#include "programs/cli/watch/file_formats.h"

namespace obt {
namespace {

Verdict require_file(bool is_present, std::string_view name) {
  return is_present ? Verdict() : Verdict{Verdict::kUnfinished, fmt::format("it lacks {}", name)};
}

// Results are part of the state only if the checkpoint has nothing else.
FileFilter select_state_files(const CheckpointFiles& files, const Path& marker = {}) {
  const auto is_state = [](const Path& path) { return !is_log_file(path) && !is_result_file(path); };
  for (const auto& [path, entry] : files.entries)
    if (path != marker && is_state(path)) return is_state;
  return std::not_fn(is_log_file);
}

// A renamed checkpoint has its random state. A run's directory has only trainer_state.json.
bool is_trainer_checkpoint(const Path& path) {
  return is_directory(path) && (matches_any_pattern(path, {"checkpoint-[0-9]*"}) ||
                                exists(path / "rng_state.pth") || exists(path / "rng_state_0.pth"));
}

// A copy may send trainer_state.json first, and some versions write the random state after it.
Verdict check_trainer_marker(const CheckpointFiles& files) {
  const auto read_file = [&](const char* name) {
    return files.entries.contains(name) ? read_file_text(files.root / name) : "";
  };
  std::string state = read_file("trainer_state.json");
  for (const char* constant : {"NaN", "Infinity"}) boost::replace_all(state, constant, "0");  // Not JSON.
  if (!nlohmann::json::accept(state)) return require_file(false, "a whole trainer_state.json");
  static const std::regex model_only_pattern(R"(save_only_model(q[^]|r[^]{4})\x88)");  // A memo, then True.
  const bool has_optimizer = files.count_files({"*optim*"}) > 0 || exists(files.root / "optimizer_0");
  const bool has_scheduler = files.count_files({"scheduler.pt", "*_model_states.pt"}) > 0;  // Or DeepSpeed's.
  if (!(has_optimizer && has_scheduler && files.count_files({"rng_state*"}) > 0) &&
      !std::regex_search(read_file("training_args.bin"), model_only_pattern))
    return require_file(false, "the optimizer, the scheduler or the random state");
  if (files.count_files({"*.safetensors", "*model*", "*.distcp"}) == 0)
    return require_file(false, "the model's weights");
  // Other ranks and callbacks may write their files later.
  return check_write_order(files, files.root / "trainer_state.json", [](const Path& path) {
    return !path.has_parent_path() &&
           matches_any_pattern(path, {"model*.safetensors", "pytorch_model*.bin", "adapter_model.*",
                                      "optimizer.pt", "scheduler.pt"});
  });
}

// A CheckpointManager commits the run's metadata like a step.
bool is_orbax_checkpoint(const Path& path) {
  return path.filename() != "metadata" &&
         (exists(path / "commit_success.txt") || exists(path / "_CHECKPOINT_METADATA"));
}

// The metadata file exists from the start of a save, and gains this field at the end.
Verdict check_orbax_marker(const CheckpointFiles& files) {
  if (files.entries.contains("commit_success.txt")) return {};
  auto metadata = nlohmann::json::parse(read_file_text(files.root / "_CHECKPOINT_METADATA"), nullptr, false);
  return require_file(metadata.is_object() && metadata["commit_timestamp_nsecs"].is_number(), "its commit");
}

Verdict check_dcp_marker(const CheckpointFiles& files) {
  return require_file(files.count_files({"*.distcp"}) > 0, "data files");
}

// The FSDP strategy ends a directory with meta.pt, and the DeepSpeed strategy with a tracker.
Verdict check_lightning_marker(const CheckpointFiles& files) {
  const bool has_marker = files.entries.contains("meta.pt") || files.entries.contains("latest");
  return require_file(!files.is_directory || has_marker, "meta.pt or latest");
}

// The tracker is empty during its write.
std::string read_tag(const Path& tracker) {
  const Path tag = trim_whitespace(read_file_text(tracker, 0, PATH_MAX));
  return (tag / "").lexically_normal().parent_path().filename();
}

// Negative if the directory `name` precedes the one that `tag` names, and 0 if it is that one.
int compare_with_tag(const std::string& name, const std::string& tag) {
  if (name == tag) return 0;
  std::optional<Step> step = parse_step(name);
  const std::optional<Step> tracked_step = parse_step(tag);
  if (!step || !tracked_step) return 1;
  const bool is_tag_number = mask_numbers(tag) == "#";
  if (is_tag_number) step->numbers = {step->numbers.back()};
  if (step->numbers < tracked_step->numbers) return -1;
  return is_tag_number && step->numbers == tracked_step->numbers ? 0 : 1;
}

bool is_tracked_checkpoint(const Path& tracker_name, const Path& path) {
  const Path tracker = path.parent_path() / tracker_name;
  if (!is_directory(path) || !is_regular_file(tracker) || exists(path / tracker_name)) return false;
  const std::string name = path.filename();
  if (mask_numbers(name) == mask_numbers(read_tag(tracker))) return true;
  // A directory such as samples-20 may have the tracked step too.
  return parse_step(name) &&
         std::any_of(std::filesystem::recursive_directory_iterator(path), {}, has_weights_extension);
}

std::multiset<std::string> list_file_kinds(const CheckpointFiles& files) {
  std::multiset<std::string> kinds;
  for (const auto& [path, entry] : files.entries)
    if (has_weights_extension(path)) kinds.insert(mask_numbers(path));
  return kinds;
}

// A tracker vouches only for the save that it names. An earlier one may have crashed, so it needs a rank
// count, or every weights file of the named one in a format that shows its end.
Verdict check_tracker(const Path& tracker_name, const CheckpointFiles& files) {
  const Path directory = files.root.parent_path();
  const std::string tag = read_tag(directory / tracker_name);
  const int order = compare_with_tag(files.root.filename(), tag);
  const bool has_rank_count = files.count_files({"*.distcp", "*zero_pp_rank_*_optim_states.pt"}) > 0;
  // Only DeepSpeed's ranks may finish after the tracker's write, and their number is recorded.
  if (order == 0)
    return check_write_order(
        files, directory / tracker_name, [is_state = select_state_files(files)](const Path& path) {
          return is_state(path) && !matches_any_pattern(path, {"*_states.pt", "zero_to_fp32.py"});
        });
  if (order < 0 && has_rank_count) return {};
  if (order > 0) {
    const bool may_be_whole = !tag.empty() && has_rank_count && check_files(files).kind == Verdict::kWhole;
    return {may_be_whole ? Verdict::kUnproven : Verdict::kUnfinished,
            tracker_name.string() + " does not name it"};
  }
  const std::multiset<std::string> kinds = list_file_kinds(files);
  const bool are_formats_complete = std::ranges::all_of(files.entries, [&](const auto& entry) {
    return !has_weights_extension(entry.first) ||
           check_file_format(files.root / entry.first) == Completeness::kComplete;
  });
  for (const Path& sibling : std::filesystem::directory_iterator(directory)) {
    if (are_formats_complete && !kinds.empty() && compare_with_tag(sibling.filename(), tag) == 0 &&
        is_tracked_checkpoint(tracker_name, sibling) && list_file_kinds(CheckpointFiles(sibling)) == kinds)
      return {};
  }
  return {Verdict::kUnproven, fmt::format("{} names a later save, and its files do not show that it ended",
                                          tracker_name.string())};
}

}  // namespace

Layout create_pattern_layout(const std::string& pattern) {
  const auto has_name = [pattern](const Path& path) { return matches_any_pattern(path, {pattern.c_str()}); };
  return {.is_checkpoint = [has_name](const Path& path) { return has_name(path) && is_regular_file(path); },
          .excludes_other_weights = true};
}

Layout create_marker_layout(const Path& marker) {
  return {.is_checkpoint = [marker](const Path& path) { return exists(path / marker); },
          .check_marker =
              [marker](const CheckpointFiles& files) {
                return check_write_order(files, files.root / marker, select_state_files(files, marker));
              },
          .marker = marker};
}

Layout create_tracker_layout(const Path& tracker_name) {
  return {std::bind_front(is_tracked_checkpoint, tracker_name), std::bind_front(check_tracker, tracker_name)};
}

const std::map<std::string, Layout>& get_framework_layouts() {
  static const std::map<std::string, Layout> layouts = {
      {"dcp", {[](const Path& path) { return exists(path / ".metadata"); }, check_dcp_marker}},
      {"deepspeed", create_tracker_layout("latest")},
      {"huggingface", {is_trainer_checkpoint, check_trainer_marker}},
      {"lightning", {[](const Path& path) { return path.extension() == ".ckpt"; }, check_lightning_marker}},
      {"megatron", create_tracker_layout("latest_checkpointed_iteration.txt")},
      {"orbax", {is_orbax_checkpoint, check_orbax_marker}}};
  return layouts;
}

}  // namespace obt
