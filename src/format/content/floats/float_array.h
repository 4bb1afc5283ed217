// A view of 16-bit or 32-bit floats at any alignment, for the encoder's sampling.
#pragma once

#include "format/content/floats/bit_stream.h"

namespace obt {

inline constexpr std::size_t kElementsPerWord = 64;  // Statistics take one bit from each element.

struct FloatArray {
  ByteView bytes;
  std::size_t element_bytes = 2;

  std::size_t size() const { return bytes.size() / element_bytes; }
  FloatArray get_prefix(std::size_t count) const {
    return {bytes.first(count * element_bytes), element_bytes};
  }
  std::uint64_t get_sign_word(std::size_t first_index) const {
    const std::uint8_t* highest_byte = &bytes[(first_index + 1) * element_bytes - 1];
    std::uint64_t word = 0;
    for (std::size_t index = 0; index < kElementsPerWord; ++index)
      word = 2 * word + (highest_byte[index * element_bytes] >> 7);
    return word;
  }
};

}  // namespace obt
