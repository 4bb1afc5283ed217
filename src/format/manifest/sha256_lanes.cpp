#include "format/manifest/sha256_lanes.h"

#include <boost/endian/conversion.hpp>
#include <cstring>

#include "format/manifest/hash_chain.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

#define OBT_AVX512 __attribute__((target("avx512f,avx512bw")))
#define OBT_AVX512_INLINE OBT_AVX512 __attribute__((always_inline)) inline

namespace obt {
#ifdef __x86_64__
namespace {

constexpr std::size_t kLaneCount = 16;
constexpr std::size_t kMinimumLaneCount = 7;  // With fewer inputs, SHA-NI on one after another is faster.

// FIPS 180-4, section 4.2.2.
constexpr std::array<std::uint32_t, 64> kRoundConstants = {
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2};

using Lanes = std::uint32_t __attribute__((vector_size(4 * kLaneCount)));

OBT_AVX512_INLINE Lanes rotate_right(Lanes value, int count) {
  return value >> count | value << (32 - count);
}

// Applies the three-input Boolean function with the given truth table to each bit.
template <int TruthTable>
OBT_AVX512_INLINE Lanes combine_bits(Lanes x, Lanes y, Lanes z) {
  return Lanes(_mm512_ternarylogic_epi32(__m512i(x), __m512i(y), __m512i(z), TruthTable));
}
constexpr int kXor = 0x96;
constexpr int kChoice = 0xca;
constexpr int kMajority = 0xe8;

// Loads one block of each input so that words[N] has big-endian word N of every input.
OBT_AVX512_INLINE void load_words(const std::uint8_t* const* inputs, std::size_t offset, Lanes* words) {
  const __m512i byte_order = _mm512_set4_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203);
#pragma GCC unroll 16
  for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
    _mm_prefetch(inputs[lane] + offset + 4 * SHA256_CBLOCK, _MM_HINT_T1);
    words[lane] = Lanes(_mm512_shuffle_epi8(_mm512_loadu_si512(inputs[lane] + offset), byte_order));
  }
  // Four perfect shuffles transpose a 16 x 16 matrix.
#pragma GCC unroll 4
  for (int pass = 0; pass < 4; ++pass) {
    Lanes shuffled[kLaneCount];
#pragma GCC unroll 8
    for (std::size_t row = 0; row < 8; ++row) {
      const Lanes x = words[row];
      const Lanes y = words[row + 8];
      shuffled[2 * row] =
          __builtin_shufflevector(x, y, 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
      shuffled[2 * row + 1] =
          __builtin_shufflevector(x, y, 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31);
    }
#pragma GCC unroll 16
    for (std::size_t row = 0; row < kLaneCount; ++row) words[row] = shuffled[row];
  }
}

// FIPS 180-4, section 6.2.2, with its variable names.
OBT_AVX512_INLINE void compress_block(Lanes* state, Lanes* w) {
  Lanes a = state[0], b = state[1], c = state[2], d = state[3];
  Lanes e = state[4], f = state[5], g = state[6], h = state[7];
#pragma GCC unroll 64
  for (std::size_t t = 0; t < 64; ++t) {
    if (t >= 16) {
      const Lanes x = w[(t - 15) % 16];
      const Lanes y = w[(t - 2) % 16];
      w[t % 16] += combine_bits<kXor>(rotate_right(x, 7), rotate_right(x, 18), x >> 3) + w[(t - 7) % 16] +
                   combine_bits<kXor>(rotate_right(y, 17), rotate_right(y, 19), y >> 10);
    }
    const Lanes t1 = h + kRoundConstants[t] + w[t % 16] + combine_bits<kChoice>(e, f, g) +
                     combine_bits<kXor>(rotate_right(e, 6), rotate_right(e, 11), rotate_right(e, 25));
    const Lanes t2 = combine_bits<kMajority>(a, b, c) +
                     combine_bits<kXor>(rotate_right(a, 2), rotate_right(a, 13), rotate_right(a, 22));
    h = g, g = f, f = e, e = d + t1, d = c, c = b, b = a, a = t1 + t2;
  }
  state[0] += a, state[1] += b, state[2] += c, state[3] += d;
  state[4] += e, state[5] += f, state[6] += g, state[7] += h;
}

// Takes up to kLaneCount steps. Unused lanes repeat the inputs of others.
OBT_AVX512 void advance_lanes(std::span<HashStep> steps, std::size_t size_bytes) {
  const std::uint8_t* inputs[kLaneCount];
  Lanes state[8] = {};
  for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
    const HashStep& step = steps[lane % steps.size()];
    inputs[lane] = step.data;
    for (std::size_t word = 0; word < 8; ++word)
      state[word][lane] = boost::endian::load_big_u32(&step.state[4 * word]);
  }
  for (std::size_t offset = 0; offset < size_bytes; offset += SHA256_CBLOCK) {
    Lanes words[kLaneCount];
    load_words(inputs, offset, words);
    compress_block(state, words);
  }
  for (std::size_t lane = 0; lane < steps.size(); ++lane) {
    for (std::size_t word = 0; word < 8; ++word)
      boost::endian::store_big_u32(&steps[lane].state[4 * word], state[word][lane]);
  }
}

}  // namespace
#endif

void advance_hash_states(std::span<HashStep> steps, std::size_t size_bytes) {
#ifdef __x86_64__
  while (steps.size() >= kMinimumLaneCount && __builtin_cpu_supports("avx512bw")) {
    const std::size_t count = std::min(steps.size(), kLaneCount);
    advance_lanes(steps.first(count), size_bytes);
    steps = steps.subspan(count);
  }
#endif
  for (HashStep& step : steps) {
    Sha256Hasher hasher(step.state, 0);
    hasher.append_bytes({step.data, size_bytes});
    step.state = hasher.get_state();
  }
}

}  // namespace obt
