// Aes256Ctr on intel-ipsec-mb. Its version 1.3 uses VAES only with AVX-512, and OpenSSL 3.0 never does, so
// processors with VAES and AVX2 get a loop of intrinsics (journal/payload-encryption.md).
#include "base/security/aes_ctr.h"

#define LINUX
#define NO_COMPAT_IMB_API_053  // Its macros collide with OpenSSL's functions.
#include <immintrin.h>
#include <intel-ipsec-mb.h>

#include <cstring>

#include "base/core/error.h"

namespace obt {
namespace {

constexpr std::size_t kAesRoundCount = 14;
constexpr std::size_t kCounterVectorCount = 8;  // Enough to hide the latency of a round.
constexpr std::size_t kCounterBatchBytes = kCounterVectorCount * sizeof(__m256i);
// Shorter inputs use the intrinsics with AVX-512 too. That saves a job's set-up, and lets tests cover them.
constexpr std::size_t kMinimumAvx512InputBytes = 8192;

using AesRoundKeys = std::array<std::uint32_t, 4 * (kAesRoundCount + 1)>;

#define OBT_VAES __attribute__((target("avx2,vaes")))

OBT_VAES __m256i load_round_key(const AesRoundKeys& keys, std::size_t round) {
  return _mm256_broadcastsi128_si256(_mm_loadu_si128(reinterpret_cast<const __m128i*>(&keys[4 * round])));
}

// Transforms `batch_count` times kCounterBatchBytes, with block counters from `first_counter`.
OBT_VAES void transform_batches(const AesRoundKeys& keys, const Aes256Ctr::Nonce& nonce,
                                std::uint32_t first_counter, const std::uint8_t* input, std::uint8_t* output,
                                std::size_t batch_count) {
  std::array<std::uint32_t, 4> first_block{0, 0, 0, first_counter};
  std::memcpy(first_block.data(), nonce.data(), nonce.size());
  // Two consecutive blocks. Their counters are little-endian until the shuffle.
  __m256i counters = _mm256_add_epi32(
      _mm256_broadcastsi128_si256(_mm_loadu_si128(reinterpret_cast<const __m128i*>(first_block.data()))),
      _mm256_setr_epi32(0, 0, 0, 0, 0, 0, 0, 1));
  const __m256i increment = _mm256_setr_epi32(0, 0, 0, 2, 0, 0, 0, 2);
  const __m256i byte_order =
      _mm256_broadcastsi128_si256(_mm_setr_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 15, 14, 13, 12));
  for (std::size_t batch = 0; batch < batch_count; ++batch) {
    __m256i vectors[kCounterVectorCount];  // std::array would drop the type's attributes.
#pragma GCC unroll 8
    for (__m256i& vector : vectors) {
      vector = _mm256_xor_si256(_mm256_shuffle_epi8(counters, byte_order), load_round_key(keys, 0));
      counters = _mm256_add_epi32(counters, increment);
    }
#pragma GCC unroll 13
    for (std::size_t round = 1; round < kAesRoundCount; ++round) {
      const __m256i key = load_round_key(keys, round);
#pragma GCC unroll 8
      for (__m256i& vector : vectors) vector = _mm256_aesenc_epi128(vector, key);
    }
    const __m256i last_key = load_round_key(keys, kAesRoundCount);
#pragma GCC unroll 8
    for (const __m256i& vector : vectors) {
      _mm256_storeu_si256(reinterpret_cast<__m256i*>(output),
                          _mm256_xor_si256(_mm256_aesenclast_epi128(vector, last_key),
                                           _mm256_loadu_si256(reinterpret_cast<const __m256i*>(input))));
      input += sizeof vector;
      output += sizeof vector;
    }
  }
}

void transform_with_vaes(const AesRoundKeys& keys, const Aes256Ctr::Nonce& nonce, ByteView input,
                         MutableByteView output) {
  const std::size_t tail_bytes = input.size() % kCounterBatchBytes;
  const std::size_t tail_offset = input.size() - tail_bytes;
  transform_batches(keys, nonce, 1, input.data(), output.data(), tail_offset / kCounterBatchBytes);
  if (tail_bytes == 0) return;
  std::array<std::uint8_t, kCounterBatchBytes> tail{};
  std::memcpy(tail.data(), input.data() + tail_offset, tail_bytes);
  transform_batches(keys, nonce, static_cast<std::uint32_t>(1 + tail_offset / sizeof(__m128i)), tail.data(),
                    tail.data(), 1);
  std::memcpy(output.data() + tail_offset, tail.data(), tail_bytes);
}

bool should_use_vaes_intrinsics(const IMB_MGR& manager, std::size_t input_bytes) {
  constexpr std::uint64_t kRequiredFeatures = IMB_FEATURE_AVX2 | IMB_FEATURE_VAES;
  return (manager.features & kRequiredFeatures) == kRequiredFeatures &&
         (manager.used_arch != IMB_ARCH_AVX512 || input_bytes < kMinimumAvx512InputBytes);
}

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
  alignas(16) AesRoundKeys encryption_keys{};
  alignas(16) AesRoundKeys decryption_keys{};  // Written by the expansion, and never read.
};

Aes256Ctr::Aes256Ctr(const Key& key) : expanded_key_(std::make_shared<ExpandedKey>()) {
  get_thread_manager()->keyexp_256(key.data(), expanded_key_->encryption_keys.data(),
                                   expanded_key_->decryption_keys.data());
}

void Aes256Ctr::transform_bytes(const Nonce& nonce, ByteView input, MutableByteView output) const {
  OBT_CHECK(input.size() == output.size());
  IMB_MGR* manager = get_thread_manager();
  if (should_use_vaes_intrinsics(*manager, input.size()))
    return transform_with_vaes(expanded_key_->encryption_keys, nonce, input, output);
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
