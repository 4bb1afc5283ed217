// Problems as text for a terminal.
#pragma once

#include "api/json.h"

namespace obt {

std::string format_problems(const Json& groups);  // Empty if there are none.

}  // namespace obt
