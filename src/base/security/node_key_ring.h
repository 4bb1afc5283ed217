// The KeyRing on libsodium: Ed25519 signatures, and pair keys from X25519 on the same key pairs.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <unordered_map>

#include "base/security/key_ring.h"

namespace obt {

using KeySeed = std::array<std::uint8_t, 32>;

// The node id under which key files list the archive's payload key.
inline constexpr NodeId kPayloadKeyOwner = kNoNode;

inline KeyId derive_key_id(const PublicKey& key) { return {key[0], key[1], key[2], key[3]}; }

bool is_signed_by_any(const std::vector<PublicKey>& keys, ByteView message, const Signature& signature);

class KeyPair {
 public:
  explicit KeyPair(const KeySeed& seed);

  const PublicKey& get_public_key() const { return public_key_; }
  Signature sign_message(ByteView message) const;
  std::optional<PairKey> derive_pair_key(const PublicKey& peer_key) const;  // nullopt for an invalid point.
  PairKey derive_file_secret(ByteView file_digest) const;

 private:
  PublicKey public_key_{};
  std::array<std::uint8_t, 64> secret_key_{};
};

// In both lists the active key comes first. The others exist only during a rotation.
struct KeySet {
  std::vector<KeyPair> own_keys;
  std::function<std::vector<PublicKey>(NodeId)> list_public_keys;
  std::function<std::vector<PublicKey>(NodeId)> list_retired_keys;
  KeyId public_keys_id{};
  std::vector<KeyPair>
      payload_keys;  // Of a gateway: the active one, then all others that the archive has had.
  std::optional<PublicKey> fleet_key;  // It signs the fleet document. Keys from release 0.4.0 lack it.
};

class NodeKeyRing final : public KeyRing {
 public:
  explicit NodeKeyRing(KeySet keys) { replace_keys(std::move(keys)); }

  void replace_keys(KeySet keys);  // Safe while other threads use the ring.

  std::vector<PairKey> get_pair_keys(NodeId peer) const override;
  std::uint64_t get_generation() const override { return generation_; }
  KeyId get_key_id() const override;
  std::vector<KeyId> list_accepted_key_ids() const override;
  KeyId get_public_keys_id() const override;
  std::vector<PublicKey> list_public_keys(NodeId node) const;
  std::vector<PublicKey> list_retired_keys(NodeId node) const;
  Signature sign_message(ByteView message) const override;
  bool verify_signature(NodeId signer, ByteView message, const Signature& signature) const override;
  bool verify_retired_signature(NodeId signer, ByteView message, const Signature& signature) const override;
  std::optional<PublicKey> find_payload_public_key() const override;
  std::vector<KeyId> list_payload_key_ids() const override;
  std::optional<PairKey> derive_payload_pair_key(const KeyId& key_id,
                                                 const PublicKey& peer_key) const override;
  std::optional<PairKey> derive_file_secret(const KeyId& key_id, ByteView file_digest) const override;

 private:
  const KeyPair* find_payload_key(const KeyId& key_id) const;  // Requires the lock.

  mutable std::mutex mutex_;
  KeySet keys_;
  mutable std::unordered_map<NodeId, std::vector<PairKey>> pair_key_cache_;
  std::optional<PublicKey> payload_public_key_;
  mutable std::map<std::pair<KeyId, PublicKey>, PairKey> payload_pair_key_cache_;
  std::atomic<std::uint64_t> generation_ = 0;
};

// For simulations and tests. Key sets with equal seeds trust each other, for every node id.
// rotation_step is 1 after staging a second key, 2 after activating it, and 3 after retiring the first.
KeySet create_seeded_key_set(NodeId self, std::uint64_t seed = 0, int rotation_step = 0);

}  // namespace obt
