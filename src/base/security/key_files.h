// The files in KEY_DIRECTORY/NAME/, which is all the key material that node NAME needs.
// docs/security.md describes their format.
#pragma once

#include "base/config/cluster_config.h"
#include "base/security/node_key_ring.h"

namespace obt {

// A node sends and signs with its one kActive key. Staged and previous keys are accepted too. Of a retired
// key only the public half remains, for KeyRing::verify_retired_signature().
enum class KeyState { kActive, kStaged, kPrevious, kRetired };

struct KeyRecord {
  NodeId node = kNoNode;
  KeyState state = KeyState::kActive;
  std::array<std::uint8_t, 32> key{};  // A KeySeed or a PublicKey.
};

struct KeyPaths {
  Path secret_keys;
  Path public_keys;
  Path api_token;
  Path api_certificate;
  Path api_key;
  Path api_authority;  // A copy of get_authority_path().
  Path payload_keys;   // Gateways only: a copy of get_payload_keys_path().
  Path fleet_key;      // The public half.
  Path fleet_state;    // The node writes it: see MembershipCopy.
};

KeyPaths get_key_paths(const ClusterConfig& cluster, const NodeConfig& node);
Path get_authority_path(const ClusterConfig& cluster);  // The certificate that API clients trust.
Path get_payload_keys_path(const ClusterConfig& cluster);
Path get_fleet_secret_path(const ClusterConfig& cluster);
Path get_fleet_document_path(
    const ClusterConfig& cluster);  // The last one that `obt fleet apply` has signed.
// Orbital nodes need each other's keys only for crosslinks.
bool needs_public_key(const ClusterConfig& cluster, const NodeConfig& node, const NodeConfig& peer);
std::string format_key_record(const KeyRecord& record);
std::string format_key_records(const std::vector<KeyRecord>& records);
KeyId compute_public_keys_id(const std::vector<KeyRecord>& records);  // A digest of a public_keys file.

// These throw an Error that names the file and the remedy. A secret that other users can access is refused.
void check_private_file(const Path& path);
std::vector<KeyRecord> read_key_records(const Path& path);  // Sorted by node, then by state.
std::vector<KeyRecord> read_secret_keys(const Path& path);
std::vector<KeyRecord> read_secret_keys(const ClusterConfig& cluster, const NodeConfig& node);
KeySet load_key_set(const ClusterConfig& cluster, const NodeConfig& node);
std::string load_api_token(const ClusterConfig& cluster, const NodeConfig& node);

// The node owns that file, so it removes the access of other users itself. Throws if it cannot.
void restrict_fleet_state(const ClusterConfig& cluster, const NodeConfig& node);

// Keeps a power loss from bringing back the files that were replaced, whichever program copied the new ones.
// A failure is only logged, because a read-only file system may not support syncs.
void sync_key_files(FileSystem& file_system, const ClusterConfig& cluster, const NodeConfig& node);

}  // namespace obt
