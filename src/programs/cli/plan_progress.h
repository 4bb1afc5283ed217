// Shows the progress of a long planning command on standard error.
#pragma once

#include <string>

#include "programs/planning/progress_callback.h"

namespace obt {

// A terminal gets one line that is rewritten, and a log gets a line every few seconds.
ProgressCallback create_progress_display(std::string label);

}  // namespace obt
