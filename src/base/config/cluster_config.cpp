#include "base/config/cluster_config.h"

#include <arpa/inet.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <charconv>

#include "base/config/text_values.h"
#include "base/core/error.h"

namespace obt {
namespace {

constexpr std::array<std::string_view, 3> kRoleNames = {"orbital", "station", "archive"};
constexpr std::array<std::string_view, 4> kProtocolNames = {"ltp", "compact", "plain-ltp", "tcp"};
constexpr std::array<std::string_view, 2> kTransmitPolicyNames = {"always", "planned"};
constexpr std::size_t kMinimumMtu = 576;
constexpr std::size_t kMaximumNodeNameBytes = 128;

}  // namespace

const NodeConfig* ClusterConfig::find_node(NodeId id) const {
  const auto node = std::ranges::lower_bound(nodes, id, {}, &NodeConfig::id);
  return node != nodes.end() && node->id == id ? &*node : nullptr;
}

const NodeConfig& ClusterConfig::get_node(NodeId id) const {
  const NodeConfig* node = find_node(id);
  if (node == nullptr) throw Error(ErrorCode::kNotFound, "the cluster file has no node with id {}", id);
  return *node;
}

const NodeConfig& ClusterConfig::get_node(std::string_view name) const {
  auto node = std::ranges::find(nodes, name, &NodeConfig::name);
  if (node == nodes.end())
    node = std::ranges::find_if(nodes,
                                [&](const NodeConfig& entry) { return boost::iequals(entry.name, name); });
  if (node == nodes.end()) throw Error(ErrorCode::kNotFound, "the cluster file has no node named '{}'", name);
  return *node;
}

std::vector<NodeId> ClusterConfig::list_nodes(Role role) const {
  std::vector<NodeId> ids;
  for (const NodeConfig& node : nodes) {
    if (node.role == role && (role == Role::kOrbital || !node.is_removed)) ids.push_back(node.id);
  }
  return ids;
}

const LinkConfig* ClusterConfig::find_link(NodeId from, NodeId to) const {
  const auto link = std::ranges::find_if(
      links, [&](const LinkConfig& entry) { return entry.from == from && entry.to == to; });
  return link == links.end() ? nullptr : &*link;
}

const std::string& ClusterConfig::get_peer_address(NodeId from, NodeId to) const {
  if (const LinkConfig* link = find_link(from, to); link && !link->address.empty()) return link->address;
  const NodeConfig& peer = get_node(to);
  const bool is_space_link = peer.role == Role::kOrbital || get_node(from).role == Role::kOrbital;
  const std::string& address = is_space_link ? peer.space_address : peer.ground_address;
  return address.empty() ? peer.listen : address;
}

LinkProtocol ClusterConfig::get_link_protocol(NodeId first, NodeId second) const {
  for (const LinkConfig* link : {find_link(first, second), find_link(second, first)}) {
    if (link && link->protocol) return *link->protocol;
  }
  if (get_node(first).role == Role::kOrbital || get_node(second).role == Role::kOrbital) return protocol;
  // A link's own address is a modem or an emulator, which may carry only UDP. The API may have the TCP port.
  const auto is_reached_directly = [&](NodeId from, const NodeConfig& to) {
    const auto get_port = [](const std::string& address) { return address.substr(address.rfind(':') + 1); };
    const std::string& address = get_peer_address(from, to.id);
    return (address == to.listen || address == to.ground_address) && get_port(to.listen) != get_port(to.api);
  };
  const bool is_direct =
      is_reached_directly(first, get_node(second)) && is_reached_directly(second, get_node(first));
  return ground_protocol.value_or(is_direct ? LinkProtocol::kTcp : protocol);
}

std::string_view to_string(Role role) { return kRoleNames.at(static_cast<std::size_t>(role)); }
std::string_view to_string(LinkProtocol protocol) {
  return kProtocolNames.at(static_cast<std::size_t>(protocol));
}
Role parse_role(std::string_view text) { return parse_enum<Role, kRoleNames>(text); }
LinkProtocol parse_link_protocol(std::string_view text) {
  return parse_enum<LinkProtocol, kProtocolNames>(text);
}

std::string_view to_string(TransmitPolicy policy) {
  return kTransmitPolicyNames.at(static_cast<std::size_t>(policy));
}
LinkProtocol parse_space_protocol(std::string_view text) {
  if (const LinkProtocol protocol = parse_link_protocol(text); protocol != LinkProtocol::kTcp)
    return protocol;
  throw Error(ErrorCode::kInvalidArgument, "tcp is for ground links only; see ground_protocol");
}

LinkProtocol parse_ground_protocol(std::string_view text) {
  if (const LinkProtocol protocol = parse_link_protocol(text); protocol != LinkProtocol::kPlainLtp)
    return protocol;
  throw Error(ErrorCode::kInvalidArgument, "plain-ltp is unauthenticated, so it is valid only in [[links]]");
}

TransmitPolicy parse_transmit_policy(std::string_view text) {
  return parse_enum<TransmitPolicy, kTransmitPolicyNames>(text);
}

std::uint32_t parse_traffic_weight(std::string_view text) {
  const auto weight = parse_integer<std::uint32_t>(text);
  if (weight == 0) throw Error(ErrorCode::kInvalidArgument, "must be greater than 0");
  return weight;
}

std::size_t parse_mtu(std::string_view text) {
  const std::size_t mtu = parse_integer<std::uint16_t>(text);
  if (mtu < kMinimumMtu) throw Error(ErrorCode::kInvalidArgument, "{} is below {}", mtu, kMinimumMtu);
  return mtu;
}

HostPort parse_host_port(std::string_view text) {
  const std::size_t colon_index = text.rfind(':');
  std::string_view host = text.substr(0, colon_index);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  const std::string_view digits = text.substr(colon_index + 1);
  std::uint16_t port = 0;
  const char* const end = std::from_chars(digits.data(), digits.data() + digits.size(), port).ptr;
  if (colon_index == std::string_view::npos || host.empty() || port == 0 ||
      end != digits.data() + digits.size()) {
    throw Error(ErrorCode::kInvalidArgument, "'{}' is not HOST:PORT with a port of 1 to 65535", text);
  }
  return {std::string(host), port};
}

ApiUrl parse_api_url(std::string_view text) {
  ApiUrl url{.address = std::string(text)};
  if (const std::size_t index = text.find("://"); index != text.npos) {
    url.scheme = to_lower_case(text.substr(0, index));
    const std::string_view remainder = text.substr(index + 3);
    if ((url.scheme != "http" && url.scheme != "https") || remainder.find_first_of("@?#, ") != text.npos)
      throw Error(ErrorCode::kInvalidArgument,
                  "'{}' is not https://HOST[:PORT][/PATH] or the same with http://", text);
    url.address = remainder.substr(0, remainder.find('/'));
    url.path = remainder.substr(url.address.size());
    url.path.erase(url.path.find_last_not_of('/') + 1);
    if (url.address.ends_with(']') || url.address.find(':') == text.npos)
      url.address += url.scheme == "http" ? ":80" : ":443";
  }
  parse_host_port(url.address);
  return url;
}

bool NodeConfig::serves_tls() const {
  if (!api_scheme.empty() || api.empty()) return api_scheme == "https";
  const std::string host = to_lower_case(parse_host_port(api).host);
  if (in_addr address{}; inet_pton(AF_INET, host.c_str(), &address) == 1) return !host.starts_with("127.");
  return host != "localhost" && host != "::1";
}

std::string NodeConfig::get_api_url() const {
  return api_url.empty() ? (serves_tls() ? "https://" : "http://") + api : api_url;
}

void validate_node_name(std::string_view name) {
  const auto is_forbidden = [](unsigned char c) { return c == '/' || c == '\\' || std::iscntrl(c) != 0; };
  if (name.empty() || name.size() > kMaximumNodeNameBytes || name.starts_with('.') ||
      name != trim_whitespace(name) || std::ranges::any_of(name, is_forbidden)) {
    throw Error(ErrorCode::kInvalidArgument,
                "node name '{}' must have 1 to {} bytes, without slashes, control characters, a leading dot "
                "or surrounding spaces",
                name, kMaximumNodeNameBytes);
  }
}

}  // namespace obt
