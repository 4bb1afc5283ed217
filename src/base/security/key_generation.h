// Creates and rotates the keys of a cluster, in the one key directory that holds every node's secrets.
// Each function is safe to repeat if interrupted.
#pragma once

#include "base/security/fleet_editor.h"
#include "base/security/key_files.h"

namespace obt {

// Keeps existing keys and tokens, and renews outdated certificates. Returns the number of nodes that got a
// new key. Once the fleet has a document, it keeps the existing lists of public keys too.
std::size_t generate_missing_keys(const ClusterConfig& cluster);

KeyPair ensure_fleet_key(const ClusterConfig& cluster);
IssuedKeys read_issued_keys(const ClusterConfig& cluster, const NodeConfig& node);
FleetDocument read_fleet_document(const ClusterConfig& cluster);  // Empty before the first `obt fleet apply`.
void write_fleet_document(const ClusterConfig& cluster, const FleetDocument& document);

// Nodes whose key directories are at most one step apart still communicate, so every node must load the
// result of one step before the next step is taken.
enum class RotationStep {
  kStaged,     // Every node has a new key, which is accepted but not used yet.
  kActivated,  // The new keys are used. The previous keys are still accepted.
};

// Runs before a step that needs every node to have loaded its key in the given state. It throws to stop the
// step.
using DistributionChecker = std::function<void(KeyState)>;

// Takes the next step of a rotation and returns it.
RotationStep rotate_keys(const ClusterConfig& cluster,
                         const DistributionChecker& check_distribution = nullptr);
// The last step: packets and manifests under previous keys no longer verify. Returns the number of keys.
std::size_t retire_previous_keys(const ClusterConfig& cluster,
                                 const DistributionChecker& check_distribution = nullptr);

}  // namespace obt
