// The program that books and cancels contacts for `obt plan schedule --follow`.
#pragma once

#include "base/core/file_system.h"
#include "base/core/units.h"

namespace obt {

void validate_booking_hook(const Path& program);  // Throws kInvalidArgument unless it is an executable file.

// Runs `program CHANGES REJECTED`, and returns the second file, which starts with the header of
// changes_table. Throws kUnavailable if the program fails, or kills it at the deadline.
std::string run_booking_hook(const Path& program, std::string_view changes_table, MonotonicTime deadline);

}  // namespace obt
