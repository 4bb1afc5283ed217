// The near-Earth SGP4 model of Spacetrack Report 3, as revised by Vallado et al. (AIAA 2006-6753), with the
// WGS-72 constants. Short names, such as c1 and eta, are the report's symbols.
#pragma once

#include <boost/qvm/vec.hpp>
#include <boost/qvm/vec_operations.hpp>

#include "programs/planning/orbit/element_set.h"

namespace obt {

using Vector3 = boost::qvm::vec<double, 3>;

struct StateVector {
  Vector3 position{};  // Kilometres.
  Vector3 velocity{};  // Kilometres per second.
};

class Sgp4Model {
 public:
  // Throws kInvalidArgument for a period of 225 minutes or more, which needs the deep-space model.
  explicit Sgp4Model(const ElementSet& elements);

  // In the TEME frame. Returns nullopt if the orbit has decayed by then.
  std::optional<StateVector> compute_state(double minutes_since_epoch) const;

 private:
  struct Angles {  // Radians, or radians per minute.
    double mean_anomaly = 0;
    double perigee_argument = 0;
    double ascending_node = 0;
  };
  struct MeanElements : Angles {
    double semi_major_axis = 0;  // Earth radii.
    double eccentricity = 0;
  };

  void recover_mean_motion(double kozai_mean_motion);
  void initialize_gravity_rates();
  void initialize_drag_coefficients();
  void initialize_higher_order_drag(double s, double xi);
  MeanElements apply_secular_terms(double minutes) const;
  std::optional<StateVector> apply_periodic_terms(const MeanElements& mean) const;

  MeanElements epoch_;
  double inclination_;
  double sin_inclination_;
  double theta_;  // The cosine of the inclination.
  double theta2_;
  double drag_term_;
  double mean_motion_ = 0;
  Angles rates_;
  double eta_ = 0;
  double c1_ = 0;
  double c4_ = 0;
  double c5_ = 0;
  double node_drag_ = 0;
  double perigee_drag_ = 0;
  double anomaly_drag_ = 0;
  // Polynomials in the time since the epoch, from the constant term up.
  std::array<double, 5> axis_polynomial_{};
  std::array<double, 6> longitude_polynomial_{};
};

}  // namespace obt
