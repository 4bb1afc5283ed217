// One node's secret keys and the public keys of the other nodes.
#pragma once

#include <optional>

#include "base/core/bytes.h"
#include "base/core/units.h"

namespace obt {

using PairKey = std::array<std::uint8_t, 32>;
using PublicKey = std::array<std::uint8_t, 32>;
using Signature = std::array<std::uint8_t, 64>;
using MessageTag = std::array<std::uint8_t, 16>;
using KeyId = std::array<std::uint8_t, 4>;  // The first bytes of a public key.

// Thread-safe.
class KeyRing {
 public:
  virtual ~KeyRing() = default;
  // The secrets shared with `peer` alone. Send with the first; during a key rotation, accept any.
  // Empty for an unknown peer.
  virtual std::vector<PairKey> get_pair_keys(NodeId peer) const = 0;
  virtual std::uint64_t get_generation() const = 0;  // Changes when get_pair_keys() may have changed.
  virtual KeyId get_key_id() const { return {}; }    // Of the key that this node sends and signs with.
  virtual std::vector<KeyId> list_accepted_key_ids() const { return {}; }  // Its staged and previous keys.
  virtual KeyId get_public_keys_id() const { return {}; }                  // See compute_public_keys_id().
  virtual Signature sign_message(ByteView message) const = 0;
  virtual bool verify_signature(NodeId signer, ByteView message, const Signature& signature) const = 0;
  // Checks the keys that `signer` had before its rotations.
  virtual bool verify_retired_signature(NodeId /*signer*/, ByteView /*message*/,
                                        const Signature& /*signature*/) const {
    return false;
  }

  // The archive's payload keys. A node that does not know the active one's public half accepts no push.
  // Only gateways have the secrets, and the methods that need one return nullopt without it.
  virtual std::optional<PublicKey> find_payload_public_key() const { return std::nullopt; }
  virtual std::vector<KeyId> list_payload_key_ids() const { return {}; }  // Of its secrets, the active first.
  virtual std::optional<PairKey> derive_payload_pair_key(const KeyId& /*key_id*/,
                                                         const PublicKey& /*peer_key*/) const {
    return std::nullopt;
  }
  virtual std::optional<PairKey> derive_file_secret(const KeyId& /*key_id*/, ByteView /*file_digest*/) const {
    return std::nullopt;
  }
};

// End-to-end authentication, under the pair key, of a message that other nodes relay.
MessageTag compute_message_tag(const KeyRing& keys, NodeId peer, ByteView message);
bool verify_message_tag(const KeyRing& keys, NodeId peer, ByteView message, const MessageTag& tag);

}  // namespace obt
