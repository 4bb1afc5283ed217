#include "link/session/aes_gcm.h"

#define LINUX  // Makes intel-ipsec-mb.h declare the alignment of gcm_key_data.
#include <intel-ipsec-mb.h>
#include <sodium.h>

#include <cstring>

#include "core/error.h"

// Version 1.3 exports these, but its header does not declare them.
extern "C" {
decltype(aes_gcm_pre_256_sse) aes_gcm_pre_256_vaes_avx512;
decltype(aes_gcm_enc_256_sse) aes_gcm_enc_256_vaes_avx512;
decltype(aes_gcm_dec_256_sse) aes_gcm_dec_256_vaes_avx512;
}

namespace obt {
namespace {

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

std::array<std::uint8_t, 12> encode_nonce(std::uint64_t nonce) {
  std::array<std::uint8_t, 12> bytes{};
  std::memcpy(bytes.data(), &nonce, sizeof nonce);  // Little-endian.
  return bytes;
}

}  // namespace

Aes256Gcm::Aes256Gcm(const Key& key) : expanded_key_(std::make_shared<gcm_key_data>()) {
  get_gcm_functions().expand_key(key.data(), expanded_key_.get());
}

void Aes256Gcm::encrypt_in_place(std::uint64_t nonce, ByteView associated_data,
                                 MutableByteView message) const {
  const std::size_t size = message.size() - kTagBytes;
  gcm_context_data context;
  get_gcm_functions().encrypt(expanded_key_.get(), &context, message.data(), message.data(), size,
                              encode_nonce(nonce).data(), associated_data.data(), associated_data.size(),
                              message.data() + size, kTagBytes);
}

std::optional<ByteView> Aes256Gcm::decrypt_message(std::uint64_t nonce, ByteView associated_data,
                                                   ByteView message, MutableByteView output) const {
  if (message.size() < kTagBytes) return std::nullopt;
  const std::size_t size = message.size() - kTagBytes;
  OBT_CHECK(size <= output.size());
  gcm_context_data context;
  std::array<std::uint8_t, kTagBytes> tag{};
  get_gcm_functions().decrypt(expanded_key_.get(), &context, output.data(), message.data(), size,
                              encode_nonce(nonce).data(), associated_data.data(), associated_data.size(),
                              tag.data(), tag.size());
  if (sodium_memcmp(tag.data(), message.data() + size, tag.size()) != 0) return std::nullopt;
  return output.first(size);
}

}  // namespace obt
