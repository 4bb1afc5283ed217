#include "base/config/csv_table.h"

#include <csv.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/config/text_values.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumRecordBytes = 256 * kKibibyte;  // Each field takes 32 bytes of memory or more.

// Assembles records from lines. A quoted field may span several lines.
class RecordParser {
 public:
  explicit RecordParser(char separator) {
    csv_init(&parser_, CSV_REPALL_NL);
    csv_set_delim(&parser_, separator);
  }
  RecordParser(const RecordParser&) = delete;
  RecordParser& operator=(const RecordParser&) = delete;
  ~RecordParser() { csv_free(&parser_); }

  void parse_line(std::string_view line) {
    if (is_complete_) {
      fields_.clear();
      record_bytes_ = 0;
    }
    record_bytes_ += line.size() + 1;
    if (record_bytes_ > kMaximumRecordBytes) {
      throw Error(ErrorCode::kInvalidArgument, "the row exceeds the limit of {} bytes{}", kMaximumRecordBytes,
                  is_complete_ ? "" : ", because a quoted field above it is not closed");
    }
    is_complete_ = false;
    csv_parse(&parser_, line.data(), line.size(), append_field, finish_record, this);
    csv_parse(&parser_, "\n", 1, append_field, finish_record, this);
  }
  bool is_complete() const { return is_complete_; }
  const std::vector<std::string>& get_fields() const { return fields_; }  // Without trailing empty fields.

 private:
  static void append_field(void* text, std::size_t size, void* context) {
    static_cast<RecordParser*>(context)->fields_.emplace_back(
        trim_whitespace({static_cast<const char*>(text), size}));
  }
  static void finish_record(int /*terminator*/, void* context) {
    auto& self = *static_cast<RecordParser*>(context);
    while (!self.fields_.empty() && self.fields_.back().empty()) self.fields_.pop_back();
    self.is_complete_ = true;
  }

  csv_parser parser_{};
  std::vector<std::string> fields_;
  std::size_t record_bytes_ = 0;
  bool is_complete_ = true;
};

// True for "1,200" and "2,500,000" with the separator ','.
bool has_digit_grouping(std::string_view integer_part, char separator) {
  if (integer_part.size() < 5 || integer_part.starts_with('0') || integer_part.starts_with(separator))
    return false;
  for (std::size_t index = 0; index < integer_part.size(); ++index) {
    if ((integer_part[index] == separator) != ((integer_part.size() - index) % 4 == 0)) return false;
  }
  return true;
}

// "1,200" is 1200 in a comma-separated file. "1.200" is 1.2, except in a semicolon-separated file, whose
// locale usually groups digits with points; there the trailing zero suggests a whole number.
bool is_ambiguous_number(std::string_view text, char field_separator) {
  if (text.size() > std::string_view("999,999").size()) return false;
  return (field_separator != ',' && has_digit_grouping(text, ',')) ||
         (field_separator == ';' && has_digit_grouping(text, '.') && text.ends_with("00") &&
          text.size() == 5);
}

Error make_ambiguity_error(std::string_view number) {
  return {ErrorCode::kInvalidArgument,
          "'{}' is ambiguous: write it without a thousands separator, or without three decimals", number};
}

double parse_spreadsheet_number(std::string_view text, char field_separator) {
  if (is_ambiguous_number(text, field_separator)) throw make_ambiguity_error(text);
  std::string digits(text);
  const std::size_t comma_index = text.find(',');
  const std::size_t point_index = text.find('.');
  const bool has_decimal_point = comma_index == std::string_view::npos && point_index == text.rfind('.');
  if (has_digit_grouping(text.substr(0, point_index), ',')) std::erase(digits, ',');
  if (has_digit_grouping(text.substr(0, comma_index), '.') && !has_decimal_point) std::erase(digits, '.');
  if (has_digit_grouping(text.substr(0, std::min(comma_index, point_index)), ' ')) std::erase(digits, ' ');
  if (digits.find('.') == std::string::npos) std::ranges::replace(digits, ',', '.');
  return parse_number(digits);
}

std::uint64_t parse_spreadsheet_count(std::string_view text, char field_separator) {
  constexpr double kMaximumCount = 1e15;
  std::string digits(text);
  for (const char separator : {',', '.'}) {
    if (field_separator != ',' && has_digit_grouping(text, separator)) std::erase(digits, separator);
  }
  const double count = parse_spreadsheet_number(digits, field_separator);
  if (count < 0 || count > kMaximumCount) throw make_range_error(text, 0, kMaximumCount, "");
  return static_cast<std::uint64_t>(count);
}

// The number in "1,5 GB" or "4E+10".
std::string_view get_leading_number(std::string_view text) {
  return trim_whitespace(text.substr(0, text.find_first_not_of("0123456789+-.,eE ")));
}

// Returns parse(text), after rewriting a leading number that has a decimal comma or digit grouping.
auto parse_spreadsheet_quantity(std::string_view text, char field_separator, const auto& parse) {
  const std::string_view number = get_leading_number(text);
  if (number.find_first_of(",. ") == number.npos || number.starts_with('-')) return parse(text);
  return parse(
      fmt::format("{}{}", parse_spreadsheet_number(number, field_separator), text.substr(number.size())));
}

Duration parse_spreadsheet_duration(std::string_view text, char field_separator) {
  const std::vector<std::string> parts = split_csv_line(text, ':');
  if (parts.size() == 3) return parse_duration(fmt::format("{}h{}m{}s", parts[0], parts[1], parts[2]));
  return parse_spreadsheet_quantity(text, field_separator, parse_duration);
}

// A row that starts with a failed formula must not be skipped as a comment.
void reject_formula_error(std::string_view first_field) {
  constexpr auto kFormulaErrors = std::to_array<std::string_view>(
      {"#DIV/0!", "#N/A", "#NAME?", "#NULL!", "#NUM!", "#REF!", "#SPILL!", "#VALUE!", "#ERROR!"});
  if (std::ranges::find(kFormulaErrors, trim_whitespace(first_field)) == kFormulaErrors.end()) return;
  throw Error(ErrorCode::kInvalidArgument, "the first field is the spreadsheet error {}", first_field);
}

class TableReader {
 public:
  TableReader(const std::vector<std::string_view>& required_columns,
              const std::function<void(const CsvRow&)>& handle_row, ColumnRenamer rename_columns)
      : required_columns_(required_columns),
        missing_columns_(required_columns),
        handle_row_(handle_row),
        rename_columns_(rename_columns) {}

  void handle_line(std::string_view line, std::size_t line_number) {
    if (!parser_) return detect_header(line);
    if (parser_->is_complete()) {
      if (line.starts_with('#')) return check_comment(line, line_number);
      record_line_number_ = line_number;
    }
    parser_->parse_line(line);
    const std::vector<std::string>& fields = parser_->get_fields();
    if (!parser_->is_complete() || fields.empty()) return;
    if (std::ranges::equal(fields, header_.columns, {}, normalize_column)) return;
    if (fields.size() > header_.columns.size()) {
      throw Error(ErrorCode::kInvalidArgument, "the row has {} fields but the header has {}", fields.size(),
                  header_.columns.size());
    }
    handle_row_(CsvRow(header_, fields, line_number));
  }

  void check_end_of_file(const Path& path) const {
    if (!parser_) {
      throw Error(ErrorCode::kInvalidArgument, "{}:1: the header row lacks the columns: {}", path.string(),
                  fmt::join(missing_columns_, ", "));
    }
    if (!parser_->is_complete()) {
      throw Error(ErrorCode::kInvalidArgument, "{}:{}: a quoted field is not closed", path.string(),
                  record_line_number_);
    }
  }

 private:
  void check_comment(std::string_view line, std::size_t line_number) const {
    const std::string_view first_field = line.substr(0, line.find(header_.separator));
    reject_formula_error(first_field);
    if (first_field.size() > 1 && first_field.size() < line.size() &&
        first_field.find_first_not_of("0123456789", 1) == first_field.npos)
      spdlog::warn("line {} is skipped as a comment; if {} is a value, put it in quotes", line_number,
                   first_field);
  }

  void detect_header(std::string_view line) {
    for (const char separator : {',', ';', '\t', '|'}) {
      header_ = {separator, split_csv_line(line, separator)};
      header_.written_names = header_.columns;
      for (std::string& column : header_.columns) column = normalize_column(column);
      if (rename_columns_ != nullptr) rename_columns_(header_.columns);
      const auto count_column = [&](std::string_view column) {
        return std::ranges::count(header_.columns, normalize_column(column));
      };
      std::vector<std::string_view> missing_columns = required_columns_;
      std::erase_if(missing_columns, count_column);
      if (missing_columns.size() < missing_columns_.size()) missing_columns_ = missing_columns;
      if (!missing_columns.empty()) continue;
      for (const std::string_view column : required_columns_) {
        if (count_column(column) > 1) throw Error(ErrorCode::kInvalidArgument, "duplicate column {}", column);
      }
      parser_.emplace(separator);
      return;
    }
  }

  const std::vector<std::string_view>& required_columns_;
  std::vector<std::string_view> missing_columns_;  // Of the line that was closest to a header.
  const std::function<void(const CsvRow&)>& handle_row_;
  ColumnRenamer rename_columns_;
  CsvHeader header_;
  std::optional<RecordParser> parser_;  // Set once the header is found.
  std::size_t record_line_number_ = 0;
};

}  // namespace

std::size_t CsvRow::find_column(std::string_view column) const {
  if (const auto entry = header_.cached_indexes.find(column); entry != header_.cached_indexes.end())
    return entry->second;
  const std::string name = normalize_column(column);
  if (std::ranges::count(header_.columns, name) > 1)
    throw Error(ErrorCode::kInvalidArgument, "duplicate column {}", column);
  return header_.cached_indexes[std::string(column)] =
             std::ranges::find(header_.columns, name) - header_.columns.begin();
}

bool CsvRow::has_column(std::string_view column) const {
  return find_column(column) < header_.columns.size();
}

std::vector<std::string> CsvRow::list_other_columns(
    const std::vector<std::string_view>& known_columns) const {
  std::vector<std::string> names;
  for (std::size_t index = 0; index < fields_.size(); ++index) {
    if (!fields_[index].empty() &&
        std::ranges::count(known_columns, header_.columns[index], normalize_column) == 0)
      names.push_back(header_.written_names[index]);
  }
  return names;
}

std::string_view CsvRow::get_text(std::string_view column) const {
  const std::size_t index = find_column(column);
  return index < fields_.size() ? std::string_view(fields_[index]) : std::string_view();
}

std::string_view CsvRow::get_required_text(std::string_view column) const {
  const std::string_view text = get_text(column);
  if (!text.empty()) return text;
  const bool has_digits = std::ranges::any_of(
      fields_, [](const std::string& field) { return field.find_first_of("0123456789") != field.npos; });
  throw Error(
      ErrorCode::kInvalidArgument, "column {} is empty{}", column,
      has_digits ? "" : "; if this is a row of units, delete it, and check that they are the columns' units");
}

double CsvRow::get_number(std::string_view column) const {
  return parse_field(
      column, [&](std::string_view text) { return parse_spreadsheet_number(text, header_.separator); });
}

double CsvRow::get_number(std::string_view column, double minimum, double maximum,
                          std::string_view unit) const {
  return parse_field(column, [&](std::string_view text) {
    if (text.ends_with(unit)) text = trim_whitespace(text.substr(0, text.size() - unit.size()));
    const double value = parse_spreadsheet_number(text, header_.separator);
    if (value < minimum || value > maximum) throw make_range_error(text, minimum, maximum, unit);
    return value;
  });
}

BitRate CsvRow::get_mbps(std::string_view column) const {
  return convert_mbps(get_number(column, 0, kMaximumMbps, kMegabitsPerSecond.name));
}

std::uint64_t CsvRow::get_byte_size(std::string_view column) const {
  return parse_field(column, [&](std::string_view text) {
    return parse_spreadsheet_quantity(text, header_.separator, parse_byte_size);
  });
}

void CsvRow::reject_ambiguous_point(std::string_view column) const {
  parse_field(column, [&](std::string_view text) {
    if (header_.separator == ';' && has_digit_grouping(get_leading_number(text), '.'))
      throw make_ambiguity_error(text);
  });
}

Duration CsvRow::get_duration(std::string_view column) const {
  reject_ambiguous_point(column);
  return parse_field(
      column, [&](std::string_view text) { return parse_spreadsheet_duration(text, header_.separator); });
}

bool CsvRow::get_boolean(std::string_view column) const {
  static constexpr auto kSpellings =
      std::to_array<std::string_view>({"false", "true", "no", "yes", "0", "1", "n", "y"});
  return parse_field(column, [](std::string_view text) { return parse_choice(text, kSpellings) % 2 == 1; });
}

std::uint64_t CsvRow::get_count(std::string_view column) const {
  return parse_field(column,
                     [&](std::string_view text) { return parse_spreadsheet_count(text, header_.separator); });
}

void read_csv_table(const TextSource& source, const std::vector<std::string_view>& required_columns,
                    const std::function<void(const CsvRow&)>& handle_row, ColumnRenamer rename_columns) {
  TableReader reader(required_columns, handle_row, rename_columns);
  read_text_lines(source, std::bind_front(&TableReader::handle_line, &reader));
  reader.check_end_of_file(source.path);
}

std::string normalize_column(std::string_view name) {
  std::string result = to_lower_case(name);
  std::erase_if(result, [](unsigned char character) { return std::isalnum(character) == 0; });
  return result;
}

std::vector<std::string> split_csv_line(std::string_view line, char separator) {
  RecordParser parser(separator);
  parser.parse_line(line);
  return parser.get_fields();
}

std::string format_csv_field(std::string_view text) {
  if (text.find_first_of(",\"#\r\n") == std::string_view::npos) return std::string(text);
  std::string quoted(text.size() * 2 + 2, '\0');
  quoted.resize(csv_write(quoted.data(), quoted.size(), text.data(), text.size()));
  return quoted;
}

}  // namespace obt
