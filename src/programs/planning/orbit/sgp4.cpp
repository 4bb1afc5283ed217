#include "programs/planning/orbit/sgp4.h"

#include <erfam.h>

#include <algorithm>
#include <boost/math/tools/rational.hpp>
#include <cmath>

#include "base/core/error.h"

namespace obt {
namespace {

using boost::math::tools::evaluate_polynomial;
using std::cos, std::pow, std::sin, std::sqrt;

constexpr double kEarthRadiusKilometres = 6378.135;
constexpr double kGravitationalParameter = 398600.8;  // km^3/s^2
constexpr double kJ2 = 0.001082616;
constexpr double kJ3OverJ2 = -0.00000253881 / kJ2;
constexpr double kJ4 = -0.00000165597;
const double kKe = 60 / sqrt(pow(kEarthRadiusKilometres, 3) / kGravitationalParameter);

constexpr double kMinutesPerDay = 1440;
constexpr double kDeepSpacePeriodMinutes = 225;
// Altitudes in kilometres: the parameters s and q0 of the density function, and the perigee below which the
// higher-order drag terms are dropped.
constexpr double kDensityBaseAltitude = 78;
constexpr double kLowestDensityBaseAltitude = 20;
constexpr double kDensityReferenceAltitude = 120;
constexpr double kSimplifiedDragAltitude = 220;
constexpr double kNearCircularEccentricity = 1e-4;
constexpr double kMinimumEccentricity = 1e-6;
constexpr double kDecayedEccentricity = -0.001;
constexpr double kMinimumDivisor = 1.5e-12;  // For an inclination of 180 degrees.

// Returns the eccentric anomaly plus the argument of perigee.
double solve_kepler_equation(double mean_argument, double axn, double ayn) {
  constexpr int kMaximumIterationCount = 10;
  constexpr double kTolerance = 1e-12;
  constexpr double kMaximumStep = 0.95;
  double angle = mean_argument;
  for (int iteration = 0; iteration < kMaximumIterationCount; ++iteration) {
    const double step = (mean_argument - ayn * cos(angle) + axn * sin(angle) - angle) /
                        (1 - axn * cos(angle) - ayn * sin(angle));
    angle += std::clamp(step, -kMaximumStep, kMaximumStep);
    if (std::abs(step) < kTolerance) break;
  }
  return angle;
}

// The radial and the along-track unit vector.
std::pair<Vector3, Vector3> compute_orientation(double latitude_argument, double node, double inclination) {
  const Vector3 toward_node{{cos(node), sin(node), 0}};
  const Vector3 across_node{{-sin(node) * cos(inclination), cos(node) * cos(inclination), sin(inclination)}};
  return {across_node * sin(latitude_argument) + toward_node * cos(latitude_argument),
          across_node * cos(latitude_argument) - toward_node * sin(latitude_argument)};
}

}  // namespace

Sgp4Model::Sgp4Model(const ElementSet& elements)
    : epoch_{{elements.mean_anomaly_degrees * ERFA_DD2R, elements.perigee_argument_degrees * ERFA_DD2R,
              elements.ascending_node_degrees * ERFA_DD2R},
             0,
             elements.eccentricity},
      inclination_(elements.inclination_degrees * ERFA_DD2R),
      sin_inclination_(sin(inclination_)),
      theta_(cos(inclination_)),
      theta2_(theta_ * theta_),
      drag_term_(elements.drag_term) {
  recover_mean_motion(elements.revolutions_per_day * ERFA_D2PI / kMinutesPerDay);
  if (const double period = ERFA_D2PI / mean_motion_; !(period < kDeepSpacePeriodMinutes)) {
    throw Error(ErrorCode::kInvalidArgument,
                "its period is {:.0f} minutes, and only periods below {} minutes are supported", period,
                kDeepSpacePeriodMinutes);
  }
  initialize_drag_coefficients();
  initialize_gravity_rates();
}

void Sgp4Model::recover_mean_motion(double kozai_mean_motion) {
  const double a1 = pow(kKe / kozai_mean_motion, 2.0 / 3);
  const double oblateness = 0.75 * kJ2 * (3 * theta2_ - 1) / pow(1 - pow(epoch_.eccentricity, 2), 1.5);
  const double delta1 = oblateness / (a1 * a1);
  const double a0 = a1 * (1 - delta1 / 3 - pow(delta1, 2) - 134.0 / 81 * pow(delta1, 3));
  mean_motion_ = kozai_mean_motion / (1 + oblateness / (a0 * a0));
  epoch_.semi_major_axis = pow(kKe / mean_motion_, 2.0 / 3);
}

void Sgp4Model::initialize_gravity_rates() {
  const double beta2 = 1 - pow(epoch_.eccentricity, 2);
  const double theta4 = theta2_ * theta2_;
  const double inverse_p2 = pow(epoch_.semi_major_axis * beta2, -2);
  const double j2_term = 1.5 * kJ2 * inverse_p2 * mean_motion_;
  const double j2_squared_term = 0.5 * j2_term * kJ2 * inverse_p2;
  const double j4_term = -0.46875 * kJ4 * inverse_p2 * inverse_p2 * mean_motion_;
  rates_.mean_anomaly =
      mean_motion_ + sqrt(beta2) * (j2_term / 2 * (3 * theta2_ - 1) +
                                    j2_squared_term / 16 * (13 - 78 * theta2_ + 137 * theta4));
  rates_.perigee_argument = -j2_term / 2 * (1 - 5 * theta2_) +
                            j2_squared_term / 16 * (7 - 114 * theta2_ + 395 * theta4) +
                            j4_term * (3 - 36 * theta2_ + 49 * theta4);
  rates_.ascending_node =
      theta_ * (-j2_term + j2_squared_term / 2 * (4 - 19 * theta2_) + 2 * j4_term * (3 - 7 * theta2_));
  node_drag_ = -3.5 * beta2 * j2_term * theta_ * c1_;
}

void Sgp4Model::initialize_drag_coefficients() {
  const double a = epoch_.semi_major_axis;
  const double e = epoch_.eccentricity;
  const double perigee_altitude = (a * (1 - e) - 1) * kEarthRadiusKilometres;
  const double base_altitude =
      std::clamp(perigee_altitude - kDensityBaseAltitude, kLowestDensityBaseAltitude, kDensityBaseAltitude);
  const double s = 1 + base_altitude / kEarthRadiusKilometres;
  const double xi = 1 / (a - s);
  eta_ = a * e * xi;
  const double eta2 = eta_ * eta_;
  const double e_eta = e * eta_;
  const double psi2 = std::abs(1 - eta2);
  const double density = pow((kDensityReferenceAltitude - base_altitude) / kEarthRadiusKilometres * xi, 4);
  const double scaled_density = density / pow(psi2, 3.5);
  const double eccentricity_factor = 2 * scaled_density * a * (1 - e * e);
  c1_ = drag_term_ * scaled_density * mean_motion_ *
        (a * (1 + 1.5 * eta2 + e_eta * (4 + eta2)) +
         0.375 * kJ2 * xi / psi2 * (3 * theta2_ - 1) * (8 + 3 * eta2 * (8 + eta2)));
  const double c4_oblateness =
      -3 * (3 * theta2_ - 1) * (1 - 2 * e_eta + eta2 * (1.5 - 0.5 * e_eta)) +
      0.75 * (1 - theta2_) * (2 * eta2 - e_eta * (1 + eta2)) * cos(2 * epoch_.perigee_argument);
  c4_ = mean_motion_ * eccentricity_factor *
        (eta_ * (2 + 0.5 * eta2) + e * (0.5 + 2 * eta2) - kJ2 * xi / (a * psi2) * c4_oblateness);
  axis_polynomial_ = {1, -c1_};
  longitude_polynomial_ = {0, 0, 1.5 * c1_};
  if (perigee_altitude < kSimplifiedDragAltitude) return;

  c5_ = eccentricity_factor * (1 + 2.75 * (eta2 + e_eta) + e_eta * eta2);
  if (e > kNearCircularEccentricity) {
    const double c3 = -2 * density * xi * kJ3OverJ2 * mean_motion_ * sin_inclination_ / e;
    perigee_drag_ = drag_term_ * c3 * cos(epoch_.perigee_argument);
    anomaly_drag_ = -2.0 / 3 * density * drag_term_ / e_eta;
  }
  initialize_higher_order_drag(s, xi);
}

void Sgp4Model::initialize_higher_order_drag(double s, double xi) {
  const double a = epoch_.semi_major_axis;
  const double c1_squared = c1_ * c1_;
  const double d2 = 4 * a * xi * c1_squared;
  const double d3 = d2 * xi * c1_ / 3 * (17 * a + s);
  const double d4 = d2 * xi * xi * c1_squared / 6 * a * (221 * a + 31 * s);
  axis_polynomial_ = {1, -c1_, -d2, -d3, -d4};
  longitude_polynomial_[3] = d2 + 2 * c1_squared;
  longitude_polynomial_[4] = (3 * d3 + c1_ * (12 * d2 + 10 * c1_squared)) / 4;
  longitude_polynomial_[5] =
      (3 * d4 + 12 * c1_ * d3 + 6 * d2 * d2 + 15 * c1_squared * (2 * d2 + c1_squared)) / 5;
}

std::optional<StateVector> Sgp4Model::compute_state(double minutes_since_epoch) const {
  // Beyond the root of the polynomial, its square would raise a decayed orbit again.
  if (!(evaluate_polynomial(axis_polynomial_.data(), minutes_since_epoch, axis_polynomial_.size()) > 0))
    return std::nullopt;
  MeanElements mean = apply_secular_terms(minutes_since_epoch);
  if (!(mean.eccentricity < 1 && mean.eccentricity >= kDecayedEccentricity)) return std::nullopt;
  mean.eccentricity = std::max(mean.eccentricity, kMinimumEccentricity);
  return apply_periodic_terms(mean);
}

Sgp4Model::MeanElements Sgp4Model::apply_secular_terms(double minutes) const {
  const auto evaluate_at_time = [&](const auto& polynomial) {
    return evaluate_polynomial(polynomial.data(), minutes, polynomial.size());
  };
  const double gravity_anomaly = epoch_.mean_anomaly + rates_.mean_anomaly * minutes;
  const double drag_rotation =
      perigee_drag_ * minutes +
      anomaly_drag_ * (pow(1 + eta_ * cos(gravity_anomaly), 3) - pow(1 + eta_ * cos(epoch_.mean_anomaly), 3));
  const double anomaly = gravity_anomaly + drag_rotation;
  MeanElements mean;
  mean.mean_anomaly = anomaly + mean_motion_ * evaluate_at_time(longitude_polynomial_);
  mean.perigee_argument = epoch_.perigee_argument + rates_.perigee_argument * minutes - drag_rotation;
  mean.ascending_node = epoch_.ascending_node + (rates_.ascending_node + node_drag_ * minutes) * minutes;
  mean.semi_major_axis = epoch_.semi_major_axis * pow(evaluate_at_time(axis_polynomial_), 2);
  mean.eccentricity =
      epoch_.eccentricity - drag_term_ * (c4_ * minutes + c5_ * (sin(anomaly) - sin(epoch_.mean_anomaly)));
  return mean;
}

std::optional<StateVector> Sgp4Model::apply_periodic_terms(const MeanElements& mean) const {
  // Long-period terms.
  const double a = mean.semi_major_axis;
  const double j3_term = -kJ3OverJ2 * sin_inclination_ / (a * (1 - pow(mean.eccentricity, 2)));
  const double axn = mean.eccentricity * cos(mean.perigee_argument);
  const double ayn = mean.eccentricity * sin(mean.perigee_argument) + j3_term / 2;
  const double longitude_term = j3_term / 4 * axn * (3 + 5 * theta_) / std::max(1 + theta_, kMinimumDivisor);
  const double angle = solve_kepler_equation(
      std::fmod(mean.mean_anomaly + mean.perigee_argument + longitude_term, ERFA_D2PI), axn, ayn);

  // The osculating orbit.
  const double e_sin = axn * sin(angle) - ayn * cos(angle);
  const double p = a * (1 - axn * axn - ayn * ayn);
  if (!(p > 0)) return std::nullopt;
  const double beta = sqrt(p / a);
  const double r = a * (1 - axn * cos(angle) - ayn * sin(angle));
  const double u =
      std::atan2(sin(angle) - ayn - axn * e_sin / (1 + beta), cos(angle) - axn + ayn * e_sin / (1 + beta));

  // Short-period terms.
  const double k1 = 0.5 * kJ2 / p;
  const double k2 = k1 / p;
  const double rate_term = k1 / pow(a, 1.5);
  const double radius = r * (1 - 1.5 * k2 * beta * (3 * theta2_ - 1)) + k1 / 2 * (1 - theta2_) * cos(2 * u);
  if (!(radius >= 1)) return std::nullopt;
  const double radial_speed = sqrt(a) * e_sin / r - rate_term * (1 - theta2_) * sin(2 * u);
  const double track_speed = sqrt(p) / r + rate_term * ((1 - theta2_) * cos(2 * u) + 1.5 * (3 * theta2_ - 1));
  const auto [radial, along_track] = compute_orientation(
      u - k2 / 4 * (7 * theta2_ - 1) * sin(2 * u), mean.ascending_node + 1.5 * k2 * theta_ * sin(2 * u),
      inclination_ + 1.5 * k2 * theta_ * sin_inclination_ * cos(2 * u));
  return StateVector{
      radial * (radius * kEarthRadiusKilometres),
      (radial * radial_speed + along_track * track_speed) * (kEarthRadiusKilometres * kKe / 60)};
}

}  // namespace obt
