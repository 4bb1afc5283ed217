// obt passes.
#include "programs/cli/client_session.h"
#include "programs/cli/commands.h"
#include "programs/cli/text_format.h"

namespace obt {
namespace {

struct PassOptions {
  std::string id;
  QueryParameters filters;
  bool ranks_by_loss = false;
  std::uint64_t limit = 50;
};

std::string format_number(const Json& value, std::string_view unit = "", double scale = 1) {
  return value.is_null() ? "-" : fmt::format("{:.1f}{}", scale * value.get<double>(), unit);
}

std::string format_loss(const Json& fraction) { return format_number(fraction, "%", 100); }

std::string format_seconds(const Json& seconds) {
  return seconds.is_null() ? "-" : format_duration(from_seconds(seconds));
}

std::string format_pass_size(const Json& size_bytes) { return format_bytes(size_bytes); }
std::string format_mbps(const Json& mbps) { return format_number(mbps); }

std::string format_directions(const Json& document, const std::string& name,
                              std::string (*format_value)(const Json&)) {
  return format_value(document.at("downlink_" + name)) + " / " + format_value(document.at("uplink_" + name));
}

std::string format_window(const Json& window) {
  return window.is_null() ? "none" : window[0].get<std::string>() + " to " + window[1].get<std::string>();
}

std::string format_cause(const Json& pass) {
  const std::string cause = pass["cause"];
  if (pass["is_open"] == true) return cause == "none" ? "in progress" : cause + ", in progress";
  return cause == "none" ? "-" : cause;
}

std::string format_pass_table(const Json& passes) {
  if (passes.empty()) return "No recorded pass matches.\n";
  std::vector<TableRow> rows = {{"START", "NODE", "STATION", "BYTES", "MBIT/S", "PACKET LOSS", "LATE",
                                 "CUTOFF", "IDLE", "LOST", "CAUSE", "ID"}};
  for (const Json& pass : passes) {
    const std::string start = pass[pass["actual"].is_null() ? "planned" : "actual"][0];
    rows.push_back({start.substr(0, start.find('.')) + 'Z', pass["node"], pass["station"],
                    format_directions(pass, "bytes", format_pass_size),
                    format_directions(pass, "mbps", format_mbps),
                    format_directions(pass, "loss", format_loss), format_seconds(pass["late_start_s"]),
                    format_seconds(pass["cutoff_s"]), format_directions(pass, "idle_s", format_seconds),
                    format_bytes(pass["lost_bytes"]), format_cause(pass), pass["id"]});
  }
  return format_table(rows) + "Pairs are downlink / uplink.\n";
}

std::string format_pass_details(const Json& pass) {
  const std::string cause_text = pass["cause_text"];
  std::string text =
      format_table({{"node", pass["node"]},
                    {"station", pass["station"]},
                    {"planned", format_window(pass["planned"])},
                    {"actual", format_window(pass["actual"])},
                    {"cause", format_cause(pass) + (cause_text.empty() ? "" : ": " + cause_text)},
                    {"late start", format_seconds(pass["late_start_s"])},
                    {"cutoff", format_seconds(pass["cutoff_s"])},
                    {"", std::string("downlink / uplink")},
                    {"carried", format_directions(pass, "bytes", format_pass_size)},
                    {"lost capacity", format_directions(pass, "lost_bytes", format_pass_size)},
                    {"Mbit/s", format_directions(pass, "mbps", format_mbps)},
                    {"packet loss", format_directions(pass, "loss", format_loss)},
                    {"idle", format_directions(pass, "idle_s", format_seconds)}});
  if (const Json sources = pass.value("relayed", Json::array()); !sources.empty()) {
    std::vector<TableRow> source_rows = {{"RELAYED FOR", "BYTES"}};
    for (const Json& source : sources) {
      source_rows.push_back({source["source"].is_null() ? "other nodes" : source["source"].get<std::string>(),
                             format_directions(source, "bytes", format_pass_size)});
    }
    text += '\n' + format_table(source_rows);
  }
  if (pass["samples"].empty()) return text;
  std::vector<TableRow> rows = {{"FROM", "MBIT/S", "PLANNED MBIT/S", "PACKET LOSS"}};
  for (const Json& sample : pass["samples"]) {
    rows.push_back({format_number(sample["offset_s"], "s"), format_directions(sample, "mbps", format_mbps),
                    format_directions(sample, "planned_mbps", format_mbps),
                    format_directions(sample, "loss", format_loss)});
  }
  return text + '\n' + format_table(rows);
}

ExitStatus run_passes(ClientSession& session, const PassOptions& options) {
  QueryParameters query = options.filters;
  query["pass"] = options.id;
  query["order"] = options.ranks_by_loss ? "lost" : "newest";
  query["limit"] = std::to_string(options.limit);
  const Json document = session.client.get_json("/v1/passes", query);
  const Json& passes = document.at("passes");
  if (options.id.empty()) {
    session.print_result(document, format_pass_table(passes));
  } else {
    session.print_result(passes.at(0), format_pass_details(passes.at(0)));
  }
  return ExitStatus::kSuccess;
}

}  // namespace

void register_passes_command(Command root) {
  Command command = root.add_subcommand("passes", "Show what each pass carried, what it lost, and why");
  PassOptions& options = set_client_action(command, run_passes);
  command.add_option("id", &options.id, "Show one pass, with its rate and loss over time");
  command.add_option("--with", &options.filters["node"], "Only the passes of this orbital node or station")
      .set_value_name("NAME");
  command.add_option("--within", &options.filters["within"], "Only the passes of the last 6h, 2d, ...")
      .set_value_name("DURATION")
      .set_validator(parse_duration);
  command.add_flag("--worst", &options.ranks_by_loss, "Rank by lost capacity, instead of newest first");
  command.add_option("--limit", &options.limit, "At most N passes; 0 for all").show_default();
  command.set_footer(
      "An archive node shows the fleet. Capacity counts as lost while data was waiting, or if the pass was "
      "missed.\n"
      "Example: obt passes --worst --within 1d --with gs-03 --node archive-1");
}

}  // namespace obt
