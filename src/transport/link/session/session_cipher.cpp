#include "transport/link/session/session_cipher.h"

#include <sodium.h>

namespace obt {
namespace {

constexpr std::string_view kTokenLabel = "obt link token 2";
constexpr std::string_view kKeyLabel = "obt link key 2";

template <typename Result>
Result derive_secret(const PairKey& pair_key, std::string_view label, const auto&... values) {
  Encoder encoder;
  encoder.write_raw(as_bytes(label));
  (encoder.write(values), ...);
  const Bytes context = encoder.take_bytes();
  Result result{};
  crypto_generichash(result.data(), result.size(), context.data(), context.size(), pair_key.data(),
                     pair_key.size());
  return result;
}

}  // namespace

SessionCipher::SessionCipher(const PairKey& pair_key, const SessionId& session, NodeId receiver)
    : pair_key_(pair_key),
      session_(session),
      receiver_(receiver),
      token_(derive_secret<SessionToken>(pair_key, kTokenLabel, session, receiver)) {}

const Aes256Gcm& SessionCipher::select_key(std::uint64_t packet_number) const {
  const std::uint64_t epoch = packet_number / kPacketsPerKey;
  std::optional<EpochKey>& cached = keys_[epoch % keys_.size()];
  if (!cached || cached->epoch != epoch)
    cached = {epoch,
              Aes256Gcm(derive_secret<Aes256Gcm::Key>(pair_key_, kKeyLabel, session_, receiver_, epoch))};
  return cached->cipher;
}

}  // namespace obt
