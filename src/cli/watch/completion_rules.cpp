#include "cli/watch/completion_rules.h"

#include <cstring>
#include <thread>

#include "cli/watch/content_checks.h"
#include "cli/watch/file_completeness.h"

namespace obt {
namespace {

using std::filesystem::exists;
using std::filesystem::is_directory;
using std::filesystem::last_write_time;

constexpr Duration kFileSettleTime = 5s;   // For a file whose format does not show its end.
constexpr Duration kModelSettleTime = 2s;  // A job often saves its tokenizer right after its final model.
constexpr std::string_view kDigits = "0123456789";

Inspection describe_unfinished(const std::string& reason) {
  return {.is_checkpoint = true, .find_wait_reason = [reason] { return reason; }};
}

Inspection inspect_marked_directory(const Path& marker, const Path& path) {
  if (!exists(path / marker)) return {};
  return {true, last_write_time(path / marker), [=] {
            const CheckpointTree tree = read_checkpoint_tree(path);
            const std::string reason = find_file_after_marker(path, tree, marker);
            return reason.empty() ? find_incomplete_content(path, tree) : reason;
          }};
}

Inspection inspect_file(const std::string& pattern, const Path& path) {
  if (!matches_pattern(path, pattern) || !std::filesystem::is_regular_file(path)) return {};
  const FileTime time = last_write_time(path);
  return {true, time, [=]() -> std::string {
            const Completeness completeness = check_file_completeness(path);
            if (completeness == Completeness::kTruncated || std::filesystem::is_empty(path))
              return "it is truncated";
            if (completeness == Completeness::kUnknown && FileTime::clock::now() - time <= kFileSettleTime)
              return "it has just changed";
            return is_open_for_writing(path) ? "it is open for writing" : "";
          }};
}

// DeepSpeed's tracker holds a name, and Megatron's the number in iter_0001000.
Path read_tracked_path(const Path& tracker) {
  const std::string tag(trim_whitespace(read_file_range(tracker, {0, NAME_MAX})));
  const Path path = tracker.parent_path() / tag;
  const bool is_number = tag.find_first_not_of(kDigits) == tag.npos;
  return tag.empty() || (is_number && !exists(path)) ? tracker.parent_path() / fmt::format("iter_{:0>7}", tag)
                                                     : path;
}

std::string remove_digits(std::string name) {
  std::erase_if(name, [](char character) { return kDigits.find(character) != kDigits.npos; });
  return name;
}

// The tracker vouches only for the checkpoint that it names. A crash may have cut an earlier one short.
std::string find_defect_of_earlier(const Path& path, const CheckpointTree& tree, const Path& tracked_path) {
  const std::set<Path> expected_files = read_checkpoint_tree(tracked_path).files;
  if (tree.files.size() >= expected_files.size() || !std::ranges::includes(expected_files, tree.files))
    return find_incomplete_content(path, tree);
  return fmt::format("it has only {} of the {} files that {} has", tree.files.size(), expected_files.size(),
                     tracked_path.filename().string());
}

Inspection inspect_tracked_directory(const Path& tracker_name, const Path& path) {
  const Path tracker = path.parent_path() / tracker_name;
  if (!is_directory(path) || !std::filesystem::is_regular_file(tracker)) return {};
  const FileTime tracker_time = last_write_time(tracker);
  const Path tracked_path = read_tracked_path(tracker);
  if (remove_digits(path.filename()) != remove_digits(tracked_path.filename())) return {};
  if (strverscmp(path.c_str(), tracked_path.c_str()) > 0)
    return describe_unfinished(tracker_name.string() + " does not name it");
  const CheckpointTree tree = read_checkpoint_tree(path);
  if (tree.files.empty()) return describe_unfinished("it has no files");
  // DeepSpeed's rank 0 writes the tracker without waiting for the other ranks.
  const bool is_rewritten = std::ranges::any_of(tree.files, [&](const Path& file) {
    const bool may_be_late = matches_pattern(file, "*_states.pt") && file != "mp_rank_00_model_states.pt" &&
                             !matches_pattern(file, "*zero_pp_rank_0_mp_rank_00_*");
    return !may_be_late && last_write_time(path / file) > tracker_time;
  });
  if (is_rewritten) return describe_unfinished("it was written after " + tracker_name.string());
  if (path != tracked_path)
    return {.is_checkpoint = true, .completion_time = tree.write_time, .find_defect = [=] {
              return find_defect_of_earlier(path, tree, tracked_path);
            }};
  return {true, tree.write_time, [=] { return find_incomplete_content(path, tree); }};
}

// Trainer.save_model() writes into the run's directory, beside its checkpoints and logs, or into a new one.
Inspection inspect_final_model(const Path& path) {
  const Path marker = "training_args.bin";
  if (!exists(path / marker)) return {};
  const FileTime time = last_write_time(path / marker);
  if (const Duration age = FileTime::clock::now() - time; age >= 0s)
    std::this_thread::sleep_for(kModelSettleTime - age);
  CheckpointTree tree;
  for (const auto& entry : std::filesystem::directory_iterator(path)) {
    constexpr std::array kForeignPatterns = {".*",      "*.log", "*.out",      "*.err",
                                             "*.jsonl", "*.csv", "*tfevents*", "*log*.txt"};
    if (entry.is_regular_file() &&
        std::ranges::none_of(kForeignPatterns, std::bind_front(matches_pattern, entry.path())))
      tree.files.insert(entry.path().filename());
  }
  if (count_files(tree, "*model*.safetensors") + count_files(tree, "*model*.bin") == 0) return {};
  const auto find_wait_reason = [=] {
    const std::string reason = find_file_after_marker(path, tree, marker);
    return reason.empty() ? find_incomplete_content(path, tree) : reason;
  };
  return {.is_checkpoint = true,
          .completion_time = time,
          .find_wait_reason = find_wait_reason,
          .member_names = {tree.files.begin(), tree.files.end()}};
}

// trainer_state.json is last, except that some versions write the random states after it. Python writes NaN
// into it, which is not JSON, so only its end is checked.
Inspection inspect_hugging_face_directory(const Path& path) {
  if (!is_directory(path)) return {};
  if (!matches_pattern(path, "checkpoint-[0-9]*"))
    return std::filesystem::is_symlink(path) ? Inspection() : inspect_final_model(path);
  const Path marker = "trainer_state.json";
  Inspection inspection = inspect_marked_directory(marker, path);
  if (!inspection.is_checkpoint) return describe_unfinished("it lacks trainer_state.json");
  inspection.find_wait_reason = [=, check_content = inspection.find_wait_reason]() -> std::string {
    const std::string state = read_file_range(path / marker, {0, std::filesystem::file_size(path / marker)});
    if (state.empty() || std::ranges::count(state, '{') > std::ranges::count(state, '}'))
      return "trainer_state.json is truncated";
    const CheckpointTree tree = read_checkpoint_tree(path);
    if (tree.files.contains("scheduler.pt") && count_files(tree, "rng_state*") == 0)
      return "it lacks the random state";
    return check_content();
  };
  return inspection;
}

// The metadata file exists from the start of a save, and gains its commit time at the end.
Inspection inspect_orbax_directory(const Path& path) {
  if (exists(path / "commit_success.txt")) return inspect_marked_directory("commit_success.txt", path);
  const Path marker = path / "_CHECKPOINT_METADATA";
  if (!exists(marker)) return {};
  const Json metadata = read_json_file(marker);
  const bool is_committed =
      metadata.is_object() && metadata.value("commit_timestamp_nsecs", Json()).is_number();
  return is_committed ? Inspection{true, last_write_time(marker)}
                      : describe_unfinished("it has no commit time");
}

// The FSDP strategy ends a directory with meta.pt, and the DeepSpeed strategy with a tracker.
Inspection inspect_lightning_path(const Path& path) {
  if (!is_directory(path)) return inspect_file("*.ckpt", path);
  if (!matches_pattern(path, "*.ckpt")) return {};
  for (const char* marker : {"meta.pt", "latest"}) {
    if (exists(path / marker)) return inspect_marked_directory(marker, path);
  }
  return describe_unfinished("it lacks meta.pt or latest");
}

std::map<std::string, CompletionRule> create_framework_rules() {
  return {{"dcp", create_marker_rule(".metadata")},
          {"deepspeed", create_tracker_rule("latest")},
          {"huggingface", inspect_hugging_face_directory},
          {"lightning", inspect_lightning_path},
          {"megatron", create_tracker_rule("latest_checkpointed_iteration.txt")},
          {"orbax", inspect_orbax_directory}};
}

}  // namespace

CompletionRule create_marker_rule(const Path& marker) {
  return std::bind_front(inspect_marked_directory, marker);
}

CompletionRule create_tracker_rule(const Path& tracker_name) {
  return std::bind_front(inspect_tracked_directory, tracker_name);
}

CompletionRule create_file_rule(const std::string& pattern) { return std::bind_front(inspect_file, pattern); }

CompletionRule create_framework_rule(const std::string& framework) {
  return create_framework_rules().at(to_lower_case(framework));
}

std::vector<std::string> list_framework_names() {
  std::vector<std::string> names;
  for (const auto& [name, rule] : create_framework_rules()) names.push_back(name);
  return names;
}

}  // namespace obt
