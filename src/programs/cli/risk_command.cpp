// obt risk.
#include "programs/cli/client_session.h"
#include "programs/cli/commands.h"
#include "programs/cli/text_format.h"

namespace obt {
namespace {

struct RiskOptions {
  QueryParameters filters;
  std::uint64_t limit = 50;
  std::uint64_t offset = 0;
};

std::string format_risk_age(const Json& seconds, const std::string& absence_text) {
  return seconds.is_null() ? absence_text : format_duration(from_seconds(seconds));
}

TableRow format_risk_row(const Json& row) {
  const Json& checkpoint = row["checkpoint"];
  std::string subject = row["stream"].is_null() ? "-" : row["stream"].get<std::string>();
  if (!row["group"].is_null()) subject = "groups/" + row["group"].get<std::string>();
  std::string checkpoint_text = row["is_checkpoint_known"] == true ? "none" : "unknown";
  if (!checkpoint.is_null()) {
    checkpoint_text =
        fmt::format("{} ({})", checkpoint["name"].get<std::string>(), format_bytes(checkpoint["size_bytes"]));
  }
  const bool is_pending_known = !row["pending_count"].is_null();
  std::string bytes_text = is_pending_known ? format_bytes(row["single_copy_bytes"]) : "unknown";
  if (is_pending_known && row["unknown_bytes"] != 0)
    bytes_text += fmt::format(", and {} unknown", format_bytes(row["unknown_bytes"]));
  return {row["node"].get<std::string>(),
          subject,
          checkpoint_text,
          checkpoint.is_null() ? "-" : format_risk_age(checkpoint["age_s"], ""),
          is_pending_known ? row["pending_count"].dump() : "unknown",
          bytes_text,
          format_risk_age(row["report_age_s"], "unknown")};
}

ExitStatus run_risk(ClientSession& session, const RiskOptions& options) {
  QueryParameters query = options.filters;
  query["limit"] = std::to_string(options.limit);
  query["offset"] = std::to_string(options.offset);
  const Json document = session.client.get_json("/v1/risks", query);
  std::vector<TableRow> rows = {
      {"NODE", "STREAM", "NEWEST ON THE GROUND", "AGE", "PENDING", "ONE COPY", "REPORT AGE"}};
  for (const Json& row : document["rows"]) rows.push_back(format_risk_row(row));
  std::string text = rows.size() > 1 ? format_table(rows) : "No stream or group matches.\n";
  if (const std::uint64_t end = options.offset + rows.size() - 1;
      end < document["row_count"].get<std::uint64_t>())
    text += fmt::format("There are {} rows. Continue with --offset {}.\n", document["row_count"].dump(), end);
  if (!document["warning"].is_null())
    text += fmt::format("Warning: {}\n", document["warning"].get<std::string>());
  session.print_result(document, text);
  return ExitStatus::kSuccess;
}

}  // namespace

void register_risk_command(Command root) {
  Command command =
      root.add_subcommand("risk", "Show each newest checkpoint on the ground, and the bytes with one copy");
  RiskOptions& options = set_client_action(command, run_risk);
  command.add_option("--orbital-node", &options.filters["node"], "Only this orbital node");
  command
      .add_option("--search", &options.filters["search"],
                  "Only where this is part of a node's, stream's, group's or checkpoint's name")
      .set_value_name("TEXT");
  command.add_option("--order", &options.filters["order"], "What counts as worst (default: risk)")
      .set_choices({"risk", "age", "bytes"});
  command.add_option("--limit", &options.limit, "At most N rows; 0 for all").show_default();
  command.add_option("--offset", &options.offset, "Skip the first N rows");
  command.set_footer("An archive node shows the fleet, worst first.\nExample: obt risk --node archive-1");
}

}  // namespace obt
