// What each libFuzzer target defines. fuzz_main.cpp supplies the entry points.
#pragma once

#include "base/core/bytes.h"
#include "base/core/error.h"

namespace obt {

// Valid inputs from the current encoders, so that no stored corpus can go out of date.
std::vector<Bytes> create_seed_inputs();
// May throw Error to reject the input. Any other exception, or a failed OBT_CHECK, is a finding.
void run_fuzz_input(ByteView input);

// Prefixes the byte with which a target selects among its parsers.
inline Bytes prepend_selector(std::size_t selector, ByteView content) {
  Bytes input(1 + content.size(), static_cast<std::uint8_t>(selector));
  std::copy(content.begin(), content.end(), input.begin() + 1);
  return input;
}

}  // namespace obt
