#include "format/plan/import/plan_import.h"

#include "base/config/temporary_text_file.h"
#include "base/config/text_values.h"

namespace obt {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

class PlanImportTest : public testing::Test {
 protected:
  // Each row is "NODE STATION START END DOWNLINK UPLINK", in seconds from the epoch and Mbit/s.
  std::vector<std::string> import_text(const std::string& format, std::string_view text) {
    const ImportResult result = import_plan(TemporaryTextFile(text).get_path(), format, options);
    warnings = result.warnings;
    std::vector<std::string> rows(result.rows.size());
    std::ranges::transform(result.rows, rows.begin(), [&](const PlanRow& row) {
      return fmt::format("{} {} {} {} {} {}", row.node, row.station, to_seconds(row.start - epoch),
                         to_seconds(row.end - epoch), row.downlink.to_mbps(), row.uplink.to_mbps());
    });
    return rows;
  }

  void expect_error(const std::string& format, std::string_view text, const std::string& expected_message) {
    EXPECT_THAT([&] { import_text(format, text); }, throws_error_with(expected_message));
  }

  WallTime epoch = parse_time("2027-01-08T12:00:00Z");
  ImportOptions options{BitRate::from_mbps(600), BitRate::from_mbps(10), epoch};
  std::vector<std::string> warnings;
};

TEST_F(PlanImportTest, ReadsIonCommands) {
  EXPECT_THAT(import_text("ion", R"(1 101 ''
a contact +60 +500 7 101 2500000 0.9  # uplink
a contact	+60	+540	101	7	37500000
a range +60 +540 7 101 0
a contact +0 +999 7 7 1000
a contact 0 0 101 7 0
a contact -1 0 101 101 0
@ +1000
@ +1000
a contact +0 +60 101 8 125000
c contact +0 101 8 250000
a contact +100 +160 101 9 125000
d contact * 101 9
@ 0
a contact 2027/01/08-13:00:00 +3700 101 8 125000
)"),
              ElementsAre("101 7 60 500 300 20", "101 7 500 540 300 0", "101 8 2000 2060 2 0",
                          "101 8 3600 3700 1 0"));
}

TEST_F(PlanImportTest, AppliesNamesAndRoles) {
  options.names = {{"1", "sat"}, {"2", "gs"}};
  options.roles = {{"gs", Role::kStation}, {"3", Role::kArchive}};
  EXPECT_THAT(import_text("ion", "a contact +0 +9 2 1 125000\na contact +0 +9 2 3 125000"),
              ElementsAre("sat gs 0 9 0 1"));
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("between 2 and 3")));
}

TEST_F(PlanImportTest, ReadsHdtnRatesOverlapsAndUnixTimes) {
  EXPECT_THAT(import_text("hdtn", R"({"contacts": [
{"source": 1, "dest": 2, "startTime": 1799409700, "endTime": 1799409800, "rateBitsPerSec": 0},
{"source": 1, "dest": 2, "startTime": 0, "endTime": 20, "rate": 5},
{"source": 1, "dest": 2, "startTime": 10, "endTime": 30, "rate": 5, "rateBitsPerSec": 5000000000},
{"contact": 9, "source": 1, "dest": 2, "startTime": 50, "endTime": 40, "rate": 5}]})"),
              ElementsAre("1 2 0 10 5 0", "1 2 10 30 5000 0", "1 2 100 200 600 0"));
  EXPECT_THAT(warnings, Contains(HasSubstr("(contact 9): skipped")));
}

TEST_F(PlanImportTest, ReadsOnlyBookedAwsContactsFromAllPages) {
  EXPECT_THAT(import_text("aws", R"({"nextToken": "a", "contactList": [
{"contactId": "1", "contactStatus": "SCHEDULED", "groundStation": "Ohio 1", "satelliteArn": "arn:aws:satellite/s1",
 "prePassStartTime": 5, "startTime": "2027-01-08T07:01:00-05:00", "endTime": 1.79941014E9},
{"contactId": "2", "contactStatus": "SCHEDULED", "groundStation": "Ohio 1", "satelliteArn": "s1", "startTime": 1, "endTime": 2},
{"contactStatus": "AVAILABLE"}]}
{"nextToken": "b", "contactList": [{"contactId": "2", "contactStatus": "CANCELLED"}]})"),
              ElementsAre("s1 Ohio 1 60 540 600 10"));
  EXPECT_THAT(warnings, Contains(HasSubstr("incomplete")));
}

TEST_F(PlanImportTest, ReadsABareAwsArrayAndWarnsOfAnInvalidName) {
  EXPECT_THAT(import_text("aws", R"([{"contactStatus": "PASS", "groundStation": " Ohio\u00a01/A ",
 "satelliteArn": "s1", "startTime": 1799409660, "endTime": 1799410140}])"),
              ElementsAre("s1 Ohio 1/A 60 540 600 10"));
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("'Ohio 1/A'")));
}

TEST_F(PlanImportTest, ReadsStkTextWithoutItsStatistics) {
  EXPECT_THAT(import_text("stk", R"(                       7 Jan 2027 09:00:00
Satellite-N7-To-Facility-Kiruna, Facility-Troll:  Access Summary Report
N7-To-Kiruna
------------
              Access        Start Time (UTCG)           Stop Time (UTCG)        Duration (sec)
              ------    ------------------------    ------------------------    --------------
                   1     8 Jan 2027 12:01:00.250     8 Jan 2027 12:09:00.000           479.750
Min Duration       1     8 Jan 2027 12:01:00.250     8 Jan 2027 12:09:00.000           479.750
Total Duration                                                                         479.750
N7-To-Troll
No Access Found
)"),
              ElementsAre("N7 Kiruna 60.25 540 600 10"));
  EXPECT_THAT(warnings, ElementsAre());
}

TEST_F(PlanImportTest, ReadsStkCsvByHeading) {
  const std::string header = "\"Stop Time (EpSec)\";\"Min Range Time (EpSec)\";\"Start Time (EpSec)\"\r\n";
  options.default_node = "sat";
  EXPECT_THAT(import_text("stk", header + "9;5;1\r\n\r\n" + header + "29;25;21"),
              ElementsAre("sat station 1 9 600 10", "node-2 station-2 21 29 600 10"));
  expect_error("stk", header + "9;5", ":2: the row has 2 fields");
  expect_error("stk", "Start Time (LCLG),Stop Time (LCLG)\n8 Jan 2027 12:01:00,8 Jan 2027 12:02:00",
               "'lclg'");
}

TEST_F(PlanImportTest, ReadsGmatBlocksAndTables) {
  const std::string times = "08 Jan 2027 12:01:00.000    08 Jan 2027 12:09:00.000\n";
  const std::string block = "Target: N7\n\nObserver: Kiruna\nStart Time (UTC)     Stop Time (UTC)\n" + times;
  const std::string table =
      "Target: N7\nObserver   Duration (s)   Start Time (UTCGregorian)   Stop Time (UTCGregorian)\n Kiruna   "
      "480   " +
      times;
  for (const std::string& text : {block + "Number of events : 1\n", table}) {
    EXPECT_THAT(import_text("gmat", text), ElementsAre("N7 Kiruna 60 540 600 10"));
  }
  expect_error("gmat", block + "Number of events : 2\n", ":6: 'Number of events' is 2");
  expect_error("gmat", block, "truncated");
}

TEST_F(PlanImportTest, NamesTheMissingOption) {
  options = {};
  expect_error("ion", "\na contact +0 +9 1 2 100", ":2: the file has relative times: pass --epoch");
  expect_error("stk", "Start Time,Stop Time\n8 Jan 2027 12:01:00,8 Jan 2027 12:02:00", "--downlink-mbps");
}

TEST_F(PlanImportTest, RejectsAFileOfAnotherKind) {
  for (const std::string& format : list_import_formats()) {
    for (const char* text : {"", "[1, 2]", "hello"}) EXPECT_THROW(import_text(format, text), Error) << format;
  }
}

TEST_F(PlanImportTest, AppliesTheConfidenceOfAnIonChange) {
  options.roles = {{"2", Role::kStation}};
  const std::string text = "a contact +0 +9 1 2 125000\nc contact +0 1 2 250000 ";
  EXPECT_THAT(import_text("ion", text + "0"), ElementsAre());
  EXPECT_THAT(warnings, Contains(HasSubstr(":2: skipped")));
  EXPECT_THAT(import_text("ion", text + "0.5"), ElementsAre("1 2 0 9 2 0"));
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("confidence is 0.5")));
}

TEST_F(PlanImportTest, ReadsAnIonCommandByItsFirstLetter) {
  options.roles = {{"2", Role::kStation}};
  EXPECT_THAT(import_text("ion",
                          "a contact +0 +9 1 2 125000\nadd contact +20 +29 1 2 125000\n"
                          "change contact +20 1 2 250000\ndelete contact +0 1 2"),
              ElementsAre("1 2 20 29 2 0"));
}

TEST_F(PlanImportTest, NamesEachSkippedContact) {
  import_text("ion", "a contact +0 +9 1 1 1000\na contact +0 +9 1 2 0\nd contact +5 1 2");
  for (const char* text : {":1: skipped", ":2: skipped", ":3: skipped"})
    EXPECT_THAT(warnings, Contains(HasSubstr(text)));
  import_text("stk", "Start Time (EpSec),Stop Time (EpSec)\n5,5");
  EXPECT_THAT(warnings, Contains(HasSubstr("its duration is 0")));
}

TEST_F(PlanImportTest, StkSectionNamesOnlyItsOwnTable) {
  options.roles = {{"N7", Role::kOrbital}};
  const std::string table = "Start Time (EpSec),Stop Time (EpSec)\n1,9\n";
  EXPECT_THAT(
      import_text("stk", "N7-To-Kiruna\n" + table + "N7 to Oslo\n" + table + "N7-To-Troll:\n" + table),
      ElementsAre("N7 Kiruna 1 9 600 10", "node station 1 9 600 10", "N7 Troll 1 9 600 10"));
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("table 2 does not name its pair")));
}

TEST_F(PlanImportTest, IgnoresTheScenarioInAnStkPath) {
  for (const char* scenario : {"SatelliteLinks", "Satellite", "My Target Study"}) {
    const std::string text = fmt::format(
        "From Object,To Object,Start Time (EpSec),Stop Time "
        "(EpSec)\n{0}{1}/Facility/Kiruna,{0}{1}/Satellite/N7,1,9",
        "/Application/STK/Scenario/", scenario);
    EXPECT_THAT(import_text("stk", text), ElementsAre("N7 Kiruna 1 9 600 10"));
  }
}

TEST_F(PlanImportTest, RejectsDeeplyNestedJson) {
  expect_error("aws", R"([{"tags": )" + std::string(200'000, '[') + std::string(200'000, ']') + "}]",
               "nested");
}

TEST_F(PlanImportTest, StkTableContinuesAfterARepeatedHeader) {
  options.roles = {{"N7", Role::kOrbital}};
  const std::string header = "Access,Start Time (EpSec),Stop Time (EpSec)\n";
  EXPECT_THAT(
      import_text("stk", "N7-To-Kiruna\n" + header + "1,1,2\n" + header + "2,3,4\n" + header + "1,5,6\n"),
      ElementsAre("N7 Kiruna 1 2 600 10", "N7 Kiruna 3 4 600 10", "node station 5 6 600 10"));
}

}  // namespace
}  // namespace obt
