#include "programs/cli/watch/checkpoint_proof.h"

#include <sys/stat.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <ranges>

#include "base/platform/posix_file_system.h"
#include "programs/cli/source_version.h"
#include "programs/cli/watch/checkpoint_names.h"
#include "programs/cli/watch/file_formats.h"

namespace obt {
namespace {

// Files that each rank writes. Their number is the product of the values that rank 0 records under size_keys.
struct RankFamily {
  const char* pattern;
  const char* source_pattern;  // Of rank 0's file.
  std::vector<std::string> size_keys;
};

constexpr const char* kModelStatesPattern = "*mp_rank_00_model_states.pt";
// DeepSpeed's mp_world_size counts pipeline stages too. With ZeRO, each rank ends with its optimizer's file.
const RankFamily kRankFamilies[] = {
    {"rng_state_[0-9]*.pth", "training_args.bin", {"num_processes"}},
    {"mp_rank_*_model_states.pt", kModelStatesPattern, {"mp_world_size"}},
    {"zero_pp_rank_*_model_states.pt", kModelStatesPattern, {"dp_world_size", "mp_world_size"}},
    {"*zero_pp_rank_*_optim_states.pt", kModelStatesPattern, {"dp_world_size", "mp_world_size"}},
};

// 0 if no file in `directory` records it.
std::uint64_t read_rank_count(const CheckpointFiles& files, const Path& directory, const RankFamily& family) {
  for (const auto& [path, entry] : files.entries) {
    if (path.parent_path() != directory || !matches_any_pattern(path, {family.source_pattern}) ||
        matches_any_pattern(path, {"layer_*", "expert_*"}))
      continue;
    std::map<std::string, std::uint64_t> sizes = read_world_sizes(files.root / path);
    std::uint64_t count = 1;
    for (const std::string& key : family.size_keys) count *= sizes[key];
    return count;
  }
  return 0;
}

// The names of the files that DCP's pickle lists, which are plain text in it.
std::set<std::string> list_dcp_files(const std::string& metadata) {
  constexpr std::string_view kExtension = ".distcp";
  std::set<std::string> names;
  for (std::size_t end = 0; (end = metadata.find(kExtension, end + 1)) != metadata.npos;) {
    if (const std::size_t begin = metadata.rfind("__", end);
        begin != metadata.npos && metadata.find_first_not_of("0123456789_", begin) == end)
      names.insert(metadata.substr(begin, end + kExtension.size() - begin));
  }
  return names;
}

// Checks the files that the file `path` names, if it is an index or a shard.
Verdict check_named_files(const CheckpointFiles& files, const Path& path) {
  const auto has_content = [&](const std::string& name) {
    const auto entry = files.entries.find(path.parent_path() / name);
    return entry != files.entries.end() && entry->second.size_bytes > 0;
  };
  Verdict truncation{Verdict::kUnfinished, path.string() + " is truncated"};
  if (path.filename() == ".metadata" && files.count_files({"*.distcp"}) > 0) {
    const std::string metadata = read_file_text(files.root / path);
    if (metadata.empty() || metadata[0] == '\0' || (metadata[0] == '\x80' && metadata.back() != '.'))
      return truncation;
    for (const std::string& name : list_dcp_files(metadata)) {
      if (!has_content(name))
        return {Verdict::kUnproven, fmt::format("it lacks {}, which may be on another rank's disk", name)};
    }
    return check_write_order(files, files.root / path, [&](const Path& file) {
      return file.parent_path() == path.parent_path() && file.extension() == ".distcp";
    });
  } else if (path.extension() == ".distcp" && !files.entries.contains(path.parent_path() / ".metadata")) {
    return {Verdict::kUnfinished, "it lacks " + (path.parent_path() / ".metadata").string()};
  } else if (matches_any_pattern(path, {"*model*.index.json"})) {
    const auto index = nlohmann::json::parse(read_file_text(files.root / path), nullptr, false);
    if (!index.is_object()) return truncation;
    for (const nlohmann::json& shard : index.value("weight_map", nlohmann::json())) {
      if (!shard.is_string() || !has_content(shard))
        return {Verdict::kUnfinished, fmt::format("it lacks {} of {}", shard.dump(), path.string())};
    }
  } else if (has_weights_extension(path) && matches_any_pattern(path, {"*-0000?-of-[0-9]*"})) {
    const auto count = std::ranges::count(std::views::keys(files.entries), mask_numbers(path), mask_numbers);
    if (count < std::strtoll(&path.native()[path.native().rfind("-of-") + 4], nullptr, 10))
      return {Verdict::kUnfinished, "it lacks shards like " + path.string()};
  }
  return {};
}

// A copy writes its files in any order, and ends with a rename. That changes only the directory's ctime.
bool was_renamed_after(const Path& directory, const Path& file) {
  const auto read_status = [](const Path& path) {
    struct stat status {};
    check_system_call(stat(path.c_str(), &status), "read the status of " + path.string());
    return status;
  };
  const auto to_pair = [](const timespec& time) { return std::pair(time.tv_sec, time.tv_nsec); };
  const struct stat status = read_status(directory);
  return to_pair(status.st_ctim) > to_pair(status.st_mtim) &&
         to_pair(status.st_ctim) >= to_pair(read_status(file).st_mtim);
}

// The format has no signature, so the whole file is parsed. A checkpoint is a small map.
bool is_message_pack_map(const Path& path) {
  std::ifstream file(path);
  nlohmann::detail::json_sax_acceptor<nlohmann::json> acceptor;
  return file.peek() > 0x80 && file.peek() < 0x90 &&
         nlohmann::json::sax_parse(file, &acceptor, nlohmann::json::input_format_t::msgpack);
}

Verdict check_single_file(const Path& path) {
  const Completeness completeness = check_file_format(path);
  if (completeness == Completeness::kTruncated || is_empty(path))
    return {Verdict::kUnfinished, "it is truncated"};
  if (completeness == Completeness::kUnknown && !is_message_pack_map(path))
    return {Verdict::kUnproven, "its format does not show whether it is whole"};
  // Writers of these formats may set the file's size first.
  const FileDescriptor file = open_source_file(path);
  if (matches_any_pattern(path, {"*.safetensors", "*.npy"}) &&
      lseek(file.get(), 0, SEEK_HOLE) < lseek(file.get(), 0, SEEK_END))
    return {Verdict::kUnproven, "it is sparse, so its writer may not have filled it"};
  return {};
}

}  // namespace

CheckpointFiles::CheckpointFiles(const Path& path)
    : is_directory(std::filesystem::is_directory(path)), root(is_directory ? path : path.parent_path()) {
  PosixFileSystem file_system;
  const std::vector<std::string> member_names(is_directory ? 0 : 1, path.filename());
  const TarPacker packer(file_system, root, CacheMode::kBuffered, member_names);
  for (const TarEntry& entry : packer.get_entries())
    if (!entry.is_directory) entries[entry.path] = entry;
}

std::size_t CheckpointFiles::count_files(std::initializer_list<const char*> patterns) const {
  return std::ranges::count_if(entries,
                               [&](const auto& entry) { return matches_any_pattern(entry.first, patterns); });
}

// Hugging Face and DeepSpeed let rank 0 write the marker without waiting for the other ranks.
Verdict check_rank_files(const CheckpointFiles& files) {
  for (const RankFamily& family : kRankFamilies) {
    std::map<Path, std::uint64_t> counts;  // By directory.
    for (const auto& [path, entry] : files.entries)
      if (matches_any_pattern(path, {family.pattern})) ++counts[path.parent_path()];
    for (const auto& [directory, count] : counts) {
      const std::uint64_t rank_count = read_rank_count(files, directory, family);
      if (rank_count == 0)
        return {Verdict::kUnproven, fmt::format("no file says how many ranks write {}", family.pattern)};
      if (count != rank_count)
        return {count < rank_count ? Verdict::kUnfinished : Verdict::kUnproven,
                fmt::format("it has {} files {} for {} ranks", count, family.pattern, rank_count)};
    }
  }
  if (files.count_files({"expp_rank_*"}) > 0 && files.count_files({"*zero_pp_rank_*_optim_states.pt"}) == 0)
    return {Verdict::kUnproven, "no file says how many ranks write expp_rank_*"};
  return {};
}

Verdict check_write_order(const CheckpointFiles& files, const Path& marker_path,
                          const FileFilter& precedes_marker) {
  const auto marker_time = last_write_time(marker_path);
  for (const auto& [path, entry] : files.entries) {
    if (precedes_marker(path) && last_write_time(files.root / path) > marker_time &&
        !was_renamed_after(files.root, files.root / path))
      return {Verdict::kUnproven,
              fmt::format("{} was written after {}", path.string(), marker_path.filename().string())};
  }
  return {};
}

Verdict check_files(const CheckpointFiles& files) {
  for (const auto& [path, entry] : files.entries) {
    if (query_writer_state(open_source_file(files.root / path).get()) == WriterState::kOpen)
      return {Verdict::kUnfinished, path.string() + " is open for writing"};
    if (!files.is_directory) return check_single_file(files.root / path);
    // rsync writes NAME as .NAME.XXXXXX.
    if (has_temporary_name(path) && has_weights_extension(path.stem()) && path.extension() != ".crc")
      return {Verdict::kUnfinished, path.string() + " is a partial copy"};
    if (check_file_format(files.root / path) == Completeness::kTruncated)
      return {Verdict::kUnfinished, path.string() + " is truncated"};
    if (Verdict verdict = check_named_files(files, path); verdict.kind != Verdict::kWhole) return verdict;
  }
  return check_rank_files(files);
}

}  // namespace obt
