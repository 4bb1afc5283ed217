#include "api/byte_range.h"

#include <algorithm>
#include <charconv>
#include <ranges>

#include "base/config/text_values.h"

namespace obt {
namespace {

// A number above 2^64 - 1 is valid, and beyond the end of any file.
std::optional<std::uint64_t> parse_offset(std::string_view text) {
  std::uint64_t offset = UINT64_MAX;
  if (text.empty() || std::from_chars(text.begin(), text.end(), offset).ptr != text.end())
    return std::nullopt;
  return offset;
}

}  // namespace

bool satisfies_if_match(const RangeHeaders& headers, std::string_view entity_tag) {
  return headers.if_match.empty() || headers.if_match == "*" ||
         std::ranges::any_of(std::views::split(headers.if_match, ','), [&](const auto& tag) {
           return trim_whitespace({tag.begin(), tag.end()}) == entity_tag;
         });
}

std::optional<Range> parse_range_header(std::string_view header, std::uint64_t size_bytes) {
  constexpr std::string_view kUnit = "bytes=";
  if (!to_lower_case(header).starts_with(kUnit)) return std::nullopt;
  const std::string_view text = trim_whitespace(header.substr(kUnit.size()));
  const std::size_t dash_index = text.find('-');
  if (dash_index == text.npos) return std::nullopt;
  const std::string_view last_text = text.substr(dash_index + 1);
  const std::optional<std::uint64_t> first = parse_offset(text.substr(0, dash_index));
  std::optional<std::uint64_t> last = parse_offset(last_text);
  if (dash_index == 0 && last) return Range{size_bytes - std::min(*last, size_bytes), size_bytes};
  if (last_text.empty()) last = UINT64_MAX;
  if (!first || !last || *last < *first) return std::nullopt;
  return *first < size_bytes ? Range{*first, std::min(*last, size_bytes - 1) + 1} : Range{};
}

}  // namespace obt
