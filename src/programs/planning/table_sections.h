// Divides a large CSV table into sections, to read them on all cores.
#pragma once

#include "base/config/text_file.h"
#include "base/core/units.h"

namespace obt {

class TableSections {
 public:
  // `columns` identify the header. Throws kInvalidArgument.
  TableSections(const TextSource& source, const std::vector<std::string_view>& columns,
                std::size_t section_bytes = kMebibyte);
  TableSections(const TableSections&) = delete;

  std::size_t get_count() const { return sections_.size(); }
  // Calls read_section(index, table) concurrently, where `table` is the header and that section. Throws the
  // first Error in the file, with its line number there.
  void read_sections(const std::function<void(std::size_t, const TextSource&)>& read_section) const;

 private:
  Path path_;
  std::string text_;
  std::string_view header_;  // The lines above the first row.
  std::vector<std::string_view> sections_;
};

}  // namespace obt
