// Aes256Gcm on intel-ipsec-mb, which costs less for each packet than OpenSSL (journal/arm64.md).
#include "transport/link/session/aes_gcm.h"

#define LINUX  // Makes intel-ipsec-mb.h declare the alignment of gcm_key_data.
#include <intel-ipsec-mb.h>
#include <sodium.h>

#include "base/core/error.h"

namespace obt {
namespace {

const IMB_MGR& get_manager() {
  static const IMB_MGR* const manager = [] {
    if (!__builtin_cpu_supports("aes") || !__builtin_cpu_supports("pclmul") ||
        !__builtin_cpu_supports("sse4.2")) {
      throw Error(ErrorCode::kInvalidArgument,
                  "this processor is not supported: on x86-64, obt needs AES-NI, PCLMULQDQ and SSE4.2. In a "
                  "virtual machine, pass the host's processor model through");
    }
    IMB_MGR* result = alloc_mb_mgr(0);
    init_mb_mgr_auto(result, nullptr);
    return result;
  }();
  return *manager;
}

}  // namespace

struct Aes256Gcm::ExpandedKey : gcm_key_data {};

void Aes256Gcm::check_processor() { get_manager(); }

Aes256Gcm::Aes256Gcm(const Key& key) : expanded_key_(std::make_shared<ExpandedKey>()) {
  get_manager().gcm256_pre(key.data(), expanded_key_.get());
}

void Aes256Gcm::encrypt_in_place(std::uint64_t nonce, ByteView associated_data,
                                 MutableByteView message) const {
  const std::size_t size = message.size() - kTagBytes;
  gcm_context_data context;
  get_manager().gcm256_enc(expanded_key_.get(), &context, message.data(), message.data(), size,
                           encode_nonce(nonce).data(), associated_data.data(), associated_data.size(),
                           message.data() + size, kTagBytes);
}

std::optional<ByteView> Aes256Gcm::decrypt_message(std::uint64_t nonce, ByteView associated_data,
                                                   ByteView message, MutableByteView output) const {
  if (message.size() < kTagBytes) return std::nullopt;
  const std::size_t size = message.size() - kTagBytes;
  OBT_CHECK(size <= output.size());
  gcm_context_data context;
  // Padded for crypto_verify_16(), which is several times faster than sodium_memcmp().
  std::array<std::uint8_t, crypto_verify_16_BYTES> tag{}, expected_tag{};
  std::copy_n(message.data() + size, kTagBytes, expected_tag.data());
  get_manager().gcm256_dec(expanded_key_.get(), &context, output.data(), message.data(), size,
                           encode_nonce(nonce).data(), associated_data.data(), associated_data.size(),
                           tag.data(), kTagBytes);
  if (crypto_verify_16(tag.data(), expected_tag.data()) != 0) return std::nullopt;
  return output.first(size);
}

}  // namespace obt
