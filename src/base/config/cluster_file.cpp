// Reads and writes cluster.toml.
#include <algorithm>
#include <charconv>
#include <map>
#include <set>

#include "base/config/cluster_config.h"
#include "base/config/text_values.h"
#include "base/config/toml_section.h"

namespace obt {
namespace {

std::string parse_address(const std::string& text) {
  parse_host_port(text);
  return text;
}

std::string normalize_api_url(const std::string& text) {
  const ApiUrl url = parse_api_url(text.find("://") == text.npos ? "https://" + text : text);
  return url.scheme + "://" + url.address + url.path;
}

NodeId parse_node_id(std::string_view text) {
  constexpr NodeId kMaximumId = std::numeric_limits<NodeId>::max();
  const double id = parse_number(text);
  if (id < 1 || id > kMaximumId || id != std::floor(id)) {
    throw Error(ErrorCode::kInvalidArgument, "{} is not an integer of 1 to {}", text, kMaximumId);
  }
  return static_cast<NodeId>(id);
}

std::uint64_t parse_archive_id(std::string_view text) {
  std::uint64_t id = 0;
  if (text.size() != 2 * sizeof id || std::from_chars(text.begin(), text.end(), id, 16).ptr != text.end()) {
    throw Error(ErrorCode::kInvalidArgument,
                "'{}' is not the 16 hexadecimal digits that `obt archive format` writes", text);
  }
  return id;
}

// An S3 key has at most 1,024 bytes, and PREFIX/recovered/NODE/STREAM/ID/NAME is the longest.
void require_name_fits_store(const std::string& node_name, const std::string& store) {
  constexpr std::string_view kScheme = "s3://";
  constexpr std::size_t kMaximumPrefixAndNameBytes = 469;
  if (!store.starts_with(kScheme)) return;
  const std::size_t prefix_bytes = store.size() - std::min(store.find('/', kScheme.size()), store.size());
  if (prefix_bytes + node_name.size() <= kMaximumPrefixAndNameBytes) return;
  throw Error(ErrorCode::kInvalidArgument,
              "with a store prefix of {} bytes, a node name has at most {} bytes", prefix_bytes,
              kMaximumPrefixAndNameBytes - std::min(prefix_bytes, kMaximumPrefixAndNameBytes));
}

std::string format_archive_id(std::uint64_t id) { return fmt::format("id = \"{:016x}\"", id); }

class ClusterReader {
 public:
  explicit ClusterReader(const Path& path) : directory_(std::filesystem::absolute(path).parent_path()) {}

  ClusterConfig read_cluster(const toml::table& table) && {
    const TomlSection section(table, {"plan", "crosslink_plan", "key_directory", "protocol",
                                      "ground_protocol", "space_mtu", "archive", "nodes", "links"});
    config_.plan = read_path(section, "plan", "plan.csv");
    if (table.contains("crosslink_plan")) config_.crosslink_plan = read_path(section, "crosslink_plan", "");
    config_.key_directory = read_path(section, "key_directory", "keys");
    config_.protocol = section.parse_optional("protocol", parse_space_protocol).value_or(config_.protocol);
    if (config_.protocol == LinkProtocol::kPlainLtp) {
      throw section.create_error("protocol",
                                 "plain-ltp is unauthenticated, so it is valid only in [[links]]");
    }
    config_.ground_protocol = section.parse_optional("ground_protocol", parse_ground_protocol);
    config_.space_mtu = section.parse_optional("space_mtu", parse_mtu);
    read_archive(section.get_table("archive"));
    for (const toml::table* node : section.list_tables("nodes")) read_node(*node);
    if (config_.nodes.empty()) throw section.create_error("nodes", "expected at least one [[nodes]] table");
    std::ranges::sort(config_.nodes, {}, &NodeConfig::id);
    for (const toml::table* link : section.list_tables("links")) read_link(*link);
    return std::move(config_);
  }

 private:
  Path resolve_path(const std::string& text) const {
    const Path path = (directory_ / text).lexically_normal();
    return path.has_filename() ? path : path.parent_path();
  }

  Path read_path(const TomlSection& section, std::string_view key, const std::string& default_path) const {
    return resolve_path(
        section.parse_optional(key, [](std::string text) { return text; }).value_or(default_path));
  }

  NodeId get_node_id(std::string_view name) const {
    const auto entry = node_ids_.find(to_lower_case(name));
    if (entry == node_ids_.end()) throw Error(ErrorCode::kInvalidArgument, "no node is named '{}'", name);
    return entry->second;
  }

  ArchiveConfig read_store(const TomlSection& section) const {
    ArchiveConfig config;
    config.store = section.parse_required("store", [&](const std::string& text) {
      if (text.starts_with("s3://")) return text;
      config.is_relative_path = Path(text).is_relative();
      if (text.find("://") == std::string::npos) return resolve_path(text).string();
      throw Error(ErrorCode::kInvalidArgument, "'{}' is neither a directory nor s3://BUCKET/PREFIX", text);
    });
    const auto parse_s3_setting = [&](const std::string& text) {
      if (config.store.starts_with("s3://")) return text;
      throw Error(ErrorCode::kInvalidArgument, "requires store = \"s3://BUCKET/PREFIX\"");
    };
    config.endpoint = section.parse_optional("endpoint", parse_s3_setting).value_or("");
    config.profile = section.parse_optional("profile", parse_s3_setting).value_or("");
    return config;
  }

  void read_archive(const toml::table& table) {
    const TomlSection section(table, {"store", "id", "endpoint", "profile", "mirror"});
    ArchiveConfig& archive = config_.archive = read_store(section);
    archive.id = section.parse_optional("id", parse_archive_id);
    if (!table.contains("mirror")) return;
    const TomlSection mirror_section(section.get_table("mirror"), {"store", "endpoint", "profile"});
    const ArchiveConfig mirror = read_store(mirror_section);
    const std::string store_prefix = Path(archive.store) / "";
    const std::string mirror_prefix = Path(mirror.store) / "";
    if (mirror.endpoint == archive.endpoint &&
        (store_prefix.starts_with(mirror_prefix) || mirror_prefix.starts_with(store_prefix))) {
      throw mirror_section.create_error(
          "store", fmt::format("'{}' overlaps the archive's store '{}'", mirror.store, archive.store));
    }
    archive.mirror = {mirror.store, mirror.endpoint, mirror.profile};
  }

  void read_node(const toml::table& table) {
    const TomlSection section(table, {"name", "id", "role", "listen", "api", "api_url", "data_directory",
                                      "storage_bytes", "backhaul_mbps", "space_address", "ground_address",
                                      "transmit", "compression", "traffic_weight"});
    NodeConfig node;
    node.name = section.parse_required("name", [this](const std::string& name) {
      validate_node_name(name);
      require_name_fits_store(name, config_.archive.store);
      if (config_.archive.mirror) require_name_fits_store(name, config_.archive.mirror->store);
      return name;
    });
    node.id = section.parse_required("id", parse_node_id);
    node.role = section.parse_required("role", parse_role);
    node.listen = section.parse_required("listen", parse_address);
    const ApiUrl api = section.parse_required("api", parse_api_url);
    if (!api.path.empty()) throw section.create_error("api", "has a path, which only `api_url` may have");
    node.api = api.address;
    node.api_scheme = api.scheme;
    node.api_url = section.parse_optional("api_url", normalize_api_url).value_or("");
    node.data_directory = read_path(section, "data_directory", "data/" + node.name);
    node.storage_bytes = section.parse_optional("storage_bytes", parse_byte_size);
    node.backhaul = section.parse_optional("backhaul_mbps", parse_mbps);
    node.space_address = section.parse_optional("space_address", parse_address).value_or("");
    node.ground_address = section.parse_optional("ground_address", parse_address).value_or("");
    node.transmit = section.parse_optional("transmit", parse_transmit_policy).value_or(node.transmit);
    node.uses_compression = section.find_boolean("compression").value_or(true);
    if (!node.uses_compression && node.role != Role::kOrbital)
      throw section.create_error("compression", "applies only to orbital nodes");
    node.traffic_weight = section.parse_optional("traffic_weight", parse_traffic_weight).value_or(1);
    config_.has_traffic_weights |= table.contains("traffic_weight");
    if (node.traffic_weight != 1 && node.role != Role::kOrbital)
      throw section.create_error("traffic_weight", "applies only to orbital nodes");
    if (node.backhaul == BitRate{}) throw section.create_error("backhaul_mbps", "must be greater than 0");
    if (!node_ids_.emplace(to_lower_case(node.name), node.id).second) {
      throw section.create_error("name", fmt::format("duplicate node name '{}'", node.name));
    }
    if (!used_ids_.insert(node.id).second) {
      throw section.create_error("id", fmt::format("duplicate node id {}", node.id));
    }
    config_.nodes.push_back(std::move(node));
  }

  void read_link(const toml::table& table) {
    const TomlSection section(table, {"from", "to", "address", "protocol", "relay_engine_id"});
    const auto parse_node = [this](std::string_view name) { return get_node_id(name); };
    LinkConfig link{.from = section.parse_required("from", parse_node),
                    .to = section.parse_required("to", parse_node),
                    .address = section.parse_optional("address", parse_address).value_or(""),
                    .protocol = section.parse_optional("protocol", parse_link_protocol)};
    link.relay_engine_id = section.parse_optional("relay_engine_id", parse_node_id);
    if (link.relay_engine_id && (link.protocol != LinkProtocol::kPlainLtp || link.address.empty())) {
      throw section.create_error("relay_engine_id",
                                 "requires protocol = \"plain-ltp\" and the relay's `address`");
    }
    if (link.protocol == LinkProtocol::kTcp && (config_.get_node(link.from).role == Role::kOrbital ||
                                                config_.get_node(link.to).role == Role::kOrbital)) {
      throw section.create_error("protocol", "tcp is for ground links only");
    }
    if (link.protocol && config_.get_node(link.from).role == Role::kOrbital &&
        config_.get_node(link.to).role == Role::kOrbital) {
      throw section.create_error("protocol", "does not apply to a link between two orbital nodes");
    }
    if (link.from == link.to) throw section.create_error("to", "must differ from `from`");
    if (!link_protocols_.emplace(std::pair(link.from, link.to), link.protocol).second) {
      throw section.create_error("to", "duplicate link with the same `from` and `to`");
    }
    const auto reverse = link_protocols_.find({link.to, link.from});
    if (link.protocol && reverse != link_protocols_.end() && reverse->second &&
        reverse->second != link.protocol) {
      throw section.create_error("protocol", "differs from the protocol of the opposite direction");
    }
    config_.links.push_back(std::move(link));
  }

  Path directory_;
  ClusterConfig config_;
  std::map<std::string, NodeId> node_ids_;  // By lower-case name.
  std::set<NodeId> used_ids_;
  std::map<std::pair<NodeId, NodeId>, std::optional<LinkProtocol>> link_protocols_;
};

// Returns no line for an empty value.
std::string format_string_key(std::string_view key, std::string_view value) {
  return value.empty() ? "" : fmt::format("{} = {}\n", key, format_toml_string(value));
}

std::string format_node(const NodeConfig& node) {
  std::string text =
      "\n[[nodes]]\n" + format_string_key("name", node.name) + fmt::format("id = {}\n", node.id) +
      format_string_key("role", to_string(node.role)) + format_string_key("listen", node.listen) +
      format_string_key("api", node.api_scheme.empty() ? node.api : node.api_scheme + "://" + node.api) +
      format_string_key("api_url", node.api_url) +
      format_string_key("data_directory", node.data_directory.string()) +
      format_string_key("space_address", node.space_address) +
      format_string_key("ground_address", node.ground_address);
  if (node.transmit != TransmitPolicy::kAlways)
    text += format_string_key("transmit", to_string(node.transmit));
  if (node.storage_bytes) text += fmt::format("storage_bytes = {}\n", *node.storage_bytes);
  if (!node.uses_compression) text += "compression = false\n";
  if (node.traffic_weight != 1) text += fmt::format("traffic_weight = {}\n", node.traffic_weight);
  if (node.backhaul) text += fmt::format("backhaul_mbps = {}\n", node.backhaul->to_mbps());
  return text;
}

}  // namespace

ClusterConfig load_cluster_config(const Path& path) {
  return ClusterReader(path).read_cluster(parse_toml_file(path));
}

std::string format_cluster_config(const ClusterConfig& config) {
  std::string text = format_string_key("plan", config.plan.string()) +
                     format_string_key("crosslink_plan", config.crosslink_plan.string()) +
                     format_string_key("key_directory", config.key_directory.string());
  if (config.protocol != ClusterConfig().protocol)
    text += format_string_key("protocol", to_string(config.protocol));
  if (config.ground_protocol)
    text += format_string_key("ground_protocol", to_string(*config.ground_protocol));
  if (config.space_mtu) text += fmt::format("space_mtu = {}\n", *config.space_mtu);
  text += "\n[archive]\n" + format_string_key("store", config.archive.store) +
          format_string_key("endpoint", config.archive.endpoint) +
          format_string_key("profile", config.archive.profile);
  if (config.archive.id) text += format_archive_id(*config.archive.id) + '\n';
  if (const std::optional<MirrorConfig>& mirror = config.archive.mirror) {
    text += "\n[archive.mirror]\n" + format_string_key("store", mirror->store) +
            format_string_key("endpoint", mirror->endpoint) + format_string_key("profile", mirror->profile);
  }
  for (const NodeConfig& node : config.nodes) text += format_node(node);
  for (const LinkConfig& link : config.links) {
    text += "\n[[links]]\n" + format_string_key("from", config.get_node(link.from).name) +
            format_string_key("to", config.get_node(link.to).name) +
            format_string_key("address", link.address);
    if (link.protocol) text += format_string_key("protocol", to_string(*link.protocol));
    if (link.relay_engine_id) text += fmt::format("relay_engine_id = {}\n", *link.relay_engine_id);
  }
  return text;
}

// The id goes before `store`, in the same syntax: in a table, with a dotted key, or in an inline table.
std::string insert_archive_id(std::string cluster_text, std::uint64_t id) {
  const toml::table cluster = toml::parse(cluster_text);
  const toml::table& archive = *cluster["archive"].as_table();
  const toml::source_position key = archive.find("store")->first.source().begin;
  std::size_t line_offset = 0;
  for (std::size_t line = 1; line < key.line; ++line) line_offset = cluster_text.find('\n', line_offset) + 1;
  const std::string prefix = cluster_text.substr(line_offset, key.column - 1);
  if (archive.is_inline())
    return cluster_text.insert(cluster_text.find('{', line_offset) + 1, ' ' + format_archive_id(id) + ',');
  return cluster_text.insert(line_offset, prefix + format_archive_id(id) + '\n');
}

}  // namespace obt
