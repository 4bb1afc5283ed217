#include "programs/planning/table_sections.h"

#include <gmock/gmock.h>

#include "base/config/csv_table.h"

namespace obt {
namespace {

const std::vector<std::string_view> kColumns = {"name", "value"};

std::string format_table(int row_count) {
  std::string text = "# A title\n\nValue;Name\n";
  for (int index = 0; index < row_count; ++index) text += fmt::format("{},5;row\n", index);
  return text;
}

std::vector<double> read_values(const std::string& text, std::size_t expected_section_count) {
  const TableSections table({"table.csv", text}, kColumns, /*section_bytes=*/100);
  EXPECT_EQ(table.get_count(), expected_section_count);
  std::vector<std::vector<double>> sections(table.get_count());
  table.read_sections([&](std::size_t index, const TextSource& source) {
    read_csv_table(source, kColumns,
                   [&](const CsvRow& row) { sections[index].push_back(row.get_number("value")); });
  });
  std::vector<double> values;
  for (const std::vector<double>& section : sections)
    values.insert(values.end(), section.begin(), section.end());
  return values;
}

TEST(TableSectionsTest, ReadsEachRowOnceAndInOrder) {
  const std::vector<double> values = read_values(format_table(100), 9);
  ASSERT_EQ(values.size(), 100U);
  for (std::size_t index = 0; index < values.size(); ++index) EXPECT_EQ(values[index], index + 0.5);
}

TEST(TableSectionsTest, KeepsATableWithQuotesWhole) {
  EXPECT_EQ(read_values(format_table(100) + "7;\"two\nlines\"\n", 1).size(), 101U);
}

TEST(TableSectionsTest, NamesTheFirstInvalidLineOfTheFile) {
  const std::string text = format_table(50) + "x;row\n" + format_table(50).substr(11) + "y;row\n";
  EXPECT_THAT([&] { read_values(text, 9); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("table.csv:54: column value")));
}

}  // namespace
}  // namespace obt
