// Prints the s/GB of one SHA-256 stream, and of two interleaved ones. See README.md.
#include <immintrin.h>
#include <openssl/sha.h>

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <vector>

#define ALWAYS_INLINE static inline __attribute__((always_inline))

constexpr std::size_t kStreamBytes = 2 << 20;
__m128i round_constants[16];
__m128i states[2][2];

ALWAYS_INLINE __m128i load_words(const std::uint8_t* block, int group) {
  return _mm_loadu_si128(reinterpret_cast<const __m128i*>(block) + group);
}

// Both streams compute their message schedules with SHA-NI.
__attribute__((noinline)) void hash_interleaved(const std::uint8_t* const* inputs) {
  const __m128i byte_order = _mm_set_epi64x(0x0c0d0e0f08090a0b, 0x0405060700010203);
  for (std::size_t offset = 0; offset < kStreamBytes; offset += 64) {
    __m128i words[2][4];
    __m128i abef[2] = {states[0][0], states[1][0]};
    __m128i cdgh[2] = {states[0][1], states[1][1]};
#pragma GCC unroll 32
    for (int step = 0; step < 32; ++step) {
      const int group = step / 2, stream = step % 2;
      __m128i* w = words[stream];
      w[group % 4] = group < 4
                         ? _mm_shuffle_epi8(load_words(inputs[stream] + offset, group), byte_order)
                         : _mm_sha256msg2_epu32(
                               _mm_add_epi32(_mm_sha256msg1_epu32(w[group % 4], w[(group + 1) % 4]),
                                             _mm_alignr_epi8(w[(group + 3) % 4], w[(group + 2) % 4], 4)),
                               w[(group + 3) % 4]);
      const __m128i message = _mm_add_epi32(w[group % 4], round_constants[group]);
      cdgh[stream] = _mm_sha256rnds2_epu32(cdgh[stream], abef[stream], message);
      abef[stream] = _mm_sha256rnds2_epu32(abef[stream], cdgh[stream], _mm_shuffle_epi32(message, 0x0e));
    }
#pragma GCC unroll 2
    for (int stream = 0; stream < 2; ++stream) {
      states[stream][0] = _mm_add_epi32(states[stream][0], abef[stream]);
      states[stream][1] = _mm_add_epi32(states[stream][1], cdgh[stream]);
    }
  }
}

template <int First, int Second, int Shift>
ALWAYS_INLINE __m512i compute_sigma(__m512i x) {
  return _mm512_ternarylogic_epi32(_mm512_ror_epi32(x, First), _mm512_ror_epi32(x, Second),
                                   _mm512_srli_epi32(x, Shift), 0x96);
}

// Computes four words of the schedules of two blocks of each stream.
ALWAYS_INLINE void schedule_group(int group, const std::uint8_t* const* inputs, std::size_t offset,
                                  __m512i* w, __m512i* schedule) {
  if (group < 4) {
    __m512i x = _mm512_castsi128_si512(load_words(inputs[0] + offset, group));
    x = _mm512_inserti32x4(x, load_words(inputs[1] + offset, group), 1);
    x = _mm512_inserti32x4(x, load_words(inputs[0] + offset + 64, group), 2);
    x = _mm512_inserti32x4(x, load_words(inputs[1] + offset + 64, group), 3);
    w[group] = _mm512_shuffle_epi8(x, _mm512_set4_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203));
  } else {
    __m512i x = _mm512_add_epi32(
        w[group % 4], compute_sigma<7, 18, 3>(_mm512_alignr_epi8(w[(group + 1) % 4], w[group % 4], 4)));
    x = _mm512_add_epi32(x, _mm512_alignr_epi8(w[(group + 3) % 4], w[(group + 2) % 4], 4));
    x = _mm512_add_epi32(x, compute_sigma<17, 19, 10>(_mm512_bsrli_epi128(w[(group + 3) % 4], 8)));
    w[group % 4] = _mm512_add_epi32(x, compute_sigma<17, 19, 10>(_mm512_bslli_epi128(x, 8)));
  }
  schedule[group] = _mm512_add_epi32(w[group % 4], _mm512_broadcast_i32x4(round_constants[group]));
}

// AVX-512 computes the next blocks' schedules during the rounds.
__attribute__((noinline)) void hash_with_vector_schedule(const std::uint8_t* const* inputs) {
  __m512i schedules[2][16];
  __m512i words[4];
#pragma GCC unroll 16
  for (int group = 0; group < 16; ++group) schedule_group(group, inputs, 0, words, schedules[0]);
  for (std::size_t offset = 0; offset < kStreamBytes; offset += 128) {
    const auto* messages = reinterpret_cast<const std::uint8_t*>(schedules[offset / 128 % 2]);
#pragma GCC unroll 2
    for (int block = 0; block < 2; ++block) {
      __m128i abef[2] = {states[0][0], states[1][0]};
      __m128i cdgh[2] = {states[0][1], states[1][1]};
#pragma GCC unroll 32
      for (int step = 0; step < 32; ++step) {
        const int stream = step % 2;
        if (step % 4 == 0)
          schedule_group(8 * block + step / 4, inputs, (offset + 128) % kStreamBytes, words,
                         schedules[1 - offset / 128 % 2]);
        const std::uint8_t* message = messages + step / 2 * 64 + 32 * block + 16 * stream;
        cdgh[stream] = _mm_sha256rnds2_epu32(cdgh[stream], abef[stream], _mm_loadu_si64(message));
        abef[stream] = _mm_sha256rnds2_epu32(abef[stream], cdgh[stream], _mm_loadu_si64(message + 8));
      }
#pragma GCC unroll 2
      for (int stream = 0; stream < 2; ++stream) {
        states[stream][0] = _mm_add_epi32(states[stream][0], abef[stream]);
        states[stream][1] = _mm_add_epi32(states[stream][1], cdgh[stream]);
      }
    }
  }
}

template <typename Function>
double measure_cost(Function hash) {
  std::chrono::duration<double> shortest{1};
  for (int run = 0; run < 50; ++run) {
    const auto start_time = std::chrono::steady_clock::now();
    hash();
    shortest = std::min<decltype(shortest)>(shortest, std::chrono::steady_clock::now() - start_time);
  }
  return shortest.count() * 1e9 / kStreamBytes;
}

int main() {
  const std::vector<std::uint8_t> file(kStreamBytes, 1), payload(kStreamBytes, 2);
  const std::uint8_t* inputs[] = {file.data(), payload.data()};
  std::uint8_t digest[SHA256_DIGEST_LENGTH];
  std::printf("one stream %.3f\n", measure_cost([&] { SHA256(file.data(), kStreamBytes, digest); }));
  std::printf("two, interleaved %.3f\n", measure_cost([&] { hash_interleaved(inputs); }));
  std::printf("two, with a vector schedule %.3f\n", measure_cost([&] { hash_with_vector_schedule(inputs); }));
}
