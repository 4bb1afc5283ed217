#include "programs/planning/orbit/ephemeris.h"

#include <erfa.h>
#include <erfam.h>

#include <algorithm>

#include "base/core/error.h"

namespace obt {
namespace {

constexpr double kUnixEpochJulianDate = 2440587.5;
constexpr Vector3 kEarthRotation{{0, 0, 7.292115e-5}};  // Radians per second.

StateVector convert_to_earth_fixed(StateVector teme, WallTime time) {
  double rotation[3][3];
  eraIr(rotation);
  eraRz(eraGmst82(kUnixEpochJulianDate, to_seconds(time.time_since_epoch()) / ERFA_DAYSEC), rotation);
  StateVector fixed;
  eraRxp(rotation, teme.position.a, fixed.position.a);
  eraRxp(rotation, teme.velocity.a, fixed.velocity.a);
  fixed.velocity -= cross(kEarthRotation, fixed.position);
  return fixed;
}

}  // namespace

Ephemeris::Ephemeris(const Satellite& satellite, TimeInterval period) {
  const std::vector<ElementSet>& sets = satellite.element_sets;
  std::size_t index = 0;
  std::optional<Sgp4Model> model;
  const Duration step = from_seconds(kStepSeconds);
  for (WallTime time = period.start; time < period.end + step; time += step) {
    while (index + 1 < sets.size() && abs(sets[index + 1].epoch - time) <= abs(sets[index].epoch - time)) {
      ++index;
      model.reset();
    }
    if (!model) model.emplace(sets[index]);
    const Duration age = time - sets[index].epoch;
    largest_element_age_ = std::max(largest_element_age_, abs(age));
    const std::optional<StateVector> state = model->compute_state(to_seconds(age) / 60);
    if (!state) {
      decay_time_ = time;
      return;
    }
    samples_.push_back(convert_to_earth_fixed(*state, time));
  }
}

// A cubic Hermite spline.
Vector3 Ephemeris::interpolate_position(double seconds) const {
  OBT_CHECK(samples_.size() >= 2 && seconds >= 0);
  const std::size_t index = std::min(static_cast<std::size_t>(seconds / kStepSeconds), samples_.size() - 2);
  const StateVector& before = samples_[index];
  const StateVector& after = samples_[index + 1];
  const double elapsed = seconds / kStepSeconds - static_cast<double>(index);
  const double remaining = 1 - elapsed;
  return before.position + (after.position - before.position) * (elapsed * elapsed * (3 - 2 * elapsed)) +
         (before.velocity * remaining - after.velocity * elapsed) * (elapsed * remaining * kStepSeconds);
}

}  // namespace obt
