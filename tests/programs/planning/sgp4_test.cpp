// Compares the model with the verification vectors of Vallado et al. (AIAA 2006-6753), from python3-sgp4.
#include "programs/planning/orbit/sgp4.h"

#include <gtest/gtest.h>

#include <sstream>

#include "base/core/error.h"
#include "programs/planning/orbit/orbit_file.h"

namespace obt {
namespace {

const Path kVectorDirectory = "/usr/lib/python3/dist-packages/sgp4";

// The other cases are deep-space orbits, or have wrong checksums on purpose.
std::map<std::uint32_t, Sgp4Model> load_near_earth_models() {
  std::map<std::uint32_t, Sgp4Model> models;
  std::string first_line;
  read_text_lines(kVectorDirectory / "SGP4-VER.TLE", [&](std::string_view line, std::size_t) {
    if (line.starts_with("1 ")) first_line = line;
    if (!line.starts_with("2 ") || line.starts_with("2 3333")) return;
    const ElementSet elements = read_tle_text({"case", fmt::format("{}\n{}", first_line, line)}).front();
    if (1440 / elements.revolutions_per_day < 225) {
      models.emplace(*elements.catalog_number, elements);
    } else {
      EXPECT_THROW(Sgp4Model{elements}, Error);
    }
  });
  return models;
}

TEST(Sgp4Test, MatchesTheVerificationVectorsWithinOneMillimetre) {
  const std::map<std::uint32_t, Sgp4Model> models = load_near_earth_models();
  auto model = models.end();
  int vector_count = 0;
  double largest_error_kilometres = 0;
  read_text_lines(kVectorDirectory / "tcppver.out", [&](std::string_view line, std::size_t) {
    std::istringstream fields{std::string(line)};
    double minutes_or_number = 0;
    fields >> minutes_or_number;
    if (line.ends_with("xx")) model = models.find(static_cast<std::uint32_t>(minutes_or_number));
    if (line.ends_with("xx") || model == models.end()) return;
    StateVector expected;
    for (double& value : expected.position.a) fields >> value;
    for (double& value : expected.velocity.a) fields >> value;
    const StateVector actual = model->second.compute_state(minutes_or_number).value();
    largest_error_kilometres = std::max(largest_error_kilometres, mag(actual.position - expected.position));
    EXPECT_LT(mag(actual.velocity - expected.velocity), 1e-8) << line;
    ++vector_count;
  });
  EXPECT_EQ(vector_count, 158);
  EXPECT_LT(largest_error_kilometres, 1e-6);
  RecordProperty("largest_error_millimetres", fmt::format("{:.3f}", largest_error_kilometres * 1e6));
}

TEST(Sgp4Test, ReportsDecay) {
  const Sgp4Model model = load_near_earth_models().at(28872);
  EXPECT_TRUE(model.compute_state(50).has_value());
  EXPECT_FALSE(model.compute_state(55).has_value());
}

}  // namespace
}  // namespace obt
