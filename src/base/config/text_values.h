// The text forms of times, durations, sizes and numbers in files and on the command line.
// Every parser throws kInvalidArgument with the text and the expected form.
#pragma once

#include <charconv>
#include <span>
#include <string>
#include <string_view>

#include "base/core/error.h"
#include "base/core/units.h"

namespace obt {

std::string_view trim_whitespace(std::string_view text);
std::string to_lower_case(std::string_view text);  // ASCII letters only.

double parse_number(std::string_view text);  // Finite.
// Returns `value`, or throws "LABEL VALUE is outside MINIMUM to MAXIMUM".
double check_range(std::string_view label, double value, double minimum, double maximum);
// Quotes the value as the user wrote it, followed by `unit` if that is not empty.
Error make_range_error(std::string_view text, double minimum, double maximum, std::string_view unit);
double parse_bounded_number(std::string_view text, double minimum, double maximum,
                            std::string_view unit = {});

struct RateUnit {
  std::string_view name;
  double bits_per_second = 1;
};
inline constexpr RateUnit kMegabitsPerSecond = {"Mbit/s", 1e6};
inline constexpr double kMaximumMbps = 1e6;

BitRate parse_rate(std::string_view text, RateUnit unit);
BitRate parse_mbps(std::string_view text);
BitRate convert_mbps(double mbps);  // Rejects a rate outside 0 to 1 Tbit/s.
// ISO 8601, and the other unambiguous spellings of a date and a time. UTC unless it has an offset.
WallTime parse_time(std::string_view text);
bool is_date(std::string_view text);                 // Without a time of day.
WallTime parse_date_or_time(std::string_view text);  // A date alone is its midnight in UTC.
// "2027-01-08T12:01:00.250Z": 3, 6 or 9 decimal digits, as many as represent `time` exactly.
std::string format_time(WallTime time);
// Plain seconds, or terms with the units ms, s, m, h, d and w: "90", "1.5h", "2h30m", "3 hours". Not
// negative.
Duration parse_duration(std::string_view text);
// The age from which files are deleted: a duration that must have a unit.
Duration parse_age(std::string_view text);
// Plain bytes, or a number with a decimal or binary unit: "4096", "2.5e9", "40GB", "64 KiB".
std::uint64_t parse_byte_size(std::string_view text);

template <typename Integer>
Integer parse_integer(std::string_view text) {
  Integer value = 0;
  const bool has_plus_sign = text.starts_with('+') && !text.starts_with("+-");
  const auto [end, error] = std::from_chars(text.begin() + (has_plus_sign ? 1 : 0), text.end(), value);
  if (error == std::errc() && end == text.end()) return value;
  throw Error(ErrorCode::kInvalidArgument, "'{}' is not an integer from {} to {}", text,
              std::numeric_limits<Integer>::min(), std::numeric_limits<Integer>::max());
}

// The index of `text` in `choices`, which are in lower case. Letter case and surrounding spaces are ignored.
std::size_t parse_choice(std::string_view text, std::span<const std::string_view> choices);

// kNames lists the names in the order of the enumerators.
template <typename Enum, const auto& kNames>
Enum parse_enum(std::string_view text) {
  return static_cast<Enum>(parse_choice(text, kNames));
}

}  // namespace obt
