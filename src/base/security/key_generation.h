// Creates and rotates the keys of a cluster, in the one key directory that holds every node's secrets.
// Each function leaves every node's list of public keys up to date, and is safe to repeat if interrupted.
#pragma once

#include "base/security/key_files.h"

namespace obt {

// Keeps existing keys and tokens, and renews outdated certificates. Returns the number of nodes that got a
// new key.
std::size_t generate_missing_keys(const ClusterConfig& cluster);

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
