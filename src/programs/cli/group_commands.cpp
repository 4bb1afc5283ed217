#include "programs/cli/group_commands.h"

#include <fmt/ranges.h>

#include <set>

#include "base/platform/posix_file_system.h"
#include "programs/cli/download.h"
#include "programs/cli/file_selector.h"
#include "programs/cli/text_format.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumShownRankCount = 16;

std::string format_ranks(std::vector<std::uint32_t> ranks) {
  const std::size_t count = ranks.size();
  ranks.resize(std::min(count, kMaximumShownRankCount));
  return fmt::format("rank{} {}{}", count == 1 ? "" : "s", fmt::join(ranks, ", "),
                     count > ranks.size() ? fmt::format(" and {} more", count - ranks.size()) : "");
}

void require_step(const QueryParameters& query) {
  if (!query.contains("step"))
    throw UsageError("the selector names no step: write groups/GROUP/STEP or groups/GROUP/latest");
}

Path format_rank_path(const Json& file) { return Path(file["group"]["rank"].dump()) / get_file_name(file); }

// Throws unless the rank directories in `destination` will hold only `files` once those are moved there.
void check_step_destination(const Path& destination, const Json& files, bool should_replace) {
  std::set<Path> paths;
  for (const Json& file : files) {
    validate_file_name(get_file_name(file));
    check_destination(*paths.insert(destination / format_rank_path(file)).first, file, should_replace);
  }
  for (std::size_t rank = 0;; ++rank) {
    const Path directory = destination / std::to_string(rank);
    if (!exists(directory)) {
      if (rank >= files.size()) return;
      continue;
    }
    for (const Path& path : std::filesystem::directory_iterator(directory)) {
      if (paths.contains(path) || path.filename().native().starts_with(".obt-get-")) continue;
      throw Error(ErrorCode::kAlreadyExists,
                  "{} exists, and is no file of this step: choose another destination, or delete it first",
                  path.string());
    }
  }
}

}  // namespace

std::string format_step_state(const Json& step) {
  if (step["state"] == "conflict")
    return "conflict: different files for " + format_ranks(step["conflicting_ranks"]);
  return step["state"] == "complete" ? "complete"
                                     : "incomplete: awaits " + format_ranks(step["awaited_ranks"]);
}

std::string format_step_table(const Json& steps) {
  std::vector<TableRow> rows = {{"STEP", "ATTEMPT", "RANKS", "SIZE", "STATE"}};
  for (const Json& step : steps) {
    rows.push_back({step["path"], step["attempt"].dump(), step["rank_count"].dump(),
                    format_bytes(step["size_bytes"]), format_step_state(step)});
  }
  return format_table(rows);
}

ExitStatus print_group_steps(ClientSession& session, QueryParameters query,
                             std::optional<std::uint64_t> limit) {
  const auto rank = query.extract("rank");
  if (limit) query["limit"] = std::to_string(*limit);
  Json page = session.client.get_json("/v1/groups", query);
  if (rank) {
    std::erase_if(page["files"].get_ref<Json::array_t&>(),
                  [&](const Json& file) { return file["group"]["rank"].dump() != rank.mapped(); });
  }
  std::string text = page["steps"].empty() ? "No steps.\n" : format_step_table(page["steps"]);
  if (query.contains("step") && !page["files"].empty()) {
    std::vector<TableRow> rows = {{"RANK", "ID", "SIZE", "FILE"}};
    for (const Json& file : page["files"]) {
      rows.push_back({file["group"]["rank"].dump(), file["id"], format_bytes(file["size_bytes"]),
                      format_selector(file) + (file["is_deleted"] == true ? " (not in the store)" : "")});
    }
    text += '\n' + format_table(rows);
  }
  session.print_result(page, text);
  if (page.value("truncated", false)) fmt::print(stderr, "Older steps are not shown. --limit 0 lists all.\n");
  return ExitStatus::kSuccess;
}

ExitStatus fetch_group_step(ClientSession& session, QueryParameters query, const Path& destination,
                            bool should_replace) {
  require_step(query);
  if (destination == "-") throw UsageError("standard output takes one rank: write groups/GROUP/STEP/RANK");
  query["usable"] = "true";
  Json page = session.client.get_json("/v1/groups", query);
  Json& files = page["files"];
  check_step_destination(destination, files, should_replace);
  // A failure must not leave some ranks of this step beside those of an earlier download. A repeated command
  // keeps the files that are verified.
  const Path staging_directory = destination / ".obt-get-step";
  const auto get_staged_path = [&](const Json& file) {
    return staging_directory / file["id"].get<std::string>();
  };
  for (const Json& file : files) {
    if (!exists(get_staged_path(file)))
      download_to_path(session.client, file, get_staged_path(file), RenameMode::kNoReplace);
  }
  check_step_destination(destination, files, should_replace);  // It may have changed during the download.
  PosixFileSystem file_system;
  std::vector<TableRow> rows;
  for (Json& file : files) {
    const Path path = destination / format_rank_path(file);
    create_directories(path.parent_path());
    move_download(get_staged_path(file), path,
                  should_replace ? RenameMode::kReplace : RenameMode::kNoReplace);
    file_system.sync_directory(path.parent_path());
    file["destination"] = path;
    rows.push_back({path, format_bytes(file["size_bytes"]), "sha256 verified"});
  }
  file_system.remove_path(staging_directory);
  file_system.sync_directory(destination);
  session.print_result(page, format_table(rows));
  return ExitStatus::kSuccess;
}

QueryParameters resolve_removed_step(ClientSession& session, QueryParameters query) {
  require_step(query);
  const Json steps = session.client.get_json("/v1/groups", query)["steps"];
  if (steps.empty()) {
    throw Error(ErrorCode::kNotFound, "'groups/{}/{}' selects no step on node {}", query["group"],
                query["step"], session.node.name);
  }
  if (steps.size() == 1) query["step"] = Path(steps.front()["path"].get<std::string>()).filename();
  return query;
}

}  // namespace obt
