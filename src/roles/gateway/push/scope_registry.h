// The ground nodes' custody scopes in the store. See custody_scope.h.
//
//   custody/NODE_ID/VERSION  The node's last statement.
//   custody/losses/NAME      One for each event after which a station may hold more than its record says.
//
// The records are a cache that may always be deleted as a whole: a station without one is in every scope,
// unless custody/losses/ has only the record "origin", which says that the archive has had scopes from its
// start.
#pragma once

#include "archive/recovery/archive_monitor.h"
#include "base/core/retried_job.h"
#include "roles/common/push/custody_scope.h"
#include "roles/gateway/push/decommission_list.h"

namespace obt {

class ScopeRegistry {
 public:
  ScopeRegistry(CustodyAgent& agent, const DiskMonitor& disk_monitor, const ContactPlan& file_plan,
                ObjectStore& store, const ArchiveMonitor& archive_monitor,
                const DecommissionList& decommissions);

  std::uint64_t get_generation() const { return generation_; }  // 0 until it has read the store.
  CustodyScopeKeeper& get_keeper() { return keeper_; }
  // By the station's word in its open contact, which may be a moment behind.
  bool has_disclaimed(NodeId station, NodeId orbital_node) const;
  // Reads the store, and calls back with those of `stations` that cannot hold a manifest of the node. A
  // station that has never been heard may run 0.4.0, unless the orbital node runs a later release: stations
  // upgrade first.
  void find_unrelated_stations(NodeId orbital_node, bool is_node_upgraded, std::vector<NodeId> stations,
                               std::function<void(std::set<NodeId>)> callback);

  void handle_contact_change(NodeId peer, ContactState state);
  void handle_peer_status(NodeId peer, const PeerStatus& status);
  void schedule_refresh();  // The store, its epoch, or the set of nodes in service has changed.

 private:
  struct Lookup {
    NodeId orbital_node = kNoNode;
    bool is_node_upgraded = false;
    std::vector<NodeId> stations;
    std::function<void(std::set<NodeId>)> callback;
    std::set<NodeId> unrelated_stations;
  };
  struct Batch;

  void handle_statement(NodeId node, const ScopeStatement& statement);
  JobAttempt prepare_batch();
  void finish_batch(const Batch& batch);

  CustodyAgent& agent_;
  const NodeContext& context_ = agent_.context;
  ObjectStore& store_;
  const ArchiveMonitor& archive_monitor_;
  const DecommissionList& decommissions_;
  const std::map<NodeId, CustodyScope> file_scopes_;
  CustodyScopeKeeper keeper_;
  std::uint64_t generation_ = 0;
  std::map<NodeId, CustodyScope> announced_scopes_;
  std::map<NodeId, ScopeStatement> pending_statements_;
  std::map<NodeId, bool> legacy_stations_;  // Heard with release 0.4.0; true once the store says so.
  std::vector<Lookup> lookups_;
  std::uint64_t refresh_count_ = 1;
  std::uint64_t finished_refresh_count_ = 0;
  RetriedJob job_;
};

}  // namespace obt
