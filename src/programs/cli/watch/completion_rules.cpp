#include "programs/cli/watch/completion_rules.h"

#include <cstdlib>
#include <cstring>
#include <fstream>
#include <set>

#include "base/core/error.h"
#include "programs/cli/watch/content_checks.h"
#include "programs/cli/watch/file_completeness.h"
#include "programs/cli/watch/file_names.h"

namespace obt {
namespace {

using std::filesystem::exists;
using std::filesystem::is_directory;

constexpr Duration kModelSettleTime = 2s;  // A job often saves its tokenizer right after its final model.
constexpr const char* kModulePattern = "[0-9]*_*";
constexpr auto kWriteTime = &FileMetadata::write_time;

Inspection describe_undeclared(CheckpointTree tree, const std::string& reason) {
  const FileTime time = tree.get_last_time(kWriteTime);
  return {.is_checkpoint = true, .tree = std::move(tree), .undeclared_reason = reason, .save_time = time};
}

// Unlike read_file_range(), it does not take an unreadable file for an empty one.
std::string read_marker_text(const Path& path, std::uint64_t maximum_bytes) {
  if (!std::ifstream(path)) throw Error(ErrorCode::kIo, "cannot read {}: {}", path.string(), strerror(errno));
  return read_file_range(path, {0, std::min<std::uint64_t>(maximum_bytes, std::filesystem::file_size(path))});
}

// When a marker or tracker was written, or created by a copy. Its ctime only limits an mtime in the future.
FileTime get_marking_time(const FileMetadata& marker) {
  return std::min(marker.change_time,
                  std::max(marker.write_time, marker.birth_time.value_or(FileTime::min())));
}

Inspection inspect_marker(const Path& marker, const Path& path,
                          const std::vector<std::string>& member_names) {
  const FileMetadata metadata = read_metadata(path / marker);
  if (metadata.type == std::filesystem::file_type::not_found) return {};
  Inspection inspection{.is_checkpoint = true,
                        .tree = read_checkpoint_tree(path, member_names, marker),
                        .save_time = std::min(metadata.write_time, metadata.change_time),
                        .marker_name = marker,
                        .marker_write_time = metadata.write_time,
                        .marker_change_time = metadata.change_time,
                        .member_names = member_names};
  // A marker that was copied with its time, into a save that was not, says nothing about that save's age.
  std::optional<FileTime> first_write_time;
  for (const auto& [file, other] : inspection.tree.files) {
    if (other.is_state && file != marker)
      first_write_time = std::min(first_write_time.value_or(other.write_time), other.write_time);
  }
  const bool is_oldest_file = !first_write_time || *first_write_time > metadata.write_time;
  inspection.is_marker_oldest = is_oldest_file;
  const FileTime marking_time = get_marking_time(metadata);
  const auto is_of_save = [&](const Path&, const FileMetadata& other) {
    return other.write_time <= marking_time && (is_oldest_file || other.write_time >= other.birth_time);
  };
  inspection.save_time =
      std::max(inspection.save_time, inspection.tree.get_last_time(kWriteTime, is_of_save));
  inspection.commit_time = std::max(metadata.write_time, inspection.save_time);
  // No save is older than all of its files.
  if (first_write_time && *first_write_time > inspection.commit_time)
    inspection.save_time = *first_write_time;
  return inspection;
}

Inspection inspect_marked_directory(const Path& marker, const Path& path) {
  return inspect_marker(marker, path, {});
}

Inspection inspect_file(const std::string& pattern, const Path& path) {
  if (!matches_pattern(path, pattern) || !std::filesystem::is_regular_file(path)) return {};
  CheckpointTree tree = read_checkpoint_tree(path);
  if (!tree.is_single_file()) return {};
  const FileMetadata metadata = tree.files.at({});
  return {.is_checkpoint = true,
          .tree = std::move(tree),
          .save_time = std::min(metadata.write_time, metadata.change_time)};
}

std::string_view remove_leading_zeros(std::string_view number) {
  return number.substr(std::min(number.find_first_not_of('0'), number.size() - 1));
}

bool has_step(std::string_view name, std::string_view step) {
  constexpr std::string_view kDigits = "0123456789";
  name = name.substr(0, name.find_last_of(kDigits) + 1);
  return !name.empty() &&
         remove_leading_zeros(name.substr(name.find_last_not_of(kDigits) + 1)) == remove_leading_zeros(step);
}

// Megatron's iter_0001000, or in another layout the directory whose last number is `step`. Of several, such
// as step-20 and samples-20, it is the one with the most bytes of state.
std::string find_step_name(const Path& directory, const std::string& step) {
  std::string name = fmt::format("iter_{:0>7}", step);
  if (exists(directory / name)) return name;
  std::vector<Path> candidates;
  for (const auto& child : std::filesystem::directory_iterator(directory)) {
    const std::string child_name = child.path().filename();
    if (mask_numbers(child_name) == "iter_#" && child_name.size() == name.size()) return name;
    if (has_step(child_name, step) && !has_temporary_name(child) && !child.is_symlink() &&
        child.is_directory())
      candidates.push_back(child);
  }
  std::ranges::sort(candidates);
  std::uint64_t maximum_bytes = 0;
  for (const Path& candidate : candidates) {
    std::uint64_t size_bytes = 0;
    for (const auto& [file, metadata] : read_checkpoint_tree(candidate).files)
      size_bytes += metadata.is_state && !is_sidecar_file(file) ? metadata.size_bytes : 0;
    if (size_bytes > maximum_bytes) name = candidate.filename();
    maximum_bytes = std::max(maximum_bytes, size_bytes);
  }
  return name;
}

// DeepSpeed's tracker holds a name, and Megatron's a step. It is empty during its write.
std::string read_tracked_name(const Path& tracker) {
  const std::string tag(trim_whitespace(read_marker_text(tracker, PATH_MAX)));
  if (mask_numbers(tag) == "#" && !exists(tracker.parent_path() / tag))
    return find_step_name(tracker.parent_path(), tag);
  return (Path(tag) / "").lexically_normal().parent_path().filename();
}

std::set<std::string> list_file_kinds(const CheckpointTree& tree) {
  std::set<std::string> kinds;
  for (const auto& [file, metadata] : tree.files) {
    if (metadata.is_state) kinds.insert(mask_numbers(file.string()));
  }
  return kinds;
}

// The last write of rank 0, or else of a file of the kinds that the tracked checkpoint has.
FileTime find_save_time(const CheckpointTree& tree, const CheckpointTree& tracked_tree) {
  FileTime time = tree.get_last_time(kWriteTime, [](const Path& file, const FileMetadata&) {
    return is_framework_file(file) && !may_follow_marker(file);
  });
  if (time != FileTime::min()) return time;
  const std::set<std::string> kinds = list_file_kinds(tracked_tree);
  time = tree.get_last_time(kWriteTime, [&](const Path& file, const FileMetadata&) {
    return kinds.contains(mask_numbers(file.string()));
  });
  return time != FileTime::min() ? time : tree.get_last_time(kWriteTime);
}

// The files of the tracked checkpoint, without those that were added after the tracker's write.
CheckpointTree read_tracked_tree(const Path& path, FileTime commit_time) {
  CheckpointTree tree = read_checkpoint_tree(path);
  std::erase_if(tree.files, [&](const auto& entry) {
    return entry.second.write_time > commit_time && !is_framework_file(entry.first);
  });
  return tree;
}

// Framework files below a subdirectory other than Megatron's belong to a nested run.
bool resembles_checkpoint(const CheckpointTree& tree, const CheckpointTree& tracked_tree) {
  const std::set<std::string> kinds = list_file_kinds(tracked_tree);
  return tree
      .find_state_file([&](const Path& file, const FileMetadata&) {
        const Path parent = file.parent_path();
        return kinds.contains(mask_numbers(file.string())) ||
               (is_framework_file(file) &&
                (parent.empty() || (!parent.has_parent_path() && matches_pattern(parent, "mp_rank_*"))));
      })
      .has_value();
}

Inspection inspect_tracked_directory(const Path& tracker_name, const Path& path) {
  if (!path.has_filename() || !is_directory(path)) return {};
  const Path tracker = path.parent_path() / tracker_name;
  const FileMetadata metadata = read_metadata(tracker);
  if (!metadata.is_file() || read_metadata(path / tracker_name).is_file()) return {};
  const std::string tracked_name = read_tracked_name(tracker);
  const FileTime commit_time = std::max(metadata.write_time, get_marking_time(metadata));
  CheckpointTree tracked_tree;
  if (!tracked_name.empty()) tracked_tree = read_tracked_tree(path.parent_path() / tracked_name, commit_time);
  const bool is_same_series = mask_numbers(path.filename().string()) == mask_numbers(tracked_name);
  CheckpointTree tree = read_checkpoint_tree(path);
  if (!is_same_series && !resembles_checkpoint(tree, tracked_tree)) return {};
  if (tree.get_last_time(kWriteTime) == FileTime::min())
    return describe_undeclared(std::move(tree), "it has no files");
  const FileTime save_time = find_save_time(tree, tracked_tree);
  Inspection inspection{.is_checkpoint = true,
                        .tree = std::move(tree),
                        .save_time = save_time,
                        .marker_name = tracker_name,
                        .commit_time = commit_time,
                        .marker_change_time = metadata.change_time};
  if (path.filename() == tracked_name) return inspection;
  // A later step can precede the tracked one in time, if the job has resumed from an earlier checkpoint.
  const bool is_later_step = is_same_series && strverscmp(path.filename().c_str(), tracked_name.c_str()) > 0;
  if (tracked_name.empty() || save_time > commit_time ||
      (is_later_step && save_time >= find_save_time(tracked_tree, tracked_tree)))
    inspection.undeclared_reason = tracker_name.string() + " does not name it";
  inspection.tracked_tree = std::move(tracked_tree);
  return inspection;
}

bool holds_trainer_output(const Path& directory) {
  return matches_pattern(directory, "checkpoint-[0-9]*") ||
         read_checkpoint_tree(directory).count_files("training_args.bin") > 0;
}

// sentence-transformers saves each module in a numbered subdirectory, and PEFT each further adapter.
bool is_model_directory(const Path& directory) {
  const CheckpointTree tree = read_checkpoint_tree(directory);
  return matches_pattern(directory, kModulePattern) || matches_pattern(directory, "*chat_templates") ||
         tree.count_files("*config.json") + tree.count_files("*model*.safetensors") +
                 tree.count_files("*model*.bin") >
             0;
}

// Whether `directory` has weights that `marker` follows, so that no later save is in progress there.
bool has_marked_weights(const Path& directory, const Path& marker) {
  FileTime weights_time = FileTime::min();
  for (const auto& child : std::filesystem::directory_iterator(directory)) {
    if (is_model_weights_file(child)) weights_time = std::max(weights_time, read_metadata(child).write_time);
  }
  return weights_time != FileTime::min() && weights_time <= read_metadata(directory / marker).write_time;
}

// Whether a directory without an index has fewer shards than their names declare, or several shards of
// save_pretrained(), which writes the index last. check_file_contents() compares shards with their index.
bool has_incomplete_shard_set(const CheckpointTree& tree) {
  constexpr std::array kShardPatterns = {"*model*-of-*.safetensors", "*model*-of-*.bin", "*model*-of-*.gguf"};
  constexpr std::array kIndexedShardPatterns = {"*model-[0-9]*.safetensors", "*model-[0-9]*.bin"};
  constexpr std::string_view kSeparator = "-of-";
  const auto mask_shard_number = [](const Path& file) {
    return file.parent_path() / mask_numbers(file.filename().native());
  };
  std::set<Path> indexed_directories;
  std::map<Path, std::size_t> file_counts;
  for (const auto& entry : tree.files) {
    if (matches_pattern(entry.first, "*model*.index*.json"))
      indexed_directories.insert(entry.first.parent_path());
    ++file_counts[mask_shard_number(entry.first)];
  }
  const auto is_in_incomplete_set = [&](const Path& file, const FileMetadata&) {
    if (!matches_any_pattern(file, kShardPatterns) || indexed_directories.contains(file.parent_path()))
      return false;
    const std::string name = file.filename();
    const std::size_t shard_count =
        std::strtoul(&name[name.rfind(kSeparator) + kSeparator.size()], nullptr, 10);
    return file_counts.at(mask_shard_number(file)) < shard_count ||
           (shard_count > 1 && matches_any_pattern(file, kIndexedShardPatterns));
  };
  return tree.find_state_file(is_in_incomplete_set).has_value();
}

// An export that has stopped, or a directory that no push can read. One with an open state file may yet end.
bool is_incomplete_export(const Path& directory) {
  if (matches_pattern(directory, "*[0-9]_[A-Z]*")) return false;  // A module, such as 1_Pooling.
  const Inspection inspection{.tree = read_checkpoint_tree(directory)};
  const CheckpointTree& tree = inspection.tree;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    if (!entry.is_regular_file() && !entry.is_directory() && !is_scratch_file(entry)) return true;
  }
  if (has_incomplete_shard_set(tree)) return true;
  return check_file_contents(inspection).readiness == Readiness::kUnfinished &&
         !tree.find_state_file([&](const Path& file, const FileMetadata&) {
           return query_writer_state(tree.get_path(file)) == WriterState::kOpen;
         });
}

// save_pretrained() rewrites the weights without training_args.bin. It writes one file, or shards and then
// their index. Returns FileTime::min() unless the state files are such a whole set.
FileTime find_weights_save_time(const Inspection& inspection) {
  FileTime weights_time = FileTime::min();
  FileTime index_time = FileTime::min();
  std::size_t file_count = 0;
  for (const auto& [file, metadata] : inspection.tree.files) {
    if (matches_pattern(file, "*model*.index.json")) index_time = std::max(index_time, metadata.write_time);
    if (!metadata.is_state || file == inspection.marker_name) continue;
    if (file.has_parent_path() || !is_model_weights_file(file)) return FileTime::min();
    if (metadata.write_time > inspection.marker_write_time &&
        has_unwritten_range(inspection.tree.get_path(file)))
      return FileTime::min();
    weights_time = std::max(weights_time, std::min(metadata.write_time, metadata.change_time));
    ++file_count;
  }
  const bool is_unsharded = file_count == 1 && inspection.tree.count_files("*-of-*") == 0;
  return is_unsharded || index_time >= weights_time ? weights_time : FileTime::min();
}

// Trainer.save_model() writes into the run's directory, beside its checkpoints, logs and data, or into a new
// one. The path of the watched directory ends with a slash.
Inspection inspect_final_model(const Path& path) {
  const Path marker = "training_args.bin";
  if (!exists(path / marker)) return {};
  const std::set<Path> children(std::filesystem::directory_iterator(path), {});
  const bool is_run_directory = !path.has_filename() || std::ranges::any_of(children, [](const Path& child) {
    return matches_pattern(child, "checkpoint-[0-9]*");
  });
  std::vector<std::string> member_names;
  std::vector<std::string> omitted_names;
  std::vector<std::string> incomplete_names;
  for (const Path& child : children) {
    if (has_temporary_name(child) || (is_log_file(child) && child.extension() != ".txt") || !exists(child))
      continue;
    // Unlike is_log_file(), these do not match ontology.txt.
    constexpr std::array kTextLogPatterns = {"log[!a-z]*txt", "logs[!a-z]*txt", "*[!a-z]log[!a-z]*txt",
                                             "*[!a-z]logs[!a-z]*txt"};
    bool is_member =
        std::filesystem::is_regular_file(child) && !matches_any_pattern(child, kTextLogPatterns) &&
        !(is_run_directory &&
          matches_any_pattern(child, std::array{"*.jsonl", "*.csv", "*.db", "*.db-*", "*.sqlite*"}));
    if (is_directory(child)) {
      constexpr std::array kLogDirectories = {"runs", "logs", "wandb", "mlruns", "tensorboard", "lost+found"};
      try {
        if (matches_any_pattern(child, kLogDirectories) || holds_trainer_output(child)) continue;
        is_member = !is_run_directory || is_model_directory(child);
        if (is_member && is_run_directory && has_marked_weights(path, marker) &&
            is_incomplete_export(child)) {
          omitted_names.push_back(child.filename().string() + " (incomplete)");
          incomplete_names.push_back(child.filename());
          continue;
        }
      } catch (const std::runtime_error&) {
        // A run's directory may hold a private cache, or a link to the project that contains it.
        if (!is_run_directory || matches_pattern(child, kModulePattern)) throw;
        omitted_names.push_back(child.filename().string() + " (unreadable)");
        continue;
      }
    }
    (is_member ? member_names : omitted_names).push_back(child.filename());
  }
  if (member_names.empty()) return {};
  Inspection inspection = inspect_marker(marker, path, member_names);
  if (!inspection.tree.find_state_file([&](const Path& file, const FileMetadata&) { return file != marker; }))
    inspection.undeclared_reason = "it has no weights";
  inspection.save_time = std::max(inspection.save_time, find_weights_save_time(inspection));
  inspection.commit_time = std::max(inspection.commit_time, find_weights_save_time(inspection));
  inspection.settle_time = kModelSettleTime;
  inspection.omitted_names = std::move(omitted_names);
  inspection.incomplete_names = std::move(incomplete_names);
  return inspection;
}

// trainer_state.json is last, except that some versions write the random states after it. Python writes NaN
// into it, which is not JSON, so only its end is checked.
Inspection inspect_hugging_face_directory(const Path& path) {
  if (!is_directory(path)) return {};
  const Path marker = "trainer_state.json";
  // A renamed checkpoint has its random state. A run's directory has only trainer_state.json.
  if (!matches_pattern(path, "checkpoint-[0-9]*") && !exists(path / "rng_state.pth") &&
      !exists(path / "rng_state_0.pth"))
    return inspect_final_model(path);
  Inspection inspection = inspect_marked_directory(marker, path);
  if (!inspection.is_checkpoint)
    return describe_undeclared(read_checkpoint_tree(path), "it lacks trainer_state.json");
  if (inspection.tree.files.contains("scheduler.pt") && inspection.tree.count_files("rng_state*") == 0)
    inspection.undeclared_reason = "it lacks the random state";
  return inspection;
}

// The metadata file exists from the start of a save, and gains its commit time at the end.
Inspection inspect_orbax_directory(const Path& path) {
  // A CheckpointManager commits the run's metadata like a step.
  if (path.filename() == "metadata" &&
      (std::filesystem::is_regular_file(path / "metadata") || exists(path / "_ROOT_METADATA")))
    return {};
  if (exists(path / "commit_success.txt")) return inspect_marked_directory("commit_success.txt", path);
  const Path marker = "_CHECKPOINT_METADATA";
  Inspection inspection = inspect_marked_directory(marker, path);
  if (!inspection.is_checkpoint) return {};
  const Json metadata = Json::parse(read_marker_text(path / marker, UINT64_MAX), nullptr, false);
  if (!metadata.is_object() || !metadata.contains("commit_timestamp_nsecs") ||
      !metadata["commit_timestamp_nsecs"].is_number())
    inspection.undeclared_reason = "it has no commit time";
  return inspection;
}

Inspection inspect_dcp_directory(const Path& path) {
  const Path marker = ".metadata";
  Inspection inspection = inspect_marked_directory(marker, path);
  if (inspection.is_checkpoint &&
      !inspection.tree.find_state_file([&](const Path& file, const FileMetadata&) { return file != marker; }))
    inspection.undeclared_reason = "it has no data files";
  return inspection;
}

// The FSDP strategy ends a directory with meta.pt, and the DeepSpeed strategy with a tracker.
Inspection inspect_lightning_path(const Path& path) {
  if (!is_directory(path)) return inspect_file("*.ckpt", path);
  if (!matches_pattern(path, "*.ckpt")) return {};
  for (const char* marker : {"meta.pt", "latest"}) {
    if (exists(path / marker)) return inspect_marked_directory(marker, path);
  }
  return describe_undeclared(read_checkpoint_tree(path), "it lacks meta.pt or latest");
}

std::map<std::string, CompletionRule> create_framework_rules() {
  return {{"dcp", inspect_dcp_directory},
          {"deepspeed", create_tracker_rule("latest")},
          {"huggingface", inspect_hugging_face_directory},
          {"lightning", inspect_lightning_path},
          {"megatron", create_tracker_rule("latest_checkpointed_iteration.txt")},
          {"orbax", inspect_orbax_directory}};
}

}  // namespace

CompletionRule create_marker_rule(const Path& marker) {
  return [marker](const Path& path) {
    Inspection inspection = inspect_marked_directory(marker, path);
    inspection.is_user_marker = true;
    return inspection;
  };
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
