// The passes of a plan or of a visibility file, which needs no cluster file.
#pragma once

#include "format/plan/pass.h"
#include "format/plan/plan_file.h"
#include "programs/planning/station_table.h"

namespace obt {

// Throughout this layer, the `node` and `station` of a pass are indexes into these two lists.
struct PassNames {
  NameIndex nodes;
  NameIndex stations;

  Contact index_row(
      const PlanRow& row);  // Adds an unknown node. Throws kInvalidArgument for an unknown station.
  std::vector<Pass> index_passes(std::span<const PlanRow> rows);  // Sorted by start.
  // Sorted by start.
  std::vector<Pass> read_passes(
      const TextSource& source, const std::function<void(const Contact&, const Offer&)>& handle_offer =
                                    [](const Contact&, const Offer&) {});
  std::vector<PlanRow> to_plan_rows(std::span<const Pass> passes) const;
};

// A part of a pass, or all of it, that is booked on an antenna.
struct Reservation {
  std::size_t pass_index = 0;
  TimeInterval interval;

  bool operator==(const Reservation&) const = default;
};

std::vector<Pass> merge_passes(std::vector<std::vector<Pass>> lists);  // Sorted by start.
std::vector<Pass> list_reserved_passes(std::span<const Pass> passes,
                                       std::span<const Reservation> reservations);
// A station's own rates replace those of its passes. If their downlink varies with the range, it is a limit.
void apply_station_rates(std::span<Pass> passes, std::span<const Station> stations);
TimeInterval compute_span(std::span<const Pass> passes);  // Requires a pass.

}  // namespace obt
