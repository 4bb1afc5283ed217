#include "format/manifest/payload_secrets.h"

#include <sodium/crypto_secretbox.h>

#include "base/security/keyed_hash.h"

namespace obt {
namespace {

// A key from `parent_key` for one purpose, one transfer and its file.
PayloadSecret derive_transfer_key(const PairKey& parent_key, std::string_view label, const Manifest& manifest,
                                  const Content& content, const KeyId& key_id) {
  return compute_keyed_hash<PayloadSecret>(
      parent_key, {as_bytes(label), key_id, content.sha256, encode_value(manifest.id),
                   encode_value(manifest.orbital_node)});
}

constexpr std::string_view kPushSecretLabel = "obt push secret 1";
constexpr std::string_view kWrappingLabel = "obt wrapping key 1";
// A wrapping key depends on everything that determines the secret, so it only ever encrypts that one.
constexpr std::array<std::uint8_t, crypto_secretbox_NONCEBYTES> kWrappingNonce{};

Bytes wrap_secret(const PayloadSecret& wrapping_key, const PayloadSecret& secret) {
  Bytes box(crypto_secretbox_MACBYTES + secret.size());
  crypto_secretbox_easy(box.data(), secret.data(), secret.size(), kWrappingNonce.data(), wrapping_key.data());
  return box;
}

std::optional<PayloadSecret> unwrap_secret(const PayloadSecret& wrapping_key, ByteView box) {
  PayloadSecret secret;
  if (box.size() != crypto_secretbox_MACBYTES + secret.size() ||
      crypto_secretbox_open_easy(secret.data(), box.data(), box.size(), kWrappingNonce.data(),
                                 wrapping_key.data()) != 0)
    return std::nullopt;
  return secret;
}

}  // namespace

std::optional<PayloadSecret> PushSealer::seal_push(Manifest& push) {
  const Agreement* agreement = update_agreement();
  if (agreement == nullptr) return std::nullopt;
  Content& content = *push.content;
  const KeyId key_id = derive_key_id(agreement->payload_key);
  const PayloadSecret secret =
      derive_transfer_key(agreement->pair_key, kPushSecretLabel, push, content, key_id);
  push.encryption = {.key_id = key_id, .sender_key = agreement->sender_key};
  if (!content.slice_states.empty() || !content.member_checksums.empty()) {
    const PayloadCipher cipher(secret, content.payload_sha256);
    push.encryption->slice_states = cipher.transform_slice_states(std::exchange(content.slice_states, {}));
    push.encryption->member_checksums =
        cipher.transform_member_checksums(std::exchange(content.member_checksums, {}));
  }
  return secret;
}

bool PushSealer::is_outdated(const Manifest& push) const {
  if (push.direction != Direction::kPush || !push.encryption) return false;
  const std::optional<PublicKey> payload_key = keys_.find_payload_public_key();
  return payload_key && derive_key_id(*payload_key) != push.encryption->key_id;
}

void PushSealer::reseal_push(Manifest& push, const PayloadSecret& secret) {
  const Agreement* agreement = update_agreement();
  if (agreement == nullptr) return;
  PayloadEncryption& encryption = *push.encryption;
  encryption.key_id = derive_key_id(agreement->payload_key);
  encryption.sender_key = agreement->sender_key;
  encryption.wrapped_secret = wrap_secret(
      derive_transfer_key(agreement->pair_key, kWrappingLabel, push, *push.content, encryption.key_id),
      secret);
}

const PushSealer::Agreement* PushSealer::update_agreement() {
  const std::optional<PublicKey> payload_key = keys_.find_payload_public_key();
  if (!payload_key) return nullptr;
  if (!agreement_ || agreement_->payload_key != *payload_key) {
    const KeyPair ephemeral_key(random_.draw_value<KeySeed>());
    const std::optional<PairKey> pair_key = ephemeral_key.derive_pair_key(*payload_key);
    if (!pair_key) return nullptr;
    agreement_ = {*payload_key, ephemeral_key.get_public_key(), *pair_key};
  }
  return &*agreement_;
}

std::optional<PayloadSecret> open_push_secret(const Manifest& push, const KeyRing& keys) {
  const PayloadEncryption& encryption = *push.encryption;
  const std::optional<PairKey> pair_key =
      keys.derive_payload_pair_key(encryption.key_id, encryption.sender_key);
  if (!pair_key) return std::nullopt;
  const auto derive_key = [&](std::string_view label) {
    return derive_transfer_key(*pair_key, label, push, *push.content, encryption.key_id);
  };
  if (encryption.wrapped_secret.empty()) return derive_key(kPushSecretLabel);
  return unwrap_secret(derive_key(kWrappingLabel), encryption.wrapped_secret);
}

std::optional<PayloadSecret> derive_pull_secret(const Content& content, const PayloadEncryption& encryption,
                                                const KeyRing& keys) {
  return keys.derive_file_secret(encryption.key_id, content.sha256);
}

PayloadEncryption wrap_pull_secret(const Manifest& request, const Content& content,
                                   const PayloadEncryption& current, NodeId gateway, const KeyRing& keys) {
  const std::vector<KeyId> key_ids = keys.list_payload_key_ids();
  if (key_ids.empty()) {
    if (current.wrapping_node != kNoNode) return current;
    return {.key_id = derive_key_id(keys.find_payload_public_key().value_or(PublicKey())),
            .wrapping_node = gateway};
  }
  PayloadEncryption encryption{
      .key_id = std::ranges::count(key_ids, current.key_id) > 0 ? current.key_id : key_ids.front(),
      .wrapping_node = gateway};
  const std::optional<PayloadSecret> secret = derive_pull_secret(content, encryption, keys);
  // Without a wrapped secret the payload is still encrypted, and the node asks for the secret again.
  if (const std::vector<PairKey> pair_keys = keys.get_pair_keys(request.orbital_node);
      secret && !pair_keys.empty()) {
    encryption.wrapped_secret = wrap_secret(
        derive_transfer_key(pair_keys.front(), kWrappingLabel, request, content, encryption.key_id), *secret);
  }
  return encryption;
}

std::optional<PayloadSecret> unwrap_pull_secret(const Manifest& request, const Content& content,
                                                const PayloadEncryption& encryption, const KeyRing& keys) {
  for (const PairKey& pair_key : keys.get_pair_keys(encryption.wrapping_node)) {
    if (const std::optional<PayloadSecret> secret =
            unwrap_secret(derive_transfer_key(pair_key, kWrappingLabel, request, content, encryption.key_id),
                          encryption.wrapped_secret))
      return secret;
  }
  return std::nullopt;
}

Error make_missing_key_error(const PayloadEncryption& encryption) {
  return {
      ErrorCode::kUnavailable,
      "this node lacks payload key {}; copy its key directory, with payload_keys, from where `obt keygen` "
      "ran, and send it SIGHUP",
      format_hex(encryption.key_id)};
}

}  // namespace obt
