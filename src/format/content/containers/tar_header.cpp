#include "format/content/containers/tar_header.h"

#include <charconv>

#include "base/core/rounding.h"

namespace obt {
namespace {

constexpr std::size_t kSizeOffset = 124;
constexpr std::size_t kSizeBytes = 12;
constexpr std::size_t kSignificantBinarySizeBytes = 7;
constexpr std::size_t kOwnerModeDigitOffset = 104;
constexpr std::size_t kTypeFlagOffset = 156;
constexpr std::size_t kMagicOffset = 257;

}  // namespace

// The field is octal, or from 8 GiB big-endian with the highest bit set.
std::optional<std::uint64_t> parse_tar_member_size(ByteView header) {
  if (!as_text(header.subspan(kMagicOffset)).starts_with("ustar")) return std::nullopt;
  const ByteView field = header.subspan(kSizeOffset, kSizeBytes);
  std::uint64_t size = 0;
  if (field.front() > INT8_MAX) {
    for (const std::uint8_t byte : field.last(kSignificantBinarySizeBytes)) size = size << 8 | byte;
  } else {
    std::from_chars(as_text(field).begin(), as_text(field).end(), size, 8);
  }
  return size;
}

bool is_tar_extension_header(ByteView header) {
  return std::string_view("LKxg").find(static_cast<char>(header[kTypeFlagOffset])) != std::string_view::npos;
}

Range TarHeaderWalker::parse_header(ByteView header) {
  const std::optional<std::uint64_t> size_bytes = parse_tar_member_size(header);
  const Range content{get_header_range().end, get_header_range().end + size_bytes.value_or(0)};
  header_offset_ = size_bytes ? round_up_to_multiple(content.end, kTarBlockBytes) : INT64_MAX;
  return header[kTypeFlagOffset] == '0' && header[kOwnerModeDigitOffset] % 2 == 0 ? content : Range();
}

}  // namespace obt
