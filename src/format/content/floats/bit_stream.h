// Bit fields and exponential Golomb codes, packed from the lowest bit of each byte.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>

#include "base/core/bytes.h"
#include "base/core/error.h"

namespace obt {

static_assert(std::endian::native == std::endian::little);

inline constexpr int kMaximumGolombBits = 24;  // Bounds the values of exponential Golomb codes.

template <typename Element>
Element load_element(ByteView bytes, std::size_t index) {
  Element element;
  std::memcpy(&element, bytes.data() + index * sizeof element, sizeof element);
  return element;
}

template <typename Element>
void store_element(MutableByteView bytes, std::size_t index, Element element) {
  std::memcpy(bytes.data() + index * sizeof element, &element, sizeof element);
}

constexpr std::uint32_t encode_zigzag(int value) { return 2 * value ^ value >> 31; }
constexpr int decode_zigzag(std::uint32_t code) {
  return static_cast<int>(code >> 1) ^ -static_cast<int>(code & 1);
}
constexpr int count_golomb_bits(std::uint32_t value, int order) {
  return 2 * static_cast<int>(std::bit_width((value >> order) + 1)) - 1 + order;
}

constexpr std::uint64_t get_low_bits(std::uint64_t value, int bit_count) {
  return value & ((std::uint64_t{1} << bit_count) - 1);
}

class BitWriter {
 public:
  // `value` has at most bit_count bits, which is at most 56.
  void write_bits(std::uint64_t value, int bit_count) {
    if (position_ / 8 + sizeof pending_ > bytes_.size()) bytes_.resize(2 * bytes_.size() + sizeof pending_);
    const std::size_t position = std::exchange(position_, position_ + bit_count);
    const std::uint64_t word = pending_ | value << position % 8;
    pending_ = word >> (position % 8 + bit_count) / 8 * 8;
    std::memcpy(&bytes_[position / 8], &word, sizeof word);
  }
  // With N + order + 1 bits in `value + 2^order`: N zeros, a one, and the lower N + order bits of that sum.
  void write_golomb(std::uint32_t value, int order = 0) {
    const std::uint32_t sum = value + (1U << order);
    const int suffix_bits = static_cast<int>(std::bit_width(sum)) - 1;
    write_bits((2 * get_low_bits(sum, suffix_bits) + 1) << (suffix_bits - order),
               2 * suffix_bits + 1 - order);
  }
  std::size_t get_bit_count() const { return position_; }
  Bytes take_bytes() {  // Pads the last byte with zeros.
    bytes_.resize((position_ + 7) / 8);
    return std::move(bytes_);
  }

 private:
  Bytes bytes_;
  std::size_t position_ = 0;   // In bits.
  std::uint64_t pending_ = 0;  // The bits of the incomplete byte.
};

// Methods throw kMalformedData for truncated or out-of-range input.
class BitReader {
 public:
  explicit BitReader(ByteView bytes) : bytes_(bytes) {}

  std::uint32_t read_bits(int bit_count) {
    const std::uint64_t word = peek_word();
    skip_bits(bit_count);
    return get_low_bits(word, bit_count);
  }
  std::uint32_t read_golomb(std::uint64_t maximum, int order = 0) {
    const std::uint64_t word = peek_word();
    const int zero_count = std::countr_zero(word | 1 << kMaximumGolombBits);
    const int suffix_bits = zero_count + order;
    skip_bits(zero_count + 1 + suffix_bits);
    const std::uint64_t value =
        get_low_bits(word >> (zero_count + 1), suffix_bits) + (get_low_bits(UINT64_MAX, zero_count) << order);
    if (value > maximum) reject_code(value, maximum);
    return value;
  }
  std::uint32_t peek_bits(int bit_count) const { return get_low_bits(peek_word(), bit_count); }
  void skip_bits(std::size_t bit_count) {
    position_ += bit_count;
    if (position_ > 8 * bytes_.size()) reject_code(position_, 8 * bytes_.size());
  }
  std::size_t get_bit_position() const { return position_; }
  ByteView get_remaining_bytes() const { return bytes_.subspan((position_ + 7) / 8); }

 private:
  [[noreturn, gnu::noinline]] static void reject_code(std::uint64_t value, std::uint64_t maximum) {
    throw Error(ErrorCode::kMalformedData, "a bit stream has a code or position of {}; maximum={}", value,
                maximum);
  }
  std::uint64_t peek_word() const {  // At least 57 bits, with zeros after the end.
    const ByteView unread = bytes_.subspan(position_ / 8);
    if (unread.size() >= sizeof(std::uint64_t))
      return load_element<std::uint64_t>(unread, 0) >> position_ % 8;
    std::array<std::uint8_t, sizeof(std::uint64_t)> padded{};
    std::ranges::copy(unread, padded.begin());
    return std::bit_cast<std::uint64_t>(padded) >> position_ % 8;
  }

  ByteView bytes_;
  std::size_t position_ = 0;  // In bits.
};

}  // namespace obt
