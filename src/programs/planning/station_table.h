// The stations table, and the table of their unavailable periods (docs/planning.md).
#pragma once

#include <algorithm>

#include "base/config/text_file.h"
#include "programs/planning/name_index.h"
#include "programs/planning/time_interval.h"

namespace obt {

struct Site {
  double latitude_degrees = 0;  // On WGS-84.
  double longitude_degrees = 0;
  double altitude_metres = 0;
  double minimum_elevation_degrees = 5;
};

inline constexpr double kMaximumPrice = 1000;

struct Station {
  std::string name;
  Site site;
  std::uint32_t antenna_count = 1;
  Duration setup{};  // Between two contacts of one antenna.
  Duration minimum_contact = 60s;
  Duration lead_time{};  // A contact cannot be booked or cancelled this soon before its start.
  std::optional<BitRate> downlink;
  std::optional<BitRate> uplink;
  bool books_whole_passes = false;
  double price = 0;                               // Of one antenna-minute, in minutes of one push's wait.
  double failure_probability = 0.1;               // Of each pass.
  std::vector<TimeInterval> unavailable_periods;  // Sorted by start.

  bool is_available(TimeInterval interval) const {
    return std::ranges::none_of(unavailable_periods, std::bind_front(&TimeInterval::overlaps, interval));
  }
  Duration get_minimum_contact(Duration pass_duration) const {
    return books_whole_passes ? std::max(minimum_contact, pass_duration) : minimum_contact;
  }
};

enum class StationColumns { kSite, kAntennas };  // Those that are required.

// An absent or empty field keeps the value of `defaults`. These throw kInvalidArgument.
std::vector<Station> read_station_table(const TextSource& source, StationColumns columns,
                                        const Station& defaults = {},
                                        std::vector<std::string>* warnings = nullptr);
void read_unavailable_periods(const TextSource& source, std::vector<Station>& stations);
NameIndex index_station_names(std::span<const Station> stations);
std::uint32_t get_station_index(const NameIndex& names, std::string_view name);

}  // namespace obt
