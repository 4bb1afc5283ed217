// What a node knows of the fleet's members and keys: its files, overridden by the fleet document.
#pragma once

#include "base/core/random.h"
#include "roles/node/fleet/introduction.h"
#include "roles/node/fleet/membership_copy.h"

namespace obt {

struct MembershipCopies {
  MembershipCopy data;
  MembershipCopy keys;
};

// Call it on the loop's thread only.
class Membership {
 public:
  // Reads `copies`, as far as it can. `cluster` is the cluster file.
  Membership(MembershipCopies copies, const ClusterConfig& cluster, NodeId self, KeySet file_keys);

  void set_file_keys(KeySet file_keys);
  const KeySet& get_file_keys() const { return file_keys_; }
  const SharedFleetDocument& get_document() const { return document_; }  // Empty before the first one.
  std::uint64_t get_version() const { return document_->header.version; }
  // It lacks a revocation that it has had, or cannot read whether it has had any.
  bool has_lost_document() const;

  // Throws kUnauthorized if the node is known to have another fleet key.
  void check_fleet_key(const PublicKey& fleet_key) const;
  // Takes a verified document. Throws unless the node trusts its fleet key, and has no later version.
  void set_document(SharedFleetDocument document, RandomSource& random);
  bool add_introduction(const Introduction& introduction);  // Returns whether it was valid and new.
  std::vector<Introduction> list_introductions(const std::vector<NodeId>& members);  // At least one.
  std::vector<Introduction> list_fragments(NodeId member,
                                           std::size_t first_index);  // See select_fragments().

  const MembershipCopies& get_copies() const { return copies_; }
  // Returns a blocking job that reads or updates the copies. It is empty if both are current.
  std::function<MembershipCopies()> prepare_synchronization() const;
  // Takes that job's result. Returns whether a file that it has read has changed the keys or the document.
  bool finish_synchronization(MembershipCopies copies, RandomSource& random);
  // Whether the key directory alone would accept a revoked key, or lack a key that the node uses.
  bool is_key_directory_outdated() const;
  std::optional<KeyProposal> find_key_proposal() const;  // Its secret is in the key directory.

  const MemberIdentity* find_identity(NodeId node) const;
  const MemberDetails* find_details(NodeId node) const;  // They may be older than the identity.
  std::vector<const MemberIdentity*> list_identities() const;
  KeySet resolve_keys(const ClusterConfig& cluster) const;  // `cluster` is the result of resolve_members().

 private:
  bool are_copies_read() const { return copies_.data.is_read() && copies_.keys.is_read(); }
  void merge_copies();
  void merge_state(const MembershipState& stored);
  void apply_document();
  bool is_endorsed(const PublicKey& fleet_key, NodeId endorser, const Signature& endorsement) const;
  void generate_requested_key(RandomSource& random);
  Introduction create_introduction();
  std::vector<KeyPair> select_own_keys() const;

  const NodeId self_;
  const std::vector<NodeId> configured_gateways_;
  MembershipCopies copies_;
  KeySet file_keys_;
  SharedFleetDocument document_ = std::make_shared<FleetDocument>();
  std::map<NodeId, MemberIdentity> introduced_identities_;  // Each is later than the document's.
  std::map<NodeId, FleetMember> introduced_members_;        // Likewise.
  MemberAssembler assembler_;
  MembershipState state_;
  std::size_t introduction_count_ = 0;
};

}  // namespace obt
