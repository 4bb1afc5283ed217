#include "programs/cli/plan_progress.h"

#include <fmt/core.h>
#include <unistd.h>

#include "base/core/units.h"

namespace obt {

ProgressCallback create_progress_display(std::string label) {
  static constexpr std::string_view kClearLine = "\r\033[K";
  const bool is_terminal = isatty(STDERR_FILENO) != 0;
  const Duration interval = is_terminal ? Duration(250ms) : 2s;
  return [=, label = std::move(label),
          next_time = MonotonicTime::clock::now() + interval](double fraction) mutable {
    if (fraction >= 1) return fmt::print(stderr, "{}", is_terminal ? kClearLine : "");
    if (MonotonicTime::clock::now() < next_time) return;
    next_time = MonotonicTime::clock::now() + interval;
    fmt::print(stderr, "{}{}: {:.0f}%{}", is_terminal ? kClearLine : "", label, 100 * fraction,
               is_terminal ? "" : "\n");
  };
}

}  // namespace obt
