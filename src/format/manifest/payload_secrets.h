// How both ends of a transfer obtain its PayloadSecret. See docs/security.md.
#pragma once

#include "base/core/random.h"
#include "base/security/node_key_ring.h"
#include "format/manifest/manifest.h"
#include "format/manifest/payload_cipher.h"

namespace obt {

// Gives the pushes of one orbital process their secrets. It has one ephemeral key pair, so each end needs one
// key agreement for the process, and none for a push.
class PushSealer {
 public:
  PushSealer(const KeyRing& keys, RandomSource& random) : keys_(keys), random_(random) {}

  // Sets the `encryption` of a new push. Returns nullopt if this node knows no payload key.
  std::optional<PayloadSecret> seal_push(Manifest& push);
  // Whether the archive has another payload key by now, and may have lost the one that `push` names.
  bool is_outdated(const Manifest& push) const;
  // Wraps the secret of an outdated push for the current payload key. Its ciphertext stays valid.
  void reseal_push(Manifest& push, const PayloadSecret& secret);

 private:
  struct Agreement {
    PublicKey payload_key{};
    PublicKey sender_key{};
    PairKey pair_key{};
  };

  const Agreement* update_agreement();  // Null without a valid payload key.

  const KeyRing& keys_;
  RandomSource& random_;
  std::optional<Agreement> agreement_;
};

// On a gateway. Both return nullopt if it lacks the payload key that `encryption` names.
std::optional<PayloadSecret> open_push_secret(const Manifest& push, const KeyRing& keys);
std::optional<PayloadSecret> derive_pull_secret(const Content& content, const PayloadEncryption& encryption,
                                                const KeyRing& keys);

// The `encryption` of a gateway's reply to `request`. It keeps the payload key of `current` if the gateway
// has that. Without any, the result wraps no secret, and the pull waits for a key.
PayloadEncryption wrap_pull_secret(const Manifest& request, const Content& content,
                                   const PayloadEncryption& current, NodeId gateway, const KeyRing& keys);
// On the orbital node. Returns nullopt if the secret is of another file, or was wrapped with a retired key.
std::optional<PayloadSecret> unwrap_pull_secret(const Manifest& request, const Content& content,
                                                const PayloadEncryption& encryption, const KeyRing& keys);

// For a gateway that lacks the payload key of `encryption`.
Error make_missing_key_error(const PayloadEncryption& encryption);

}  // namespace obt
