// A half-open interval of wall time.
#pragma once

#include "base/core/units.h"

namespace obt {

struct TimeInterval {
  WallTime start;
  WallTime end;

  Duration get_duration() const { return end - start; }
  double count_days() const { return to_seconds(end - start) / to_seconds(24h); }
  bool overlaps(const TimeInterval& other) const { return start < other.end && other.start < end; }
  auto operator<=>(const TimeInterval&) const = default;
};

}  // namespace obt
