// `obt plan schedule --follow`.
#pragma once

#include "programs/cli/plan_schedule_run.h"

namespace obt {

// Replans until the process is ended. Throws only if the first plan fails because of invalid input.
[[noreturn]] void follow_fleet(ScheduleArguments arguments, const GlobalOptions& global);

}  // namespace obt
