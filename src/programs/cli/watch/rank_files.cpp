#include "programs/cli/watch/rank_files.h"

#include <fmt/core.h>

#include <charconv>
#include <set>

#include "programs/cli/watch/file_completeness.h"
#include "programs/cli/watch/file_names.h"

namespace obt {
namespace {

// Files that each rank writes for itself. Each '#' of the name is an index, whose bound rank 0 records
// under the corresponding key. DeepSpeed's mp_world_size counts pipeline stages too, if it runs the pipeline.
struct RankFamily {
  std::string name;
  std::vector<std::string> size_keys;
  std::vector<std::string> source_names;  // The alternatives for rank 0's file that has the keys.
  std::uint64_t minimum_count = 1;
  // Only the first index has every value. Without expert tensor parallelism, one mp_rank has each expert.
  bool is_sparse = false;
};

const std::vector<std::string> kModelStateNames = {"mp_rank_00_model_states.pt",
                                                   "zero_pp_rank_0_mp_rank_00_model_states.pt"};
const RankFamily kRankFamilies[] = {
    {"rng_state_#.pth", {"num_processes"}, {"training_args.bin"}, 2},
    {"mp_rank_#_model_states.pt", {"mp_world_size"}, kModelStateNames},
    {"zero_pp_rank_#_mp_rank_#_model_states.pt", {"dp_world_size", "mp_world_size"}, kModelStateNames},
    {"zero_pp_rank_#_mp_rank_#_optim_states.pt", {"dp_world_size", "mp_world_size"}, kModelStateNames},
    {"bf16_zero_pp_rank_#_mp_rank_#_optim_states.pt", {"dp_world_size", "mp_world_size"}, kModelStateNames},
    {"layer_0_expert_#_mp_rank_#_model_states.pt",
     {"num_experts", "mp_world_size"},
     kModelStateNames,
     1,
     true},
    {"expp_rank_#_mp_rank_#_optim_states.pt", {"", "mp_world_size"}, kModelStateNames, 1, true},
};

struct RankFile {
  Path path;
  FileMetadata metadata;
  std::vector<std::uint64_t> indexes;
};

std::optional<std::vector<std::uint64_t>> parse_indexes(std::string_view name, std::string_view family_name) {
  std::vector<std::uint64_t> indexes;
  for (const char character : family_name) {
    if (character != '#') {
      if (!name.starts_with(character)) return std::nullopt;
      name.remove_prefix(1);
      continue;
    }
    std::uint32_t index = 0;
    const auto [end, error] = std::from_chars(name.data(), name.data() + name.size(), index);
    if (error != std::errc()) return std::nullopt;
    name.remove_prefix(end - name.data());
    indexes.push_back(index);
  }
  return name.empty() ? std::optional(indexes) : std::nullopt;
}

// Checks the files of one family in one directory.
class FamilyCheck {
 public:
  FamilyCheck(const CheckpointTree& tree, const RankFamily& family, std::vector<RankFile> files)
      : tree_(tree), family_(family), files_(std::move(files)) {
    for (const std::string& name : family.source_names) {
      const auto entry = tree.files.find(files_.front().path.parent_path() / name);
      if (entry == tree.files.end() || entry->second.write_time <= source_time_) continue;
      source_time_ = entry->second.write_time;
      parameters_ = read_job_parameters(tree.get_path(entry->first));
    }
  }

  void update_report(FileTime previous_write_time, RankReport& report) {
    const std::uint64_t expected_count = count_expected_files();
    if (files_.empty()) return;  // They remain from a job that had more ranks.
    report.file_count += files_.size();
    report.is_count_recorded = report.is_count_recorded && is_count_recorded_;
    report.world_size = std::max({report.world_size, parameters_["num_processes"],
                                  parameters_["dp_world_size"] * parameters_["mp_world_size"]});
    if (files_.size() < expected_count) {
      report.missing_reason =
          fmt::format("only {} of {} ranks have written {}", files_.size(), expected_count, family_.name);
    } else if (const RankFile* file = find_stale_file(previous_write_time, report)) {
      report.missing_reason = file->path.string() + " is from the previous save";
    } else if (const RankFile* other_file = find_file_of_other_step()) {
      report.missing_reason = other_file->path.string() + " is from another step than rank 0's file";
    }
  }

 private:
  // Drops the files beyond the recorded bounds that precede this save.
  std::uint64_t count_expected_files() {
    std::uint64_t count = 1;
    for (std::size_t dimension = 0; dimension < family_.size_keys.size(); ++dimension) {
      const std::uint64_t recorded_size = parameters_[family_.size_keys[dimension]];
      std::erase_if(files_, [&](const RankFile& file) {
        const bool is_beyond =
            file.indexes[dimension] >= recorded_size || recorded_size < family_.minimum_count;
        return recorded_size > 0 && is_beyond && file.metadata.write_time < source_time_;
      });
      std::uint64_t size = std::max(recorded_size, family_.minimum_count);
      for (const RankFile& file : files_) size = std::max(size, file.indexes[dimension] + 1);
      is_count_recorded_ = is_count_recorded_ && size == recorded_size;
      count *= family_.is_sparse && dimension > 0 ? count_files_per_first_index()
                                                  : std::min<std::uint64_t>(size, UINT32_MAX);
    }
    return count;
  }

  std::uint64_t count_files_per_first_index() const {
    std::map<std::uint64_t, std::uint64_t> counts;
    std::uint64_t maximum_count = 0;
    for (const RankFile& file : files_)
      maximum_count = std::max(maximum_count, ++counts[file.indexes.front()]);
    return maximum_count;
  }

  const RankFile* find_stale_file(FileTime previous_write_time, RankReport& report) const {
    // Rank 0 writes its file of the family after the source, so an older birth is that of an earlier save.
    const FileMetadata& first = files_.front().metadata;
    // No file is younger than the last write to its directory.
    const FileTime birth_time =
        first.birth_time ? *first.birth_time
                         : read_metadata(tree_.get_path(files_.front().path).parent_path()).write_time;
    const bool is_overwritten = birth_time < source_time_ && first.write_time > source_time_;
    const bool is_previous_known = previous_write_time != FileTime::min();
    for (const RankFile& file : files_) {
      const FileTime time = file.metadata.write_time;
      if (source_time_ > previous_write_time && time <= previous_write_time) return &file;
      if (!is_overwritten || time >= source_time_) continue;
      if (!is_previous_known && time - birth_time < source_time_ - time) return &file;
      report.may_have_stale_file = report.may_have_stale_file || !is_previous_known;
    }
    return nullptr;
  }

  const RankFile* find_file_of_other_step() const {
    const auto step = parameters_.find("global_steps");
    if (step == parameters_.end() || !family_.name.ends_with("model_states.pt")) return nullptr;
    for (const RankFile& file : files_) {
      const auto parameters = read_job_parameters(tree_.get_path(file.path));
      if (parameters.contains(step->first) && parameters.at(step->first) != step->second) return &file;
    }
    return nullptr;
  }

  const CheckpointTree& tree_;
  const RankFamily& family_;
  std::vector<RankFile> files_;
  FileTime source_time_ = FileTime::min();
  std::map<std::string, std::uint64_t> parameters_;
  bool is_count_recorded_ = true;
};

}  // namespace

RankReport check_rank_files(const CheckpointTree& tree, FileTime previous_write_time) {
  RankReport report{.is_count_recorded = true};
  for (const RankFamily& family : kRankFamilies) {
    // With ZeRO, each rank ends its save with a file whose count is recorded.
    if (family.size_keys.front().empty() && tree.count_files("*zero_pp_rank_*_optim_states.pt") > 0) continue;
    std::map<Path, std::vector<RankFile>> files_by_directory;
    for (const auto& [file, metadata] : tree.files) {
      if (auto indexes = parse_indexes(file.filename().native(), family.name))
        files_by_directory[file.parent_path()].push_back({file, metadata, *std::move(indexes)});
    }
    for (auto& [directory, files] : files_by_directory) {
      FamilyCheck(tree, family, std::move(files)).update_report(previous_write_time, report);
      if (!report.missing_reason.empty()) return report;
    }
  }
  report.is_count_recorded = report.is_count_recorded && report.file_count > 0;
  return report;
}

RankReport check_megatron_files(const CheckpointTree& tree) {
  RankReport report{.file_count = tree.count_files("*.distcp")};
  if (report.file_count > 0) {
    report.is_count_recorded = true;
    const auto metadata = tree.files.find(".metadata");
    if (metadata == tree.files.end()) return {"it lacks .metadata"};
    if (const auto file = tree.find_state_file([&](const Path& path, const FileMetadata& other) {
          return path.extension() == ".distcp" && other.write_time > metadata->second.change_time;
        }))
      return {file->string() + " was written after .metadata"};
    return report;
  }
  const auto source = tree.find_state_file(
      [](const Path& file, const FileMetadata&) { return file.filename() == "model_optim_rng.pt"; });
  if (!source) return report;
  auto parameters = read_job_parameters(tree.get_path(*source));
  report.file_count = tree.count_files("model_optim_rng.pt");
  report.world_size = parameters["tensor_model_parallel_size"] * parameters["pipeline_model_parallel_size"];
  report.is_count_recorded = report.world_size > 0 && parameters["expert_model_parallel_size"] <= 1;
  const std::size_t optimizer_count = tree.count_files("distrib_optim.pt");
  if (const std::size_t count =
          optimizer_count > 0 ? std::min(optimizer_count, report.file_count) : report.file_count;
      count < report.world_size)
    report.missing_reason =
        fmt::format("only {} of {} ranks have written their files", count, report.world_size);
  return report;
}

}  // namespace obt
