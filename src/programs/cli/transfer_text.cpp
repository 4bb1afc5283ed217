#include "programs/cli/transfer_text.h"

#include "programs/cli/group_commands.h"
#include "programs/cli/text_format.h"

namespace obt {
namespace {

constexpr std::size_t kProgressBarWidth = 24;

bool has_value(const Json& document, const char* key) {
  return document.contains(key) && !document[key].is_null();
}

WallTime get_node_time(const Json& transfer) {
  return transfer.value("time", WallTime(std::chrono::system_clock::now()));
}

std::string format_size(const Json& size_bytes) {
  return size_bytes.is_null() ? "unknown" : format_bytes(size_bytes);
}

std::string describe_time(WallTime time, WallTime now) {
  return fmt::format("{} ({})", format_time(time), format_relative_time(time, now));
}

std::uint64_t compute_progress_percent(const Json& transfer) {
  if (transfer["state"] == "visible") return 100;
  if (!has_value(transfer, "payload_bytes") || transfer["payload_bytes"] == 0) return 0;
  return std::min<std::uint64_t>(100, 100 * transfer["custody_bytes"].get<std::uint64_t>() /
                                          transfer["payload_bytes"].get<std::uint64_t>());
}

std::string describe_progress(const Json& transfer) {
  return fmt::format("{}% ({} of {})", compute_progress_percent(transfer),
                     format_size(transfer["custody_bytes"]), format_size(transfer["payload_bytes"]));
}

std::string describe_delta_base(const Json& transfer) {
  if (transfer.contains("base_object")) return ", against " + transfer["base_object"].get<std::string>();
  return transfer.contains("base_sequence") ? ", against sequence " + transfer["base_sequence"].dump() : "";
}

std::string describe_compression(const Json& transfer) {
  return fmt::format("{} (ratio {:.2f}{})", format_size(transfer["payload_bytes"]),
                     transfer["compression_ratio"].get<double>(), describe_delta_base(transfer));
}

// A file that was published keeps the state "visible" when it no longer exists.
std::string get_shown_state(const Json& transfer) {
  if (transfer["state"] != "visible") return transfer["state"];
  if (transfer.value("is_deleted", false)) return "deleted";
  return transfer.value("reason_code", "") == "lost_with_disk" ? "lost" : "visible";
}

std::string describe_state(const Json& transfer) {
  const std::string reason = transfer["reason"];
  return get_shown_state(transfer) + (reason.empty() ? "" : ": " + reason);
}

void append_pending_rows(std::vector<TableRow>& rows, const Json& transfer, WallTime now) {
  if (has_value(transfer, "blocked_by")) rows.push_back({"blocked by", transfer["blocked_by"]});
  rows.push_back({"crossed link", describe_progress(transfer)});
  for (const Json& custodian : transfer["custodians"]) {
    rows.push_back({"held by", fmt::format("{}: {}", custodian["node"].get<std::string>(),
                                           format_size(custodian["bytes"]))});
  }
  if (transfer["single_copy_bytes"] != 0)
    rows.push_back({"one copy only", format_size(transfer["single_copy_bytes"])});
  if (has_value(transfer, "next_pass")) {
    const Json& pass = transfer["next_pass"];
    rows.push_back(
        {pass["start"].get<WallTime>() <= now ? "current pass" : "next pass",
         fmt::format("{} from {}", pass["station"].get<std::string>(), describe_time(pass["start"], now))});
  } else if (transfer.contains("next_pass")) {
    rows.push_back({"next pass", "none in the plan over a reachable station"});
  }
  rows.push_back({"eta", has_value(transfer, "eta") ? describe_time(transfer["eta"], now) : "unknown"});
  if (has_value(transfer, "report_time"))
    rows.push_back({"last report", describe_time(transfer["report_time"], now)});
}

std::string summarize_transfer(const Json& transfer) {
  std::string text = transfer["reason"];
  if (transfer.contains("sequence"))
    text = "sequence " + transfer["sequence"].dump() + (text.empty() ? "" : ": ") + text;
  const std::string deadline_status = transfer["deadline_status"];
  if (deadline_status == "infeasible" || deadline_status == "late")
    text += " [deadline " + deadline_status + "]";
  return text;
}

}  // namespace

std::string format_transfer_details(const Json& transfer, const std::string& node_name) {
  const WallTime now = get_node_time(transfer);
  std::vector<TableRow> rows;
  for (const char* key : {"id", "node", "direction", "stream", "name"}) rows.push_back({key, transfer[key]});
  if (const Json member = transfer.value("group", Json()); !member.is_null()) {
    rows.push_back({"group", fmt::format("{}, step {}, attempt {}, rank {} of {}", member.value("name", ""),
                                         member["step"].dump(), member["attempt"].dump(),
                                         member["rank"].dump(), member["rank_count"].dump())});
  }
  if (transfer.contains("group_step")) rows.push_back({"step", format_step_state(transfer["group_step"])});
  rows.push_back({"size", format_size(transfer["size_bytes"])});
  if (transfer.value("compression_ratio", 1.0) > 1)
    rows.push_back({"compressed", describe_compression(transfer)});
  if (transfer.contains("neighbor_bytes")) {
    std::vector<std::string> suppliers;
    for (const auto& [name, byte_count] : transfer["neighbor_bytes"].items())
      suppliers.push_back(name + " " + format_size(byte_count));
    rows.push_back({"from neighbors", fmt::format("{}", fmt::join(suppliers, ", "))});
  }
  if (has_value(transfer, "sha256")) rows.push_back({"sha256", transfer["sha256"]});
  if (transfer["priority"] != 0) rows.push_back({"priority", transfer["priority"].dump()});
  if (has_value(transfer, "deadline")) {
    rows.push_back({"deadline", describe_time(transfer["deadline"], now) + ": " +
                                    transfer["deadline_status"].get<std::string>()});
  }
  if (transfer.contains("submitted_by")) rows.push_back({"submitted by", transfer["submitted_by"]});
  if (transfer.contains("abandoned_by")) rows.push_back({"abandoned by", transfer["abandoned_by"]});
  rows.push_back({"state", describe_state(transfer)});
  if (transfer["state"] == "failed") {
    // The reply to a submission lacks the command, and comes from a node that can abandon the transfer.
    const std::string command =
        fmt::format("obt abandon {} --node {}", transfer["id"].get<std::string>(), node_name);
    rows.push_back({"to unblock", "supply it again, or run: " + transfer.value("abandon_command", command)});
  }
  if (transfer.contains("custodians")) append_pending_rows(rows, transfer, now);
  if (transfer.contains("path") && get_shown_state(transfer) != "deleted")
    rows.push_back({"path", transfer["path"]});
  return format_table(rows);
}

std::string format_transfer_table(const Json& transfers, WallTime now) {
  std::vector<TableRow> rows = {
      {"ID", "NODE", "DIRECTION", "STREAM", "NAME", "SIZE", "STATE", "CROSSED", "ETA", "DETAIL"}};
  for (const Json& transfer : transfers) {
    rows.push_back({transfer["id"], transfer["node"], transfer["direction"], transfer["stream"],
                    transfer["name"], format_size(transfer["size_bytes"]), get_shown_state(transfer),
                    fmt::format("{}%", compute_progress_percent(transfer)),
                    has_value(transfer, "eta") ? format_relative_time(transfer["eta"], now) : "-",
                    summarize_transfer(transfer)});
  }
  return format_table(rows);
}

std::string format_progress_line(const Json& transfer) {
  const std::string filled(compute_progress_percent(transfer) * kProgressBarWidth / 100, '#');
  const std::string eta =
      has_value(transfer, "eta") ? format_relative_time(transfer["eta"], get_node_time(transfer)) : "unknown";
  return fmt::format("[{:.<{}}] {}  ETA {}  {}", filled, kProgressBarWidth, describe_progress(transfer), eta,
                     describe_state(transfer));
}

void report_truncation(const Json& page) {
  if (page["truncated"] != true) return;
  std::fflush(stdout);
  fmt::print(stderr, "Older entries are not shown. Continue with --before {}, or list all with --limit 0.\n",
             page["next_before"].get<std::string>());
}

}  // namespace obt
