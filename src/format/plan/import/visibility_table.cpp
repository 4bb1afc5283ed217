#include "format/plan/import/visibility_table.h"

#include "base/config/csv_table.h"
#include "base/config/text_values.h"

namespace obt {
namespace {

constexpr std::string_view kStartHeading = "starttime";
constexpr std::string_view kStopHeading = "stoptime";
constexpr std::string_view kSampleTimeHeading = "time";
constexpr std::string_view kPassNumberHeading = "passnumber";
constexpr TimeUnit kDays = {"days", 86400};
// GMAT's modified Julian date is the Julian date - 2430000.
constexpr WallTime kGmatEpoch(from_seconds(-10587.5 * kDays.seconds));

// The separator ' ' stands for two or more spaces.
std::vector<std::string> split_fields(std::string_view line, char separator) {
  if (separator != ' ') return split_csv_line(line, separator);
  std::vector<std::string> fields;
  for (line = trim_whitespace(line); !line.empty();
       line = trim_whitespace(line.substr(fields.back().size()))) {
    fields.emplace_back(line.substr(0, std::min(line.find("  "), line.find('\t'))));
  }
  return fields;
}

// Returns headings.size() if no heading starts with `prefix`.
std::size_t find_column(const std::vector<std::string>& headings, std::string_view prefix) {
  return std::ranges::find_if(headings,
                              [&](const std::string& heading) { return heading.starts_with(prefix); }) -
         headings.begin();
}

bool is_data_row(const std::vector<std::string>& fields) {
  const auto is_statistic = [](const std::string& field) {
    const std::string label = normalize_column(field);
    return label == "total" || label.ends_with("duration");
  };
  const auto is_numeric = [](const std::string& field) {
    return std::isdigit(static_cast<unsigned char>(field[0])) != 0;
  };
  return fields.size() > 1 && std::ranges::any_of(fields, is_numeric) &&
         std::ranges::none_of(fields, is_statistic);
}

}  // namespace

std::optional<VisibilityRow> VisibilityTable::parse_line(std::string_view line) {
  if (parse_header(line) || headings_.empty()) return std::nullopt;
  const std::vector<std::string> fields = split_fields(line, separator_);
  if (!is_data_row(fields)) return std::nullopt;
  if (fields.size() != headings_.size()) {
    throw Error(ErrorCode::kInvalidArgument, "the row has {} fields but the header has {}", fields.size(),
                headings_.size());
  }
  const auto find_field = [&](std::string_view heading) {
    const std::size_t index = find_column(headings_, heading);
    return index < fields.size() ? std::optional(fields[index]) : std::nullopt;
  };
  const auto get_field = [&](std::string_view heading) { return find_field(heading).value_or(""); };
  const std::string_view start_heading = has_samples_ ? kSampleTimeHeading : kStartHeading;
  const std::string_view stop_heading = has_samples_ ? kSampleTimeHeading : kStopHeading;
  VisibilityRow row{.start = parse_time_field(fields, start_heading),
                    .end = parse_time_field(fields, stop_heading),
                    .observer = get_field("observer"),
                    .from_object = find_field("fromobject"),
                    .to_object = find_field("toobject"),
                    .pass_number = has_samples_ ? get_field(kPassNumberHeading) : ""};
  if (row.end < row.start) throw make_interval_error(get_field(start_heading), get_field(stop_heading));
  if (has_samples_ && row.pass_number.empty())
    throw Error(ErrorCode::kInvalidArgument, "column Pass Number is empty");
  return row;
}

bool VisibilityTable::parse_header(std::string_view line) {
  for (const char separator : {',', ';', '|', ' '}) {
    std::vector<std::string> headings = split_fields(line, separator);
    for (std::string& heading : headings) heading = normalize_column(heading);
    const auto has_columns = [&](std::string_view first, std::string_view second) {
      return std::max(find_column(headings, first), find_column(headings, second)) < headings.size();
    };
    const bool has_intervals = has_columns(kStartHeading, kStopHeading);
    if (!has_intervals && !has_columns(kPassNumberHeading, kSampleTimeHeading)) continue;
    has_samples_ = !has_intervals;
    separator_ = separator;
    headings_ = std::move(headings);
    ++header_count_;
    return true;
  }
  return false;
}

WallTime VisibilityTable::parse_time_field(const std::vector<std::string>& fields,
                                           std::string_view heading) const {
  const std::size_t index = find_column(headings_, heading);
  const std::string unit = headings_[index].substr(heading.size());
  if (unit.empty() || unit == "utc" || unit == "utcg" || unit == "utcgregorian" || unit == "isoymd")
    return parse_time(fields[index]);
  if (unit == "epsec") return parse_time_offset(builder_.get_epoch(), fields[index]);
  if (unit == "utcmjd" || unit == "utcmodjulian") {
    return parse_time_offset(kGmatEpoch, fields[index], kDays);
  }
  throw Error(ErrorCode::kInvalidArgument,
              "the time unit '{}' has no known offset from UTC: export the report in UTCG or UTCGregorian",
              unit);
}

void VisibilityTable::check_end_of_file(const Path& path) const {
  if (headings_.empty()) {
    throw Error(ErrorCode::kInvalidArgument,
                "{}: the report has no table with the columns Start Time and Stop Time", path.string());
  }
}

std::string_view trim_report_line(std::string_view line) {
  constexpr std::string_view kPadding = " \t,;\"";
  line.remove_prefix(std::min(line.find_first_not_of(kPadding), line.size()));
  return line.substr(0, line.find_last_not_of(kPadding) + 1);
}

}  // namespace obt
