#include "base/security/key_ring.h"

#include <sodium.h>

#include <algorithm>

#include "base/security/keyed_hash.h"

namespace obt {
namespace {

MessageTag compute_tag(const PairKey& key, ByteView message) {
  return compute_keyed_hash<MessageTag>(key, {as_bytes("obt message tag 1"), message});
}

}  // namespace

MessageTag compute_message_tag(const KeyRing& keys, NodeId peer, ByteView message) {
  const std::vector<PairKey> pair_keys = keys.get_pair_keys(peer);
  return pair_keys.empty() ? MessageTag{} : compute_tag(pair_keys.front(), message);
}

bool verify_message_tag(const KeyRing& keys, NodeId peer, ByteView message, const MessageTag& tag) {
  return std::ranges::any_of(keys.get_pair_keys(peer), [&](const PairKey& key) {
    return crypto_verify_16(compute_tag(key, message).data(), tag.data()) == 0;
  });
}

}  // namespace obt
