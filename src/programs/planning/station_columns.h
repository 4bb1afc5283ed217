// The names that providers and spreadsheets give to the columns of a stations table.
#pragma once

#include "base/config/csv_table.h"

namespace obt {

void rename_station_columns(std::vector<std::string>& columns);  // A ColumnRenamer.
// Returns the columns that no command reads. Throws kInvalidArgument for one that may hold the mask, unless
// the table has that under a known name.
std::vector<std::string> list_unused_station_columns(const CsvRow& row, bool needs_site);

}  // namespace obt
