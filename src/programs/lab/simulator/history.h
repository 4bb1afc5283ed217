// The text form of a SimulationCase (docs/simulator.md): one record a line, `TYPE name=value ...`.
#pragma once

#include "base/config/text_file.h"
#include "programs/lab/simulator/simulation_case.h"

namespace obt {

struct HistoryRecord {
  std::string type;
  std::vector<std::pair<std::string, std::string>>
      fields;  // Names and values. An absent field has its default.

  bool operator==(const HistoryRecord&) const = default;
};
using History = std::vector<HistoryRecord>;

// The conversions are exact, so the result of both gives the same run. A packet_filter is not converted.
History convert_to_history(const SimulationCase& simulation_case);
SimulationCase convert_to_case(const History& history);  // Throws kInvalidArgument.

std::string format_history(const History& history);
SimulationCase read_history(const TextSource& source);  // Throws kInvalidArgument with the file and line.

}  // namespace obt
