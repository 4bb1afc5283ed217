// The tables of passes in STK and GMAT reports: aligned text or CSV, with columns found by their headings.
#pragma once

#include "format/plan/import/plan_builder.h"

namespace obt {

struct VisibilityRow {
  WallTime start;
  WallTime end;
  std::string observer;                    // Empty if the table has no such column.
  std::optional<std::string> from_object;  // Set if the table has the column, as is to_object.
  std::optional<std::string> to_object;
  std::string pass_number;  // Only in a table of samples, whose rows have one time as both start and end.
};

class VisibilityTable {
 public:
  explicit VisibilityTable(const PlanBuilder& builder) : builder_(builder) {}

  // Returns nullopt for a header, which it remembers, and for banners, rules and statistics.
  std::optional<VisibilityRow> parse_line(std::string_view line);
  bool has_access_numbers() const { return !headings_.empty() && headings_.front().starts_with("access"); }
  std::size_t get_header_count() const { return header_count_; }
  void check_end_of_file(const Path& path) const;

 private:
  bool parse_header(std::string_view line);
  WallTime parse_time_field(const std::vector<std::string>& fields, std::string_view heading) const;

  const PlanBuilder& builder_;
  char separator_ = ' ';
  std::vector<std::string> headings_;  // Normalized.
  bool has_samples_ = false;
  std::size_t header_count_ = 0;
};

// Removes the quotes and the empty cells that a spreadsheet adds to a line with one cell.
std::string_view trim_report_line(std::string_view line);

}  // namespace obt
