// How long a gap in the packet numbers may stay unreported on a path that reorders packets.
#pragma once

#include <vector>

#include "base/core/units.h"
#include "transport/link/session/replay_window.h"

namespace obt {

class ReorderingWindow {
 public:
  // Call it once for each report. Returns the packet number below which a gap counts as loss.
  std::uint64_t update_loss_end(MonotonicTime now, const ReplayWindow& packets, std::uint64_t reported_end);

 private:
  struct Observation {
    MonotonicTime time;
    std::uint64_t end = 0;  // ReplayWindow::get_end().
  };

  std::vector<Observation> observations_;  // One for each recent report, oldest first.
  std::uint64_t reordered_count_ = 0;
  int delayed_report_count_ = 0;
  Duration minimum_gap_age_{};
  MonotonicTime gap_age_expiry_time_;
};

}  // namespace obt
