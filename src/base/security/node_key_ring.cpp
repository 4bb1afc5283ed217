#include "base/security/node_key_ring.h"

#include <sodium.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "base/core/error.h"
#include "base/security/keyed_hash.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumCachedPayloadPairKeys = 16384;  // Each orbital process needs one.
constexpr std::size_t kMaximumCachedSeededKeys = 16384;

KeyPair derive_seeded_key_pair(NodeId node, std::uint64_t seed) {
  thread_local std::map<std::pair<NodeId, std::uint64_t>, KeyPair> key_pairs;
  if (const auto entry = key_pairs.find({node, seed}); entry != key_pairs.end()) return entry->second;
  if (key_pairs.size() >= kMaximumCachedSeededKeys) key_pairs.clear();
  KeySeed key_seed{};
  boost::endian::store_big_u64(key_seed.data(), seed);
  boost::endian::store_big_u32(key_seed.data() + sizeof seed, node);
  return key_pairs.try_emplace({node, seed}, key_seed).first->second;
}

}  // namespace

bool is_signed_by_any(const std::vector<PublicKey>& keys, ByteView message, const Signature& signature) {
  return std::ranges::any_of(keys, [&](const PublicKey& key) {
    return crypto_sign_verify_detached(signature.data(), message.data(), message.size(), key.data()) == 0;
  });
}

KeyPair::KeyPair(const KeySeed& seed) {
  OBT_CHECK(sodium_init() >= 0);
  crypto_sign_seed_keypair(public_key_.data(), secret_key_.data(), seed.data());
}

Signature KeyPair::sign_message(ByteView message) const {
  Signature signature;
  crypto_sign_detached(signature.data(), nullptr, message.data(), message.size(), secret_key_.data());
  return signature;
}

std::optional<PairKey> KeyPair::derive_pair_key(const PublicKey& peer_key) const {
  std::array<std::uint8_t, crypto_scalarmult_BYTES> scalar, peer_point, shared_secret;
  if (crypto_sign_ed25519_sk_to_curve25519(scalar.data(), secret_key_.data()) != 0 ||
      crypto_sign_ed25519_pk_to_curve25519(peer_point.data(), peer_key.data()) != 0 ||
      crypto_scalarmult(shared_secret.data(), scalar.data(), peer_point.data()) != 0) {
    return std::nullopt;
  }
  const auto [lower_key, higher_key] = std::minmax(public_key_, peer_key);
  return compute_keyed_hash<PairKey>(shared_secret, {as_bytes("obt pair key 1"), lower_key, higher_key});
}

PairKey KeyPair::derive_file_secret(ByteView file_digest) const {
  return compute_keyed_hash<PairKey>(secret_key_, {as_bytes("obt file secret 1"), file_digest});
}

void NodeKeyRing::replace_keys(KeySet keys) {
  OBT_CHECK(!keys.own_keys.empty());
  const std::lock_guard lock(mutex_);
  keys_ = std::move(keys);
  const std::vector<PublicKey> payload_keys = keys_.list_public_keys(kPayloadKeyOwner);
  if (!payload_keys.empty()) payload_public_key_ = payload_keys.front();  // A running upload relies on one.
  pair_key_cache_.clear();
  payload_pair_key_cache_.clear();
  ++generation_;
}

std::vector<PairKey> NodeKeyRing::get_pair_keys(NodeId peer) const {
  if (peer == kPayloadKeyOwner) return {};
  const std::lock_guard lock(mutex_);
  if (const auto entry = pair_key_cache_.find(peer); entry != pair_key_cache_.end()) return entry->second;
  std::vector<PairKey> pair_keys;
  for (const PublicKey& peer_key : keys_.list_public_keys(peer)) {
    for (const KeyPair& own_key : keys_.own_keys) {
      if (const auto pair_key = own_key.derive_pair_key(peer_key)) pair_keys.push_back(*pair_key);
    }
  }
  // `peer` can come from an unauthenticated packet, so unknown ids must not grow the cache.
  if (!pair_keys.empty()) pair_key_cache_[peer] = pair_keys;
  return pair_keys;
}

KeyId NodeKeyRing::get_key_id() const {
  const std::lock_guard lock(mutex_);
  return derive_key_id(keys_.own_keys.front().get_public_key());
}

std::vector<KeyId> NodeKeyRing::list_accepted_key_ids() const {
  const std::lock_guard lock(mutex_);
  std::vector<KeyId> ids;
  for (const KeyPair& key : std::span(keys_.own_keys).subspan(1))
    ids.push_back(derive_key_id(key.get_public_key()));
  return ids;
}

KeyId NodeKeyRing::get_public_keys_id() const {
  const std::lock_guard lock(mutex_);
  return keys_.public_keys_id;
}

Signature NodeKeyRing::sign_message(ByteView message) const {
  const std::lock_guard lock(mutex_);
  return keys_.own_keys.front().sign_message(message);
}

bool NodeKeyRing::verify_signature(NodeId signer, ByteView message, const Signature& signature) const {
  return signer != kPayloadKeyOwner && is_signed_by_any(list_public_keys(signer), message, signature);
}

bool NodeKeyRing::verify_retired_signature(NodeId signer, ByteView message,
                                           const Signature& signature) const {
  std::unique_lock lock(mutex_);
  const std::vector<PublicKey> retired_keys = keys_.list_retired_keys(signer);
  lock.unlock();
  return is_signed_by_any(retired_keys, message, signature);
}

std::vector<PublicKey> NodeKeyRing::list_public_keys(NodeId node) const {
  const std::lock_guard lock(mutex_);
  return keys_.list_public_keys(node);
}

std::vector<PublicKey> NodeKeyRing::list_retired_keys(NodeId node) const {
  const std::lock_guard lock(mutex_);
  return keys_.list_retired_keys(node);
}

std::optional<PublicKey> NodeKeyRing::find_payload_public_key() const {
  const std::lock_guard lock(mutex_);
  return payload_public_key_;
}

std::vector<KeyId> NodeKeyRing::list_payload_key_ids() const {
  const std::lock_guard lock(mutex_);
  std::vector<KeyId> ids;
  ids.reserve(keys_.payload_keys.size());
  for (const KeyPair& key : keys_.payload_keys) ids.push_back(derive_key_id(key.get_public_key()));
  return ids;
}

const KeyPair* NodeKeyRing::find_payload_key(const KeyId& key_id) const {
  const auto key = std::ranges::find(
      keys_.payload_keys, key_id, [](const KeyPair& pair) { return derive_key_id(pair.get_public_key()); });
  return key == keys_.payload_keys.end() ? nullptr : &*key;
}

std::optional<PairKey> NodeKeyRing::derive_payload_pair_key(const KeyId& key_id,
                                                            const PublicKey& peer_key) const {
  const std::lock_guard lock(mutex_);
  if (const auto entry = payload_pair_key_cache_.find({key_id, peer_key});
      entry != payload_pair_key_cache_.end())
    return entry->second;
  const KeyPair* key = find_payload_key(key_id);
  const std::optional<PairKey> pair_key = key != nullptr ? key->derive_pair_key(peer_key) : std::nullopt;
  if (payload_pair_key_cache_.size() >= kMaximumCachedPayloadPairKeys) payload_pair_key_cache_.clear();
  if (pair_key) payload_pair_key_cache_[{key_id, peer_key}] = *pair_key;
  return pair_key;
}

std::optional<PairKey> NodeKeyRing::derive_file_secret(const KeyId& key_id, ByteView file_digest) const {
  const std::lock_guard lock(mutex_);
  const KeyPair* key = find_payload_key(key_id);
  return key != nullptr ? std::optional(key->derive_file_secret(file_digest)) : std::nullopt;
}

KeySet create_seeded_key_set(NodeId self, std::uint64_t seed, int rotation_step) {
  using Seeds = std::vector<std::uint64_t>;
  const std::array<Seeds, 4> accepted_seeds{{{seed}, {seed, ~seed}, {~seed, seed}, {~seed}}};
  const auto list_keys = [](const Seeds& seeds, NodeId node) {
    std::vector<PublicKey> keys;
    keys.reserve(seeds.size());
    for (const std::uint64_t key_seed : seeds)
      keys.push_back(derive_seeded_key_pair(node, key_seed).get_public_key());
    return keys;
  };
  const Seeds& seeds = accepted_seeds.at(rotation_step);
  KeySet keys{.list_public_keys = std::bind_front(list_keys, seeds),
              .list_retired_keys =
                  std::bind_front(list_keys, &seeds == &accepted_seeds.back() ? Seeds{seed} : Seeds{})};
  for (const std::uint64_t key_seed : seeds) keys.own_keys.push_back(derive_seeded_key_pair(self, key_seed));
  for (const std::uint64_t key_seed : accepted_seeds.at(std::min(rotation_step, 2)))  // None is ever retired.
    keys.payload_keys.push_back(derive_seeded_key_pair(kPayloadKeyOwner, key_seed));
  return keys;
}

}  // namespace obt
