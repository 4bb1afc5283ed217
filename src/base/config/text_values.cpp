#include "base/config/text_values.h"

// Selects the built-in English names. With the locale of libstdc++ 12, "%p" ignores "PM".
#define ONLY_C_LOCALE 1
#include <date/date.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <functional>
#include <map>
#include <set>
#include <sstream>

namespace obt {
namespace {

using UnitTable = std::map<std::string, double>;

// A WallTime ends in 2262. These limits keep the sum of any time and any duration within it.
constexpr int kMinimumYear = 1970;
constexpr int kMaximumYear = 2200;
constexpr double kMaximumDurationSeconds = 50 * 365 * 86400.0;
constexpr double kMaximumByteSize = 9e18;
constexpr Duration kMaximumUtcOffset = 14h;

constexpr std::array kUnambiguousDateFormats = {"%FT",       "%F ",       "%Y/%m/%d-",  "%d %b %Y ",
                                                "%Y/%m/%d ", "%d-%b-%Y ", "%b %d, %Y ", "%d.%m.%Y ",
                                                "%Ft",       "%Y%m%dT"};
constexpr std::array kAmbiguousDateFormats = {"%m/%d/%Y ", "%d/%m/%Y ", "%m/%d/%y ",
                                              "%d/%m/%y ", "%y/%m/%d ", "%d.%m.%y "};
constexpr std::array kClockFormats = {"%T", "%R", "%I:%M:%S %p", "%I:%M %p", "%H%M%SZ"};
constexpr std::array kZoneFormats = {"Z", "", " %Ez", " %z", " UTC", "z"};

// Removes a finite number from the front of `text`.
std::optional<double> consume_number(std::string_view& text) {
  if (text.starts_with('+')) text.remove_prefix(1);
  double value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc{} || !std::isfinite(value)) return std::nullopt;
  text = trim_whitespace(text.substr(end - text.data()));
  return value;
}

// Removes a non-negative number and its unit from the front of `text`, and returns their product.
std::optional<double> consume_quantity(std::string_view& text, const UnitTable& units) {
  const std::optional<double> number = consume_number(text);
  const std::string_view unit_name(
      text.begin(), std::ranges::find_if_not(text, [](unsigned char c) { return std::isalpha(c) != 0; }));
  const auto unit = units.find(to_lower_case(unit_name));
  if (!number || *number < 0 || unit == units.end()) return std::nullopt;
  text = trim_whitespace(text.substr(unit_name.size()));
  return *number * unit->second;
}

// date::from_stream overflows on a seconds field of ten digits.
bool has_oversized_integer(std::string_view text) {
  const auto digits =
      std::ranges::search_n(text, 10, true, {}, [](unsigned char c) { return std::isdigit(c) != 0; });
  return !digits.empty() && !std::string_view(text.begin(), digits.begin()).ends_with('.');
}

struct TimeFields {
  date::fields<Duration> values;
  std::chrono::minutes utc_offset{0};
};

// Matches one text against several formats. They share a stream, which costs more to create than to parse.
class FormatMatcher {
 public:
  explicit FormatMatcher(std::string_view text) : stream_(std::string(text) + kTerminator) {}

  std::optional<TimeFields> match_format(const std::string& format) {
    stream_.clear();
    stream_.seekg(0);
    TimeFields fields;
    std::string* const no_abbreviation = nullptr;
    date::from_stream(stream_, (format + kTerminator).c_str(), fields.values, no_abbreviation,
                      &fields.utc_offset);
    return stream_ && stream_.peek() == EOF ? std::optional(fields) : std::nullopt;
  }

 private:
  static constexpr char kTerminator = '$';  // Rejects a match of a prefix.

  std::istringstream stream_;
};

bool is_supported_date(date::year_month_day day) {
  return day.ok() && day.year() >= date::year(kMinimumYear) && day.year() <= date::year(kMaximumYear);
}

// In `pattern`, 0 stands for any digit.
bool matches_pattern(std::string_view text, std::string_view pattern) {
  return std::ranges::equal(text, pattern, {}, [](char c) { return c >= '0' && c <= '9' ? '0' : c; });
}

// A year and a day of the year. "%j" would accept the month "2027-02", and day 366 of a common year.
std::optional<date::sys_days> match_ordinal_date(std::string_view text) {
  constexpr std::array kPatterns = {"0000-000T", "0000-000 ", "0000/000 ", "0000-000/"};
  if (std::ranges::none_of(kPatterns, std::bind_front(matches_pattern, text))) return std::nullopt;
  const date::year year(parse_integer<int>(text.substr(0, 4)));
  const date::year_month_day day(date::sys_days(year / 1 / 1) +
                                 date::days(parse_integer<int>(text.substr(5, 3)) - 1));
  return is_supported_date(day) && day.year() == year ? std::optional<date::sys_days>(day) : std::nullopt;
}

// Returns each possible reading. `text` ends with the separator that precedes the time of day.
std::set<date::sys_days> match_date(std::string_view text) {
  if (const std::optional<date::sys_days> day = match_ordinal_date(text)) return {*day};
  FormatMatcher matcher(text);
  std::set<date::sys_days> readings;
  const auto add_reading = [&](const char* format) {
    const date::year_month_day day = matcher.match_format(format).value_or(TimeFields{}).values.ymd;
    if (is_supported_date(day)) readings.insert(day);
  };
  for (const char* format : kUnambiguousDateFormats) {
    add_reading(format);
    if (!readings.empty()) return readings;
  }
  std::ranges::for_each(kAmbiguousDateFormats, add_reading);
  return readings;
}

// date::from_stream() takes any digits after the minutes for an offset. In a URL, a space stands for '+'.
bool ends_with_utc_offset(std::string_view text) {
  constexpr std::array kPatterns = {"00:00", "0000", "00", "0:00", "0"};
  const std::size_t sign_index = text.find_last_of("+- ");
  if (sign_index == text.npos) return false;
  const std::string_view offset = text.substr(sign_index + 1);
  return std::ranges::any_of(kPatterns, std::bind_front(matches_pattern, offset)) &&
         (offset.size() > 2 ? offset[offset.size() - 2] < '6' : text[sign_index] != ' ');
}

// Returns the time since midnight UTC, which an offset can make negative.
std::optional<Duration> match_time_of_day(std::string_view text) {
  if (has_oversized_integer(text)) return std::nullopt;
  FormatMatcher matcher(text);
  for (const char* zone_format : kZoneFormats) {
    if (std::string_view(zone_format).find('%') != text.npos && !ends_with_utc_offset(text)) continue;
    for (const std::string clock_format : kClockFormats) {
      const std::optional<TimeFields> fields = matcher.match_format(clock_format + zone_format);
      if (fields && fields->values.tod.in_conventional_range() &&
          std::chrono::abs(fields->utc_offset) <= kMaximumUtcOffset)
        return fields->values.tod.to_duration() - fields->utc_offset;
    }
  }
  return std::nullopt;
}

// The index of the hour. Only the basic format of ISO 8601, 20270108T120100Z, has no colon after it.
std::size_t find_time_of_day(std::string_view text) {
  const std::size_t colon_index = text.find(':');
  if (colon_index == text.npos) return text.find('T') + 1;
  return text.substr(0, colon_index).find_last_not_of("0123456789") + 1;
}

// The fast path for what format_time() writes, because a plan can have millions of times.
std::optional<WallTime> match_canonical_time(std::string_view text) {
  const bool has_milliseconds = matches_pattern(text, "0000-00-00T00:00:00.000Z");
  if (!has_milliseconds && !matches_pattern(text, "0000-00-00T00:00:00Z")) return std::nullopt;
  const auto parse_digits = [&](std::size_t index, std::size_t count = 2) {
    return parse_integer<int>(text.substr(index, count));
  };
  const date::year_month_day day = date::year(parse_digits(0, 4)) / parse_digits(5) / parse_digits(8);
  const Duration hours = parse_digits(11) * 1h;
  const Duration minutes = parse_digits(14) * 1min;
  const Duration seconds = parse_digits(17) * 1s + (has_milliseconds ? parse_digits(20, 3) : 0) * 1ms;
  if (!is_supported_date(day) || hours >= 24h || minutes >= 1h || seconds >= 1min) return std::nullopt;
  return date::sys_days(day) + hours + minutes + seconds;
}

}  // namespace

std::string_view trim_whitespace(std::string_view text) {
  constexpr std::string_view kWhitespace = " \t\r\n";
  text.remove_prefix(std::min(text.find_first_not_of(kWhitespace), text.size()));
  return text.substr(0, text.find_last_not_of(kWhitespace) + 1);
}

std::string to_lower_case(std::string_view text) {
  std::string result(text);
  for (char& character : result) character = std::tolower(static_cast<unsigned char>(character));
  return result;
}

double parse_number(std::string_view text) {
  std::string_view remaining = trim_whitespace(text);
  const std::optional<double> number = consume_number(remaining);
  if (!number || !remaining.empty()) throw Error(ErrorCode::kInvalidArgument, "'{}' is not a number", text);
  return *number;
}

double check_range(std::string_view label, double value, double minimum, double maximum) {
  if (value >= minimum && value <= maximum) return value;
  throw Error(ErrorCode::kInvalidArgument, "{} {} is outside {} to {}", label, value, minimum, maximum);
}

Error make_range_error(std::string_view text, double minimum, double maximum, std::string_view unit) {
  return {ErrorCode::kInvalidArgument,
          "{0}{1}{2} is outside {3} to {4}{1}{2}",
          trim_whitespace(text),
          unit.empty() ? "" : " ",
          unit,
          minimum,
          maximum};
}

double parse_bounded_number(std::string_view text, double minimum, double maximum, std::string_view unit) {
  const double value = parse_number(text);
  if (value < minimum || value > maximum) throw make_range_error(text, minimum, maximum, unit);
  return value;
}

BitRate parse_rate(std::string_view text, RateUnit unit) {
  const double maximum = kMaximumMbps * kMegabitsPerSecond.bits_per_second / unit.bits_per_second;
  const double value = parse_bounded_number(text, 0, maximum, unit.name);
  return {static_cast<std::uint64_t>(std::llround(value * unit.bits_per_second))};
}

BitRate parse_mbps(std::string_view text) { return convert_mbps(parse_number(text)); }

BitRate convert_mbps(double mbps) {
  check_range("the rate", mbps, 0, kMaximumMbps);
  return {static_cast<std::uint64_t>(std::llround(mbps * 1e6))};
}

WallTime parse_time(std::string_view text) {
  text = trim_whitespace(text);
  if (const std::optional<WallTime> time = match_canonical_time(text)) return *time;
  const std::size_t hour_index = find_time_of_day(text);
  const std::set<date::sys_days> days = match_date(text.substr(0, hour_index));
  const std::optional<Duration> time_of_day = match_time_of_day(text.substr(hour_index));
  if (days.empty() || !time_of_day) {
    throw Error(ErrorCode::kInvalidArgument,
                "'{}' is not a date and time of the years {} to {}, such as 2027-01-08T12:01:00Z", text,
                kMinimumYear, kMaximumYear);
  }
  if (days.size() > 1) {
    throw Error(ErrorCode::kInvalidArgument,
                "the order of day and month in '{}' is ambiguous: write {} or {}", text,
                format_time(*days.begin() + *time_of_day), format_time(*days.rbegin() + *time_of_day));
  }
  return *days.begin() + *time_of_day;
}

bool is_date(std::string_view text) { return !match_date(std::string(text) + ' ').empty(); }

WallTime parse_date_or_time(std::string_view text) {
  return parse_time(std::string(text) + (is_date(text) ? " 00:00" : ""));
}

std::string format_time(WallTime time) {
  // date::format() builds a stream for each call, which is slow in listings of transfers.
  const auto day = date::floor<date::days>(time);
  const date::year_month_day calendar_date(day);
  const Duration time_of_day = time - day;
  std::string text =
      fmt::format("{:04}-{:02}-{:02}T{:02}:{:02}:{:02}.{:09}", int{calendar_date.year()},
                  unsigned{calendar_date.month()}, unsigned{calendar_date.day()}, time_of_day / 1h,
                  time_of_day % 1h / 1min, time_of_day % 1min / 1s, time_of_day % 1s / 1ns);
  while (text.ends_with("000") && !text.ends_with(".000")) text.resize(text.size() - 3);
  return text + 'Z';
}

Duration parse_duration(std::string_view text) {
  static const UnitTable units = {{"", 1},         {"ms", 1e-3},     {"s", 1},         {"sec", 1},
                                  {"second", 1},   {"seconds", 1},   {"m", 60},        {"min", 60},
                                  {"minute", 60},  {"minutes", 60},  {"h", 3600},      {"hour", 3600},
                                  {"hours", 3600}, {"d", 86400},     {"day", 86400},   {"days", 86400},
                                  {"w", 604800},   {"week", 604800}, {"weeks", 604800}};
  std::string_view remaining = trim_whitespace(text);
  if (std::string_view unit = remaining;
      consume_number(unit) && trim_whitespace(unit.substr(0, unit.find_first_of("0123456789"))) == "M")
    throw Error(ErrorCode::kInvalidArgument,
                "'{}' could mean minutes or months: write min, or days such as 30d", text);
  std::optional<double> seconds = consume_quantity(remaining, units);
  // Each of several terms needs a unit, or "8.1.2027 12h" would be a duration.
  const auto has_unit_before = [whole_text = trim_whitespace(text)](std::size_t suffix_size) {
    const std::string_view prefix = trim_whitespace(whole_text.substr(0, whole_text.size() - suffix_size));
    return std::isalpha(static_cast<unsigned char>(prefix.back())) != 0;
  };
  while (seconds && !remaining.empty() && has_unit_before(remaining.size()) && has_unit_before(0)) {
    const std::optional<double> term = consume_quantity(remaining, units);
    seconds = term ? std::optional(*seconds + *term) : std::nullopt;
  }
  if (!seconds || !remaining.empty() || *seconds > kMaximumDurationSeconds) {
    throw Error(ErrorCode::kInvalidArgument,
                "'{}' is not a duration of 0 to 50 years, such as 90, 250ms, 15m, 2h30m or 7d", text);
  }
  return from_seconds(*seconds);
}

Duration parse_age(std::string_view text) {
  const Duration age = parse_duration(text);
  if (age > 0s && std::isalpha(static_cast<unsigned char>(trim_whitespace(text).back())) == 0)
    throw Error(ErrorCode::kInvalidArgument, "'{0}' has no unit: write {0}d for days, or {0}s for seconds",
                text);
  return age;
}

std::uint64_t parse_byte_size(std::string_view text) {
  static const UnitTable units = {{"", 1},         {"b", 1},        {"kb", 1e3},    {"mb", 1e6},
                                  {"gb", 1e9},     {"tb", 1e12},    {"pb", 1e15},   {"kib", 0x1p10},
                                  {"mib", 0x1p20}, {"gib", 0x1p30}, {"tib", 0x1p40}};
  std::string_view remaining = trim_whitespace(text);
  const bool has_unit = to_lower_case(remaining).ends_with('b');
  const std::optional<double> bytes = consume_quantity(remaining, units);
  if (!bytes || !remaining.empty() || *bytes > kMaximumByteSize ||
      (!has_unit && *bytes != std::floor(*bytes))) {
    throw Error(ErrorCode::kInvalidArgument, "'{}' is not a size in bytes, such as 4096, 40GB or 64KiB",
                text);
  }
  return std::llround(*bytes);
}

std::size_t parse_choice(std::string_view text, std::span<const std::string_view> choices) {
  const auto choice = std::ranges::find(choices, to_lower_case(trim_whitespace(text)));
  if (choice != choices.end()) return choice - choices.begin();
  throw Error(ErrorCode::kInvalidArgument, "'{}' is not one of {}", text, fmt::join(choices, ", "));
}

}  // namespace obt
