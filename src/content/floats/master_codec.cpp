#include "content/floats/master_codec.h"

#include <algorithm>

#include "content/floats/outlier_list.h"

namespace obt {
namespace {

constexpr std::size_t kMinimumElementsPerOutlier = 16;

constexpr std::uint32_t shift_to_nearest_even(std::uint32_t value, int shift) {
  return (value + (1U << (shift - 1)) - 1 + (value >> shift & 1)) >> shift;
}

// widen_weight() plus a signed residual of kResidualBits is the master, except for rare values, which become
// outliers: NaNs, half of all ties, and values outside the range of normal weights.
struct Bf16 {
  static constexpr int kResidualBits = 16;
  static std::uint16_t round_element(std::uint32_t master) {
    return shift_to_nearest_even(master, kResidualBits);
  }
  static std::uint32_t widen_weight(std::uint32_t weight) { return weight << kResidualBits; }
};

struct Fp16 {
  static constexpr int kResidualBits = 13;
  static constexpr int kMasterMantissaBits = 23;
  static constexpr int kBiasDifference = 127 - 15;
  static constexpr std::uint32_t kSignBit = 0x8000;
  static constexpr std::uint32_t kInfinity = 0x7c00;

  static std::uint16_t round_element(std::uint32_t master) {
    const std::uint32_t magnitude = master & INT32_MAX;
    const int removed_exponent =
        std::min(static_cast<int>(magnitude >> kMasterMantissaBits) - 1, kBiasDifference);
    const int shift = std::min(kResidualBits + kBiasDifference - removed_exponent, 31);
    const std::uint32_t rounded =
        shift_to_nearest_even(magnitude - (removed_exponent << kMasterMantissaBits), shift);
    return (master >> 16 & kSignBit) | std::min(rounded, kInfinity);
  }
  static std::uint32_t widen_weight(std::uint32_t weight) {
    const std::uint32_t magnitude = (weight & ~kSignBit) << kResidualBits;
    return (weight & kSignBit) << 16 |
           (magnitude == 0 ? 0 : magnitude + (kBiasDifference << kMasterMantissaBits));
  }
};

template <typename Format>
void round_elements(ByteView master, MutableByteView weights) {
  for (std::size_t index = 0; index < weights.size() / 2; ++index)
    store_element(weights, index, Format::round_element(load_element<std::uint32_t>(master, index)));
}

// The residuals are packed without gaps. Padding lets each be accessed as part of a 4-byte word.
template <typename Format>
std::size_t count_residual_bytes(ByteView master) {
  return master.size() / 4 * Format::kResidualBits / 8 + 4;
}

template <typename Format>
Bytes pack_residuals(ByteView master) {
  Bytes packed(count_residual_bytes<Format>(master));
  const MutableByteView residuals = packed;
  for (std::size_t index = 0; index < master.size() / 4; ++index) {
    const std::uint32_t residual = load_element<std::uint32_t>(master, index) % (1U << Format::kResidualBits);
    if constexpr (Format::kResidualBits == 16) {
      store_element<std::uint16_t>(residuals, index, residual);
    } else {
      const std::size_t bit = index * Format::kResidualBits;
      store_element<std::uint32_t>(residuals.subspan(bit / 8), 0, residuals[bit / 8] | residual << bit % 8);
    }
  }
  return packed;
}

template <typename Format>
void add_residuals(ByteView residuals, ByteView weights, MutableByteView master) {
  if (residuals.size() != count_residual_bytes<Format>(master)) {
    throw Error(ErrorCode::kMalformedData, "{} bytes of residuals do not fit a master of {} bytes",
                residuals.size(), master.size());
  }
  constexpr int kUnusedBits = 32 - Format::kResidualBits;
  for (std::size_t index = 0; index < master.size() / 4; ++index) {
    const std::size_t bit = index * Format::kResidualBits;
    const std::uint32_t word = Format::kResidualBits == 16
                                   ? load_element<std::uint16_t>(residuals, index)
                                   : load_element<std::uint32_t>(residuals.subspan(bit / 8), 0) >> bit % 8;
    const std::int32_t residual = static_cast<std::int32_t>(word << kUnusedBits) >> kUnusedBits;
    store_element<std::uint32_t>(
        master, index, Format::widen_weight(load_element<std::uint16_t>(weights, index)) + residual);
  }
}

struct FormatFunctions {
  void (*round_elements)(ByteView master, MutableByteView weights);
  Bytes (*pack_residuals)(ByteView master);
  void (*add_residuals)(ByteView residuals, ByteView weights, MutableByteView master);
};

FormatFunctions get_functions(FloatType weight_type) {
  if (weight_type == FloatType::kBf16)
    return {round_elements<Bf16>, pack_residuals<Bf16>, add_residuals<Bf16>};
  OBT_CHECK(weight_type == FloatType::kFp16);
  return {round_elements<Fp16>, pack_residuals<Fp16>, add_residuals<Fp16>};
}

// Encodes weight_type and the elements that differ from their predictions.
std::optional<Bytes> encode_corrections(FloatType weight_type, ByteView elements, ByteView predictions,
                                        std::size_t element_bytes) {
  constexpr std::size_t kChunkBytes = 512;
  std::vector<std::uint32_t> indexes;
  for (std::size_t begin = 0; begin < elements.size(); begin += kChunkBytes) {
    const std::size_t end = std::min(begin + kChunkBytes, elements.size());
    if (std::memcmp(&elements[begin], &predictions[begin], end - begin) == 0) continue;
    for (std::size_t offset = begin; offset < end; ++offset) {
      if (elements[offset] != predictions[offset] &&
          (indexes.empty() || indexes.back() != offset / element_bytes))
        indexes.push_back(offset / element_bytes);
    }
    if (indexes.size() * kMinimumElementsPerOutlier * element_bytes > elements.size()) return std::nullopt;
  }
  BitWriter writer;
  writer.write_golomb(static_cast<std::uint32_t>(weight_type));
  write_outliers(writer, indexes, elements, element_bytes);
  return writer.take_bytes();
}

FormatFunctions read_format(BitReader& reader, ByteView master, ByteView weights) {
  if (master.size() != 2 * weights.size() || master.size() % 4 != 0) {
    throw Error(ErrorCode::kMalformedData, "a master of {} bytes does not fit weights of {} bytes",
                master.size(), weights.size());
  }
  return get_functions(
      static_cast<FloatType>(reader.read_golomb(static_cast<std::uint32_t>(FloatType::kFp16))));
}

}  // namespace

Bytes round_master(FloatType weight_type, ByteView master) {
  Bytes weights(master.size() / 2);
  get_functions(weight_type).round_elements(master, weights);
  return weights;
}

std::optional<Bytes> encode_weights(FloatType weight_type, ByteView weights, ByteView master) {
  return encode_corrections(weight_type, weights, round_master(weight_type, master), 2);
}

std::optional<Bytes> encode_master(FloatType weight_type, ByteView master, ByteView weights) {
  const Bytes residuals = get_functions(weight_type).pack_residuals(master);
  const Buffer predictions = Buffer::allocate(master.size());
  get_functions(weight_type).add_residuals(residuals, weights, predictions.get_view());
  std::optional<Bytes> body = encode_corrections(weight_type, master, predictions.get_view(), 4);
  if (body) body->insert(body->end(), residuals.begin(), residuals.end());
  return body;
}

void decode_weights(ByteView body, ByteView master, MutableByteView weights) {
  BitReader reader(body);
  read_format(reader, master, weights).round_elements(master, weights);
  OutlierList(reader, weights.size() / 2, 2).overwrite_elements(weights);
}

void decode_master(ByteView body, ByteView weights, MutableByteView master) {
  BitReader reader(body);
  const FormatFunctions functions = read_format(reader, master, weights);
  const OutlierList outliers(reader, master.size() / 4, 4);
  functions.add_residuals(reader.get_remaining_bytes(), weights, master);
  outliers.overwrite_elements(master);
}

}  // namespace obt
