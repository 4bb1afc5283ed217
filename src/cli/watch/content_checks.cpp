#include "cli/watch/content_checks.h"

#include <fnmatch.h>
#include <unistd.h>

#include "cli/watch/file_completeness.h"

namespace obt {
namespace {

// Files that each rank writes for itself, possibly after rank 0 has declared the checkpoint finished.
struct RankFiles {
  std::string pattern;
  std::string source_pattern;  // Rank 0's file that records the number of ranks.
  std::vector<std::string> world_size_keys;
  std::uint64_t minimum_count = 1;
};

const RankFiles kRankFiles[] = {
    {"rng_state_*.pth", "training_args.bin", {"num_processes"}, 2},
    {"mp_rank_*_model_states.pt", "mp_rank_00_model_states.pt", {"mp_world_size"}},
    {"zero_pp_rank_*_model_states.pt", "*mp_rank_00_model_states.pt", {"dp_world_size", "mp_world_size"}},
    {"*zero_pp_rank_*_optim_states.pt", "*mp_rank_00_model_states.pt", {"dp_world_size", "mp_world_size"}},
};

bool is_rank_file(const Path& file) {
  return std::ranges::any_of(kRankFiles,
                             [&](const RankFiles& kind) { return matches_pattern(file, kind.pattern); });
}

std::string find_missing_rank(const Path& directory, const CheckpointTree& tree) {
  for (const RankFiles& kind : kRankFiles) {
    const std::size_t file_count = count_files(tree, kind.pattern);
    if (file_count == 0) continue;
    const auto source = std::ranges::find_if(
        tree.files, [&](const Path& file) { return matches_pattern(file, kind.source_pattern); });
    const std::uint64_t expected_count =
        std::max(kind.minimum_count,
                 source == tree.files.end() ? 0 : read_world_size(directory / *source, kind.world_size_keys));
    if (file_count < expected_count)
      return fmt::format("only {} of {} ranks have written {}", file_count, expected_count, kind.pattern);
  }
  return "";
}

bool has_all_indexed_shards(const Path& directory, const CheckpointTree& tree, const Path& index_file) {
  const Json index = read_json_file(directory / index_file);
  return index.is_object() &&
         std::ranges::all_of(index.value("weight_map", Json::object()), [&](const Json& shard) {
           return shard.is_string() &&
                  tree.files.contains(index_file.parent_path() / shard.get<std::string>());
         });
}

}  // namespace

bool matches_pattern(const Path& path, const std::string& pattern) {
  return fnmatch(pattern.c_str(), path.filename().c_str(), 0) == 0;
}

std::size_t count_files(const CheckpointTree& tree, const std::string& pattern) {
  return std::ranges::count_if(tree.files, [&](const Path& file) { return matches_pattern(file, pattern); });
}

std::string find_incomplete_content(const Path& directory, const CheckpointTree& tree) {
  for (const Path& file : tree.files) {
    if (access((directory / file).c_str(), R_OK) != 0) continue;  // The push reports that, and is retried.
    if (check_file_completeness(directory / file) == Completeness::kTruncated)
      return file.string() + " is truncated";
    if (has_tensor_extension(file) && is_open_for_writing(directory / file))
      return file.string() + " is open for writing";
    if (matches_pattern(file, "*model*.index.json") && !has_all_indexed_shards(directory, tree, file))
      return "it lacks shards of " + file.string();
  }
  return find_missing_rank(directory, tree);
}

// The marker's change time also covers its rename, and a copy of the directory that keeps the times.
std::string find_file_after_marker(const Path& directory, const CheckpointTree& tree, const Path& marker) {
  const FileTime marker_time =
      std::max(std::filesystem::last_write_time(directory / marker), read_change_time(directory / marker));
  // A job may add its own files after the marker, and other ranks may be late.
  const auto precedes_marker = [&](const Path& file) {
    if (marker == ".metadata") return file.extension() == ".distcp";
    if (!has_tensor_extension(file) || is_rank_file(file) || file == "rng_state.pth") return false;
    // Hugging Face replaces its weights by a rename.
    return (tree.files.contains("training_args.bin") && matches_pattern(file, "*model*.safetensors")) ||
           read_birth_time(directory / file) <= marker_time;
  };
  for (const Path& file : tree.files) {
    if (std::filesystem::last_write_time(directory / file) > marker_time && precedes_marker(file))
      return fmt::format("{} was written after {}", file.string(), marker.string());
  }
  return "";
}

std::string find_stale_rank_file(const Path& directory, FileTime previous_write_time) {
  std::string reason;
  bool has_new_file = false;
  for (const Path& file : read_checkpoint_tree(directory).files) {
    if (!is_rank_file(file)) continue;
    if (std::filesystem::last_write_time(directory / file) > previous_write_time) {
      has_new_file = true;
    } else {
      reason = file.string() + " is from the previous save";
    }
  }
  return has_new_file ? reason : "";
}

}  // namespace obt
