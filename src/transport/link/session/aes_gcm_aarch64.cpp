// Aes256Gcm on OpenSSL, which uses the Armv8 cryptography extension if the processor has it.
#include <openssl/crypto.h>
#include <openssl/evp.h>

#include "base/core/error.h"
#include "transport/link/session/aes_gcm.h"

namespace obt {

struct Aes256Gcm::ExpandedKey {
  Key key{};

  // A context holds the state of a message, so each thread has one. It keeps the key that was used last.
  EVP_CIPHER_CTX* select_context() const {
    thread_local const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context{
        EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
    thread_local std::optional<Key> current_key;
    if (!current_key || CRYPTO_memcmp(current_key->data(), key.data(), key.size()) != 0) {
      OBT_CHECK(EVP_EncryptInit_ex2(context.get(), current_key ? nullptr : EVP_aes_256_gcm(), key.data(),
                                    nullptr, nullptr) == 1);
      current_key = key;
    }
    return context.get();
  }

  // Encrypts if expected_tag is empty. Otherwise it decrypts, and returns whether the tag matches.
  bool transform_message(std::uint64_t nonce, ByteView associated_data, ByteView input, std::uint8_t* output,
                         ByteView expected_tag) const {
    EVP_CIPHER_CTX* context = select_context();
    int size = 0;
    OBT_CHECK(EVP_CipherInit_ex2(context, nullptr, nullptr, encode_nonce(nonce).data(), expected_tag.empty(),
                                 nullptr) == 1);
    if (!associated_data.empty())
      EVP_CipherUpdate(context, nullptr, &size, associated_data.data(), associated_data.size());
    if (!input.empty()) EVP_CipherUpdate(context, output, &size, input.data(), input.size());
    if (!expected_tag.empty()) {
      EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagBytes,
                          const_cast<std::uint8_t*>(expected_tag.data()));
    }
    return EVP_CipherFinal_ex(context, output, &size) == 1;
  }
};

void Aes256Gcm::check_processor() {}

Aes256Gcm::Aes256Gcm(const Key& key) : expanded_key_(std::make_shared<ExpandedKey>(ExpandedKey{key})) {}

void Aes256Gcm::encrypt_in_place(std::uint64_t nonce, ByteView associated_data,
                                 MutableByteView message) const {
  const std::size_t size = message.size() - kTagBytes;
  OBT_CHECK(
      expanded_key_->transform_message(nonce, associated_data, message.first(size), message.data(), {}));
  EVP_CIPHER_CTX_ctrl(expanded_key_->select_context(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, &message[size]);
}

std::optional<ByteView> Aes256Gcm::decrypt_message(std::uint64_t nonce, ByteView associated_data,
                                                   ByteView message, MutableByteView output) const {
  if (message.size() < kTagBytes) return std::nullopt;
  const std::size_t size = message.size() - kTagBytes;
  OBT_CHECK(size <= output.size());
  if (!expanded_key_->transform_message(nonce, associated_data, message.first(size), output.data(),
                                        message.last(kTagBytes)))
    return std::nullopt;
  return output.first(size);
}

}  // namespace obt
