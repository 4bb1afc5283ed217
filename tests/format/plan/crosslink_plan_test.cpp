#include "format/plan/crosslink_plan.h"

#include <gmock/gmock.h>

#include "base/core/error.h"

namespace obt {
namespace {

const ClusterConfig kCluster{
    .nodes = {{"sat-1", 1, Role::kOrbital}, {"sat-2", 2, Role::kOrbital}, {"gs", 3, Role::kStation}}};
const std::string kHeader = "node,peer,start,end,mbps\n";
const std::string kTimes = "2027-01-08T12:00:00Z,2027-01-08T13:00:00Z";

std::vector<Crosslink> parse_crosslinks(const std::string& text) {
  return read_crosslink_file(TextSource("crosslinks.csv", text), kCluster);
}

TEST(CrosslinkPlanTest, ReadsWhatItFormats) {
  const std::vector<Crosslink> crosslinks = parse_crosslinks(kHeader + "SAT-2,sat-1," + kTimes + ",2.5\n");
  ASSERT_EQ(crosslinks.size(), 1U);
  EXPECT_EQ(crosslinks[0], (Crosslink{2, 1, crosslinks[0].start, crosslinks[0].start + 1h, {2'500'000}}));
  EXPECT_EQ(parse_crosslinks(format_crosslinks(crosslinks, kCluster)), crosslinks);
  EXPECT_THAT(parse_crosslinks(kHeader), testing::IsEmpty());
}

TEST(CrosslinkPlanTest, NamesLineAndCauseOfBadRow) {
  for (const auto& [row, cause] : std::map<std::string, std::string>{
           {"sat-1,gs," + kTimes + ",1", "column peer: 'gs' has the role station, expected orbital"},
           {"sat-9,sat-1," + kTimes + ",1", "column node: the cluster file has no node named 'sat-9'"},
           {"sat-1,sat-1," + kTimes + ",1", "node and peer are both 'sat-1'"},
           {"sat-1,sat-2,2027-01-08T12:00:00Z,2027-01-08T11:00:00Z,1",
            "end 2027-01-08T11:00:00Z is not after"}}) {
    const std::string text = kHeader + row;
    EXPECT_THAT([&] { parse_crosslinks(text); },
                testing::ThrowsMessage<Error>(testing::HasSubstr("crosslinks.csv:2: " + cause)));
  }
}

}  // namespace
}  // namespace obt
