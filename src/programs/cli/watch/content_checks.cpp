#include "programs/cli/watch/content_checks.h"

#include <fmt/core.h>

#include <set>

#include "programs/cli/watch/file_completeness.h"
#include "programs/cli/watch/file_names.h"

namespace obt {
namespace {

using enum Readiness;

// No job resumes and saves the same step again within this time.
constexpr Duration kLateFileTime = 2s;

bool has_all_indexed_shards(const CheckpointTree& tree, const Path& index_file) {
  const nlohmann::json index = read_json_file(tree.get_path(index_file));
  if (!index.is_object()) return false;
  return !index.contains("weight_map") ||
         std::ranges::all_of(index["weight_map"], [&](const nlohmann::json& shard) {
           return shard.is_string() &&
                  tree.files.contains(index_file.parent_path() / shard.get<std::string>());
         });
}

// save_pretrained() leaves the index when it replaces shards by one file, which from_pretrained() prefers.
bool is_obsolete_index(const CheckpointTree& tree, const Path& index_file) {
  const std::array weights_files = {Path(index_file).replace_extension().replace_extension(),
                                    index_file.parent_path() / "model.safetensors"};
  return std::ranges::any_of(weights_files, [&](const Path& file) {
    return tree.files.contains(file) &&
           tree.files.at(file).write_time >= tree.files.at(index_file).write_time;
  });
}

// rsync may send the marker first. It writes each file NAME as .NAME.XXXXXX, which stays if it is killed.
ReadinessReport check_partial_copy(const Inspection& inspection, const Path& file) {
  constexpr std::size_t kSuffixBytes = 7;
  const std::string name = file.filename();
  if (name.size() <= kSuffixBytes + 1 || !name.starts_with('.') ||
      file.extension().native().size() != kSuffixBytes)
    return {};
  const Path target = file.parent_path() / name.substr(1, name.size() - kSuffixBytes - 1);
  const FileTime change_time = inspection.tree.files.at(file).change_time;
  if (is_log_file(target) || is_scratch_file(target) || change_time < inspection.marker_change_time)
    return {};
  const bool has_target = inspection.tree.files.contains(target);
  if (has_tensor_extension(target) &&
      (!has_target || query_writer_state(inspection.tree.get_path(file)) == WriterState::kOpen)) {
    return {kUndecided, fmt::format("the copy of {} has not ended; if that file is no part of it, delete {}",
                                    target.string(), file.string())};
  }
  // A job may keep rewriting a file such as .run.status.
  const bool has_random_suffix = matches_pattern(file.extension(), "*[A-Z0-9]*");
  if (!has_target && has_random_suffix && is_recent(change_time, kFileSettleTime))
    return {kSettling, target.string() + " is being copied"};
  return {};
}

// A copy may send DCP's .metadata first, and then stop. That pickle has each data file's name as plain text.
std::optional<std::string> find_uncopied_dcp_file(const CheckpointTree& tree, const Path& metadata_file) {
  constexpr std::uint64_t kMaximumReadBytes = 64 * kMebibyte;
  constexpr std::string_view kExtension = ".distcp";
  const FileMetadata& metadata = tree.files.at(metadata_file);
  if (!metadata.birth_time || metadata.write_time >= *metadata.birth_time) return std::nullopt;
  std::set<std::string> names;
  for (const auto& entry : tree.files) names.insert(entry.first.filename());
  const std::string text =
      read_file_range(tree.get_path(metadata_file), {0, std::min(metadata.size_bytes, kMaximumReadBytes)});
  for (std::size_t end = text.find(kExtension, 1); end != text.npos; end = text.find(kExtension, end + 1)) {
    const std::size_t begin = text.find_last_not_of("0123456789_", end - 1) + 1;
    std::string name = text.substr(begin, end + kExtension.size() - begin);
    if (mask_numbers(name) == "__#_#.distcp" && !names.contains(name)) return name;
  }
  return std::nullopt;
}

// A file of an unknown type may be no part of the save.
Readiness classify_active_file(const Path& file) {
  return has_tensor_extension(file) ? kUnfinished : kUndecided;
}

// Without a marker, the format or the kernel must show that the writer is done.
ReadinessReport check_single_file(const Path& path, const FileMetadata& metadata) {
  const WriterState writer_state = query_writer_state(path);
  const Completeness completeness = check_state_file_completeness(path);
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

bool is_appended_file(const Inspection& inspection, const Path& file) {
  return is_log_file(file) ||
         (has_appendable_format(file) && inspection.tree.files.at(file).birth_time < inspection.save_time);
}

// A job keeps some files open across saves, so the timeout of such a file starts at its birth, not at each
// save.
bool is_sidecar_in_progress(const Inspection& inspection, const Path& file) {
  const FileMetadata& metadata = inspection.tree.files.at(file);
  if (is_appended_file(inspection, file)) return false;
  const bool is_new = is_recent(
      std::min(metadata.birth_time.value_or(metadata.write_time), inspection.save_time), kSidecarWriteTime);
  if (metadata.write_time >= inspection.save_time) {
    return (is_new || is_recent(inspection.save_time, kFileSettleTime)) &&
           (is_recent(metadata.write_time, inspection.settle_time) ||
            is_unfinished_sidecar(inspection, file));
  }
  const bool holds_one_save = inspection.member_names.empty() && has_numbered_name(inspection.tree.root);
  return is_new && metadata.size_bytes > 0 && (holds_one_save || file.extension() == ".json") &&
         is_unfinished_sidecar(inspection, file);
}

// Timestamps advance only every few milliseconds, so a file with the marker's time may have followed it. If
// it did not, it was the last of its save, and an overwrite would have reached an earlier file first.
bool may_precede_marker(const CheckpointTree& tree, const FileMetadata& file, FileTime commit_time) {
  if (!file.birth_time || file.birth_time > commit_time) return false;
  return file.birth_time < commit_time || !tree.find_state_file([&](const Path&, const FileMetadata& other) {
    return other.birth_time < file.birth_time;
  });
}

}  // namespace

bool is_unfinished_sidecar(const Inspection& inspection, const Path& file) {
  if (inspection.tree.files.at(file).is_state || is_scratch_file(file) || is_appended_file(inspection, file))
    return false;
  const Path path = inspection.tree.get_path(file);
  const WriterState writer_state = query_writer_state(path);
  if (file.extension() != ".json") return writer_state == WriterState::kOpen;
  // An empty file whose writers are unknown may be a marker.
  const bool may_be_open =
      writer_state == WriterState::kOpen ||
      (writer_state != WriterState::kNone && inspection.tree.files.at(file).size_bytes > 0);
  return may_be_open && is_truncated_json(path);
}

ReadinessReport check_file_contents(const Inspection& inspection) {
  const CheckpointTree& tree = inspection.tree;
  if (tree.is_single_file()) return check_single_file(tree.root, tree.files.at({}));
  ReadinessReport report;
  for (const auto& [file, metadata] : tree.files) {
    if (is_scratch_file(file)) {
      if (const auto name =
              file.filename() == ".metadata" ? find_uncopied_dcp_file(tree, file) : std::nullopt)
        return {kUnfinished, "it lacks " + *name};
      ReadinessReport finding = check_partial_copy(inspection, file);
      if (finding.readiness == kUndecided) return finding;
      if (!finding.is_ready()) report = finding;
      continue;
    }
    const Path path = tree.get_path(file);
    // The marker vouches for a file whose writers the kernel does not reveal.
    const bool is_open = query_writer_state(path) == WriterState::kOpen;
    if (check_file_completeness(path) == Completeness::kTruncated ||
        (file == "trainer_state.json" && is_truncated_json(path)))
      return {kUnfinished, file.string() + " is truncated"};
    if (is_open && metadata.is_state)
      return {classify_active_file(file), file.string() + " is open for writing"};
    if (matches_pattern(file, "*model*.index.json") && !is_obsolete_index(tree, file) &&
        !has_all_indexed_shards(tree, file))
      return {kUnfinished, "it lacks shards of " + file.string()};
    if (!metadata.is_state && is_sidecar_in_progress(inspection, file))
      report = {kSettling, file.string() + " is being written"};
  }
  return report;
}

std::set<Path> list_job_files(const Inspection& inspection) {
  const CheckpointTree& tree = inspection.tree;
  std::set<Path> files;
  if (inspection.is_user_marker ||
      !tree.find_state_file([](const Path& file, const FileMetadata&) { return is_framework_file(file); }))
    return files;
  for (const auto& [file, metadata] : tree.files) {
    if (metadata.is_state && !is_framework_file(file) &&
        !(tree.files.contains("training_args.bin") && is_trainer_file(file)))
      files.insert(file);
  }
  return files;
}

std::string compute_framework_layout(const Inspection& inspection) {
  const std::set<Path> job_files = list_job_files(inspection);
  return inspection.tree.compute_layout(
      [&](const Path& file, const FileMetadata&) { return !job_files.contains(file); });
}

bool is_committed_file(FileTime commit_time, const Path& file, const FileMetadata& metadata) {
  return metadata.write_time <= commit_time || may_follow_marker(file);
}

ReadinessReport check_uncommitted_files(const Inspection& inspection, FileTime commit_time) {
  const CheckpointTree& tree = inspection.tree;
  const auto has_committed_file = [&](const auto& has_name) {
    return tree
        .find_state_file([&](const Path& file, const FileMetadata& metadata) {
          return metadata.write_time <= commit_time && has_name(file);
        })
        .has_value();
  };
  const bool has_committed_state = has_committed_file([](const Path&) { return true; });
  const bool has_committed_tensors = has_committed_file(has_tensor_extension);
  const bool has_known_names = !inspection.is_user_marker && has_committed_file(is_framework_file);
  // If the Trainer saves its weights in another format, pytorch_model.bin is the job's export.
  const bool has_other_weights = has_committed_file([](const Path& file) {
    return matches_any_pattern(file, std::array{"model*.safetensors", "adapter_model*", "*model_states.pt",
                                                "*.distcp", "*_fsdp.bin"});
  });
  ReadinessReport finding;
  for (const auto& [file, metadata] : tree.files) {
    if (!metadata.is_state || (has_committed_state && is_committed_file(commit_time, file, metadata)))
      continue;
    const std::string reason = fmt::format("{} was written after {}", file.string(), inspection.marker_name);
    if (!has_committed_state || is_framework_file(file)) return {kUnfinished, reason};
    const bool is_export = has_other_weights &&
                           matches_any_pattern(file, std::array{"pytorch_model.bin", "pytorch_model-*.bin"});
    const bool is_of_trainer = !is_export && tree.files.contains("training_args.bin") &&
                               !file.has_parent_path() && is_trainer_file(file);
    // A job rewrites its own file right after each save of the framework.
    if (has_known_names && !is_of_trainer && metadata.write_time - commit_time < kLateFileTime) continue;
    if (may_precede_marker(tree, metadata, commit_time)) return {kUnfinished, reason};
    const bool is_late_file = has_numbered_name(tree.root) && metadata.birth_time &&
                              *metadata.birth_time - commit_time < kLateFileTime;
    const bool is_addition = (has_known_names && metadata.birth_time) || is_late_file ||
                             inspection.marker_name == "_CHECKPOINT_METADATA" ||
                             (has_committed_tensors && !has_tensor_extension(file));
    if (is_of_trainer || !is_addition) finding = {kUndecided, reason};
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
