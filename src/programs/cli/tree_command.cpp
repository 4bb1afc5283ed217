// obt tree: shows the files of an inbox stream as one directory tree of symbolic links.
#include <set>
#include <thread>

#include "programs/cli/client_session.h"
#include "programs/cli/commands.h"
#include "programs/cli/file_selector.h"

namespace obt {
namespace {

constexpr Duration kMinimumTreeUpdateInterval = 100ms;
constexpr int kTreeIdleTimePerUpdateTime = 10;

struct TreeOptions {
  std::string stream;
  Path directory;
  bool should_follow = false;
};

using LinkTargets = std::map<Path, Path>;  // By the path below the tree.

// A file must get no link once a newer one of its name has arrived, even if that one is deleted. So this
// reads the stream's deliveries, which include deleted files, from the newest to the oldest of `files`.
void replace_superseded_files(ApiClient& client, const std::string& stream, std::map<Path, Json>& files) {
  std::set<Json> unseen_ids;
  for (const auto& [name, file] : files) unseen_ids.insert(file["id"]);
  QueryParameters query = {{"stream", stream}, {"direction", "pull"}, {"state", "visible"}};
  while (!unseen_ids.empty()) {
    const Json page = client.get_json("/v1/status", query);
    for (const Json& pull : page["transfers"]) {
      if (!pull.contains("sequence")) continue;  // PREFIX/* has no file.
      unseen_ids.erase(pull["id"]);
      const auto file = files.find(get_file_name(pull));
      if (file != files.end() && pull["sequence"] > file->second["sequence"]) file->second = pull;
    }
    if (page["truncated"] != true) break;
    query["before"] = page["next_before"];
  }
}

// The newest file of each name, if it exists.
LinkTargets list_link_targets(ApiClient& client, const std::string& stream) {
  LinkTargets targets;
  const Json page = client.get_json("/v1/files", {{"stream", stream}, {"limit", "0"}});
  std::map<Path, Json> files;
  for (const Json& file : page["files"]) {
    validate_object_name(get_file_name(file));
    files[get_file_name(file)] = file;
  }
  replace_superseded_files(client, stream, files);
  for (const auto& [name, file] : files) {
    const Path path = file["path"].get<std::string>();
    if (exists(path)) targets[name] = path;
  }
  for (const auto& [name, target] : targets) {
    for (Path parent = name.parent_path(); !parent.empty(); parent = parent.parent_path()) {
      if (targets.contains(parent)) {
        throw Error(ErrorCode::kAlreadyExists, "the shards {} and {} cannot be in one tree", parent.string(),
                    name.string());
      }
    }
  }
  return targets;
}

// Removes `directory` if it has only directories, at any depth.
void remove_empty_tree(const Path& directory) {
  if (!is_directory(symlink_status(directory))) return;
  for (const Path& child : std::filesystem::directory_iterator(directory)) remove_empty_tree(child);
  if (is_empty(directory)) remove(directory);
}

// It replaces and removes only links into stream_directory. A reader sees a replaced link change atomically.
// stream_directory is canonical, whereas a target has the node's spelling.
void update_links(const Path& root, const Path& stream_directory, const LinkTargets& targets) {
  namespace fs = std::filesystem;
  fs::create_directories(root);
  LinkTargets links;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(root)) {
    std::error_code error;  // The entry is no link, or a reader has just removed it.
    const Path target = fs::read_symlink(entry, error);
    if (!target.is_absolute()) continue;
    const Path name = entry.path().lexically_relative(root);
    if ((targets.contains(name) && targets.at(name) == target) ||
        (fs::weakly_canonical(target.parent_path(), error) / "")
            .native()
            .starts_with((stream_directory / "").native()))
      links[name] = target;
  }
  for (const auto& [name, target] : links) {
    if (!targets.contains(name)) fs::remove(root / name);
  }
  for (const auto& [name, target] : targets) {
    const Path path = root / name;
    if (!links.contains(name)) {
      remove_empty_tree(path);
      if (fs::exists(fs::symlink_status(path)))
        throw Error(ErrorCode::kAlreadyExists, "{} exists, and is no link into the stream", path.string());
      fs::create_directories(path.parent_path());
      fs::create_symlink(target, path);
    } else if (links.at(name) != target) {
      const Path temporary_path = root / ".obt-tree-link";
      fs::create_symlink(target, temporary_path);
      fs::rename(temporary_path, path);
    }
  }
}

ExitStatus run_tree(ClientSession& session, const TreeOptions& options) {
  if (session.node.role != Role::kOrbital) throw UsageError("tree needs an orbital node, which has an inbox");
  validate_stream_name(options.stream);
  const Path inbox =
      std::filesystem::weakly_canonical(std::filesystem::absolute(session.node.data_directory / "inbox"));
  const Path root = std::filesystem::weakly_canonical(std::filesystem::absolute(options.directory));
  if ((root / "").native().starts_with((inbox / "").native()))
    throw UsageError(fmt::format("{} is in the inbox, which only the node may write", root.string()));
  for (std::optional<LinkTargets> previous_targets;;) {
    const MonotonicTime start_time = std::chrono::steady_clock::now();
    LinkTargets targets;
    try {
      targets = list_link_targets(session.client, options.stream);
    } catch (const Error& error) {
      if (!previous_targets || error.get_code() != ErrorCode::kUnavailable) throw;
      targets = *previous_targets;  // The node is restarting.
    }
    try {
      if (targets != previous_targets) update_links(root, inbox / options.stream, targets);
    } catch (const std::filesystem::filesystem_error& error) {
      if (!previous_targets || error.code() != std::errc::no_such_file_or_directory) throw;
      previous_targets.emplace();  // A reader has removed a directory, so the next update is not skipped.
      std::this_thread::sleep_for(kMinimumTreeUpdateInterval);
      continue;
    }
    if (!options.should_follow) {
      session.print_result({{"directory", root}, {"file_count", targets.size()}},
                           fmt::format("{}: {} files\n", root.string(), targets.size()));
      return ExitStatus::kSuccess;
    }
    previous_targets = std::move(targets);
    std::this_thread::sleep_for(
        std::max<Duration>(kMinimumTreeUpdateInterval,
                           kTreeIdleTimePerUpdateTime * (std::chrono::steady_clock::now() - start_time)));
  }
}

}  // namespace

void register_tree_command(Command root) {
  Command command = root.add_subcommand("tree", "Link the files of an inbox stream into one directory tree");
  TreeOptions& options = set_client_action(command, run_tree);
  command.add_option("stream", &options.stream, "A stream of pulls").set_required();
  command.add_option("directory", &options.directory, "Receives a symbolic link NAME for each file")
      .set_required();
  command.add_flag("--follow", &options.should_follow,
                   "Keep updating the links as files arrive and are deleted");
  command.set_footer(
      "To free a shard's space, delete the target of its link.\n"
      "Example: obt tree training corpus --node sat-01");
}

}  // namespace obt
