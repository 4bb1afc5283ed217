#include "roles/node/fleet/member_resolution.h"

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

void copy_identity(const MemberIdentity& identity, NodeConfig& node) {
  node.name = identity.name;
  node.id = identity.id;
  node.role = identity.role;
  node.listen = identity.listen;
  node.api = identity.api;
  node.space_address = identity.space_address;
  node.ground_address = identity.ground_address;
  node.transmit = identity.transmit;
  node.backhaul = identity.backhaul;
  node.traffic_weight = identity.traffic_weight;
  node.is_removed = false;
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

// The document's links replace those of the cluster file, except for the links of retained_nodes.
std::vector<LinkConfig> select_links(const ClusterConfig& cluster,
                                     const std::vector<LinkConfig>& previous_links,
                                     const FleetDocument& document, const std::set<NodeId>& retained_nodes) {
  const auto is_retained = [&](const LinkConfig& link) {
    return retained_nodes.contains(link.from) || retained_nodes.contains(link.to);
  };
  if (document.members.empty()) return previous_links;
  std::vector<LinkConfig> links;
  std::ranges::copy_if(previous_links, std::back_inserter(links), is_retained);
  for (const auto& [id, member] : document.members) {
    std::ranges::copy_if(member->details.links, std::back_inserter(links), [&](const LinkConfig& link) {
      return !is_retained(link) && cluster.find_node(link.from) && cluster.find_node(link.to);
    });
  }
  return links;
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
    if (identity->id == self) continue;
    if (!identity->is_removed) {
      copy_identity(*identity, nodes[identity->id]);
    } else {
      (nodes[identity->id] = create_removed_node(identity->id, identity->name)).role = identity->role;
    }
  }
  rename_superseded_nodes(nodes, membership, self);
  store_nodes(nodes, cluster);
  cluster.links = select_links(cluster, cluster.links, *membership.get_document(), {});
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
    if (identity->id == self || (node == nullptr && identity->is_removed)) continue;
    if (identity->is_removed) {
      nodes.at(node->id).is_removed = true;
      retained_nodes.insert(node->id);
    } else if ((node != nullptr && node->role != identity->role) ||
               (is_gateway && changes_log_names(*identity, node, orbital_names))) {
      update.deferred_changes.push_back("the name or role of " + identity->name);
    } else {
      copy_identity(*identity, nodes[identity->id]);
    }
  }
  rename_superseded_nodes(nodes, membership, self);
  store_nodes(nodes, cluster);
  cluster.links = select_links(cluster, running.links, *membership.get_document(), retained_nodes);

  // The link threads choose the transport of each peer once, and their number depends on plain-ltp peers.
  for (const NodeConfig& peer : cluster.nodes) {
    if (peer.id == self) continue;
    const LinkProtocol protocol = cluster.get_link_protocol(self, peer.id);
    const NodeConfig* previous = running.find_node(peer.id);
    const bool has_link = previous != nullptr && (!previous->is_removed || !previous->listen.empty());
    if (has_link ? running.get_link_protocol(self, peer.id) == protocol : protocol != LinkProtocol::kPlainLtp)
      continue;
    update.deferred_changes.push_back("the protocol of the link to " + peer.name);
    retained_nodes.insert(peer.id);
    nodes.erase(peer.id);
    if (previous != nullptr) nodes.emplace(peer.id, *previous);
  }
  store_nodes(nodes, cluster);
  cluster.links = select_links(cluster, running.links, *membership.get_document(), retained_nodes);
  return update;
}

}  // namespace obt
