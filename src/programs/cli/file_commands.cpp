// obt ls, get and verify.
#include <mutex>
#include <thread>

#include "base/core/parallel_jobs.h"
#include "programs/cli/commands.h"
#include "programs/cli/download.h"
#include "programs/cli/file_selector.h"
#include "programs/cli/group_commands.h"
#include "programs/cli/shard_commands.h"
#include "programs/cli/text_format.h"
#include "programs/cli/transfer_text.h"

namespace obt {
namespace {

constexpr std::uint64_t kDefaultFileRowCount = 1000;
constexpr std::uint64_t kVerifiedPageSize = 10'000;
constexpr Duration kOutcomeTimeout = 1s;  // Another node may have learned the outcome first.

struct FileOptions {
  std::string selector;
  QueryParameters filters;
  std::optional<std::uint64_t> limit;
  Path destination = ".";
  std::optional<std::string> member;
  bool lists_members = false;
  bool should_replace = false;
  std::int32_t job_count = 16;
};

void require_visible(const Json& transfer) {
  if (transfer.value("is_deleted", false))
    throw Error(ErrorCode::kNotFound, "{} was deleted", transfer["path"].get<std::string>());
  if (transfer["state"] == "visible" && !transfer.contains("sequence")) {
    throw Error(ErrorCode::kNotFound, "transfer {} is a prefix, which has no file; name one of its shards",
                transfer["id"].get<std::string>());
  }
  if (transfer["state"] == "visible" || transfer["state"] == "recovered") return;
  throw Error(ErrorCode::kNotFound, "transfer {} is {}, not visible", transfer["id"].get<std::string>(),
              transfer["state"].get<std::string>());
}

Json select_files(ClientSession& session, const FileOptions& options, std::uint64_t limit) {
  if (!is_transfer_id(options.selector)) {
    QueryParameters query = parse_selector(session, options.selector, options.filters);
    query["limit"] = std::to_string(limit);
    return session.client.get_json("/v1/files", query);
  }
  const Json transfer = session.client.get_transfer(options.selector, kOutcomeTimeout);
  require_visible(transfer);
  return {{"truncated", false}, {"files", Json::array({transfer})}};
}

ExitStatus print_members(ClientSession& session, const std::string& selector) {
  const Json page = session.client.get_json(format_members_path(resolve_transfer_id(session, selector)));
  std::vector<TableRow> rows = {{"SIZE", "MEMBER"}};
  for (const Json& member : page["members"]) {
    if (member["is_directory"] == false) rows.push_back({format_bytes(member["size_bytes"]), member["name"]});
  }
  session.print_result(page, format_table(rows));
  return ExitStatus::kSuccess;
}

ExitStatus run_ls(ClientSession& session, const FileOptions& options) {
  if (options.lists_members) return print_members(session, options.selector);
  if (const auto prefix = parse_shard_selector(session, options.selector))
    return print_shards(session, *prefix, options.filters.at("state") == "deleted");
  if (const auto query = parse_group_selector(session, options.selector)) {
    if (std::ranges::any_of(options.filters, [](const auto& filter) { return !filter.second.empty(); }))
      throw UsageError("a selector below groups/ takes no other filter than --limit");
    return print_group_steps(session, *query, options.limit);
  }
  if (session.use_json && !is_transfer_id(options.selector)) {
    QueryParameters query = parse_selector(session, options.selector, options.filters);
    if (options.limit) query["limit"] = std::to_string(*options.limit);
    session.client.stream_response("/v1/files", query, write_standard_output);
    return ExitStatus::kSuccess;
  }
  const Json page = select_files(session, options, options.limit.value_or(kDefaultFileRowCount));
  std::vector<TableRow> rows = {{"ID", "VISIBLE SINCE", "SIZE", "FILE"}};
  for (const Json& file : page["files"]) {
    rows.push_back({file["id"], file["final_time"].is_null() ? "-" : file["final_time"],
                    format_bytes(file["size_bytes"]), format_selector(file)});
  }
  session.print_result(page, format_table(rows));
  report_truncation(page);
  if (page.contains("warning")) fmt::print(stderr, "obt: {}\n", page["warning"].get<std::string>());
  return ExitStatus::kSuccess;
}

Json select_download(ClientSession& session, const FileOptions& options) {
  Json transfer =
      session.client.get_transfer(resolve_transfer_id(session, options.selector), kOutcomeTimeout);
  const bool is_failed_push = transfer["state"] == "failed" && transfer["direction"] == "push";
  if (!is_failed_push || transfer["sha256"].is_null()) require_visible(transfer);
  return transfer;
}

// The one rank of a step that has the member.
Json select_rank_with_member(ApiClient& client, QueryParameters query, const std::string& member) {
  if (!query.contains("step")) throw UsageError("--member needs a step: write groups/GROUP/STEP");
  query["usable"] = "true";
  Json files = client.get_json("/v1/groups", query)["files"];
  std::erase_if(files.get_ref<Json::array_t&>(), [&](const Json& file) {
    if (file["is_directory"] == false) return true;
    const Json members = client.get_json(format_members_path(file["id"]))["members"];
    return std::ranges::none_of(members, [&](const Json& other) { return other["name"] == Json(member); });
  });
  if (files.size() == 1) return files.front();
  throw Error(ErrorCode::kNotFound, "{} ranks of the step have the member '{}'{}", files.size(), member,
              files.empty() ? "" : ": select one with groups/GROUP/STEP/RANK");
}

ExitStatus run_member_get(ClientSession& session, const FileOptions& options) {
  const std::string member = Path(*options.member).lexically_normal();
  if (member.empty()) throw UsageError("--member names no file");
  if (parse_shard_selector(session, options.selector))
    throw UsageError(
        "--member needs a pushed directory; `obt put --each` stores files as shards of their own");
  const auto query = parse_group_selector(session, options.selector);
  return fetch_member(session,
                      query && !query->contains("rank")
                          ? select_rank_with_member(session.client, *query, member)
                          : select_download(session, options),
                      member, options.destination, options.should_replace);
}

ExitStatus run_get(ClientSession& session, const FileOptions& options) {
  if (options.member) return run_member_get(session, options);
  if (const auto name = parse_shard_selector(session, options.selector))
    return fetch_shards(session, *name, options.destination, options.should_replace);
  if (const auto query = parse_group_selector(session, options.selector); query && !query->contains("rank"))
    return fetch_group_step(session, *query, options.destination, options.should_replace);
  const Json file = select_download(session, options);
  return fetch_file(session, file, Path(get_file_name(file)).filename(), options.destination,
                    options.should_replace);
}

Json describe_absent_file(const Json& file, const std::string& reason) {
  return {{"id", file["id"]},
          {"path", file["path"]},
          {"sha256", file["sha256"]},
          {"ok", false},
          {"reason", reason}};
}

// Users delete inbox files and recovered files themselves.
bool must_exist(const Json& file) { return file["direction"] == "push" && file.contains("sequence"); }

// Returns null for a file that was deleted deliberately after it was listed.
Json verify_file(ApiClient& client, const Json& file) {
  try {
    return client.verify_content(file["id"]);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) throw;
    if (!must_exist(file)) return {};
    // The listing applies the deletions of other gateways.
    client.get_json(
        "/v1/files",
        {{"node", file["node"]}, {"stream", file["stream"]}, {"sequence", file["sequence"].dump()}});
    const bool is_deleted = client.get_transfer(file["id"], 0s).value("is_deleted", false);
    return is_deleted ? Json() : describe_absent_file(file, error.what());
  }
}

// A gateway probes its store once a second, so a warning can outlast its cause.
Json fetch_checked_page(ApiClient& client, const std::string& path, const QueryParameters& query) {
  const auto deadline = std::chrono::steady_clock::now() + 5s;
  for (;; std::this_thread::sleep_for(250ms)) {
    Json page = client.get_json(path, query);
    if (!page.contains("warning") || std::chrono::steady_clock::now() > deadline) return page;
  }
}

// Visits each page of a listing.
void visit_pages(ApiClient& client, const std::string& path, QueryParameters query,
                 const std::function<void(const Json&)>& visitor) {
  query["limit"] = std::to_string(kVerifiedPageSize);
  for (Json page; page.is_null() || page["truncated"] == true; visitor(page)) {
    if (!page.is_null()) query["before"] = page["next_before"];
    page = page.is_null() ? fetch_checked_page(client, path, query) : client.get_json(path, query);
  }
}

// The published files that the archive is known to have lost. They are not listed as visible.
Json list_missing_files(ApiClient& client, QueryParameters query) {
  Json files = Json::array();
  const std::string sequence = std::exchange(query["sequence"], "");
  if (sequence == "latest") return files;
  query["state"] = "failed";
  visit_pages(client, "/v1/status", query, [&](const Json& page) {
    for (const Json& transfer : page["transfers"]) {
      if (transfer["reason_code"] == "object_missing" && must_exist(transfer) &&
          (sequence.empty() || transfer["sequence"] == std::stoull(sequence)))
        files.push_back(transfer);
    }
  });
  return files;
}

// Names the deleted files that have an object at their paths again, and returns their ids and paths.
Json report_reappeared_files(ApiClient& client, QueryParameters query) {
  Json files = Json::array();
  if (query["sequence"] == "latest") return files;
  query["state"] = "reappeared";
  visit_pages(client, "/v1/files", query, [&](const Json& page) {
    for (const Json& file : page["files"]) {
      files.push_back({{"id", file["id"]}, {"path", file["path"]}});
      fmt::print(stderr,
                 "obt: {} was deleted and has reappeared, so it is not listed: `obt rm {}` removes it\n",
                 file["path"].get<std::string>(), file["id"].get<std::string>());
    }
  });
  return files;
}

// Verifies several files at a time, and calls handle_result(file, result) in the order of `files`.
void verify_files(const ClientSession& session, const Json& files, int job_count,
                  const std::function<void(const Json&, const Json&)>& handle_result) {
  std::mutex mutex;
  std::vector<std::unique_ptr<ApiClient>> idle_clients;
  std::map<std::size_t, Json> results;
  std::size_t handled_count = 0;
  const auto run_job = [&](std::size_t index) {
    std::unique_lock lock(mutex);
    if (idle_clients.empty())
      idle_clients.push_back(std::make_unique<ApiClient>(session.cluster, session.node));
    std::unique_ptr<ApiClient> client = std::move(idle_clients.back());
    idle_clients.pop_back();
    lock.unlock();
    Json result = verify_file(*client, files[index]);
    lock.lock();
    idle_clients.push_back(std::move(client));
    results[index] = std::move(result);
    for (; const auto next = results.extract(handled_count); ++handled_count) {
      if (!next.mapped().is_null()) handle_result(files[handled_count], next.mapped());
    }
  };
  run_parallel_jobs(files.size(), run_job, job_count);
}

ExitStatus run_verify(ClientSession& session, const FileOptions& options) {
  Json results = Json::array();
  std::size_t verified_count = 0;
  std::size_t failed_count = 0;
  const auto handle_result = [&](const Json& file, const Json& result) {
    const bool is_intact = result["ok"] == true;
    ++(is_intact ? verified_count : failed_count);
    if (session.use_json) return results.push_back(result);
    fmt::print("{}", format_table({{is_intact ? "OK" : "FAILED", format_selector(file), result["reason"]}}));
  };
  std::size_t absent_count = 0;
  Json reappeared_files = Json::array();
  std::string warning;
  const auto verify_page = [&](const Json& page) {
    verify_files(session, page["files"], options.job_count, handle_result);
    warning = page.value("warning", warning);
  };
  if (is_transfer_id(options.selector)) {
    verify_page(select_files(session, options, 1));
  } else if (std::optional<QueryParameters> group = parse_group_selector(session, options.selector)) {
    if (!group->contains("group") || group->contains("rank"))
      throw UsageError("verify takes groups/GROUP or groups/GROUP/STEP");
    group->emplace("limit", "0");
    verify_page(session.client.get_json("/v1/groups", *group));
  } else {
    QueryParameters query = parse_selector(session, options.selector, options.filters);
    visit_pages(session.client, "/v1/files", query, [&](const Json& page) {
      verify_page(page);
      absent_count += page.value("absent_count", std::size_t{0});
    });
    if (session.node.role == Role::kArchive) {
      for (const Json& file : list_missing_files(session.client, query))
        handle_result(file, describe_absent_file(file, file["reason"]));
      reappeared_files = report_reappeared_files(session.client, query);
      query["state"] = "recovered";
      if (query["sequence"].empty()) visit_pages(session.client, "/v1/files", query, verify_page);
    }
  }
  if (!warning.empty()) fmt::print(stderr, "obt: files may be missing, because {}\n", warning);
  // Users delete inbox files themselves, to free their space.
  const bool has_vanished_files = absent_count > 0 && session.node.role == Role::kArchive;
  if (has_vanished_files) {
    fmt::print(stderr,
               "obt: {} published files have vanished without `obt rm`. `obt prune --vanished --dry-run` "
               "lists them; without --dry-run, it records their deletion as deliberate.\n",
               absent_count);
  }
  const std::string& stream = options.filters.at("stream");
  if (verified_count + failed_count == 0 && !(options.selector.empty() && stream.empty())) {
    throw Error(ErrorCode::kNotFound, "'{}' selects no visible file on node {}",
                options.selector.empty() ? "--stream " + stream : options.selector, session.node.name);
  }
  session.print_result({{"verified_count", verified_count},
                        {"failed_count", failed_count},
                        {"absent_count", absent_count},
                        {"reappeared_files", reappeared_files},
                        {"files", results}},
                       fmt::format("{} verified, {} failed{}\n", verified_count, failed_count,
                                   has_vanished_files ? fmt::format(", {} vanished", absent_count) : ""));
  return failed_count == 0 && !has_vanished_files && warning.empty() ? ExitStatus::kSuccess
                                                                     : ExitStatus::kError;
}

void register_ls(Command command) {
  FileOptions& options = set_client_action(command, run_ls);
  command.add_option("selector", &options.selector, "The files to list; by default all");
  command.add_option("--stream", &options.filters["stream"], "Only this stream");
  command.add_option("--name", &options.filters["name"], "Only files with this name");
  command.add_flag("--members", &options.lists_members, "List the files in one directory instead");
  command.add_option("--state", &options.filters["state"], "Which files to list (default: visible)")
      .set_choices({"visible", "recovered", "deleted", "reappeared"});
  command.add_option("--limit", &options.limit,
                     "The newest N files; 0 for all (default: 1000, or 10000 with --json)");
  command.add_option("--before", &options.filters["before"], "Continue a truncated listing")
      .set_value_name("ID");
  command.set_footer(fmt::format("{}Example: obt ls sat-01/checkpoints --node archive-1", kSelectorHelp));
}

void register_get(Command command) {
  FileOptions& options = set_client_action(command, run_get);
  command.add_option("selector", &options.selector, "One visible file or directory").set_required();
  command.add_option("destination,-o,--output", &options.destination,
                     "A new path, DIRECTORY/ to put it there, or - for standard output (default: .)");
  command.add_option("--member", &options.member, "Only this file of a directory").set_value_name("FILE");
  command.add_flag("--force", &options.should_replace, "Replace an existing file");
  command.set_footer(
      fmt::format("{}Example: obt get sat-01/checkpoints/12 restored --node archive-1", kSelectorHelp));
}

void register_verify(Command command) {
  FileOptions& options = set_client_action(command, run_verify);
  command.add_option("selector", &options.selector, "The files to verify; by default all");
  command.add_option("--stream", &options.filters["stream"], "Only this stream");
  command.add_option("--jobs", &options.job_count, "Files to verify at a time")
      .set_range(1, 256)
      .show_default();
  command.set_footer(fmt::format(
      "{}The exit status is 1 if any file is corrupt, unreadable or has vanished from the archive.",
      kSelectorHelp));
}

}  // namespace

void register_file_commands(Command root) {
  register_ls(root.add_subcommand("ls", "List visible files"));
  register_get(root.add_subcommand("get", "Fetch a visible file and verify it"));
  register_verify(
      root.add_subcommand("verify", "Hash the stored bytes of visible and recovered files again"));
}

}  // namespace obt
