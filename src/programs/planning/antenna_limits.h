// Applies the stations' limits to passes, in the order of their starts. `passes` are sorted by start.
#pragma once

#include "programs/planning/pass_table.h"

namespace obt {

// What remains of the passes outside the unavailable periods, if it is long enough to book. Sorted by start.
std::vector<Pass> list_bookable_passes(std::vector<Pass> passes, std::span<const Station> stations);

// Books each whole pass for which an antenna and the node are free.
std::vector<Reservation> book_first_come(std::span<const Pass> passes, std::span<const Station> stations,
                                         Duration slew);

struct AntennaCheck {
  std::vector<Pass> served_passes;  // The parts of a plan for which an antenna is free and available.
  std::vector<std::string> errors;  // Contacts that a station cannot serve in full.
  std::vector<std::string> warnings;
};

AntennaCheck check_antennas(std::span<const Pass> passes, std::span<const Station> stations,
                            const PassNames& names, Duration slew);

}  // namespace obt
