#include "format/content/floats/master_codec.h"

#include <algorithm>

#include "format/content/floats/outlier_list.h"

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

// The residuals are packed without gaps. The padding after them lets each be accessed as part of a 4-byte
// word.
constexpr std::size_t kResidualPaddingBytes = 4;
using TileBuffer = std::array<std::uint8_t, kMaximumTileBytes>;

template <typename Format>
void pack_residuals(ByteView master, MutableByteView residuals) {
  for (std::size_t index = 0; index < master.size() / 4; ++index) {
    const std::uint32_t residual = load_element<std::uint32_t>(master, index) % (1U << Format::kResidualBits);
    if constexpr (Format::kResidualBits == 16) {
      store_element<std::uint16_t>(residuals, index, residual);
    } else {
      const std::size_t bit = index * Format::kResidualBits;
      store_element<std::uint32_t>(residuals.subspan(bit / 8), 0, residuals[bit / 8] | residual << bit % 8);
    }
  }
}

template <typename Format>
void add_residuals(ByteView residuals, ByteView weights, MutableByteView master) {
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
  int residual_bits;
  void (*round_elements)(ByteView master, MutableByteView weights);
  void (*pack_residuals)(ByteView master, MutableByteView residuals);
  void (*add_residuals)(ByteView residuals, ByteView weights, MutableByteView master);

  std::size_t count_residual_bytes(std::size_t element_count) const {
    return element_count * residual_bits / 8;
  }
};

template <typename Format>
constexpr FormatFunctions kFunctions{Format::kResidualBits, round_elements<Format>, pack_residuals<Format>,
                                     add_residuals<Format>};

FormatFunctions get_functions(FloatType weight_type) {
  OBT_CHECK(get_element_bytes(weight_type) == 2);
  return weight_type == FloatType::kBf16 ? kFunctions<Bf16> : kFunctions<Fp16>;
}

// Collects the elements that differ from their predictions.
class Corrections {
 public:
  Corrections(ByteView elements, std::size_t element_bytes)
      : elements_(elements), element_bytes_(element_bytes) {}

  // Returns false once there are too many.
  bool compare_tile(std::size_t first_index, ByteView predictions) {
    const std::uint8_t* tile = &elements_[first_index * element_bytes_];
    if (std::memcmp(tile, predictions.data(), predictions.size()) == 0) return true;
    for (std::size_t offset = 0; offset < predictions.size(); ++offset) {
      if (tile[offset] == predictions[offset]) continue;
      const std::size_t index = first_index + offset / element_bytes_;
      if (indexes_.empty() || indexes_.back() != index) indexes_.push_back(index);
    }
    return indexes_.size() * kMinimumElementsPerOutlier * element_bytes_ <= elements_.size();
  }

  Bytes encode_with_type(FloatType weight_type) const {
    BitWriter writer;
    writer.write_golomb(static_cast<std::uint32_t>(weight_type));
    write_outliers(writer, indexes_, elements_, element_bytes_);
    return writer.take_bytes();
  }

 private:
  ByteView elements_;
  std::size_t element_bytes_;
  std::vector<std::uint32_t> indexes_;
};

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
  const FormatFunctions functions = get_functions(weight_type);
  const std::size_t element_count = weights.size() / 2;
  Corrections corrections(weights, 2);
  TileBuffer buffer;
  for (std::size_t index = 0; index < element_count; index += kTileElementCount) {
    const MutableByteView predictions(buffer.data(), 2 * std::min(kTileElementCount, element_count - index));
    functions.round_elements(master.subspan(4 * index), predictions);
    if (!corrections.compare_tile(index, predictions)) return std::nullopt;
  }
  return corrections.encode_with_type(weight_type);
}

std::optional<Bytes> encode_master(FloatType weight_type, ByteView master, ByteView weights) {
  const FormatFunctions functions = get_functions(weight_type);
  const std::size_t element_count = weights.size() / 2;
  Corrections corrections(master, 4);
  TileBuffer buffer;
  Bytes body;
  body.reserve(weights.size() + kMaximumTileBytes);
  for (std::size_t index = 0; index < element_count; index += kTileElementCount) {
    const std::size_t count = std::min(kTileElementCount, element_count - index);
    body.resize(functions.count_residual_bytes(index + count) + kResidualPaddingBytes);
    const MutableByteView residuals = MutableByteView(body).subspan(functions.count_residual_bytes(index));
    const MutableByteView predictions(buffer.data(), 4 * count);
    functions.pack_residuals(master.subspan(4 * index, 4 * count), residuals);
    functions.add_residuals(residuals, weights.subspan(2 * index), predictions);
    if (!corrections.compare_tile(index, predictions)) return std::nullopt;
  }
  const Bytes header = corrections.encode_with_type(weight_type);
  body.insert(body.begin(), header.begin(), header.end());
  return body;
}

void decode_weights(ByteView body, ByteView master, DecodingOutput& weights) {
  BitReader reader(body);
  const FormatFunctions functions = read_format(reader, master, weights.get_block());
  const std::size_t element_count = master.size() / 4;
  OutlierList outliers(reader, element_count, 2);
  for (std::size_t index = 0; index < element_count; index += kTileElementCount) {
    functions.round_elements(master.subspan(4 * index),
                             weights.begin_tile(2 * std::min(kTileElementCount, element_count - index)));
    weights.end_tile(outliers);
  }
}

void decode_master(ByteView body, ByteView weights, DecodingOutput& master) {
  BitReader reader(body);
  const FormatFunctions functions = read_format(reader, master.get_block(), weights);
  const std::size_t element_count = weights.size() / 2;
  OutlierList outliers(reader, element_count, 4);
  const ByteView residuals = reader.get_remaining_bytes();
  if (residuals.size() != functions.count_residual_bytes(element_count) + kResidualPaddingBytes) {
    throw Error(ErrorCode::kMalformedData, "{} bytes of residuals do not fit a master of {} elements",
                residuals.size(), element_count);
  }
  for (std::size_t index = 0; index < element_count; index += kTileElementCount) {
    functions.add_residuals(residuals.subspan(functions.count_residual_bytes(index)),
                            weights.subspan(2 * index),
                            master.begin_tile(4 * std::min(kTileElementCount, element_count - index)));
    master.end_tile(outliers);
  }
}

}  // namespace obt
