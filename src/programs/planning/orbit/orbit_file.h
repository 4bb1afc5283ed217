// Reads TLE files, and OMM files (CCSDS 502.0) as KVN, XML, JSON or CSV. Readers throw kInvalidArgument with
// the file, the position in it and the cause.
#pragma once

#include "base/config/text_file.h"
#include "programs/planning/orbit/element_set.h"

namespace obt {

// Recognizes the format by the content. The names are unique: where the file has none, or one for several
// objects, they contain the catalog number.
std::vector<Satellite> read_orbit_file(const Path& path, std::vector<std::string>* warnings = nullptr);
std::uint32_t parse_alpha_5_number(std::string_view text);  // A catalog number, as a TLE or an OMM has it.

// What the readers of the formats share.
struct ElementRange {
  double minimum = 0;
  double maximum = 0;
  std::string_view unit;
};
inline constexpr ElementRange kAngleRange = {-360, 360, "degrees"};
inline constexpr ElementRange kInclinationRange = {0, 180, "degrees"};
inline constexpr ElementRange kMeanMotionRange = {0.001, 20, "rev/day"};

void validate_ephemeris_type(std::string_view text);
std::vector<ElementSet> read_tle_text(const TextSource& source);
bool is_omm_text(std::string_view text);
std::vector<ElementSet> read_omm_text(const TextSource& source);

}  // namespace obt
