// A satellite's positions in the Earth-fixed frame, in kilometres. It samples SGP4 once a minute, and
// interpolates to within a few metres. UT1 is taken as UTC, and polar motion is ignored.
#pragma once

#include <span>

#include "programs/planning/orbit/sgp4.h"
#include "programs/planning/time_interval.h"

namespace obt {

class Ephemeris {
 public:
  static constexpr double kStepSeconds = 60;

  // Each sample uses the element set with the nearest epoch. The samples end early if the orbit decays.
  Ephemeris(const Satellite& satellite, TimeInterval period);

  // Times are seconds from the start of the period.
  std::span<const StateVector> get_samples() const { return samples_; }
  Vector3 interpolate_position(double seconds) const;  // Requires two samples.
  std::optional<WallTime> get_decay_time() const { return decay_time_; }
  Duration get_largest_element_age() const { return largest_element_age_; }

 private:
  std::vector<StateVector> samples_;
  std::optional<WallTime> decay_time_;
  Duration largest_element_age_{};
};

}  // namespace obt
