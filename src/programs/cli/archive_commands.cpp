// obt rm, prune, and the commands that administer the archive.
#include <sys/stat.h>
#include <unistd.h>

#include "archive/mirror/mirror_administration.h"
#include "archive/publication/archive.h"
#include "archive/recovery/archive_identity.h"
#include "base/config/text_file.h"
#include "base/core/deferred_error.h"
#include "base/core/file_operations.h"
#include "base/platform/file_descriptor.h"
#include "base/platform/posix_file_system.h"
#include "base/platform/system_random.h"
#include "programs/cli/commands.h"
#include "programs/cli/file_selector.h"
#include "programs/cli/group_commands.h"
#include "programs/cli/retention_commands.h"
#include "programs/cli/shard_commands.h"
#include "programs/cli/standard_output.h"
#include "programs/cli/store_witnesses.h"
#include "programs/cli/text_format.h"

namespace obt {
namespace {

struct RemoveOptions {
  std::vector<std::string> selectors;
};

struct PruneOptions {
  std::string selector;
  QueryParameters parameters;
  bool is_dry_run = false;
  bool selects_vanished = false;
};

std::string format_deletions(const char* verb, const Json& files) {
  std::vector<TableRow> rows;
  for (const Json& file : files)
    rows.push_back({verb, format_bytes(file["size_bytes"]), format_selector(file)});
  return format_table(rows);
}

ExitStatus run_rm(ClientSession& session, const RemoveOptions& options) {
  if (std::ranges::any_of(options.selectors, [&](const std::string& selector) {
        return parse_shard_selector(session, selector).has_value();
      }))
    return remove_shards(session, options.selectors);
  std::vector<std::string> ids;  // All are resolved first, because a deletion changes `latest`.
  std::set<QueryParameters> steps;
  for (const std::string& selector : options.selectors) {
    const std::optional<QueryParameters> group = parse_group_selector(session, selector);
    if (group && !group->contains("rank")) {
      // "groups/$GROUP/$STEP/$RANK" with an unset variable must not widen the deletion.
      if (selector.ends_with('/')) throw UsageError(fmt::format("selector '{}' ends with '/'", selector));
      steps.insert(resolve_removed_step(session, *group));
      continue;
    }
    if (!group && !is_transfer_id(selector) && !parse_selector(session, selector).contains("sequence")) {
      throw UsageError(fmt::format(
          "selector '{}' has no sequence number; `obt prune --keep 0` deletes whole streams", selector));
    }
    ids.push_back(resolve_transfer_id(session, selector));
    // An id that names no file cancels the command, as such a path does.
    if (!is_transfer_id(selector) || options.selectors.size() == 1) continue;
    const Json transfer = session.client.get_json("/v1/transfers/" + selector);
    if (transfer.value("path", Json()).is_null())
      throw Error(ErrorCode::kNotFound, "transfer {} is {}, not visible", selector,
                  transfer["state"].get<std::string>());
  }
  Json files = Json::array();
  const auto print_deletions = [&] {
    session.print_result({{"files", files}}, format_deletions("deleted", files));
  };
  try {
    for (const QueryParameters& step : steps) {
      const Json result = session.client.post_json("/v1/groups/delete", step);
      files.insert(files.end(), result["files"].begin(), result["files"].end());
    }
    for (const std::string& id : ids)
      files.push_back(session.client.post_json("/v1/transfers/" + id + "/delete"));
  } catch (const Error&) {
    if (!files.empty()) print_deletions();
    throw;
  }
  print_deletions();
  for (const Json& file : files) {
    const std::string other_id = file.value("path_shared_with", "");
    const auto is_other_push = [&](const Json& push) { return push["id"] == other_id; };
    if (!other_id.empty() && std::ranges::none_of(files, is_other_push))
      fmt::print(stderr, "obt: push {} also has the path {}, and stays visible\n", other_id,
                 file.value("path", ""));
  }
  return ExitStatus::kSuccess;
}

ExitStatus run_prune(ClientSession& session, const PruneOptions& options) {
  if (const auto prefix = parse_shard_selector(session, options.selector);
      prefix && !options.selects_vanished)
    return prune_shards(session, *prefix, options.parameters, options.is_dry_run);
  QueryParameters query = parse_stream_selector(session, options.selector, options.parameters);
  if ((query["keep"].empty() && query["older_than"].empty()) != options.selects_vanished)
    throw UsageError("a retention rule needs --keep, --older-than or both; or --vanished alone");
  if (options.selects_vanished) query["vanished"] = "true";
  if (options.is_dry_run) query["dry_run"] = "true";
  const Json result = session.client.post_json("/v1/prune", query);
  const char* verb = options.is_dry_run ? "would delete" : "deleted";
  if (options.selects_vanished) verb = options.is_dry_run ? "vanished" : "recorded as deleted";
  const std::string cutoff = result.contains("published_before")
                                 ? ", published before " + result["published_before"].get<std::string>()
                                 : "";
  session.print_result(result,
                       fmt::format("{}{} {} files, {}{}\n", format_deletions(verb, result["files"]), verb,
                                   result["file_count"].dump(), format_bytes(result["size_bytes"]), cutoff));
  report_damaged_files(result);
  return ExitStatus::kSuccess;
}

void register_rm(Command command) {
  RemoveOptions& options = set_client_action(command, run_rm);
  command.add_option("selectors", &options.selectors, "The files or directories to delete").set_required();
  command.set_footer(fmt::format("{}Example: obt rm sat-01/checkpoints/12 --node archive-1", kSelectorHelp));
}

void register_prune(Command command) {
  PruneOptions& options = set_client_action(command, run_prune);
  command.add_option("selector", &options.selector,
                     "NODE, NODE/STREAM or groups/GROUP; STREAM on an orbital node; by default all");
  command.add_option("--stream", &options.parameters["stream"], "Only this stream");
  add_retention_options(command, options.parameters);
  command.add_flag("--vanished", &options.selects_vanished,
                   "Record that the files which the store lacks were deleted deliberately");
  command.add_flag("--dry-run", &options.is_dry_run, "List the files without deleting them");
  command.set_footer("Example: obt prune sat-01/checkpoints --keep 10 --older-than 30d --node archive-1");
}

// Gives `path` the user and group of `owner` if root owns it, and returns whether it did. A file system may
// refuse that.
bool transfer_root_ownership(const Path& path, const struct stat& owner) {
  struct stat status {};
  return geteuid() == 0 && lstat(path.c_str(), &status) == 0 && status.st_uid == 0 &&
         lchown(path.c_str(), owner.st_uid, owner.st_gid) == 0;
}

// The gateways must write to the directories that root's format creates in their store.
void transfer_formatted_paths(const Path& store) {
  struct stat owner {};
  if (store.native().starts_with("s3://") || geteuid() != 0 || stat(store.c_str(), &owner) != 0 ||
      owner.st_uid == 0)
    return;
  for (const char* name :
       {"probes", "staging", "identity", "mirror", "plans", "decommissioned", "logs", "shards"}) {
    const Path path = store / name;
    const bool was_new = transfer_root_ownership(path, owner);
    if (!std::filesystem::is_directory(std::filesystem::symlink_status(path))) continue;
    if (!was_new &&
        (path.filename() == "logs" || path.filename() == "staging" || path.filename() == "shards"))
      continue;  // These may be large.
    for (const auto& entry : std::filesystem::recursive_directory_iterator(path))
      transfer_root_ownership(entry.path(), owner);
  }
}

// Returns a function that gives the flag's value.
std::function<RoleChange()> add_force_flag(Command command, const std::string& description) {
  const auto is_forced = std::make_shared<bool>();
  command.add_flag("--force", is_forced.get(), description);
  return [is_forced] { return *is_forced ? RoleChange::kForced : RoleChange::kChecked; };
}

void register_format(Command command) {
  const auto get_change =
      add_force_flag(command, "Take the mirror from a lost primary, or replace a newer mirror");
  command.set_footer(
      "Run it once, where the store is reachable; no node needs to run. It deletes nothing, and keeps an "
      "existing\n"
      "identity. It also attaches the store of [archive.mirror]. Then give the cluster file to every archive "
      "node.");
  command.set_action([get_change](const GlobalOptions& options) {
    const std::string id = format_store(options, get_change() == RoleChange::kForced);
    const ArchiveConfig archive = options.load_cluster().archive;
    Json result{{"store", archive.store}, {"id", id}};
    std::string text = fmt::format("{} holds archive {}, which the cluster file names.\n", archive.store, id);
    if (archive.mirror) {
      result["mirror"] = archive.mirror->store;
      text += fmt::format("{} is its mirror.\n", archive.mirror->store);
    }
    print_result(options.use_json, result, text);
    return ExitStatus::kSuccess;
  });
}

void warn_of_unrecorded_detachment(const std::string& cause) {
  if (!cause.empty())
    fmt::print(stderr, "obt: do not promote the former mirror, which has no record of this: {}\n", cause);
}

void register_detach(Command command) {
  const auto get_change = add_force_flag(command, "Give up what only the mirror has");
  command.set_footer(
      "Run it where the primary store is reachable. Within seconds, archive nodes confirm and release with "
      "one\n"
      "copy. `obt archive format` attaches the same or another mirror.");
  command.set_action([get_change](const GlobalOptions& options) {
    const ArchiveConfig archive = options.load_cluster().archive;
    PosixFileSystem file_system;
    SystemRandom random;
    const std::string cause = detach_mirror(archive, get_change(), file_system, random);
    print_result(options.use_json, {{"store", archive.store}, {"is_recorded_in_mirror", cause.empty()}},
                 fmt::format("{} has no mirror.\n", archive.store));
    warn_of_unrecorded_detachment(cause);
    return ExitStatus::kSuccess;
  });
}

void register_promote(Command command) {
  const auto get_change =
      add_force_flag(command, "Even if the primary may have continued without this mirror");
  command.set_footer(
      "First make the mirror the `store` of [archive] in the cluster file, and remove [archive.mirror]. It "
      "asks\n"
      "the former primary and the ground nodes whether the mirror was still attached. Then restart the "
      "archive nodes\n"
      "with that file. The former primary confirms nothing more.");
  command.set_action([get_change](const GlobalOptions& options) {
    const ClusterConfig cluster = options.load_cluster();
    PosixFileSystem file_system;
    SystemRandom random;
    if (const auto state = read_promotable_state(cluster.archive, file_system, random);
        state && cluster.archive.id && get_change() == RoleChange::kChecked)
      require_current_mirror(cluster, *state);
    promote_mirror(cluster, get_change(), file_system, random);
    transfer_formatted_paths(cluster.archive.store);
    print_result(options.use_json, {{"store", cluster.archive.store}},
                 fmt::format("{} is the fleet's archive. Restart the archive nodes with this cluster file.\n",
                             cluster.archive.store));
    return ExitStatus::kSuccess;
  });
}

void register_accept(Command command) {
  command.set_footer(
      "Run it once, on any archive node, after restoring the store from a backup. Files that the store lacks "
      "become\n"
      "`failed`. Each orbital node's streams continue in its next contact, after their last sequence "
      "numbers.");
  command.set_action([](const GlobalOptions& options) {
    ClientSession session(options);
    const Json result = session.client.post_json("/v1/archive/accept");
    session.print_result(
        result,
        fmt::format(
            "{} is the fleet's archive. `obt abandon --lost --dry-run` lists the files that it lacks.\n",
            result["store"].get<std::string>()));
    return ExitStatus::kSuccess;
  });
}

}  // namespace

std::string format_store(const GlobalOptions& options, bool is_forced) {
  const ArchiveConfig archive = options.load_cluster().archive;
  PosixFileSystem file_system;
  SystemRandom random;
  const bool is_new_archive =
      archive.mirror && read_archive_ids(*open_object_store(archive, "format", file_system, random)).empty();
  const std::uint64_t id = format_archive(archive, file_system, random);
  DeferredError error;
  if (archive.mirror) {
    ArchiveConfig formatted_archive = archive;
    formatted_archive.id = id;
    error.run_step([&] {
      warn_of_unrecorded_detachment(attach_mirror(formatted_archive, is_new_archive && !archive.id,
                                                  is_forced ? RoleChange::kForced : RoleChange::kChecked,
                                                  file_system, random));
    });
    transfer_formatted_paths(archive.mirror->store);
  }
  transfer_formatted_paths(archive.store);
  error.throw_if_set();
  if (!archive.id) {
    const Path path = std::filesystem::canonical(options.cluster_path);
    const std::filesystem::perms permissions = std::filesystem::status(path).permissions();
    struct stat owner {};
    check_system_call(stat(path.c_str(), &owner), "stat " + path.string());
    replace_file_durably(file_system, path, as_bytes(insert_archive_id(read_text_file(path), id)));
    transfer_root_ownership(path, owner);
    std::filesystem::permissions(path, permissions);
  }
  return fmt::format("{:016x}", id);
}

void register_archive_commands(Command root) {
  register_rm(root.add_subcommand("rm", "Delete visible files or shards"));
  register_prune(root.add_subcommand("prune", "Delete old visible files or shards by count and age"));
  Command archive = root.add_subcommand("archive", "Administer the archive's store");
  register_format(
      archive.add_subcommand("format", "Give the store an identity, and write it to the cluster file"));
  register_promote(archive.add_subcommand("promote", "Make the mirror the primary store"));
  register_detach(archive.add_subcommand("detach", "Continue without the mirror"));
  register_archive_copy_command(archive);
  register_accept(archive.add_subcommand("accept", "Continue an archive that has lost records"));
}

}  // namespace obt
