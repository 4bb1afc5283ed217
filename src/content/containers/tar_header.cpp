#include "content/containers/tar_header.h"

#include <charconv>

namespace obt {
namespace {

constexpr std::size_t kSizeOffset = 124;
constexpr std::size_t kSizeBytes = 12;
constexpr std::size_t kSignificantBinarySizeBytes = 7;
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

}  // namespace obt
