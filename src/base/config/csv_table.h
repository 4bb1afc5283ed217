// Reads CSV tables as spreadsheets save them.
//
// The header is the first row that has all required columns, in any order; it also selects the separator
// (comma, semicolon, tab or '|'). Column names are compared by their letters and digits, ignoring case. Rows
// above the header, empty rows, repeated headers and comments that start with '#' are skipped.
#pragma once

#include <functional>
#include <map>

#include "base/config/text_file.h"
#include "base/core/error.h"
#include "base/core/units.h"

namespace obt {

struct CsvHeader {
  char separator = ',';
  std::vector<std::string> columns;  // Normalized names.
  std::vector<std::string> written_names;
  mutable std::map<std::string, std::size_t, std::less<>>
      cached_indexes;  // By the name that the reader uses.
};

// Errors are kInvalidArgument and name the column.
class CsvRow {
 public:
  CsvRow(const CsvHeader& header, std::span<const std::string> fields, std::size_t line_number)
      : header_(header), fields_(fields), line_number_(line_number) {}

  std::size_t get_line_number() const { return line_number_; }
  std::string_view get_text(std::string_view column) const;  // Empty if the column or the field is absent.
  bool has_column(std::string_view column) const;
  // The header's names, as written, of the columns that have a value here and are not among known_columns.
  std::vector<std::string> list_other_columns(const std::vector<std::string_view>& known_columns) const;
  bool has_value(std::string_view column) const { return !get_text(column).empty(); }
  std::string_view get_required_text(std::string_view column) const;
  double get_number(std::string_view column) const;  // Accepts a decimal comma and digit grouping.
  // The field may end with `unit`. The error quotes the number as the file has it.
  double get_number(std::string_view column, double minimum, double maximum,
                    std::string_view unit = {}) const;
  BitRate get_mbps(std::string_view column) const;
  // These take the spellings of get_number(), with or without a unit. A duration may also be H:MM:SS.
  std::uint64_t get_byte_size(std::string_view column) const;
  Duration get_duration(std::string_view column) const;
  bool get_boolean(std::string_view column) const;  // True or false, yes or no, 1 or 0.
  // For a column whose values reach thousands: in a semicolon-separated file, "1.540" may be 1540.
  void reject_ambiguous_point(std::string_view column) const;
  // From 0 to 10^15, rounded down. In a file that may have decimal commas, "20.000" and "20,000" are 20000.
  std::uint64_t get_count(std::string_view column) const;

  // Returns parse(text) for a required field, for example parse_field("start", parse_time).
  auto parse_field(std::string_view column, const auto& parse) const {
    const std::string_view text = get_required_text(column);
    try {
      return parse(text);
    } catch (const Error& error) {
      throw Error(ErrorCode::kInvalidArgument, "column {}: {}", column, error.what());
    }
  }

 private:
  std::size_t find_column(std::string_view column) const;  // The column count if it is absent.

  const CsvHeader& header_;
  std::span<const std::string> fields_;
  std::size_t line_number_;
};

using ColumnRenamer = void (*)(std::vector<std::string>& columns);

// Streams the rows to `handle_row`. An Error that it throws is rethrown with the prefix "PATH:LINE: ".
// rename_columns may replace synonyms among the normalized names of a possible header.
void read_csv_table(const TextSource& source, const std::vector<std::string_view>& required_columns,
                    const std::function<void(const CsvRow&)>& handle_row,
                    ColumnRenamer rename_columns = nullptr);

std::string normalize_column(std::string_view name);  // Its letters, in lower case, and its digits.
std::vector<std::string> split_csv_line(std::string_view line, char separator);
std::string format_csv_field(std::string_view text);  // Quotes it if necessary.

}  // namespace obt
