#include "format/content/floats/float_codec.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include "format/content/floats/master_codec.h"
#include "format/content/synthetic_tensors.h"

namespace obt {
namespace {

void decode_into(const auto& decode, ByteView body, ByteView reference, MutableByteView destination) {
  auto output = DecodingOutput::store_in(destination);
  decode(body, reference, output);
}

constexpr std::array kFloatTypes = {FloatType::kBf16, FloatType::kFp16, FloatType::kFp32, FloatType::kFp8E4M3,
                                    FloatType::kFp8E5M2};

// Each instruction set of this CPU decodes what each encodes.
void expect_round_trips(const FloatMatrix& matrix, ByteView base) {
  const std::vector<std::int64_t> targets = hwy::SupportedAndGeneratedTargets();
  const auto select_target = [&](std::int64_t target) {
    hwy::SetSupportedTargetsForTest(target | targets.back());
  };
  for (const std::int64_t encoding_target : targets) {
    select_target(encoding_target);
    const Bytes body = encode_floats(matrix, base);
    for (const std::int64_t decoding_target : targets) {
      select_target(decoding_target);
      Bytes decoded(matrix.elements.size());
      decode_into(decode_floats, body, base, decoded);
      EXPECT_TRUE(std::ranges::equal(decoded, matrix.elements))
          << "type=" << static_cast<int>(matrix.type) << " size=" << decoded.size()
          << " column_count=" << matrix.column_count << " base_size=" << base.size() << " from "
          << hwy::TargetName(encoding_target) << " to " << hwy::TargetName(decoding_target);
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

// Every pattern of the highest 16 bits in ascending order, so every exponent, NaN and infinity gets a fitting
// scale.
Bytes list_bit_patterns(FloatType type, std::uint32_t low_bits, int offset) {
  const std::size_t element_bytes = get_element_bytes(type);
  Bytes elements(65536 * element_bytes);
  for (std::uint32_t index = 0; index < 65536; ++index) {
    const std::uint32_t element = ((index + offset) << 16 | low_bits) >> (32 - 8 * element_bytes);
    std::memcpy(&elements[index * element_bytes], &element, element_bytes);
  }
  return elements;
}

TEST(FloatCodecTest, PreservesEveryBitPattern) {
  for (const FloatType type : kFloatTypes) {
    for (const std::uint32_t low_bits : {0U, 0xffffU}) {
      if (low_bits != 0 && type != FloatType::kFp32) continue;
      const Bytes elements = list_bit_patterns(type, low_bits, 0);
      expect_round_trips({type, 64, elements}, {});
      for (const int offset : {3, 32768 + 300})
        expect_round_trips({type, 2048, elements}, list_bit_patterns(type, 0, offset));
    }
  }
}

TEST(FloatCodecTest, PreservesRandomBitsInAnyShape) {
  for (const FloatType type : kFloatTypes) {
    for (const std::size_t element_count : {64, 79, 4099}) {
      const Bytes elements = draw_bytes(element_count * get_element_bytes(type), 1);
      for (const std::size_t column_count : {1, 7, 33, 5000}) {
        expect_round_trips({type, column_count, elements}, {});
        expect_round_trips({type, column_count, elements}, draw_bytes(elements.size(), 2));
      }
    }
  }
}

double measure_bits_per_element(const FloatMatrix& matrix, ByteView base) {
  return 8.0 * encode_floats(matrix, base).size() * get_element_bytes(matrix.type) / matrix.elements.size();
}

TEST(FloatCodecTest, ApproachesTheEntropyOfNormalValues) {
  const Bytes master = draw_master(1 << 17, 1);
  const Bytes weights = round_master(FloatType::kBf16, master);
  EXPECT_LT(measure_bits_per_element({FloatType::kBf16, 256, weights}, {}), 10.5);
  EXPECT_LT(measure_bits_per_element({FloatType::kFp16, 256, round_master(FloatType::kFp16, master)}, {}),
            13.5);
  EXPECT_LT(measure_bits_per_element({FloatType::kFp32, 256, master}, {}), 26.5);
  // A sixteenth of the deviation takes 4 bits fewer.
  const Bytes next_weights = round_master(FloatType::kBf16, add_noise(master, 0.02F / 16, 2));
  EXPECT_LT(measure_bits_per_element({FloatType::kBf16, 256, next_weights}, weights), 6.55);
  expect_round_trips({FloatType::kBf16, 256, next_weights}, weights);
}

TEST(FloatCodecTest, PredictsAChangeOfLowRank) {
  constexpr std::size_t kColumnCount = 250;
  const Bytes master = draw_master(100'100, 1);
  const Bytes factors = add_noise(Bytes(4096), 1, 2);
  for (const auto& [noise, maximum_bits] : {std::pair(0.02F / 16, 23.0), std::pair(0.0F, 22.0)}) {
    Bytes next = add_noise(master, noise, 3);
    for (std::size_t index = 0; index < next.size() / 4; ++index) {
      const float change = load_element<float>(factors, index / kColumnCount) *
                           load_element<float>(factors, index % kColumnCount);
      store_element(next, index, load_element<float>(next, index) + 0.01F * change);
    }
    EXPECT_LT(measure_bits_per_element({FloatType::kFp32, kColumnCount, next}, master), maximum_bits);
    expect_round_trips({FloatType::kFp32, kColumnCount, next}, master);
  }
}

TEST(FloatCodecTest, SpendsLittleOnZerosAndUnusedBits) {
  Bytes master = draw_master(1 << 17, 1);
  for (std::size_t index = 0; index < master.size() / 2; index += 2)
    store_element<std::uint16_t>(master, index, 0);
  EXPECT_LT(measure_bits_per_element({FloatType::kFp32, 256, master}, {}), 10.5);
  for (std::size_t index = 0; index < master.size() / 4; ++index) {
    if (compute_split_mix(2, index) % 2 == 0) store_element<float>(master, index, 0);
  }
  EXPECT_LT(measure_bits_per_element({FloatType::kFp32, 256, master}, {}), 6.3);
  expect_round_trips({FloatType::kFp32, 256, master}, {});
}

TEST(FloatCodecTest, RejectsATruncatedBody) {
  Bytes elements = draw_master(1000, 1);
  const Bytes body = encode_floats({FloatType::kFp32, 50, elements}, {});
  for (std::size_t size = 0; size < body.size() / 2; ++size)
    EXPECT_THROW(decode_into(decode_floats, ByteView(body).first(size), {}, elements), Error)
        << "size=" << size;
}

TEST(MasterCodecTest, DerivesWeightsAndMasterFromEachOtherDespiteOutliers) {
  for (const auto& [type, residual_bits] :
       {std::pair(FloatType::kBf16, 16), std::pair(FloatType::kFp16, 13)}) {
    constexpr std::size_t kCount = 100'003;
    Bytes master = draw_master(kCount, 1);
    std::size_t index = 0;
    for (const std::uint32_t element :
         {0x7fffffffU, 0xff800001U, 0x7f800000U, 0x80000000U, 1U, 0x3f808000U, 0x3f818000U})
      store_element(master, index++, element);
    Bytes weights = round_master(type, master);
    weights.back() ^= 1;

    const Bytes weights_body = encode_weights(type, weights, master).value();
    EXPECT_LT(weights_body.size(), 10);
    Bytes decoded(weights.size());
    decode_into(decode_weights, weights_body, master, decoded);
    EXPECT_EQ(decoded, weights);

    const Bytes master_body = encode_master(type, master, weights).value();
    EXPECT_LT(master_body.size(), kCount * (residual_bits + 0.15) / 8);
    decoded.resize(master.size());
    decode_into(decode_master, master_body, weights, decoded);
    EXPECT_EQ(decoded, master);

    EXPECT_FALSE(encode_master(type, draw_master(kCount, 2), weights));
    EXPECT_FALSE(encode_weights(type, weights, draw_master(kCount, 2)));
  }
}

}  // namespace
}  // namespace obt
