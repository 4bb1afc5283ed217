#include "format/manifest/transfer_id.h"

#include <charconv>

namespace obt {
namespace {

constexpr WallTime kDtnEpoch = std::chrono::sys_days(std::chrono::year(2000) / 1 / 1);
constexpr std::uint64_t kMaximumDtnTimeMs = (WallTime::max() - kDtnEpoch) / 1ms;
constexpr std::size_t kFieldDigits = 16;

bool parse_field(std::string_view digits, std::uint64_t& value) {
  return std::from_chars(digits.begin(), digits.end(), value, 16).ptr == digits.end();
}

}  // namespace

std::string to_string(const TransferId& id) {
  return fmt::format("{:016x}{:016x}", id.creation_ms, id.nonce);
}

TransferId parse_transfer_id(std::string_view text) {
  TransferId id;
  if (text.size() != 2 * kFieldDigits || !parse_field(text.substr(0, kFieldDigits), id.creation_ms) ||
      !parse_field(text.substr(kFieldDigits), id.nonce)) {
    throw Error(ErrorCode::kInvalidArgument, "transfer id \"{}\" is not {} hexadecimal digits", text,
                2 * kFieldDigits);
  }
  return id;
}

std::uint64_t to_dtn_time_ms(WallTime time) {
  // DTN time 0 means "no clock" and would require a bundle age block (RFC 9171 section 4.2.6).
  return (std::max(time, kDtnEpoch + 1ms) - kDtnEpoch) / 1ms;
}

WallTime get_creation_time(const TransferId& id) {
  return kDtnEpoch + std::chrono::milliseconds(std::min(id.creation_ms, kMaximumDtnTimeMs));
}

}  // namespace obt
