// Derives the next fleet document from the cluster file, the issued keys and what the nodes report. No I/O.
#pragma once

#include <set>

#include "base/security/fleet_document.h"

namespace obt {

// A node's keys on the administration machine.
struct IssuedKeys {
  std::vector<KeyPair> keys;  // The active key first. Empty if the machine lacks them.
  std::vector<PublicKey> retired_keys;
};

// What a node last reported to an archive node.
struct KeyReport {
  bool is_out_of_service = false;
  std::optional<std::uint64_t> fleet_version;
  std::vector<KeyId> key_ids;  // The active key first.
  std::optional<KeyProposal> proposal;
  bool is_silent = false;
  bool needs_restart = false;        // To apply its fleet_version.
  bool may_run_old_release = false;  // 0.5.0, which takes no links and no `transmit` from an introduction.
};

struct FleetEdit {
  const ClusterConfig& cluster;
  std::function<IssuedKeys(const NodeConfig&)> read_issued_keys;
  std::optional<PublicKey> payload_key;  // nullopt keeps the current one.
  std::map<NodeId, KeyReport> reports;
  // For the first document: the nodes that the fleet runs with. It removes those that `cluster` lacks.
  std::vector<MemberIdentity> running_nodes;
  bool requests_new_keys = false;
  bool ignores_lagging_nodes = false;  // Also those that a change cuts off until their restart.
  std::set<NodeId> restored_nodes;     // They return to their issued keys, also after a removal.
  std::uint16_t version_tag = 0;
  std::set<NodeId>
      replaced_nodes;  // Only these may get an issued key that is unrelated to their previous one.
};

struct FleetRevision {
  FleetDocument document;  // The previous one if nothing has changed.
  std::vector<std::string> added_names;
  std::vector<std::string> removed_names;
  std::vector<std::string> changed_names;
  std::vector<std::string> rotating_names;  // Their rotation needs a further revision.
  std::set<std::string> lagging_names;      // A step of a rotation waits for them.
};

// `previous` is empty for the first document. Throws kInvalidArgument.
FleetRevision revise_fleet_document(const FleetDocument& previous, const FleetEdit& edit,
                                    const KeyPair& fleet_key);

}  // namespace obt
