// An adaptive binary arithmetic coder. The encoder and the decoder have one interface, so that one function
// describes a format for both: it passes the value, which the decoder ignores, and uses the result.
#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "base/core/bytes.h"

namespace obt {

class BitModel {
 public:
  // The last value of the part of [low, high] that stands for `true`.
  std::uint32_t split_range(std::uint32_t low, std::uint32_t high) const {
    return low + static_cast<std::uint32_t>(std::uint64_t{high - low} * probability_ >> kPrecisionBits);
  }
  // The rate of adaptation falls as 1 / count.
  void record_bit(bool bit) {
    const int shift = static_cast<int>(std::bit_width(count_));
    count_ = std::min(count_ + 1, kMaximumCount);
    probability_ = bit ? probability_ + (((1U << kPrecisionBits) - probability_) >> shift)
                       : probability_ - (probability_ >> shift);
  }

 private:
  static constexpr int kPrecisionBits = 24;
  static constexpr std::uint32_t kMaximumCount = 255;

  std::uint32_t probability_ = 1U << (kPrecisionBits - 1);  // Of `true`.
  std::uint32_t count_ = 1;
};

template <bool kIsEncoder>
class BinaryCoder {
 public:
  explicit BinaryCoder(ByteView input = {}) : input_(input) {
    for (std::size_t index = 0; index < sizeof value_; ++index) read_byte();
  }

  bool code_bit(BitModel& model, bool bit) {
    const std::uint32_t middle = model.split_range(low_, high_);
    if constexpr (!kIsEncoder) bit = value_ <= middle;
    (bit ? high_ : low_) = middle + !bit;
    model.record_bit(bit);
    while ((low_ ^ high_) >> 24 == 0) {
      kIsEncoder ? output_.push_back(low_ >> 24) : read_byte();
      low_ <<= 8;
      high_ = high_ << 8 | UINT8_MAX;
    }
    return bit;
  }

  std::size_t get_output_bytes() const { return output_.size(); }
  // It omits trailing zeros, so the result is empty if every bit was `true`.
  Bytes take_bytes() {
    if (low_ != 0) output_.push_back(high_ >> 24);
    while (!output_.empty() && output_.back() == 0) output_.pop_back();
    return std::move(output_);
  }

 private:
  void read_byte() {
    value_ = value_ << 8 | (input_.empty() ? 0 : input_.front());
    input_ = input_.subspan(!input_.empty());
  }

  std::uint32_t low_ = 0;
  std::uint32_t high_ = UINT32_MAX;
  std::uint32_t value_ = 0;
  ByteView input_;
  Bytes output_;
};

// Codes the bit width of an integer below 2^31, and then its bits. It adapts to the width and the first bits.
class IntegerModel {
 public:
  std::uint32_t code_integer(auto& coder, std::uint32_t value) {
    const std::uint32_t width =
        code_bits(coder, widths_, std::bit_width(value), kWidthBits, 1) - widths_.size();
    return width <= 1 ? width : code_bits(coder, mantissas_[width], value, static_cast<int>(width) - 1, 1);
  }

 private:
  static constexpr int kWidthBits = 5;

  // Appends the low bit_count bits of `value` to `prefix`.
  static std::uint32_t code_bits(auto& coder, auto& models, std::uint32_t value, int bit_count,
                                 std::uint32_t prefix) {
    while (bit_count-- > 0) {
      BitModel uniform;
      prefix = 2 * prefix +
               coder.code_bit(prefix < models.size() ? models[prefix] : uniform, value >> bit_count & 1);
    }
    return prefix;
  }

  std::array<BitModel, 1 << kWidthBits> widths_;
  std::array<std::array<BitModel, 8>, 1 << kWidthBits> mantissas_;
};

}  // namespace obt
