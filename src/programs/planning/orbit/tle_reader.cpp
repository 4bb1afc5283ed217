// Reads two-line element sets, with or without name lines.
#include <cmath>
#include <utility>

#include "base/config/text_values.h"
#include "programs/planning/orbit/orbit_file.h"

namespace obt {
namespace {

constexpr std::size_t kChecksumColumn = 69;

// Columns count from 1, and the range is inclusive.
auto parse_columns(std::string_view line, std::size_t first, std::size_t last, std::string_view label,
                   const auto& parse) {
  try {
    return parse(trim_whitespace(line.substr(first - 1, last - first + 1)));
  } catch (const Error& error) {
    throw Error(ErrorCode::kInvalidArgument, "the {} in columns {} to {}: {}", label, first, last,
                error.what());
  }
}

// "-11606-4" is -0.11606e-4.
double parse_implied_decimal(std::string_view text) {
  if (text.empty()) return 0;
  const std::size_t exponent_index = text.size() - std::min<std::size_t>(text.size(), 2);
  constexpr int kMantissaDigitCount = 5;
  const int exponent = parse_integer<int>(trim_whitespace(text.substr(exponent_index)));
  return parse_integer<int>(text.substr(0, exponent_index)) * std::pow(10, exponent - kMantissaDigitCount);
}

WallTime parse_epoch(std::string_view line) {
  constexpr int kFirstYear = 57;
  const int year = parse_columns(line, 19, 20, "epoch year", parse_integer<std::uint8_t>);
  const double day = parse_columns(line, 21, 32, "epoch day",
                                   [](std::string_view text) { return parse_bounded_number(text, 0, 367); });
  const std::chrono::sys_days first_day = std::chrono::year(year + (year < kFirstYear ? 2000 : 1900)) / 1 / 1;
  return first_day + from_seconds((day - 1) * to_seconds(24h));
}

void validate_line(std::string_view line) {
  // Some generators omit the checksum. The decimal points show that no other column is missing.
  const auto has_point = [&](std::size_t column) { return line[column - 1] == '.'; };
  if (line.size() == kChecksumColumn - 1 &&
      (line.starts_with('1') ? has_point(24) && has_point(35) && line[61] == ' ' && line[63] == ' '
                             : has_point(47) && has_point(55)))
    return;
  if (line.size() < kChecksumColumn)
    throw Error(ErrorCode::kInvalidArgument, "a TLE line has {} columns, but this one has {}",
                kChecksumColumn, line.size());
  int sum = 0;
  for (const char character : line.substr(0, kChecksumColumn - 1)) {
    if (character == '-') ++sum;
    if (character >= '0' && character <= '9') sum += character - '0';
  }
  if (line[kChecksumColumn - 1] != '0' + sum % 10) {
    throw Error(ErrorCode::kInvalidArgument, "the checksum is '{}', but the line's digits give {}",
                escape_text(line.substr(kChecksumColumn - 1, 1)), sum % 10);
  }
}

class TleReader {
 public:
  std::vector<ElementSet> read_text(const TextSource& source) && {
    read_text_lines(source,
                    [this](std::string_view line, std::size_t) { handle_line(trim_whitespace(line)); });
    if (current_.catalog_number)
      throw Error(ErrorCode::kInvalidArgument, "{}: the file ends before line 2 of object {}",
                  source.path.string(), *current_.catalog_number);
    return std::move(element_sets_);
  }

 private:
  void handle_line(std::string_view line) {
    if (line.empty() || line.starts_with('#')) return;
    if (line.starts_with("1 AAAAA") || line.starts_with("2 AAAAA") || line.starts_with("1 NNNNN") ||
        line.starts_with("2 NNNNN"))
      return;  // The legend of a bulletin.
    if (line.starts_with("2 ")) return parse_second_line(line);
    if (current_.catalog_number)
      throw Error(ErrorCode::kInvalidArgument, "expected line 2 of object {}", *current_.catalog_number);
    if (line.starts_with("1 ")) return parse_first_line(line);
    current_.name = trim_whitespace(line.substr(line.starts_with("0 ") ? 2 : 0));
  }

  void parse_first_line(std::string_view line) {
    validate_line(line);
    current_.catalog_number = parse_columns(line, 3, 7, "catalog number", parse_alpha_5_number);
    current_.epoch = parse_epoch(line);
    current_.drag_term = parse_columns(line, 54, 61, "drag term", parse_implied_decimal);
    parse_columns(line, 63, 63, "ephemeris type", validate_ephemeris_type);
  }

  void parse_second_line(std::string_view line) {
    validate_line(line);
    const std::uint32_t number = parse_columns(line, 3, 7, "catalog number", parse_alpha_5_number);
    if (current_.catalog_number != number)
      throw Error(ErrorCode::kInvalidArgument, "line 2 of object {} does not follow its line 1", number);
    const auto parse_element = [&](std::size_t first, std::size_t last, std::string_view label,
                                   ElementRange range) {
      return parse_columns(line, first, last, label, [&](std::string_view text) {
        return parse_bounded_number(text, range.minimum, range.maximum, range.unit);
      });
    };
    current_.inclination_degrees = parse_element(9, 16, "inclination", kInclinationRange);
    current_.ascending_node_degrees = parse_element(18, 25, "ascending node", kAngleRange);
    current_.eccentricity = parse_columns(line, 27, 33, "eccentricity", parse_integer<std::uint32_t>) / 1e7;
    current_.perigee_argument_degrees = parse_element(35, 42, "argument of perigee", kAngleRange);
    current_.mean_anomaly_degrees = parse_element(44, 51, "mean anomaly", kAngleRange);
    current_.revolutions_per_day = parse_element(53, 63, "mean motion", kMeanMotionRange);
    element_sets_.push_back(std::exchange(current_, {}));
  }

  ElementSet current_;  // Has a catalog number between lines 1 and 2.
  std::vector<ElementSet> element_sets_;
};

}  // namespace

// In Alpha-5, a first letter stands for 10 to 33.
std::uint32_t parse_alpha_5_number(std::string_view text) {
  constexpr std::string_view kLetters = "abcdefghjklmnpqrstuvwxyz";
  const std::size_t letter_index = text.size() == 5 ? kLetters.find(to_lower_case(text).front()) : text.npos;
  if (letter_index == text.npos) return parse_integer<std::uint32_t>(text);
  return (10 + letter_index) * 10'000 + parse_integer<std::uint32_t>(text.substr(1));
}

std::vector<ElementSet> read_tle_text(const TextSource& source) { return TleReader().read_text(source); }

}  // namespace obt
