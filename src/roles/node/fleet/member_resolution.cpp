#include "roles/node/fleet/member_resolution.h"

#include <set>

#include "base/config/removed_node.h"
#include "base/config/text_values.h"

namespace obt {
namespace {

using NodeTable = std::map<NodeId, NodeConfig>;

NodeTable index_nodes(const ClusterConfig& cluster) {
  NodeTable nodes;
  for (const NodeConfig& node : cluster.nodes) nodes.emplace(node.id, node);
  return nodes;
}

void store_nodes(const NodeTable& nodes, ClusterConfig& cluster) {
  cluster.nodes.clear();
  for (const auto& [id, node] : nodes) cluster.nodes.push_back(node);
}

// Those that a node also takes for itself. It has the others from its cluster file.
void copy_settings(const MemberIdentity& identity, NodeConfig& node) {
  node.space_address = identity.space_address;
  node.ground_address = identity.ground_address;
  node.transmit = identity.transmit;
  node.backhaul = identity.backhaul;
  node.traffic_weight = identity.traffic_weight;
}

void copy_identity(const MemberIdentity& identity, NodeConfig& node) {
  node.name = identity.name;
  node.id = identity.id;
  node.role = identity.role;
  node.listen = identity.listen;
  node.api = identity.api;
  node.is_removed = node.has_outdated_name = false;
  copy_settings(identity, node);
}

NodeConfig create_removed_member(const MemberIdentity& identity) {
  NodeConfig node = create_removed_node(identity.id, identity.name);
  node.role = identity.role;
  return node;
}

// A member's name goes before that of a node that only the cluster file has, or that was removed.
void rename_superseded_nodes(NodeTable& nodes, const Membership& membership, NodeId self) {
  std::set<std::string> member_names;
  const auto is_member = [&](const NodeConfig& node) {
    return node.id == self || (!node.is_removed && membership.find_identity(node.id) != nullptr);
  };
  for (const auto& [id, node] : nodes) {
    if (is_member(node)) member_names.insert(to_lower_case(node.name));
  }
  for (auto& [id, node] : nodes) {
    if (is_member(node) || !member_names.contains(to_lower_case(node.name))) continue;
    node.name = create_removed_node(id, node.name).name;
    node.is_removed = true;
  }
}

// A member's links replace those of the cluster file, except for the links of retained_nodes.
std::vector<LinkConfig> select_links(const ClusterConfig& cluster,
                                     const std::vector<LinkConfig>& previous_links,
                                     const Membership& membership, const std::set<NodeId>& retained_nodes) {
  const auto is_retained = [&](const LinkConfig& link) {
    return retained_nodes.contains(link.from) || retained_nodes.contains(link.to);
  };
  const auto has_nodes = [&](const LinkConfig& link) {
    return cluster.find_node(link.from) != nullptr && cluster.find_node(link.to) != nullptr;
  };
  std::vector<LinkConfig> links;
  std::ranges::copy_if(previous_links, std::back_inserter(links), [&](const LinkConfig& link) {
    return has_nodes(link) &&
           (is_retained(link) || membership.find_details(get_link_owner(cluster, link)) == nullptr);
  });
  for (const NodeConfig& node : cluster.nodes) {
    if (const MemberDetails* details = membership.find_details(node.id)) {
      std::ranges::copy_if(details->links, std::back_inserter(links),
                           [&](const LinkConfig& link) { return !is_retained(link) && has_nodes(link); });
    }
  }
  return links;
}

// The link threads choose these two for each peer once. They take the others for each contact.
bool needs_own_transport(LinkProtocol protocol) {
  return protocol == LinkProtocol::kTcp || protocol == LinkProtocol::kPlainLtp;
}

// A cluster file may bind every interface, where the document has the address that peers use.
bool is_same_socket(const std::string& configured, const std::string& expected) {
  if (configured == expected || configured.empty() || expected.empty()) return true;
  const HostPort address = parse_host_port(configured);
  return (address.host == "0.0.0.0" || address.host == "::") &&
         address.port == parse_host_port(expected).port;
}

// An orbital node's name selects its logs, which a gateway opens once.
bool changes_log_names(const MemberIdentity& identity, const NodeConfig* node,
                       const std::set<std::string>& orbital_names) {
  if (node == nullptr) return orbital_names.contains(to_lower_case(identity.name));
  return node->role == Role::kOrbital && (node->is_removed || node->name != identity.name);
}

}  // namespace

ClusterConfig resolve_members(ClusterConfig cluster, const Membership& membership, NodeId self) {
  if (membership.get_version() == 0) return cluster;
  NodeTable nodes = index_nodes(cluster);
  for (const MemberIdentity* identity : membership.list_identities()) {
    if (identity->id == self) {
      if (!identity->is_removed) copy_settings(*identity, nodes.at(self));
    } else if (!identity->is_removed) {
      copy_identity(*identity, nodes[identity->id]);
    } else {
      nodes[identity->id] = create_removed_member(*identity);
    }
  }
  rename_superseded_nodes(nodes, membership, self);
  store_nodes(nodes, cluster);
  cluster.links = select_links(cluster, cluster.links, membership, {});
  return cluster;
}

MemberUpdate update_members(const ClusterConfig& running, const Membership& membership, NodeId self) {
  MemberUpdate update{running};
  ClusterConfig& cluster = update.cluster;
  NodeTable nodes = index_nodes(running);
  const bool is_gateway = nodes.at(self).role == Role::kArchive;
  std::set<std::string> orbital_names;
  for (const NodeId id : running.list_nodes(Role::kOrbital))
    orbital_names.insert(to_lower_case(nodes.at(id).name));
  std::set<NodeId> retained_nodes;
  for (const MemberIdentity* identity : membership.list_identities()) {
    const NodeConfig* node = running.find_node(identity->id);
    if (identity->id == self) {
      if (!identity->is_removed) copy_settings(*identity, nodes.at(self));
    } else if (identity->is_removed && node == nullptr) {
      nodes[identity->id] = create_removed_member(*identity);
    } else if (identity->is_removed) {
      nodes.at(node->id).is_removed = true;
      nodes.at(node->id).has_outdated_name = false;
      retained_nodes.insert(node->id);
    } else if ((node != nullptr && node->role != identity->role) ||
               (is_gateway && changes_log_names(*identity, node, orbital_names))) {
      update.deferred_changes.push_back("the name or role of " + identity->name);
      if (node != nullptr) {
        copy_settings(*identity, nodes.at(node->id));
        nodes.at(node->id).has_outdated_name = true;
      }
    } else {
      copy_identity(*identity, nodes[identity->id]);
    }
  }
  rename_superseded_nodes(nodes, membership, self);
  store_nodes(nodes, cluster);
  cluster.links = select_links(cluster, running.links, membership, retained_nodes);

  // The number of link threads depends on plain-ltp peers.
  for (const NodeConfig& peer : cluster.nodes) {
    if (peer.id == self) continue;
    const LinkProtocol protocol = cluster.get_link_protocol(self, peer.id);
    const NodeConfig* previous = running.find_node(peer.id);
    const bool has_link = previous != nullptr && (!previous->is_removed || !previous->listen.empty());
    const LinkProtocol previous_protocol = has_link ? running.get_link_protocol(self, peer.id) : protocol;
    const bool changes_transport = previous_protocol != protocol &&
                                   (needs_own_transport(protocol) || needs_own_transport(previous_protocol));
    if (has_link ? !changes_transport : protocol != LinkProtocol::kPlainLtp) continue;
    update.deferred_changes.push_back("the protocol of the link to " + peer.name);
    retained_nodes.insert(peer.id);
    nodes.erase(peer.id);
    if (previous != nullptr) nodes.emplace(peer.id, *previous);
  }
  store_nodes(nodes, cluster);
  cluster.links = select_links(cluster, running.links, membership, retained_nodes);
  return update;
}

std::vector<std::string> list_unapplied_settings(const NodeConfig& self, const Membership& membership) {
  std::vector<std::string> settings;
  const MemberIdentity* identity = membership.find_identity(self.id);
  if (identity == nullptr || identity->is_removed) return settings;
  if (identity->name != self.name) settings.push_back("name = " + identity->name);
  if (!is_same_socket(self.listen, identity->listen)) settings.push_back("listen = " + identity->listen);
  if (!is_same_socket(self.api, identity->api)) settings.push_back("api = " + identity->api);
  return settings;
}

std::map<std::string, NodeId> list_former_names(const Membership& membership) {
  std::map<std::string, NodeId> ids;
  for (const auto& [id, member] : membership.get_document()->members) {
    if (member->identity.is_removed) continue;
    for (const std::string& name : member->details.former_names) ids[name] = id;
  }
  return ids;
}

}  // namespace obt
