#include "programs/cli/shard_commands.h"

#include <atomic>
#include <set>

#include "programs/cli/data_sets.h"
#include "programs/cli/download.h"
#include "programs/cli/retention_commands.h"
#include "programs/cli/shard_progress.h"
#include "programs/cli/text_format.h"

namespace obt {
namespace {

constexpr std::string_view kSelectorRoot = "shards/";
constexpr int kMaximumFetchAttemptCount = 20;

struct ShardsOptions {
  std::string prefix;
  bool is_deleted = false;
  std::string timeout;
};

Json get_shard(ApiClient& client, const std::string& name) {
  return client.get_json("/v1/shards", {{"name", name}})["shards"].at(0);
}

// Calls fetch_version() again if the shard is replaced meanwhile. Standard output cannot be rewound.
void fetch_current_version(ApiClient& client, Json shard, bool can_rewind,
                           const std::function<void(const Json&)>& fetch_version) {
  for (int attempt_count = 1;; ++attempt_count) {
    try {
      return fetch_version(shard);
    } catch (const ShardReplacedError& error) {
      if ((error.is_partial && !can_rewind) || attempt_count == kMaximumFetchAttemptCount) throw;
    }
    shard = get_shard(client, shard["object"]);
  }
}

std::string format_shard_deletions(const char* verb, const Json& shards) {
  std::vector<TableRow> rows;
  for (const Json& shard : shards) rows.push_back({verb, format_bytes(shard["size_bytes"]), shard["object"]});
  return format_table(rows);
}

// A repeated run fetches only the files that are missing or differ.
ExitStatus fetch_data_set(ClientSession& session, const std::string& prefix, const Path& directory,
                          bool should_replace) {
  if (directory == "-") throw UsageError("the shards below a prefix need a directory as their destination");
  const Json shards = list_shards(session, prefix);
  if (shards.empty()) throw Error(ErrorCode::kNotFound, "the archive has no shard below {}", prefix);
  std::atomic<std::size_t> fetched_count = 0;
  std::atomic<std::size_t> conflict_count = 0;
  const auto fetch_version = [&](ApiClient& client, const Json& shard) {
    const std::string relative_path = shard["object"].get<std::string>().substr(prefix.size());
    validate_object_name(relative_path);
    const Path path = directory / relative_path;
    if (has_shard_content(path, shard)) return discard_partial_download(path);
    if (shard["is_directory"] == true && std::filesystem::is_directory(path) &&
        equals_download(client, shard, path))
      return;
    try {
      check_destination(path, shard, should_replace);
    } catch (const Error& error) {
      fmt::print(stderr, "obt: {}\n", error.what());
      ++conflict_count;
      return;
    }
    download_to_path(client, shard, path, should_replace ? RenameMode::kReplace : RenameMode::kNoReplace);
    ++fetched_count;
  };
  run_shard_jobs(session, "Fetched", shards.size(), [&](ApiClient& client, std::size_t index) {
    fetch_current_version(client, shards[index], /*can_rewind=*/true,
                          std::bind_front(fetch_version, std::ref(client)));
  });
  const std::size_t unchanged_count = shards.size() - fetched_count - conflict_count;
  session.print_result({{"destination", directory},
                        {"fetched_count", fetched_count.load()},
                        {"unchanged_count", unchanged_count}},
                       fmt::format("{}: {} fetched, {} unchanged\n", directory.string(), fetched_count.load(),
                                   unchanged_count));
  return conflict_count == 0 ? ExitStatus::kSuccess : ExitStatus::kError;
}

ExitStatus run_shards(ClientSession& session, const ShardsOptions& options) {
  return print_shards(session, options.prefix, options.is_deleted, options.timeout);
}

}  // namespace

std::optional<std::string> parse_shard_selector(const ClientSession& session, const std::string& selector) {
  const auto is_shadowing = [](const NodeConfig& node) {
    return to_lower_case(node.name) + '/' == kSelectorRoot;
  };
  if (session.node.role != Role::kArchive || !selector.starts_with(kSelectorRoot) ||
      std::ranges::any_of(session.cluster.nodes, is_shadowing))
    return std::nullopt;
  return selector.substr(kSelectorRoot.size());
}

ExitStatus print_shards(ClientSession& session, const std::string& prefix, bool is_deleted,
                        const std::string& timeout) {
  const Json shards = session.client.list_shards(
      {{"prefix", prefix}, {"deleted", is_deleted ? "true" : ""}, {"wait", timeout}});
  std::vector<TableRow> rows = {{"OBJECT", "SIZE", "ON UPLINK", "SHA256", is_deleted ? "DELETED" : "PUT"}};
  for (const Json& shard : shards) {
    const Json time = shard.value(is_deleted ? "deletion_time" : "put_time", Json());
    rows.push_back({shard["object"], format_bytes(shard["size_bytes"]),
                    shard.contains("payload_bytes") ? format_bytes(shard["payload_bytes"]) : "-",
                    shard["sha256"], time.is_null() ? "-" : time});
  }
  session.print_result({{"shards", shards}}, shards.empty() ? "No shards.\n" : format_table(rows));
  return ExitStatus::kSuccess;
}

ExitStatus fetch_shards(ClientSession& session, const std::string& name, const Path& destination,
                        bool should_replace) {
  if (name.empty() || name.ends_with('/')) return fetch_data_set(session, name, destination, should_replace);
  fetch_current_version(session.client, get_shard(session.client, name), destination != "-",
                        [&](const Json& shard) {
                          fetch_file(session, shard, Path(name).filename(), destination, should_replace);
                        });
  return ExitStatus::kSuccess;
}

ExitStatus remove_shards(ClientSession& session, const std::vector<std::string>& selectors) {
  std::set<std::string> names;  // All are looked up first, so that a mistyped one deletes nothing.
  for (const std::string& selector : selectors) {
    const std::optional<std::string> name = parse_shard_selector(session, selector);
    if (!name)
      throw UsageError(
          fmt::format("selector '{}' names no shard: delete files with a separate command", selector));
    if (name->empty() || name->ends_with('/'))
      throw UsageError(fmt::format(
          "selector '{0}' is a prefix; `obt prune {0} --keep 0` deletes the shards below it", selector));
    try {
      get_shard(session.client, *name);  // One unknown name cancels the command.
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kIo) throw;  // A shard with a damaged record can still be deleted.
    }
    names.insert(*name);
  }
  Json shards = Json::array();
  const auto print_deletions = [&] {
    session.print_result({{"shards", shards}}, format_shard_deletions("deleted", shards));
  };
  try {
    for (const std::string& name : names)
      shards.push_back(session.client.post_json("/v1/shards/delete", {{"name", name}}));
  } catch (const Error&) {
    if (!shards.empty()) print_deletions();
    throw;
  }
  print_deletions();
  return ExitStatus::kSuccess;
}

ExitStatus prune_shards(ClientSession& session, const std::string& prefix, QueryParameters rule,
                        bool is_dry_run) {
  // "shards/$PREFIX" with an unset variable must not select every shard.
  if (prefix.empty()) throw UsageError("selector 'shards/' names no prefix");
  if (!rule["stream"].empty()) throw UsageError("--stream does not apply to shards");
  if (rule["keep"].empty() && rule["older_than"].empty())
    throw UsageError("a retention rule needs --keep, --older-than or both");
  rule.insert({{"prefix", prefix}, {"dry_run", is_dry_run ? "true" : ""}});
  const Json result = session.client.post_json("/v1/shards/prune", rule);
  const char* verb = is_dry_run ? "would delete" : "deleted";
  session.print_result(
      result, fmt::format("{}{} {} shards, {}\n", format_shard_deletions(verb, result["shards"]), verb,
                          result["shard_count"].dump(), format_bytes(result["size_bytes"])));
  report_damaged_files(result);
  return ExitStatus::kSuccess;
}

void register_shards_command(Command root) {
  Command command = root.add_subcommand("shards", "List the shards in the archive");
  ShardsOptions& options = set_client_action(command, run_shards);
  command.add_option("prefix", &options.prefix, "Only the shards whose names start with this");
  command.add_flag("--deleted", &options.is_deleted, "List the deleted shards instead");
  command
      .add_option("--timeout", &options.timeout,
                  "On an orbital node: wait this long for a contact (default: 3 s)")
      .set_value_name("DURATION");
  command.set_footer(
      "`obt get`, `obt rm` and `obt prune` take shards/NAME or shards/PREFIX/.\n"
      "Example: obt shards corpus/ --node archive-1");
}

}  // namespace obt
