#include "programs/planning/table_sections.h"

#include <algorithm>

#include "base/config/csv_table.h"
#include "base/core/parallel_jobs.h"

namespace obt {
namespace {

std::size_t find_line_end(std::string_view text, std::size_t offset) {
  return std::min(text.find('\n', offset), text.size() - 1) + 1;
}

}  // namespace

// A quoted field may span lines, and a comment may cause a warning with a line number. Such a table stays
// whole.
TableSections::TableSections(const TextSource& source, const std::vector<std::string_view>& columns,
                             std::size_t section_bytes)
    : path_(source.path),
      text_(source.text ? std::string(*source.text) : read_text_file(source.path)),
      sections_{text_} {
  const std::string_view text = text_;
  if (text.size() <= section_bytes || text.find('"') != text.npos || text.find('\r') != text.npos) return;
  std::size_t first_line_number = SIZE_MAX;
  read_csv_table(
      {path_, text.substr(0, find_line_end(text, section_bytes))}, columns,
      [&](const CsvRow& row) { first_line_number = std::min(first_line_number, row.get_line_number()); });
  if (first_line_number == SIZE_MAX) return;
  std::size_t offset = 0;
  for (std::size_t number = 1; number < first_line_number; ++number) offset = find_line_end(text, offset);
  if (text.find('#', offset) != text.npos) return;
  header_ = text.substr(0, offset);
  for (sections_.clear(); offset < text.size(); offset += sections_.back().size())
    sections_.push_back(text.substr(offset, find_line_end(text, offset + section_bytes) - offset));
}

void TableSections::read_sections(
    const std::function<void(std::size_t, const TextSource&)>& read_section) const {
  if (sections_.size() == 1) return read_section(0, {path_, text_});
  const auto read_padded_section = [&](std::size_t index, std::size_t empty_line_count) {
    const std::string table = std::string(header_).append(empty_line_count, '\n').append(sections_[index]);
    read_section(index, {path_, table});
  };
  std::vector<std::uint8_t> has_failed(sections_.size());
  run_parallel_jobs(sections_.size(), [&](std::size_t index) {
    try {
      read_padded_section(index, /*empty_line_count=*/0);
    } catch (const Error&) {
      has_failed[index] = 1;
    }
  });
  const std::size_t index = std::ranges::find(has_failed, 1) - has_failed.begin();
  if (index == sections_.size()) return;
  std::size_t line_count = 0;
  for (const std::string_view section : std::span(sections_).first(index))
    line_count += std::ranges::count(section, '\n');
  read_padded_section(index, line_count);
  OBT_CHECK(false);  // The second attempt throws, as the first did.
}

}  // namespace obt
