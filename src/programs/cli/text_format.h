// Formats values for a terminal.
#pragma once

#include <string>
#include <vector>

#include "base/core/units.h"

namespace obt {

using TableRow = std::vector<std::string>;

std::string format_bytes(std::uint64_t size_bytes);  // Decimal units: "40.0 GB".
std::string format_duration(Duration duration);      // The two largest units: "3h 05m".
std::string format_relative_time(WallTime time, WallTime now);
// Aligns the columns, ends each row with a newline, and replaces control characters in cells with '?'.
std::string format_table(const std::vector<TableRow>& rows);

}  // namespace obt
