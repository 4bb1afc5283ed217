#include "format/manifest/base_key.h"

#include <charconv>

namespace obt {

std::optional<BaseKey> parse_base_label(const std::string& stream, std::string_view label) {
  BaseKey key{stream};
  std::from_chars(label.begin(), label.end(), key.sequence);
  const std::string_view digits = label.substr(label.find('-') + 1);
  if (digits.size() != 2 * key.sha256.size() ||
      digits.find_first_not_of("0123456789abcdef") != std::string_view::npos)
    return std::nullopt;
  std::ranges::copy(parse_hex(digits), key.sha256.begin());
  return key.sequence != 0 && label == format_base_label(key.sequence, key.sha256) ? std::optional(key)
                                                                                   : std::nullopt;
}

}  // namespace obt
