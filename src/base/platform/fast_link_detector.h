// Decides whether one direction of a socket is fast enough to be worth several threads.
#pragma once

#include <algorithm>
#include <utility>

#include "base/core/parallel_jobs.h"
#include "base/core/units.h"

namespace obt {

class FastLinkDetector {
 public:
  void record_bytes(MonotonicTime now, std::uint64_t size_bytes) {
    if (now >= period_end_) {
      const bool is_fast = std::exchange(period_bytes_, 0) >= compute_capacity_bytes(kFastRate, kPeriod);
      thread_count_ = is_fast ? std::min(count_usable_cores() - 1, kMaximumThreadCount) : 0;
      period_end_ = now + kPeriod;
    }
    period_bytes_ += size_bytes;
  }
  int get_thread_count() const { return thread_count_; }  // Besides the link thread. 0 on a slow link.

  static constexpr int kMaximumThreadCount = 4;

 private:
  // Hand-overs cost CPU time, so slower links stay on one thread (journal/fast-links.md).
  static constexpr BitRate kFastRate = BitRate::from_mbps(4000);
  static constexpr Duration kPeriod = 20ms;

  MonotonicTime period_end_;
  std::uint64_t period_bytes_ = 0;
  int thread_count_ = 0;
};

}  // namespace obt
