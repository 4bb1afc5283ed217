#include "base/config/csv_table.h"
#include "base/config/text_values.h"
#include "base/config/toml_section.h"
#include "programs/lab/scenario_file.h"

namespace obt {
namespace {

constexpr double kMaximumSeconds = 1e9;

int parse_ip_version(std::string_view text) {
  const int version = parse_integer<int>(text);
  if (version != 4 && version != 6)
    throw Error(ErrorCode::kInvalidArgument, "{} is neither 4 nor 6", version);
  return version;
}

std::string copy_text(std::string_view text) { return std::string(text); }

// An empty field of an optional column selects the first keyword.
template <typename Enum, const auto& kNames>
Enum read_keyword(const CsvRow& row, std::string_view column) {
  return row.get_text(column).empty() ? Enum{} : row.parse_field(column, parse_enum<Enum, kNames>);
}

double read_number(const CsvRow& row, std::string_view column, double minimum, double maximum) {
  return row.get_number(column, minimum, maximum);
}

Duration read_seconds(const CsvRow& row, std::string_view column, double minimum = 0) {
  return from_seconds(read_number(row, column, minimum, kMaximumSeconds));
}

std::optional<Duration> read_optional_seconds(const CsvRow& row, std::string_view column) {
  if (row.get_text(column).empty()) return std::nullopt;
  return read_seconds(row, column);
}

RateLimiter read_limiter(const CsvRow& row, std::string_view depth_column) {
  RateLimiter limiter{.kind = read_keyword<LimiterKind, kLimiterKindNames>(row, "limiter")};
  if (!row.get_text(depth_column).empty())
    limiter.depth = from_seconds(read_number(row, depth_column, 0, kMaximumSeconds) / 1000);
  return limiter;
}

// `window` is the ScenarioContact or the ScenarioCrosslink of `row`, here and in the next function.
void check_interval(const CsvRow& row, const auto& window) {
  if (window.start < window.end) return;
  throw Error(ErrorCode::kInvalidArgument, "end={} is not after start={}", row.get_text("end"),
              row.get_text("start"));
}

void read_loss_and_delay(const CsvRow& row, auto& window) {
  window.loss_fraction = read_number(row, "loss_percent", 0, 100) / 100;
  window.delay = from_seconds(read_number(row, "delay_ms", 0, kMaximumSeconds) / 1000);
  if (row.has_value("burst_packets")) window.burst_packets = read_number(row, "burst_packets", 1, 1e9);
}

class ScenarioReader {
 public:
  explicit ScenarioReader(Path directory) : directory_(std::move(directory)) {}

  Scenario read_files() {
    read_settings();
    scenario_.plan = read_plan("plan.csv");
    read_csv_table(
        directory_ / "contacts.csv",
        {"node", "station", "start", "end", "downlink_mbps", "uplink_mbps", "loss_percent", "delay_ms"},
        [this](const CsvRow& row) { add_contact(row); });
    read_optional_table(
        "crosslink_plan.csv", {"node", "peer", "start", "end", "mbps"},
        [this](const CsvRow& row) { scenario_.crosslink_plan.push_back(read_crosslink(row)); });
    read_optional_table("crosslinks.csv",
                        {"node", "peer", "start", "end", "mbps", "loss_percent", "delay_ms"},
                        [this](const CsvRow& row) { add_crosslink(row); });
    read_csv_table(directory_ / "transfers.csv", {"time", "node", "direction", "stream", "size_bytes"},
                   [this](const CsvRow& row) { add_transfer(row); });
    read_optional_table("events.csv", {"time", "action", "target"},
                        [this](const CsvRow& row) { add_event(row); });
    std::ranges::stable_sort(scenario_.events, {}, &ScenarioEvent::time);
    return std::move(scenario_);
  }

 private:
  void read_optional_table(std::string_view file_name, const std::vector<std::string_view>& required_columns,
                           const std::function<void(const CsvRow&)>& handle_row) const {
    if (std::filesystem::exists(directory_ / file_name))
      read_csv_table(directory_ / file_name, required_columns, handle_row);
  }

  void read_settings() {
    const toml::table table = parse_toml_file(directory_ / "scenario.toml");
    const TomlSection section(table, {"name", "description", "seed", "duration_s", "drain_s", "mtu",
                                      "ip_version", "protocol", "ground_protocol", "archive", "nodes"});
    scenario_.name = section.parse_required("name", copy_text);
    scenario_.seed = section.parse_optional("seed", parse_integer<std::int64_t>).value_or(0);
    scenario_.duration = section.parse_required("duration_s", parse_duration);
    scenario_.drain = section.parse_optional("drain_s", parse_duration).value_or(0s);
    scenario_.mtu = section.parse_optional("mtu", parse_mtu).value_or(kDefaultMtu);
    scenario_.uses_ipv6 = section.parse_optional("ip_version", parse_ip_version) == 6;
    scenario_.protocol = section.parse_optional("protocol", parse_space_protocol);
    scenario_.ground_protocol =
        section.parse_optional("ground_protocol", parse_ground_protocol).value_or(scenario_.ground_protocol);
    if (table.contains("archive")) {
      const TomlSection archive(section.get_table("archive"), {"store", "endpoint"});
      scenario_.archive = {archive.parse_required("store", copy_text),
                           archive.parse_required("endpoint", copy_text)};
      if (!scenario_.archive->store.starts_with("s3://"))
        throw archive.create_error("store", "expected s3://BUCKET/PREFIX");
    }
    for (const toml::table* node : section.list_tables("nodes")) add_node(*node);
    if (std::ranges::count(scenario_.nodes, Role::kArchive, &ScenarioNode::role) == 0) {
      throw section.create_error("nodes", "no node has role = \"archive\"");
    }
  }

  void add_node(const toml::table& table) {
    const TomlSection section(table, {"name", "role", "storage_bytes", "backhaul_mbps", "backhaul_delay_ms",
                                      "sync_delay_ms", "traffic_weight"});
    const auto register_name = [this](const std::string& name) {
      validate_node_name(name);
      if (node_ids_.try_emplace(to_lower_case(name), scenario_.nodes.size() + 1).second) return name;
      throw Error(ErrorCode::kInvalidArgument, "another node is named \"{}\"", name);
    };
    const auto parse_milliseconds = [](const std::string& text) { return parse_duration(text) / 1000; };
    scenario_.nodes.push_back(
        {.name = section.parse_required("name", register_name),
         .role = section.parse_required("role", parse_role),
         .storage_bytes = section.parse_optional("storage_bytes", parse_byte_size),
         .backhaul = section.parse_optional("backhaul_mbps", parse_mbps),
         .backhaul_delay = section.parse_optional("backhaul_delay_ms", parse_milliseconds).value_or(0s),
         .sync_delay = section.parse_optional("sync_delay_ms", parse_milliseconds).value_or(0s),
         .traffic_weight = section.parse_optional("traffic_weight", parse_traffic_weight).value_or(1)});
  }

  NodeId read_node(const CsvRow& row, std::string_view column, std::optional<Role> role = {}) const {
    return row.parse_field(column, [&](std::string_view name) {
      const auto entry = node_ids_.find(to_lower_case(name));
      if (entry == node_ids_.end()) {
        throw Error(ErrorCode::kInvalidArgument, "scenario.toml has no node named \"{}\"", name);
      }
      if (role && scenario_.get_node(entry->second).role != role) {
        throw Error(ErrorCode::kInvalidArgument, "node \"{}\" must have role = \"{}\"", name,
                    to_string(*role));
      }
      return entry->second;
    });
  }

  Duration read_time(const CsvRow& row) const {
    const Duration time = read_seconds(row, "time");
    if (time <= scenario_.duration) return time;
    throw Error(ErrorCode::kInvalidArgument, "time={} exceeds duration_s={}", to_seconds(time),
                to_seconds(scenario_.duration));
  }

  ScenarioContact read_window(const CsvRow& row) const {
    const ScenarioContact contact{.node = read_node(row, "node", Role::kOrbital),
                                  .station = read_node(row, "station", Role::kStation),
                                  .start = read_seconds(row, "start", -kMaximumSeconds),
                                  .end = read_seconds(row, "end", -kMaximumSeconds),
                                  .downlink = row.get_mbps("downlink_mbps"),
                                  .uplink = row.get_mbps("uplink_mbps")};
    check_interval(row, contact);
    return contact;
  }

  ScenarioCrosslink read_crosslink(const CsvRow& row) const {
    const ScenarioCrosslink crosslink{.node = read_node(row, "node", Role::kOrbital),
                                      .peer = read_node(row, "peer", Role::kOrbital),
                                      .start = read_seconds(row, "start", -kMaximumSeconds),
                                      .end = read_seconds(row, "end", -kMaximumSeconds),
                                      .rate = row.get_mbps("mbps")};
    if (crosslink.node == crosslink.peer)
      throw Error(ErrorCode::kInvalidArgument, "node and peer are both \"{}\"", row.get_text("node"));
    check_interval(row, crosslink);
    return crosslink;
  }

  void add_crosslink(const CsvRow& row) {
    ScenarioCrosslink crosslink = read_crosslink(row);
    read_loss_and_delay(row, crosslink);
    reserve_interval(std::minmax(crosslink.node, crosslink.peer), crosslink.start, crosslink.end);
    scenario_.crosslinks.push_back(crosslink);
  }

  // Throws if an earlier row of `pair` overlaps the interval.
  void reserve_interval(std::pair<NodeId, NodeId> pair, Duration start, Duration end) {
    auto& starts = start_times_by_end_[pair];
    if (const auto other = starts.upper_bound(start); other != starts.end() && other->second < end) {
      throw Error(ErrorCode::kInvalidArgument,
                  "this row overlaps the same pair's row with start={} and end={}", to_seconds(other->second),
                  to_seconds(other->first));
    }
    starts[end] = start;
  }

  std::vector<ScenarioContact> read_plan(const std::string& file_name) const {
    std::vector<ScenarioContact> plan;
    read_csv_table(directory_ / file_name,
                   {"node", "station", "start", "end", "downlink_mbps", "uplink_mbps"},
                   [&](const CsvRow& row) { plan.push_back(read_window(row)); });
    return plan;
  }

  void add_contact(const CsvRow& row) {
    ScenarioContact contact = read_window(row);
    read_loss_and_delay(row, contact);
    contact.downlink_limiter = read_limiter(row, "downlink_queue_ms");
    contact.uplink_limiter = read_limiter(row, "uplink_queue_ms");
    if (!row.get_text("bit_error_rate").empty())
      contact.bit_error_rate = read_number(row, "bit_error_rate", 0, 1);

    reserve_interval({contact.node, contact.station}, contact.start, contact.end);
    if (!row.get_text("uplink_start").empty())
      split_at_uplink_start(contact, from_seconds(read_number(row, "uplink_start", row.get_number("start"),
                                                              row.get_number("end"))));
    if (contact.start < contact.end) scenario_.contacts.push_back(contact);
  }

  // Adds the part of `contact` that has no uplink, and leaves the rest in `contact`.
  void split_at_uplink_start(ScenarioContact& contact, Duration uplink_start) {
    ScenarioContact first_part = contact;
    first_part.end = contact.start = uplink_start;
    first_part.uplink = {};
    if (first_part.start < first_part.end) scenario_.contacts.push_back(first_part);
  }

  void read_content_source(const CsvRow& row, ScenarioTransfer& transfer) const {
    if (row.get_text("file").empty()) {
      transfer.size_bytes = row.get_count("size_bytes");
      return;
    }
    transfer.file = std::filesystem::absolute(directory_ / row.get_text("file"));
    if (!std::filesystem::is_regular_file(transfer.file))
      throw Error(ErrorCode::kInvalidArgument, "column file: {} is not a regular file",
                  transfer.file.string());
    transfer.size_bytes = std::filesystem::file_size(transfer.file);
    if (!row.get_text("size_bytes").empty() && row.get_count("size_bytes") != transfer.size_bytes) {
      throw Error(ErrorCode::kInvalidArgument, "column size_bytes must be empty or {}, the size of {}",
                  transfer.size_bytes, transfer.file.string());
    }
  }

  void check_object_size(const ScenarioTransfer& transfer) const {
    if (transfer.object.empty()) return;
    const auto first = std::ranges::find(scenario_.transfers, transfer.object, &ScenarioTransfer::object);
    if (first == scenario_.transfers.end() || first->size_bytes == transfer.size_bytes) return;
    throw Error(ErrorCode::kInvalidArgument, "size_bytes={} differs from {} in an earlier row of object={}",
                transfer.size_bytes, first->size_bytes, transfer.object);
  }

  void add_transfer(const CsvRow& row) {
    row.parse_field("stream", validate_stream_name);
    ScenarioTransfer transfer{
        .time = read_time(row),
        .node = read_node(row, "node", Role::kOrbital),
        .direction = row.parse_field("direction", parse_enum<Direction, kDirectionNames>),
        .stream = std::string(row.get_text("stream")),
        .deadline = read_optional_seconds(row, "deadline"),
        .if_infeasible = read_keyword<InfeasiblePolicy, kInfeasiblePolicyNames>(row, "if_infeasible"),
        .content = read_keyword<ContentKind, kContentKindNames>(row, "content")};
    read_content_source(row, transfer);
    if (!row.get_text("priority").empty())
      transfer.priority = row.parse_field("priority", parse_integer<std::int32_t>);
    if (!row.get_text("ordered_by").empty())
      transfer.ordered_by = read_node(row, "ordered_by", Role::kArchive);
    if (transfer.ordered_by != kNoNode && transfer.direction == Direction::kPush) {
      throw Error(ErrorCode::kInvalidArgument, "column ordered_by applies only to direction=pull");
    }
    if (transfer.direction == Direction::kPull) transfer.object = row.get_text("object");
    check_object_size(transfer);
    scenario_.transfers.push_back(std::move(transfer));
  }

  void add_event(const CsvRow& row) {
    ScenarioEvent event{.time = read_time(row),
                        .action = row.parse_field("action", parse_enum<EventAction, kEventActionNames>),
                        .target = read_node(row, "target"),
                        .duration = read_optional_seconds(row, "duration_s")};
    const bool needs_ground_node =
        event.action == EventAction::kPartition || event.action == EventAction::kLoadPlan;
    if (needs_ground_node && scenario_.get_node(event.target).role == Role::kOrbital) {
      throw Error(ErrorCode::kInvalidArgument, "action={} needs a ground node, but target={} is orbital",
                  to_string(event.action), row.get_text("target"));
    }
    read_argument(row, event);
    scenario_.events.push_back(std::move(event));
  }

  void read_argument(const CsvRow& row, ScenarioEvent& event) {
    if (event.action == EventAction::kRollback) {
      event.snapshot_time = from_seconds(read_number(row, "argument", 0, row.get_number("time")));
    } else if (event.action == EventAction::kClockSkew) {
      event.clock_offset = read_seconds(row, "argument", -kMaximumSeconds);
    } else if (event.action == EventAction::kLoadPlan) {
      event.plan_file = row.get_required_text("argument");
      scenario_.replacement_plans[event.plan_file] = read_plan(event.plan_file);
    } else if (event.action == EventAction::kAbandon) {
      event.transfer_index =
          static_cast<std::size_t>(read_number(row, "argument", 1, scenario_.transfers.size())) - 1;
    }
  }

  Path directory_;
  Scenario scenario_;
  std::map<std::string, NodeId> node_ids_;  // By lower-case name.
  std::map<std::pair<NodeId, NodeId>, std::map<Duration, Duration>> start_times_by_end_;
};

}  // namespace

Scenario read_scenario(const Path& directory) { return ScenarioReader(directory).read_files(); }

}  // namespace obt
