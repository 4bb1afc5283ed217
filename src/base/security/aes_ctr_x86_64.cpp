// Aes256Ctr on intel-ipsec-mb, which unlike OpenSSL 3.0 uses VAES (journal/payload-encryption.md).
#include "base/security/aes_ctr.h"

#define LINUX
#define NO_COMPAT_IMB_API_053  // Its macros collide with OpenSSL's functions.
#include <intel-ipsec-mb.h>

#include "base/core/error.h"

namespace obt {
namespace {

// A manager holds the queue of jobs, so each thread has one.
IMB_MGR* get_thread_manager() {
  thread_local const auto manager = [] {
    std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> result(alloc_mb_mgr(0), free_mb_mgr);
    OBT_CHECK(result != nullptr);
    init_mb_mgr_auto(result.get(), nullptr);
    return result;
  }();
  return manager.get();
}

}  // namespace

struct Aes256Ctr::ExpandedKey {
  using RoundKeys = std::array<std::uint32_t, 60>;

  alignas(16) RoundKeys encryption_keys{};
  alignas(16) RoundKeys decryption_keys{};  // The expansion writes them, and counter mode does not read them.
};

Aes256Ctr::Aes256Ctr(const Key& key) : expanded_key_(std::make_shared<ExpandedKey>()) {
  get_thread_manager()->keyexp_256(key.data(), expanded_key_->encryption_keys.data(),
                                   expanded_key_->decryption_keys.data());
}

void Aes256Ctr::transform_bytes(const Nonce& nonce, ByteView input, MutableByteView output) const {
  OBT_CHECK(input.size() == output.size());
  IMB_MGR* manager = get_thread_manager();
  IMB_JOB* job = manager->get_next_job(manager);
  *job = {};
  job->cipher_mode = IMB_CIPHER_CNTR;
  job->cipher_direction = IMB_DIR_ENCRYPT;
  job->hash_alg = IMB_AUTH_NULL;
  job->chain_order = IMB_ORDER_CIPHER_HASH;
  job->enc_keys = expanded_key_->encryption_keys.data();
  job->key_len_in_bytes = sizeof(Key);
  job->iv = nonce.data();
  job->iv_len_in_bytes = nonce.size();
  job->src = input.data();
  job->dst = output.data();
  job->msg_len_to_cipher_in_bytes = input.size();
  OBT_CHECK(manager->submit_job(manager) == job && job->status == IMB_STATUS_COMPLETED);
}

}  // namespace obt
