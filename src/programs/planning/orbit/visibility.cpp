#include "programs/planning/orbit/visibility.h"

#include <erfa.h>
#include <erfam.h>

#include <atomic>
#include <boost/math/tools/minima.hpp>
#include <boost/math/tools/roots.hpp>
#include <mutex>

#include "base/config/csv_table.h"
#include "base/config/text_values.h"
#include "base/core/parallel_jobs.h"
#include "programs/planning/orbit/ephemeris.h"
#include "programs/planning/pass_table.h"

namespace obt {
namespace {

// The along-track error of a low orbit reaches a few seconds after about a week.
constexpr Duration kStaleElementAge = 7 * 24h;
constexpr double kMaximumPairDayCount = 2.5e6;  // About 12 million passes, in 6 GB of memory.
constexpr double kMaximumDayCount = 366;
constexpr double kEdgeToleranceSeconds = 0.001;
constexpr double kRateScanSeconds = 10;
constexpr double kRateToleranceSeconds = 0.5;
constexpr int kPeakPrecisionBits = 10;
// Between two samples, the sine of the elevation of a low orbit rises by less than this near the horizon.
constexpr double kLowestPeakSample = -0.1;

// Returns the time between `first` and `last` at which `predicate` changes.
double find_transition(double first, double last, double tolerance, const auto& predicate) {
  const auto [lower, upper] =
      boost::math::tools::bisect([&](double time) { return predicate(time) ? 1.0 : -1.0; }, first, last,
                                 [&](double left, double right) { return right - left <= tolerance; });
  return (lower + upper) / 2;
}

// Times are seconds from the start of the period.
class PassFinder {
 public:
  PassFinder(const Ephemeris& ephemeris, const Site& site, const VisibilityOptions& options)
      : ephemeris_(ephemeris),
        options_(options),
        end_(std::min(to_seconds(options.period.get_duration()),
                      (ephemeris.get_samples().size() - 1) * Ephemeris::kStepSeconds)),
        mask_sine_(std::sin(site.minimum_elevation_degrees * ERFA_DD2R)) {
    const double longitude = site.longitude_degrees * ERFA_DD2R;
    const double latitude = site.latitude_degrees * ERFA_DD2R;
    eraGd2gc(ERFA_WGS84, longitude, latitude, site.altitude_metres, position_.a);
    position_ /= 1000.0;
    eraS2c(longitude, latitude, zenith_.a);
  }

  // Each local maximum of the sampled elevation brackets a culmination, even of a pass between two samples.
  void append_passes(NodeId node, NodeId station, std::vector<Pass>& passes) const {
    std::vector<double> sines(ephemeris_.get_samples().size());
    std::ranges::transform(ephemeris_.get_samples(), sines.begin(), [this](const StateVector& sample) {
      return compute_elevation_sine(sample.position);
    });
    double previous_set = -1;
    for (std::size_t index = 0; index < sines.size(); ++index) {
      const bool is_maximum = (index == 0 || sines[index] > sines[index - 1]) &&
                              (index + 1 == sines.size() || sines[index] >= sines[index + 1]);
      if (!is_maximum || sines[index] < kLowestPeakSample + std::min(mask_sine_, 0.0)) continue;
      const double peak = find_visible_time(std::min(index * Ephemeris::kStepSeconds, end_));
      if (peak <= previous_set || !is_visible(peak)) continue;
      const double rise = find_edge(peak, -Ephemeris::kStepSeconds);
      const double set = previous_set = find_edge(peak, Ephemeris::kStepSeconds);
      if (rise > 0 && set < end_ && set - rise < to_seconds(options_.minimum_duration)) continue;
      if (Pass pass = create_pass(node, station, rise, set); !pass.rows.empty())
        passes.push_back(std::move(pass));
    }
  }

 private:
  double compute_elevation_sine(const Vector3& satellite) const {
    const Vector3 offset = satellite - position_;
    return dot(offset, zenith_) / mag(offset);
  }
  bool is_visible(double time) const {
    return compute_elevation_sine(ephemeris_.interpolate_position(time)) > mask_sine_;
  }

  // Returns the culmination if the satellite is not visible at the highest sample.
  double find_visible_time(double sample_time) const {
    if (is_visible(sample_time)) return sample_time;
    const auto compute_depression = [&](double offset) {
      return -compute_elevation_sine(ephemeris_.interpolate_position(sample_time + offset));
    };
    return sample_time + boost::math::tools::brent_find_minima(
                             compute_depression, -std::min(Ephemeris::kStepSeconds, sample_time),
                             std::min(Ephemeris::kStepSeconds, end_ - sample_time), kPeakPrecisionBits)
                             .first;
  }

  double find_edge(double visible_time, double step) const {
    for (;;) {
      const double time = std::clamp(visible_time + step, 0.0, end_);
      if (time == visible_time) return time;
      if (!is_visible(time)) {
        return find_transition(std::min(time, visible_time), std::max(time, visible_time),
                               kEdgeToleranceSeconds, std::bind_front(&PassFinder::is_visible, this));
      }
      visible_time = time;
    }
  }

  BitRate select_downlink(double time) const {
    const double range = mag(ephemeris_.interpolate_position(time) - position_);
    const auto rate =
        std::ranges::lower_bound(options_.rates, range, {}, &RangeRate::maximum_range_kilometres);
    return rate == options_.rates.end() ? BitRate{} : rate->downlink;
  }

  // Returns a time just after the rate changes, or `set`.
  double find_rate_change(double time, double set) const {
    const auto has_same_rate = [this, rate = select_downlink(time)](double other) {
      return select_downlink(other) == rate;
    };
    while (time < set) {
      const double next = std::min(time + kRateScanSeconds, set);
      if (!has_same_rate(next))
        return std::min(set, std::ceil(find_transition(time, next, kRateToleranceSeconds, has_same_rate) +
                                       kRateToleranceSeconds / 2));
      time = next;
    }
    return set;
  }

  Pass create_pass(NodeId node, NodeId station, double rise, double set) const {
    const auto to_time = [this](double seconds) {
      return options_.period.start + std::chrono::round<std::chrono::milliseconds>(from_seconds(seconds));
    };
    Pass pass{node, station, to_time(rise), to_time(set)};
    for (double start = rise; start < set;) {
      const double end = find_rate_change(start, set);
      if (to_time(start) < to_time(end))
        pass.rows.push_back(
            {node, station, to_time(start), to_time(end), select_downlink(start), options_.uplink});
      start = end;
    }
    return pass;
  }

  const Ephemeris& ephemeris_;
  const VisibilityOptions& options_;
  double end_;
  double mask_sine_;
  Vector3 position_{};
  Vector3 zenith_{};
};

Visibility compute_satellite_visibility(const Satellite& satellite, NodeId node,
                                        std::span<const Station> stations, const VisibilityOptions& options) {
  const Ephemeris ephemeris(satellite, options.period);
  Visibility result;
  if (const Duration age = ephemeris.get_largest_element_age(); age > kStaleElementAge) {
    result.warnings.push_back(
        fmt::format("the elements of {} are stale: they are used up to {:.1f} days from their epoch",
                    satellite.name, to_seconds(age) / to_seconds(24h)));
  }
  if (const std::optional<WallTime> time = ephemeris.get_decay_time())
    result.warnings.push_back(
        fmt::format("{} has no passes from {}, because its elements describe a decayed orbit", satellite.name,
                    format_time(*time)));
  if (ephemeris.get_samples().size() < 2) return result;
  for (NodeId station = 0; station < stations.size(); ++station)
    PassFinder(ephemeris, stations[station].site, options).append_passes(node, station, result.passes);
  return result;
}

void validate_request(std::size_t satellite_count, std::size_t station_count, double day_count) {
  if (day_count <= 0 || day_count > kMaximumDayCount)
    throw Error(ErrorCode::kInvalidArgument,
                "the duration is {:g} days; it must be above 0 and at most {} days", day_count,
                kMaximumDayCount);
  if (satellite_count * station_count * day_count > kMaximumPairDayCount) {
    throw Error(ErrorCode::kInvalidArgument, "{} objects x {} stations x {:g} days exceeds the limit of {}",
                satellite_count, station_count, day_count, kMaximumPairDayCount);
  }
}

}  // namespace

std::vector<RangeRate> parse_range_rates(std::string_view text) {
  constexpr double kMaximumRangeKilometres = 1e5;
  std::vector<RangeRate> rates;
  for (const std::string& entry : split_csv_line(text, ',')) {
    const std::size_t at_index = entry.find('@');
    RangeRate& rate = rates.emplace_back(RangeRate{parse_mbps(entry.substr(0, at_index))});
    if (at_index != entry.npos)
      rate.maximum_range_kilometres =
          parse_bounded_number(entry.substr(at_index + 1), 1, kMaximumRangeKilometres, "km");
  }
  std::ranges::sort(rates, {}, &RangeRate::maximum_range_kilometres);
  if (rates.empty() ||
      std::ranges::adjacent_find(rates, {}, &RangeRate::maximum_range_kilometres) != rates.end())
    throw Error(ErrorCode::kInvalidArgument, "'{}' is not one rate for each range, such as {}", text,
                kDefaultRangeRates);
  return rates;
}

Visibility compute_visibility(std::span<const Satellite> satellites, std::span<const Station> stations,
                              const VisibilityOptions& options, const ProgressCallback& report_progress) {
  validate_request(satellites.size(), stations.size(), options.period.count_days());
  std::vector<Visibility> parts(satellites.size());
  std::mutex mutex;
  double finished_count = 0;
  std::atomic<std::size_t> skipped_count = 0;
  run_parallel_jobs(satellites.size(), [&](std::size_t index) {
    try {
      parts[index] = compute_satellite_visibility(satellites[index], index, stations, options);
    } catch (const Error& error) {
      parts[index].warnings = {fmt::format("skipped {}: {}", satellites[index].name, error.what())};
      ++skipped_count;
    }
    const std::lock_guard lock(mutex);
    report_progress(++finished_count / satellites.size());
  });
  Visibility result;
  std::vector<std::vector<Pass>> passes_by_node;
  for (Visibility& part : parts) {
    passes_by_node.push_back(std::move(part.passes));
    std::ranges::move(part.warnings, std::back_inserter(result.warnings));
  }
  if (skipped_count > 0 && skipped_count == satellites.size())
    throw Error(ErrorCode::kInvalidArgument, "{}", result.warnings.front());
  result.passes = merge_passes(std::move(passes_by_node));
  return result;
}

}  // namespace obt
