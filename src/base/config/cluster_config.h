// The model of cluster.toml.
#pragma once

#include <string>
#include <vector>

#include "base/core/file_system.h"
#include "base/core/units.h"

namespace obt {

enum class Role { kOrbital, kStation, kArchive, kMaximum = kArchive };
enum class LinkProtocol { kLtp, kCompact, kPlainLtp, kTcp, kMaximum = kTcp };
// When a node may transmit on its space links.
enum class TransmitPolicy { kAlways, kPlanned, kMaximum = kPlanned };

struct NodeConfig {
  std::string name;
  NodeId id = kNoNode;
  Role role = Role::kOrbital;
  std::string listen;  // HOST:PORT
  std::string api;     // HOST:PORT
  Path data_directory;
  std::optional<std::uint64_t> storage_bytes;
  std::optional<BitRate> backhaul;
  std::string space_address;   // Where peers across a space link reach this node. Empty: `listen`.
  std::string ground_address;  // Where ground peers reach this node. Empty: `listen`.
  TransmitPolicy transmit = TransmitPolicy::kAlways;
  bool uses_compression = true;  // Of an orbital node's pushes.
  std::string api_scheme;        // "http", "https", or empty if `api` was written without one.
  std::string api_url;           // Where clients reach the API, such as a reverse proxy. Empty: at `api`.
  std::uint32_t traffic_weight =
      1;                    // An orbital node's traffic relative to the others, for balancing gateways.
  bool is_removed = false;  // See removed_node.h.
  bool has_outdated_name = false;  // The fleet has renamed it or added it again since this gateway started.

  bool serves_tls() const;          // By default, unless `api` is a loopback address.
  std::string get_api_url() const;  // Without a trailing slash.
};

struct LinkConfig {
  NodeId from = kNoNode;
  NodeId to = kNoNode;
  std::string address;                   // Empty: the `listen` address of `to`.
  std::optional<LinkProtocol> protocol;  // Overrides ClusterConfig::protocol for this pair.
  // plain-ltp only: the LTP engine at `address`, if it is a relay and not `to` itself.
  std::optional<NodeId> relay_engine_id;
};

// A second store, to which the gateways copy what they confirm. The members are as in ArchiveConfig.
struct MirrorConfig {
  std::string store;
  std::string endpoint;
  std::string profile;

  bool operator==(const MirrorConfig&) const = default;
};

struct ArchiveConfig {
  std::string store;                // An absolute directory, or s3://BUCKET/PREFIX.
  std::string endpoint;             // S3 only.
  std::optional<std::uint64_t> id;  // `obt archive format` writes it.
  bool is_relative_path = false;    // The cluster file names the directory by a relative path.
  std::string profile;              // S3 only: the AWS profile of its credentials. Empty: the default chain.
  std::optional<MirrorConfig> mirror;

  ArchiveConfig describe_mirror() const {  // Requires `mirror`.
    return {.store = mirror->store, .endpoint = mirror->endpoint, .id = id, .profile = mirror->profile};
  }
};

struct ClusterConfig {
  Path plan;
  Path key_directory;
  ArchiveConfig archive;
  LinkProtocol protocol = LinkProtocol::kCompact;
  std::vector<NodeConfig> nodes;  // Sorted by id.
  std::vector<LinkConfig> links;
  std::optional<std::size_t> space_mtu;  // Of every space link. nullopt: it is discovered.
  // nullopt: tcp between ground nodes that reach each other directly, and otherwise `protocol`.
  std::optional<LinkProtocol> ground_protocol;
  Path crosslink_plan;               // Empty: orbital nodes have no links to each other.
  bool has_traffic_weights = false;  // The file has that key for some node.

  bool has_crosslinks() const { return !crosslink_plan.empty(); }
  const NodeConfig* find_node(NodeId id) const;             // Null if absent. Binary search.
  const NodeConfig& get_node(NodeId id) const;              // Throws kNotFound.
  const NodeConfig& get_node(std::string_view name) const;  // Ignores letter case. Throws kNotFound.
  std::vector<NodeId> list_nodes(Role role) const;          // Without removed ground nodes.
  const LinkConfig* find_link(NodeId from, NodeId to) const;
  const std::string& get_peer_address(NodeId from,
                                      NodeId to) const;  // Where `from` sends datagrams for `to`.
  LinkProtocol get_link_protocol(NodeId first, NodeId second) const;  // The same in both directions.
};

struct HostPort {
  std::string host;  // Without the brackets of an IPv6 address.
  std::uint16_t port = 0;
};

struct ApiUrl {
  std::string scheme;   // In lower case. Empty for plain HOST:PORT.
  std::string address;  // HOST:PORT
  std::string path;     // Without a trailing slash.
};

std::string_view to_string(Role role);
std::string_view to_string(LinkProtocol protocol);
std::string_view to_string(TransmitPolicy policy);
// These throw kInvalidArgument.
Role parse_role(std::string_view text);
LinkProtocol parse_link_protocol(std::string_view text);
LinkProtocol parse_space_protocol(std::string_view text);
LinkProtocol parse_ground_protocol(std::string_view text);
TransmitPolicy parse_transmit_policy(std::string_view text);
std::uint32_t parse_traffic_weight(std::string_view text);
std::size_t parse_mtu(std::string_view text);
HostPort parse_host_port(std::string_view text);
ApiUrl parse_api_url(std::string_view text);
void validate_node_name(std::string_view name);

// Makes every path absolute. Throws kInvalidArgument with the file, line and cause.
ClusterConfig load_cluster_config(const Path& path);
std::string format_cluster_config(const ClusterConfig& config);  // The text of cluster.toml.
// Adds `id` to the [archive] table of a valid cluster file that has none, and keeps the rest of its text.
std::string insert_archive_id(std::string cluster_text, std::uint64_t id);

}  // namespace obt
