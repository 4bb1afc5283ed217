#include "cli/watch/completion_rules.h"

#include <fcntl.h>
#include <fnmatch.h>

#include <csignal>
#include <cstring>

#include "cli/watch/file_completeness.h"
#include "platform/file_descriptor.h"

namespace obt {
namespace {

using std::filesystem::exists;
using std::filesystem::is_directory;
using std::filesystem::last_write_time;

constexpr Duration kFileSettleTime = 5s;  // For a file whose format does not show its end.
constexpr std::string_view kDigits = "0123456789";
const Inspection kUnfinished{.is_checkpoint = true};

bool matches_pattern(const Path& path, const std::string& pattern) {
  return fnmatch(pattern.c_str(), path.filename().c_str(), 0) == 0;
}

bool has_file(const CheckpointTree& tree, const std::string& pattern) {
  return std::ranges::any_of(tree.files, [&](const Path& file) { return matches_pattern(file, pattern); });
}

std::optional<Path> find_truncated_file(const Path& directory, const CheckpointTree& tree) {
  for (const Path& file : tree.files) {
    if (check_file_completeness(directory / file) == Completeness::kTruncated) return file;
  }
  return std::nullopt;
}

// The kernel refuses a read lease on a file that any local process has open for writing.
bool is_open_for_writing(const Path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_NONBLOCK), "open " + path.string());
  fcntl(file.get(), F_SETSIG, SIGURG);  // A writer that breaks the lease must not end this process.
  return fcntl(file.get(), F_SETLEASE, F_RDLCK) != 0 && errno == EAGAIN;
}

Inspection inspect_marked_directory(const Path& marker, const Path& path) {
  if (!exists(path / marker)) return {};
  return {true, last_write_time(path / marker)};
}

Inspection inspect_file(const std::string& pattern, const Path& path) {
  if (!matches_pattern(path, pattern) || !std::filesystem::is_regular_file(path)) return {};
  const FileTime time = last_write_time(path);
  const Completeness completeness = check_file_completeness(path);
  const bool is_settled = !std::filesystem::is_empty(path) && FileTime::clock::now() - time > kFileSettleTime;
  const bool is_finished =
      completeness == Completeness::kUnknown ? is_settled : completeness == Completeness::kComplete;
  return is_finished && !is_open_for_writing(path) ? Inspection{true, time} : kUnfinished;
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
  if (const auto file = find_truncated_file(path, tree)) return file->string() + " is truncated";
  const std::set<Path> expected_files = read_checkpoint_tree(tracked_path).files;
  if (tree.files.size() >= expected_files.size() || !std::ranges::includes(expected_files, tree.files))
    return "";
  return fmt::format("it has only {} of the {} files that {} has", tree.files.size(), expected_files.size(),
                     tracked_path.filename().string());
}

Inspection inspect_tracked_directory(const Path& tracker_name, const Path& path) {
  const Path tracker = path.parent_path() / tracker_name;
  if (!is_directory(path) || !std::filesystem::is_regular_file(tracker)) return {};
  const FileTime tracker_time = last_write_time(tracker);
  const Path tracked_path = read_tracked_path(tracker);
  if (remove_digits(path.filename()) != remove_digits(tracked_path.filename())) return {};
  if (strverscmp(path.c_str(), tracked_path.c_str()) > 0) return kUnfinished;
  const CheckpointTree tree = read_checkpoint_tree(path);
  if (tree.files.empty() || tree.write_time > tracker_time) return kUnfinished;
  if (path != tracked_path) return {true, tree.write_time, find_defect_of_earlier(path, tree, tracked_path)};
  return find_truncated_file(path, tree) ? kUnfinished : Inspection{true, tree.write_time};
}

bool has_all_indexed_shards(const Path& directory, const CheckpointTree& tree) {
  return std::ranges::all_of(tree.files, [&](const Path& file) {
    if (!matches_pattern(file, "*.index.json")) return true;
    const Json index = read_json_file(directory / file);
    return index.is_object() &&
           std::ranges::all_of(index.value("weight_map", Json::object()), [&](const Json& shard) {
             return shard.is_string() && tree.files.contains(file.parent_path() / shard.get<std::string>());
           });
  });
}

// trainer_state.json is last, except that some versions write the random states after it. Python writes NaN
// into it, which is not JSON, so only its end is checked.
Inspection inspect_hugging_face_directory(const Path& path) {
  if (!matches_pattern(path, "checkpoint-[0-9]*") || !is_directory(path)) return {};
  const Path marker = path / "trainer_state.json";
  if (!exists(marker)) return kUnfinished;
  const std::string state = read_file_range(marker, {0, std::filesystem::file_size(marker)});
  const CheckpointTree tree = read_checkpoint_tree(path);
  const bool is_finished = !state.empty() &&
                           std::ranges::count(state, '{') <= std::ranges::count(state, '}') &&
                           (!has_file(tree, "scheduler.pt") || has_file(tree, "rng_state*")) &&
                           has_all_indexed_shards(path, tree) && !find_truncated_file(path, tree);
  return is_finished ? Inspection{true, last_write_time(marker)} : kUnfinished;
}

// The metadata file exists from the start of a save, and gains its commit time at the end.
Inspection inspect_orbax_directory(const Path& path) {
  if (exists(path / "commit_success.txt")) return inspect_marked_directory("commit_success.txt", path);
  const Path marker = path / "_CHECKPOINT_METADATA";
  if (!exists(marker)) return {};
  const Json metadata = read_json_file(marker);
  const bool is_committed =
      metadata.is_object() && metadata.value("commit_timestamp_nsecs", Json()).is_number();
  return is_committed ? Inspection{true, last_write_time(marker)} : kUnfinished;
}

// The FSDP strategy ends a directory with meta.pt, and the DeepSpeed strategy with a tracker.
Inspection inspect_lightning_path(const Path& path) {
  if (!is_directory(path)) return inspect_file("*.ckpt", path);
  if (!matches_pattern(path, "*.ckpt")) return {};
  for (const char* marker : {"meta.pt", "latest"}) {
    if (exists(path / marker) && !find_truncated_file(path, read_checkpoint_tree(path)))
      return inspect_marked_directory(marker, path);
  }
  return kUnfinished;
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
