// What a node knows of the fleet's members and keys: its files, overridden by the fleet document.
#pragma once

#include "base/core/random.h"
#include "base/security/fleet_document.h"

namespace obt {

// One member's identity, in a datagram that needs no shared key. With it, a node that has missed changes of
// keys or members can open a link, over which it then gets the document.
struct Introduction {
  NodeId sender = kNoNode;           // Neither is authenticated.
  std::uint64_t sender_version = 0;  // A receiver with a later document answers with its introductions.
  PublicKey fleet_key{};
  std::optional<SignedMember> member;  // Without its details.
  NodeId endorser = kNoNode;
  Signature endorsement{};

  OBT_FIELDS(sender, sender_version, fleet_key, member, endorser, endorsement)
};

struct MembershipFiles {
  FileSystem& data_file_system;
  Path document_path;
  FileSystem& key_file_system;
  Path state_path;  // In the key directory, so that it survives the loss of the data directory.
};

MembershipFiles get_membership_files(const ClusterConfig& cluster, const NodeConfig& node,
                                     FileSystem& data_file_system, FileSystem& key_file_system);

// Call it on the loop's thread only.
class Membership {
 public:
  // Reads its files, and ignores damaged ones. `cluster` is the cluster file.
  Membership(MembershipFiles files, const ClusterConfig& cluster, NodeId self, KeySet file_keys);

  void set_file_keys(KeySet file_keys);
  const KeySet& get_file_keys() const { return file_keys_; }
  const SharedFleetDocument& get_document() const { return document_; }  // Empty before the first one.
  std::uint64_t get_version() const { return document_->header.version; }
  bool has_lost_document() const;  // It lacks a revocation that an earlier data directory had.

  // Throws kUnauthorized if the node is known to have another fleet key.
  void check_fleet_key(const PublicKey& fleet_key) const;
  // Takes a verified document. Throws unless the node trusts its fleet key, and has no later version.
  void set_document(SharedFleetDocument document, RandomSource& random);
  bool add_introduction(const Introduction& introduction);  // Returns whether it was valid and new.
  std::vector<Introduction> list_introductions(const std::vector<NodeId>& members);  // At least one.

  // Each returns a blocking job. The second is empty if the key directory is current.
  std::function<void()> prepare_document_write() const;
  std::function<void()> prepare_state_write();
  void handle_state_write() { stored_state_ = written_state_; }
  bool has_unstored_key() const { return state_.secret_keys != stored_state_.secret_keys; }
  std::optional<KeyProposal> find_key_proposal() const;  // Its secret is durable.

  const MemberIdentity* find_identity(NodeId node) const;
  std::vector<const MemberIdentity*> list_identities() const;
  KeySet resolve_keys(const ClusterConfig& cluster) const;  // `cluster` is the result of resolve_members().

 private:
  struct State {
    std::optional<PublicKey> fleet_key;
    std::map<std::uint64_t, KeySeed> secret_keys;         // Generated here, by rotation_version.
    std::map<NodeId, std::uint64_t> revocation_versions;  // Earlier keys of these members are not accepted.
    // Of the latest document that has changed it. A station could withhold that one after a disk loss.
    std::optional<PublicKey> payload_key;
    std::uint64_t payload_key_version = 0;

    bool operator==(const State&) const = default;
    OBT_FIELDS(fleet_key, secret_keys, revocation_versions, payload_key, payload_key_version)
  };

  void read_files();
  void discard_foreign_document();
  bool is_endorsed(const PublicKey& fleet_key, NodeId endorser, const Signature& endorsement) const;
  void update_payload_key();
  void update_secret_keys(RandomSource& random);
  std::vector<KeyPair> select_own_keys() const;

  const MembershipFiles files_;
  const NodeId self_;
  const std::vector<NodeId> configured_gateways_;
  KeySet file_keys_;
  SharedFleetDocument document_ = std::make_shared<FleetDocument>();
  std::map<NodeId, MemberIdentity> introduced_members_;  // Each is later than the document's.
  State state_;
  State written_state_;
  State stored_state_;
  std::size_t introduction_count_ = 0;
};

}  // namespace obt
