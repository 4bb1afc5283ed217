// What the rate controller does differently on space links and on ground links.
#pragma once

#include "transport/link/rate/path_expectation.h"

namespace obt {

struct RateParameters {
  LinkKind kind;
  BitRate minimum_rate;
  Duration measurement_duration;
  double startup_increase;      // Over the expected rate, once the peer is heard.
  double first_probe_increase;  // If that builds no queue.
  double assumed_loss_fraction;
};

inline constexpr RateParameters kSpaceRateParameters{.kind = LinkKind::kSpace,
                                                     .minimum_rate = {2'400},
                                                     .measurement_duration = 35ms,
                                                     .startup_increase = 0.25,
                                                     .first_probe_increase = 1.1,
                                                     .assumed_loss_fraction = 0.08};
inline constexpr RateParameters kGroundRateParameters{.kind = LinkKind::kGround,
                                                      .minimum_rate = {20'000},
                                                      .measurement_duration = 15ms,
                                                      .startup_increase = 0,
                                                      .first_probe_increase = 0.7,
                                                      .assumed_loss_fraction = 0};

inline constexpr double kMaximumRandomLossFraction = 0.55;  // More is taken for overflow on any link.

}  // namespace obt
