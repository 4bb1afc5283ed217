// obt tree: shows the files of an inbox stream as one directory tree of symbolic links.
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

// The newest file of each name.
LinkTargets list_link_targets(ApiClient& client, const std::string& stream) {
  LinkTargets targets;
  const Json page = client.get_json("/v1/files", {{"stream", stream}, {"limit", "0"}});
  for (const Json& file : page["files"]) {
    validate_object_name(get_file_name(file));
    targets[get_file_name(file)] = file["path"].get<std::string>();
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

// It replaces and removes only links into stream_directory. A reader sees a replaced link change atomically.
void update_links(const Path& root, const Path& stream_directory, const LinkTargets& targets) {
  namespace fs = std::filesystem;
  fs::create_directories(root);
  LinkTargets links;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(root)) {
    const Path target = entry.is_symlink() ? fs::read_symlink(entry) : Path();
    if (target.native().starts_with((stream_directory / "").native()))
      links[entry.path().lexically_relative(root)] = target;
  }
  for (const auto& [name, target] : links) {
    if (!targets.contains(name)) fs::remove(root / name);
  }
  for (const auto& [name, target] : targets) {
    const Path path = root / name;
    if (!links.contains(name)) {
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
  const Path inbox = std::filesystem::absolute(session.node.data_directory / "inbox").lexically_normal();
  const Path root = std::filesystem::weakly_canonical(std::filesystem::absolute(options.directory));
  if ((root / "").native().starts_with((std::filesystem::weakly_canonical(inbox) / "").native()))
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
    if (targets != previous_targets) update_links(root, inbox / options.stream, targets);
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
