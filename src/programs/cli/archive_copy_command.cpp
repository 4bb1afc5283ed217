// obt archive copy.
#include <sys/stat.h>
#include <unistd.h>

#include "archive/backup/archive_copy.h"
#include "archive/mirror/mirror_administration.h"
#include "archive/publication/archive.h"
#include "base/platform/posix_file_system.h"
#include "base/platform/system_random.h"
#include "migration/archive_migration.h"
#include "migration/migrated_view.h"
#include "programs/cli/commands.h"
#include "programs/cli/standard_output.h"
#include "programs/cli/store_witnesses.h"
#include "programs/cli/text_format.h"

namespace obt {
namespace {

struct CopyOptions {
  ArchiveConfig source;
  ArchiveConfig destination;
  bool should_scrub = false;
  bool is_forced = false;
};

std::optional<uid_t> find_owner(const Path& path) {
  struct stat status {};
  return stat(path.c_str(), &status) == 0 ? std::optional(status.st_uid) : std::nullopt;
}

// The gateways could not write below the directories that root would create.
void check_restoring_user(const ClusterConfig& cluster) {
  if (geteuid() != 0) return;
  std::vector<Path> paths{cluster.archive.store};
  bool has_root_gateway = false;
  for (const NodeId gateway : cluster.list_nodes(Role::kArchive)) {
    const NodeConfig& node = cluster.get_node(gateway);
    const std::optional<uid_t> user = find_owner(node.data_directory / "journal");
    if (user.value_or(0) != 0) {
      throw UsageError(
          fmt::format("{0} runs as user {1}, so restore as that user: sudo -u '#{1}' obt archive copy ...",
                      node.name, *user));
    }
    has_root_gateway |= user || find_owner(node.data_directory) == uid_t{0};
    paths.push_back(node.data_directory);
  }
  if (has_root_gateway) return;
  // After the loss of the data directories, only the owners of their parents show the user.
  for (const Path& path : paths) {
    Path ancestor = std::filesystem::absolute(path);
    while (!find_owner(ancestor) && ancestor.has_relative_path()) ancestor = ancestor.parent_path();
    if (const uid_t user = find_owner(ancestor).value_or(0); user != 0) {
      throw UsageError(
          fmt::format("{0} belongs to user {1}, so restore as that user: sudo -u '#{1}' obt archive copy ... "
                      "If the archive node runs as root, create its data_directory first",
                      ancestor.string(), user));
    }
  }
}

// Returns whether `store` begins with "s3:" in any case, or with another "SCHEME:/".
bool has_url_scheme(const std::string& store) {
  const std::size_t slash_index = store.find('/');
  return store.starts_with("s3:") || store.starts_with("S3:") ||
         (slash_index != std::string::npos && store.substr(0, slash_index).ends_with(':'));
}

ExitStatus run_copy(CopyOptions options, const GlobalOptions& global) {
  const ArchiveConfig configured = options.source.store.empty() || !global.cluster_path.empty()
                                       ? global.load_cluster().archive
                                       : ArchiveConfig();
  for (const std::string& store : {options.source.store, options.destination.store}) {
    if (store.starts_with("s3://") || !has_url_scheme(store)) continue;
    throw UsageError(fmt::format(
        "store '{0}' is not s3://BUCKET/PREFIX; for a directory of that name, write ./{0}", store));
  }
  const bool has_default_source = options.source.store.empty();
  if (has_default_source) options.source.store = configured.store;
  if (configured.mirror && !has_default_source && options.source.store == configured.mirror->store &&
      options.source.endpoint.empty()) {
    if (options.source.store == configured.store)
      throw UsageError("the primary and its mirror have that name: add --from-endpoint");
    options.source = configured.describe_mirror();
  }
  PosixFileSystem file_system;
  SystemRandom random;
  const auto open_store = [&](ArchiveConfig& config) {
    if (!config.store.starts_with("s3://"))
      config.store = std::filesystem::weakly_canonical(std::filesystem::absolute(config.store));
    if (config.store == configured.store) config.profile = configured.profile;
    if (config.endpoint.empty() && !config.id) config.endpoint = configured.endpoint;
    while (config.endpoint.ends_with('/')) config.endpoint.pop_back();
    return open_object_store(config, "copy", file_system, random);
  };
  MigratedView source(open_store(options.source));
  GuardedStore destination(open_store(options.destination));
  const bool is_same_service = !source.is_remote() || options.source.endpoint == options.destination.endpoint;
  if (is_same_service &&
      (Path(options.destination.store) / "").native().starts_with((Path(options.source.store) / "").native()))
    throw UsageError(fmt::format("the destination {} is within the source", options.destination.store));
  if (!destination.is_remote() && !configured.store.empty() &&
      options.destination.store == std::filesystem::weakly_canonical(configured.store))
    check_restoring_user(global.load_cluster());
  if (!options.is_forced) {
    const ClusterConfig cluster = has_default_source ? global.load_cluster() : ClusterConfig();
    require_current_primary(has_default_source ? &cluster : nullptr, source);
  }
  migrate_archive(source);
  // Nothing else reads a mirror.
  const bool verifies_source = options.should_scrub && MirrorStateLog().read_state(source).is_following();
  ArchiveCopyResult result = copy_archive(source, destination, migrate_archive,
                                          options.should_scrub ? CopyMode::kScrub : CopyMode::kIncremental,
                                          {.verifies_source = verifies_source});
  try {
    copy_mirror_role(options.source, source, destination);
  } catch (const Error& error) {
    result.errors.emplace_back(error.what());
  }
  for (const std::string& error : result.errors) fmt::print(stderr, "obt: not copied: {}\n", error);
  if (global.use_json) {
    print_json({{"copied_count", result.copied_count},
                {"copied_bytes", result.copied_bytes},
                {"removed_count", result.removed_count},
                {"errors", result.errors}});
  } else {
    fmt::print("copied {} objects, {}; removed {} deleted files\n", result.copied_count,
               format_bytes(result.copied_bytes), result.removed_count);
  }
  return result.errors.empty() ? ExitStatus::kSuccess : ExitStatus::kError;
}

}  // namespace

void register_archive_copy_command(Command archive) {
  const auto options = std::make_shared<CopyOptions>();
  Command command = archive.add_subcommand("copy", "Back up, restore or move the archive");
  command.add_option("destination", &options->destination.store, "A directory, or s3://BUCKET/PREFIX")
      .set_required();
  command
      .add_option("--endpoint", &options->destination.endpoint,
                  "The destination's S3 endpoint; by default the cluster file's")
      .set_value_name("URL");
  command.add_option("--from", &options->source.store, "The source; by default the cluster file's store")
      .set_value_name("STORE");
  command.add_option("--from-endpoint", &options->source.endpoint, "The source's S3 endpoint")
      .set_value_name("URL");
  command.add_flag("--scrub", &options->should_scrub,
                   "Also read the whole destination, and repair it; from a mirror, also verify that");
  command.add_flag("--force", &options->is_forced, "Copy from a store that another has replaced");
  command.set_footer(
      "It needs no running node, and continues from the last copy to that destination.\n"
      "Example: obt archive copy /backup/archive");
  command.set_action([options](const GlobalOptions& global) { return run_copy(*options, global); });
}

}  // namespace obt
