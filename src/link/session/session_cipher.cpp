#include "link/session/session_cipher.h"

#define LINUX  // Makes intel-ipsec-mb.h declare the alignment of gcm_key_data.
#include <intel-ipsec-mb.h>
#include <sodium.h>

#include <cstring>

// Version 1.3 exports these, but its header does not declare them.
extern "C" {
decltype(aes_gcm_pre_256_sse) aes_gcm_pre_256_vaes_avx512;
decltype(aes_gcm_enc_256_sse) aes_gcm_enc_256_vaes_avx512;
decltype(aes_gcm_dec_256_sse) aes_gcm_dec_256_vaes_avx512;
}

namespace obt {
namespace {

constexpr std::string_view kDerivationLabel = "obt link session 1";

struct GcmFunctions {
  aes_gcm_pre_t expand_key;
  aes_gcm_enc_dec_t encrypt;
  aes_gcm_enc_dec_t decrypt;
};

// init_mb_mgr_auto() makes the same choice, but pages in 3 MB of other algorithms, a seventh of an idle node.
const GcmFunctions& get_gcm_functions() {
  static const GcmFunctions functions = []() -> GcmFunctions {
    if (__builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("vaes") &&
        __builtin_cpu_supports("vpclmulqdq")) {
      return {aes_gcm_pre_256_vaes_avx512, aes_gcm_enc_256_vaes_avx512, aes_gcm_dec_256_vaes_avx512};
    }
    if (__builtin_cpu_supports("avx2")) {
      return {aes_gcm_pre_256_avx_gen4, aes_gcm_enc_256_avx_gen4, aes_gcm_dec_256_avx_gen4};
    }
    return {aes_gcm_pre_256_sse, aes_gcm_enc_256_sse, aes_gcm_dec_256_sse};
  }();
  return functions;
}

std::array<std::uint8_t, 12> build_nonce(std::uint64_t packet_number) {
  std::array<std::uint8_t, 12> nonce{};
  std::memcpy(nonce.data(), &packet_number, sizeof packet_number);  // Little-endian.
  return nonce;
}

}  // namespace

SessionCipher::SessionCipher(const PairKey& pair_key, const SessionId& session, NodeId receiver)
    : pair_key_(pair_key), expanded_key_(std::make_shared<gcm_key_data>()) {
  Encoder encoder;
  encoder.write_raw(as_bytes(kDerivationLabel));
  encoder.write(session);
  encoder.write(receiver);
  const Bytes context = encoder.take_bytes();
  std::array<std::uint8_t, IMB_KEY_256_BYTES + sizeof token_> derived{};
  crypto_generichash(derived.data(), derived.size(), context.data(), context.size(), pair_key.data(),
                     pair_key.size());
  get_gcm_functions().expand_key(derived.data(), expanded_key_.get());
  std::copy(derived.begin() + IMB_KEY_256_BYTES, derived.end(), token_.begin());
}

void SessionCipher::encrypt_in_place(std::uint64_t packet_number, ByteView associated_data,
                                     MutableByteView message) const {
  const std::size_t size = message.size() - kAuthenticationTagBytes;
  gcm_context_data context;
  get_gcm_functions().encrypt(expanded_key_.get(), &context, message.data(), message.data(), size,
                              build_nonce(packet_number).data(), associated_data.data(),
                              associated_data.size(), message.data() + size, kAuthenticationTagBytes);
}

std::optional<ByteView> SessionCipher::decrypt_message(std::uint64_t packet_number, ByteView associated_data,
                                                       ByteView message, MutableByteView output) const {
  if (message.size() < kAuthenticationTagBytes) return std::nullopt;
  const std::size_t size = message.size() - kAuthenticationTagBytes;
  OBT_CHECK(size <= output.size());
  gcm_context_data context;
  std::array<std::uint8_t, kAuthenticationTagBytes> tag{};
  get_gcm_functions().decrypt(expanded_key_.get(), &context, output.data(), message.data(), size,
                              build_nonce(packet_number).data(), associated_data.data(),
                              associated_data.size(), tag.data(), tag.size());
  if (sodium_memcmp(tag.data(), message.data() + size, tag.size()) != 0) return std::nullopt;
  return output.first(size);
}

ShortAssociatedData build_associated_data(const ShortHeader& header, const SessionToken& receiver_token) {
  ShortAssociatedData data{};
  write_short_header(header, data);
  if (header.kind != PacketKind::kBlindSegment) {
    std::ranges::copy(receiver_token, data.begin() + kShortHeaderBytes);
  }
  return data;
}

}  // namespace obt
