// obt retention set, list and remove.
#include "programs/cli/retention_commands.h"

#include "programs/cli/commands.h"
#include "programs/cli/file_selector.h"
#include "programs/cli/shard_commands.h"
#include "programs/cli/text_format.h"

namespace obt {
namespace {

struct RetentionArguments {
  std::string selector;
  QueryParameters parameters;
};

QueryParameters parse_retention_arguments(ClientSession& session, const RetentionArguments& arguments) {
  if (parse_shard_selector(session, arguments.selector))
    throw UsageError("retention rules cover only pushes: delete shards with `obt prune shards/PREFIX/`");
  return parse_stream_selector(session, arguments.selector, arguments.parameters);
}

std::string format_retention_rules(const Json& rules) {
  std::vector<TableRow> rows = {{"NODE", "STREAM", "KEEP", "OLDER THAN", "STATE"}};
  for (const Json& rule : rules) {
    const auto format_name = [&](const char* key) {
      return rule[key].is_null() ? "(all)" : rule[key].get<std::string>();
    };
    const Json& age = rule["older_than_s"];
    rows.push_back({format_name("node"),
                    rule["group"].is_null() ? format_name("stream") : "groups/" + format_name("group"),
                    rule["keep"].dump(),
                    age.is_null() ? "-" : format_duration(from_seconds(age.get<double>())),
                    rule["is_suspended"] == true ? "suspended" : "active"});
  }
  return rules.empty() ? "No retention rules.\n" : format_table(rows);
}

ExitStatus run_retention_set(ClientSession& session, const RetentionArguments& arguments) {
  QueryParameters query = parse_retention_arguments(session, arguments);
  if (query["keep"].empty() && query["older_than"].empty())
    throw UsageError("a retention rule needs --keep, --older-than or both");
  const Json rule = session.client.post_json("/v1/retention", query);
  session.print_result(rule, format_retention_rules(Json::array({rule})));
  return ExitStatus::kSuccess;
}

ExitStatus run_retention_list(ClientSession& session, const RetentionArguments&) {
  const Json result = session.client.get_json("/v1/retention");
  session.print_result(result, format_retention_rules(result["rules"]));
  return ExitStatus::kSuccess;
}

ExitStatus run_retention_remove(ClientSession& session, const RetentionArguments& arguments) {
  const Json rule =
      session.client.post_json("/v1/retention/remove", parse_retention_arguments(session, arguments));
  session.print_result(rule, "Removed the retention rule.\n");
  return ExitStatus::kSuccess;
}

void add_scope_options(Command command, RetentionArguments& arguments) {
  command.add_option("selector", &arguments.selector, "NODE, NODE/STREAM or groups/GROUP; by default all");
  command.add_option("--stream", &arguments.parameters["stream"], "Only this stream");
}

}  // namespace

void add_retention_options(Command command, QueryParameters& parameters) {
  command
      .add_option("--keep,--keep-latest", &parameters["keep"],
                  "Keep the newest N files of each stream, and N complete steps of each group (default: 1)")
      .set_value_name("N")
      .set_validator(parse_integer<std::uint64_t>);
  command
      .add_option("--older-than", &parameters["older_than"],
                  "Delete only files that have been visible for this long, such as 30d")
      .set_value_name("DURATION")
      .set_validator(parse_age);
}

void report_damaged_files(const Json& result) {
  const std::uint64_t damaged_count = result.value("damaged_count", std::uint64_t{0});
  if (damaged_count == 0) return;
  for (const Json& file : result["damaged_files"]) {
    fmt::print(stderr, "obt: skipped {}: {}\n", file["path"].get<std::string>(),
               file["reason"].get<std::string>());
  }
  fmt::print(
      stderr,
      "obt: {} damaged or unreadable files were kept, and do not count toward --keep; restore them, or "
      "delete them with `obt rm`\n",
      damaged_count);
}

void register_retention_commands(Command root) {
  Command retention = root.add_subcommand("retention", "Manage the rules by which the archive prunes itself");
  Command set = retention.add_subcommand("set", "Create or replace a rule");
  RetentionArguments& arguments = set_client_action(set, run_retention_set);
  add_scope_options(set, arguments);
  add_retention_options(set, arguments.parameters);
  set.set_footer(
      "The most specific rule decides for each stream. Try it first with `obt prune --dry-run`.\n"
      "Example: obt retention set sat-01/checkpoints --keep 10 --older-than 30d --node archive-1");
  set_client_action(retention.add_subcommand("list", "List the rules"), run_retention_list);
  Command remove = retention.add_subcommand("remove", "Remove a rule");
  add_scope_options(remove, set_client_action(remove, run_retention_remove));
}

}  // namespace obt
