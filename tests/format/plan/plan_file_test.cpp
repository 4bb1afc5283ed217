#include "format/plan/plan_file.h"

#include "base/config/temporary_text_file.h"
#include "base/config/text_values.h"
#include "format/plan/plan_check.h"

namespace obt {
namespace {

using testing::HasSubstr;

const ClusterConfig kCluster{.nodes = {{"gs", 1, Role::kStation}, {"sat", 2}, {"other", 3}}};
const std::string kHeader = "node,station,start,end,downlink_mbps,uplink_mbps\n";
const std::string kTimes = ",2027-01-18T12:01:00.000Z,2027-01-18T12:09:00.000Z,";
const std::string kRow = "sat,gs" + kTimes + "1200,0.2\n";

std::string normalize_plan(std::string_view text, NodeId local_node = kNoNode) {
  const ContactPlan plan = read_plan_file(TemporaryTextFile(text).get_path(), kCluster, local_node);
  return format_plan_rows(to_plan_rows(plan.get_contacts(), kCluster));
}

TEST(PlanFileTest, ReadsSpreadsheetVariantsLikeTheCleanFile) {
  std::string utf16 = "\xFF\xFE";
  for (const char character : kHeader + kRow) utf16 += {character, '\0'};
  const std::vector<std::string> variants = {
      "\xEF\xBB\xBF" + kHeader + kRow,
      utf16,
      kHeader + "sat,gs,1/18/27 12:01\u202fPM,1/18/27 12:09\u202fPM,1\u202f200,0.2",
      kHeader + "sat\u00a0,gs" + kTimes + "1\u00a0200,0.2",
      kHeader + "sat,gs" + kTimes + "\"1.200,0\",0.2",
      "Week 3,,,\n\n" + kHeader + ",,,,,\n# comment\n" + kRow + kHeader,
      ("sep=;\r\nNode;Station;Start;End;Downlink (Mbps);Uplink Mbps;\r\nSAT;GS;18.01.2027 12:01;18.01.2027 "
       "12:09;1200;0,2;"),
      ("station\tnode\tnote\tstart\tend\tdownlink_mbps\tuplink_mbps\rgs\t sat \t\"two\rlines\"\t2027-01-18 "
       "12:01\t1/18/2027 12:09 PM\t1.2E+03\t.2\r"),
      kHeader + "\"sat\",\"gs\"" + kTimes + "\"1,200\",0.20\n"};
  for (const std::string& text : variants) EXPECT_EQ(normalize_plan(text), kHeader + kRow) << text;
}

TEST(PlanFileTest, InitialPlanSkipsOnlyTheRowsOfUnknownNodes) {
  const TemporaryTextFile contacts(kHeader + "gone,gs" + kTimes + "1,1\nformer,gs" + kTimes + "1,1\n");
  const TemporaryTextFile crosslinks("node,peer,start,end,mbps\nsat,gone" + kTimes + "1\nformer,other" +
                                     kTimes + "1\n");
  ClusterConfig cluster = kCluster;
  cluster.plan = contacts.get_path();
  cluster.crosslink_plan = crosslinks.get_path();
  const InitialPlan initial = read_initial_plan(cluster, 2, {{"former", 2}});
  EXPECT_EQ(initial.plan->get_contacts().size(), 1);
  EXPECT_EQ(initial.plan->get_relay_plan().crosslinks.size(), 1);
  EXPECT_THAT(initial.errors.contacts, HasSubstr("'gone'"));
  EXPECT_THAT(initial.errors.crosslinks, HasSubstr("'gone'"));
}

TEST(PlanFileTest, ReportsLineAndCause) {
  const std::map<std::string, std::string> cases = {
      {"x,gs" + kTimes + "1,1", ":2: column node: the cluster file has no node named 'x'"},
      {"gs,sat" + kTimes + "1,1", ":2: column node: 'gs' has the role station, expected orbital"},
      {"sat,gs" + kTimes + "1", ":2: column uplink_mbps is empty"},
      {"sat,gs" + kTimes + "1,0,2", ":2: the row has 7 fields"},
      {"sat,gs" + kTimes + "-1,1", ":2: column downlink_mbps: -1 Mbit/s is outside"},
      {"#REF!,gs" + kTimes + "1,1", ":2: the first field is the spreadsheet error #REF!"},
      {"sat,gs" + kTimes + "nan,1", ":2: column downlink_mbps: 'nan' is not a number"},
      {"sat,gs,2027-01-18 12:01,2027-01-18 12:00,1,1", "is not after start"},
      {"sat,gs,1/8/2027 12:01,1/8/2027 12:09,1,1", ":2: column start: the order of day and month"},
      {"\"sat,gs\n" + kRow, ":2: a quoted field is not closed"}};
  for (const auto& entry : cases)
    EXPECT_THAT([&] { normalize_plan(kHeader + entry.first); }, throws_error_with(entry.second));
  EXPECT_THAT([] { normalize_plan("node,station,start,end\n"); },
              throws_error_with("downlink_mbps, uplink_mbps"));
  for (const std::string rate : {"1,200", "1.200"}) {
    const std::string text =
        "node;station;start;end;uplink_mbps;downlink_mbps\nsat;gs;2027-01-18 12:01;2027-01-18 12:09;20;" +
        rate;
    EXPECT_THAT([&] { normalize_plan(text); }, throws_error_with("ambiguous"));
  }
}

TEST(PlanFileTest, KeepsOnlyTheRowsOfALocalOrbitalNode) {
  const std::string text = kHeader + kRow + "other,gs" + kTimes + "1,1\n";
  EXPECT_EQ(normalize_plan(text, 2), kHeader + kRow);
  EXPECT_EQ(normalize_plan(text, 1), text);
}

TEST(PlanFileTest, WarnsOfOverlapsIdleNodesAndExpiry) {
  EXPECT_THAT(list_plan_warnings(read_plan_rows({"plan", kHeader + kRow + kRow}), {}, kCluster.nodes,
                                 parse_time("2027-02-01 00:00")),
              testing::ElementsAre(HasSubstr("line 3 overlaps line 2"), "other has no contacts",
                                   HasSubstr("expired")));
}

TEST(PlanFileTest, RejectsAnOversizedRow) {
  EXPECT_THAT([] { normalize_plan(std::string(kMebibyte, ',')); },
              throws_error_with(":1: the row exceeds the limit"));
  EXPECT_THAT([] { normalize_plan(kHeader + '"' + std::string(kMebibyte, '\n')); },
              throws_error_with("exceeds the limit"));
}

}  // namespace
}  // namespace obt
