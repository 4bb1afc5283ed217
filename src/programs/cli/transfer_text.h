// Formats the API's transfer documents for a terminal. Relative times count from `now`, the node's clock.
#pragma once

#include "api/json.h"

namespace obt {

// node_name is the node that answered.
std::string format_transfer_details(const Json& transfer, const std::string& node_name);
std::string format_transfer_table(const Json& transfers, WallTime now);
std::string format_progress_line(const Json& transfer);
// Tells on standard error how to list what a truncated page omits.
void report_truncation(const Json& page);

}  // namespace obt
