// How a long computation reports its progress.
#pragma once

#include <functional>

namespace obt {

using ProgressCallback = std::function<void(double completed_fraction)>;  // Calls do not overlap.

inline void ignore_progress(double) {}

}  // namespace obt
