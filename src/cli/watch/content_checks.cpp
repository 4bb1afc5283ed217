#include "cli/watch/content_checks.h"

#include <fmt/core.h>

#include <set>

#include "cli/watch/file_completeness.h"
#include "cli/watch/file_names.h"

namespace obt {
namespace {

using enum Readiness;

// No job resumes and saves the same step again within this time.
constexpr Duration kLateFileTime = 2s;
// A file other than a state file that is still being written after this time counts as a log.
constexpr Duration kSidecarWriteTime = 30s;

bool has_all_indexed_shards(const CheckpointTree& tree, const Path& index_file) {
  const nlohmann::json index = read_json_file(tree.get_path(index_file));
  if (!index.is_object()) return false;
  return !index.contains("weight_map") ||
         std::ranges::all_of(index["weight_map"], [&](const nlohmann::json& shard) {
           return shard.is_string() &&
                  tree.files.contains(index_file.parent_path() / shard.get<std::string>());
         });
}

// Python writes NaN into trainer_state.json, which is not JSON, so only its braces are counted.
bool has_open_brace(const Path& path, std::uint64_t size_bytes) {
  const std::string text = read_file_range(path, {0, size_bytes});
  return text.empty() || std::ranges::count(text, '{') > std::ranges::count(text, '}');
}

// Without a marker, the format or the kernel must show that the writer is done.
ReadinessReport check_single_file(const Path& path, const FileMetadata& metadata) {
  const WriterState writer_state = query_writer_state(path);
  const Completeness completeness = check_file_completeness(path);
  if (completeness == Completeness::kTruncated || metadata.size_bytes == 0)
    return {kUnfinished, "it is truncated"};
  if (writer_state == WriterState::kOpen) return {kUnfinished, "it is open for writing"};
  if (completeness == Completeness::kComplete &&
      (writer_state == WriterState::kNone || path.extension() != ".safetensors" ||
       !has_unwritten_range(path)))
    return {};
  if (writer_state == WriterState::kNotAllowed) {
    return {kUndecided,
            "its format does not show its end, and only its owner or a process with CAP_LEASE can tell "
            "whether it is still open for writing; run watch as the job's user"};
  }
  if (is_recent(metadata.write_time, kFileSettleTime)) return {kSettling, "it has just changed"};
  return {kReady, "its format does not show whether its writer finished"};
}

// A job keeps the files to which it appends open across saves, so waiting for them would miss every save.
bool is_sidecar_in_progress(const Inspection& inspection, const Path& file, bool is_open) {
  constexpr std::array kAppendedPatterns = {"*.csv", "*.tsv",  "*.jsonl",  "*.txt",
                                            "*.db",  "*.db-*", "*.sqlite*"};
  constexpr std::array kTokenizerPatterns = {"vocab*.txt", "merges.txt"};
  const FileMetadata& metadata = inspection.tree.files.at(file);
  const bool is_appended = metadata.birth_time <= inspection.save_time &&
                           matches_any_pattern(file, kAppendedPatterns) &&
                           !matches_any_pattern(file, kTokenizerPatterns);
  return !is_appended && !is_log_file(file) && metadata.write_time >= inspection.save_time &&
         is_recent(inspection.save_time, kSidecarWriteTime) &&
         (is_open || is_recent(metadata.write_time, inspection.settle_time));
}

}  // namespace

ReadinessReport check_file_contents(const Inspection& inspection) {
  const CheckpointTree& tree = inspection.tree;
  if (tree.is_single_file()) return check_single_file(tree.root, tree.files.at({}));
  ReadinessReport report;
  for (const auto& [file, metadata] : tree.files) {
    if (is_scratch_file(file)) continue;
    const Path path = tree.get_path(file);
    // The marker vouches for a file whose writers the kernel does not reveal.
    const bool is_open = query_writer_state(path) == WriterState::kOpen;
    if (check_file_completeness(path) == Completeness::kTruncated ||
        (file == "trainer_state.json" && has_open_brace(path, metadata.size_bytes)))
      return {kUnfinished, file.string() + " is truncated"};
    if (is_open && metadata.is_state) return {kUnfinished, file.string() + " is open for writing"};
    if (matches_pattern(file, "*model*.index.json") && !has_all_indexed_shards(tree, file))
      return {kUnfinished, "it lacks shards of " + file.string()};
    if (!metadata.is_state && is_sidecar_in_progress(inspection, file, is_open))
      report = {kSettling, file.string() + " is being written"};
  }
  return report;
}

bool is_committed_file(const Inspection& inspection, const Path& file, const FileMetadata& metadata) {
  return metadata.write_time <= inspection.commit_time || may_follow_marker(file);
}

ReadinessReport check_uncommitted_files(const Inspection& inspection) {
  const CheckpointTree& tree = inspection.tree;
  const auto has_committed_file = [&](const auto& has_name) {
    return tree
        .find_state_file([&](const Path& file, const FileMetadata& metadata) {
          return metadata.write_time <= inspection.commit_time && has_name(file);
        })
        .has_value();
  };
  const bool has_committed_state = has_committed_file([](const Path&) { return true; });
  const bool has_committed_tensors = has_committed_file(has_tensor_extension);
  const bool has_known_names = !inspection.is_user_marker && has_committed_file(is_framework_file);
  const std::string name = tree.root.filename();
  ReadinessReport finding;
  for (const auto& [file, metadata] : tree.files) {
    if (!metadata.is_state || (has_committed_state && is_committed_file(inspection, file, metadata)))
      continue;
    const std::string reason = fmt::format("{} was written after {}", file.string(), inspection.marker_name);
    if (!has_committed_state || is_framework_file(file)) return {kUnfinished, reason};
    if (metadata.birth_time && metadata.birth_time <= inspection.commit_time) return {kUnfinished, reason};
    // Hugging Face replaces its weights by a rename.
    const bool is_weights = tree.files.contains("training_args.bin") && !file.has_parent_path() &&
                            matches_any_pattern(file, std::array{"model*.safetensors", "adapter_model*"});
    const bool is_late_file = mask_numbers(name) != name && metadata.birth_time &&
                              *metadata.birth_time - inspection.commit_time < kLateFileTime;
    const bool is_addition = has_known_names || is_late_file ||
                             inspection.marker_name == "_CHECKPOINT_METADATA" ||
                             (has_committed_tensors && !has_tensor_extension(file));
    if (is_weights || !is_addition) {
      finding = {kUndecided, fmt::format("{}, and may belong to another save; if it does not, touch {}",
                                         reason, inspection.marker_name)};
    }
  }
  return finding;
}

ReadinessReport compare_with_tracked(const Inspection& inspection, bool is_rank_count_recorded) {
  const auto list_files = [](const CheckpointTree& tree) {
    std::map<std::string, std::set<Path>> files_by_kind;
    for (const auto& [file, metadata] : tree.files) {
      if (metadata.is_state) files_by_kind[mask_numbers(file.string())].insert(file);
    }
    return files_by_kind;
  };
  const std::string tracked_name = inspection.tracked_tree->root.filename();
  const auto expected_files = list_files(*inspection.tracked_tree);
  auto files = list_files(inspection.tree);
  std::size_t expected_count = 0;
  std::size_t common_count = 0;
  std::size_t count = 0;
  bool has_every_framework_kind = true;
  for (const auto& [kind, paths] : expected_files) {
    expected_count += paths.size();
    count += files[kind].size();
    for (const Path& path : paths) common_count += files[kind].count(path);
    // The prefix of a file's name, and Megatron's directory, depend on the job's settings.
    const std::string suffix = Path(kind.substr(kind.rfind('#') + 1)).filename();
    if (is_framework_file(*paths.begin()) && inspection.tree.count_files("*" + suffix) == 0)
      has_every_framework_kind = false;
  }
  if (is_rank_count_recorded && has_every_framework_kind) return {};
  if (expected_count > 0 && count == expected_count && common_count == count) return {};
  if (common_count == count && count < expected_count) {
    return {kUnfinished,
            fmt::format("it has only {} of the {} files that {} has", count, expected_count, tracked_name)};
  }
  return {kUndecided, fmt::format("its files differ from those of {}, and do not show that its save ended",
                                  tracked_name)};
}

bool is_recent(FileTime time, Duration maximum_age) {
  const FileTime now = FileTime::clock::now();
  return time <= now && time > now - maximum_age;
}

}  // namespace obt
