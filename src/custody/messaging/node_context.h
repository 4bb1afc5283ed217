// The identity and devices that all custody and transfer components of one node share.
#pragma once

#include "custody/messaging/custody_listener.h"
#include "custody/messaging/link_obstacles.h"
#include "custody/messaging/trace.h"
#include "custody/store/custody_store.h"
#include "transport/link/link_layer.h"

namespace obt {

class CustodyPolicy;

struct CustodyCounters {
  std::uint64_t stored_bytes = 0;
  std::uint64_t pushed_file_bytes = 0;
  std::uint64_t pushed_payload_bytes = 0;
  std::uint64_t duplicate_bytes = 0;
  std::uint64_t repair_bytes = 0;
  std::uint64_t orbital_repair_bytes = 0;  // As orbital nodes reported them to this gateway.
  std::uint64_t evicted_bytes = 0;
  std::uint64_t corrupt_bytes = 0;
  std::uint64_t rejected_fragments = 0;
  std::uint64_t invalid_messages = 0;
  // Of pulls, between orbital nodes.
  std::uint64_t neighbor_received_bytes = 0;
  std::uint64_t neighbor_sent_bytes = 0;
  std::uint64_t neighbor_discarded_bytes = 0;  // They failed verification.
};

// It survives the loss of the data directory.
struct KeyDirectoryAccess {
  FileSystem* file_system = nullptr;  // Null if the node has none.
  Path path;
  bool is_read_only = false;  // It then cannot tell a new disk what the node has given up.
};

struct NodeContext : LinkEnvironment {
  CustodyStore& store;
  TraceSink* trace = nullptr;
  SharedPlan plan;
  CustodyPolicy* policy = nullptr;                                    // Set by the role before the loop runs.
  CustodyListener* listener = &CustodyListener::get_null_listener();  // The role may set it too.
  KeyDirectoryAccess key_directory;
  CustodyCounters counters;
  LinkObstacles link_obstacles;
  std::uint64_t fleet_version = 0;  // Of the node's fleet document, or 0.
  Bytes key_proposal;               // An encoded KeyProposal, while that document requests one.

  MonotonicTime get_time() const { return loop.get_time(); }
  WallTime get_wall_time() const { return loop.get_wall_time(); }
  bool has_role(NodeId node, Role role) const {
    const NodeConfig* config = cluster.find_node(node);
    return config != nullptr && config->role == role;
  }
  bool is_orbital(NodeId node) const { return has_role(node, Role::kOrbital); }
  bool is_station(NodeId node) const { return has_role(node, Role::kStation); }
  bool is_gateway(NodeId node) const { return has_role(node, Role::kArchive); }
  std::string get_name(NodeId node) const {
    const NodeConfig* config = cluster.find_node(node);
    return config != nullptr ? config->name : std::to_string(node);
  }
};

}  // namespace obt
