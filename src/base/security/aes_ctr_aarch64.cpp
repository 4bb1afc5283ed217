// Aes256Ctr on OpenSSL, which uses the Armv8 cryptography extension if the processor has it.
#include <openssl/evp.h>

#include <algorithm>

#include "base/core/error.h"
#include "base/security/aes_ctr.h"

namespace obt {

struct Aes256Ctr::ExpandedKey {
  Key key{};
};

Aes256Ctr::Aes256Ctr(const Key& key) : expanded_key_(std::make_shared<ExpandedKey>(ExpandedKey{key})) {}

void Aes256Ctr::transform_bytes(const Nonce& nonce, ByteView input, MutableByteView output) const {
  OBT_CHECK(input.size() == output.size());
  // Looking the cipher up takes longer than expanding a key, so each thread keeps a context.
  thread_local const auto context = [] {
    std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> result(EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free);
    OBT_CHECK(EVP_EncryptInit_ex2(result.get(), EVP_aes_256_ctr(), nullptr, nullptr, nullptr) == 1);
    return result;
  }();
  std::array<std::uint8_t, 16> counter_block{};
  std::ranges::copy(nonce, counter_block.begin());
  counter_block.back() = 1;
  int size = 0;
  OBT_CHECK(EVP_EncryptInit_ex2(context.get(), nullptr, expanded_key_->key.data(), counter_block.data(),
                                nullptr) == 1);
  OBT_CHECK(EVP_EncryptUpdate(context.get(), output.data(), &size, input.data(), input.size()) == 1);
}

}  // namespace obt
