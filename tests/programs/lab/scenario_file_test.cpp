#include "programs/lab/scenario_file.h"

#include <gmock/gmock.h>

#include "base/core/temporary_directory.h"
#include "programs/lab/content_generator.h"
#include "programs/lab/output_file.h"

namespace obt {
namespace {

const std::string kContactHeader =
    "node,station,start,end,downlink_mbps,uplink_mbps,loss_percent,delay_ms,burst_packets\n";
const std::string kTransferHeader = "time,node,direction,stream,size_bytes\n";
const std::string kEventHeader = "time,action,target,duration_s,argument\n";

Scenario read_with_file(const std::string& file_name, const std::string& text) {
  const TemporaryDirectory directory;
  write_scenario(
      read_scenario(file_name.starts_with("crosslink") ? "scenarios/crosslinks_dead" : "scenarios/steady"),
      directory.get_path());
  write_output_file(directory.get_path() / file_name, text);
  return read_scenario(directory.get_path());
}

std::string read_error_with_file(const std::string& file_name, const std::string& text) {
  try {
    read_with_file(file_name, text);
  } catch (const Error& error) {
    return error.what();
  }
  return "no error";
}

TEST(ScenarioFileTest, ReadsUnits) {
  const Scenario scenario = read_scenario("scenarios/two_stations");

  EXPECT_EQ(scenario.duration, 49s);
  EXPECT_EQ(scenario.get_node(1).storage_bytes, 8'000'000'000);
  EXPECT_EQ(scenario.contacts.at(3),
            (ScenarioContact{1, 3, 41500ms, 49s, {1'200'000'000}, {20'000'000}, 0.05, 30ms, 1}));
  EXPECT_EQ(scenario.transfers.at(0),
            (ScenarioTransfer{0s, 1, Direction::kPush, "checkpoints", 2'500'000'000}));
}

TEST(ScenarioFileTest, WritesCrosslinksAsItReadsThem) {
  const Scenario scenario = read_scenario("scenarios/crosslink_shared_pass");
  EXPECT_EQ(scenario.crosslink_plan.at(1), (ScenarioCrosslink{2, 3, 0s, 45s, {200'000'000}}));
  EXPECT_EQ(scenario.crosslinks.at(1), (ScenarioCrosslink{2, 3, 0s, 45s, {200'000'000}, 0.005, 12ms, 1}));
  const TemporaryDirectory directory;
  write_scenario(scenario, directory.get_path());
  EXPECT_EQ(read_scenario(directory.get_path()).crosslink_plan, scenario.crosslink_plan);
  EXPECT_EQ(read_scenario(directory.get_path()).crosslinks, scenario.crosslinks);
}

TEST(ScenarioFileTest, NamesLineAndCauseOfBadCrosslink) {
  const std::string header = "node,peer,start,end,mbps,loss_percent,delay_ms\nsat-01,sat-02,0,5,10,0,1\n";
  for (const auto& [row, cause] : std::map<std::string, std::string>{
           {"sat-01,gs-01,0,5,10,0,1", "column peer: node \"gs-01\" must have role = \"orbital\""},
           {"sat-01,SAT-01,0,5,10,0,1", "node and peer are both \"sat-01\""},
           {"sat-01,sat-03,5,5,10,0,1", "end=5 is not after start=5"},
           {"sat-02,sat-01,4,9,10,0,1", "this row overlaps the same pair's row with start=0 and end=5"}}) {
    EXPECT_THAT(read_error_with_file("crosslinks.csv", header + row),
                testing::EndsWith("crosslinks.csv:3: " + cause));
  }
  EXPECT_THAT(read_error_with_file("crosslink_plan.csv", "node,peer,start,end\n"),
              testing::HasSubstr("mbps"));
}

TEST(ScenarioFileTest, ReadsSizesWithThousandsSeparators) {
  for (const std::string size : {"20.000", "20,000", "20.000,00", "2E+04"}) {
    const std::string text = "time;node;direction;stream;size_bytes\n0;SAT-01;Push;a;" + size;
    EXPECT_EQ(read_with_file("transfers.csv", text).transfers.at(0).size_bytes, 20'000) << size;
  }
}

TEST(ScenarioFileTest, ReadsModemConditions) {
  const Scenario scenario = read_with_file(
      "contacts.csv",
      "node,station,start,end,downlink_mbps,uplink_mbps,loss_percent,delay_ms,"
      "downlink_queue_ms,limiter,uplink_start,bit_error_rate\nsat-01,gs-01,0,5,1,1,0,0,2,policer,3,5e-6\n");
  const RateLimiter downlink{2ms, LimiterKind::kPolicer};
  const RateLimiter uplink{50ms, LimiterKind::kPolicer};
  EXPECT_EQ(scenario.contacts,
            (std::vector<ScenarioContact>{
                {1, 2, 0s, 3s, {1'000'000}, {0}, 0, 0s, 1, downlink, uplink, 5e-6},
                {1, 2, 3s, 5s, {1'000'000}, {1'000'000}, 0, 0s, 1, downlink, uplink, 5e-6}}));
  const TemporaryDirectory directory;
  write_scenario(scenario, directory.get_path());
  EXPECT_EQ(read_scenario(directory.get_path()).contacts, scenario.contacts);
}

TEST(ScenarioFileTest, ReadsWhatItWrote) {
  Scenario scenario = read_scenario("scenarios/two_stations");
  scenario.seed = UINT64_MAX - 1;
  scenario.nodes[1].backhaul_delay = 1500us;
  scenario.transfers.push_back(
      {1500ms, 1, Direction::kPull, "shards", 0, 9s, InfeasiblePolicy::kRefuse, -2, ContentKind::kText, 4});
  scenario.replacement_plans["new.csv"] = {scenario.plan[0]};
  scenario.events = {
      {.time = 2s, .action = EventAction::kRollback, .target = 2, .duration = 0s, .snapshot_time = 1s},
      {.time = 3s, .action = EventAction::kClockSkew, .target = 1, .clock_offset = -90s},
      {.time = 4s, .action = EventAction::kLoadPlan, .target = 4, .plan_file = "new.csv"},
      {.time = 5s, .action = EventAction::kAbandon, .target = 4, .transfer_index = 1}};
  const TemporaryDirectory directory;

  write_scenario(scenario, directory.get_path());
  const Scenario copy = read_scenario(directory.get_path());

  EXPECT_EQ(copy.seed, scenario.seed);
  EXPECT_EQ(copy.nodes[1].backhaul_delay, 1500us);
  EXPECT_EQ(copy.plan, scenario.plan);
  EXPECT_EQ(copy.contacts, scenario.contacts);
  EXPECT_EQ(copy.transfers, scenario.transfers);
  EXPECT_EQ(copy.events, scenario.events);
  EXPECT_EQ(copy.replacement_plans, scenario.replacement_plans);
}

TEST(ScenarioFileTest, ErrorsNameTheFileLineAndCause) {
  const std::vector<std::array<std::string, 3>> cases = {
      {"contacts.csv", kContactHeader + "sat-01,gs-01,0,5,1,1,0,0,1\nsat-01,gs-01,4,6,1,1,0,0,1\n",
       ":3: this row overlaps"},
      {"contacts.csv", kContactHeader + "sat-01,gs-01,0,5,1,1,101,0,1\n", ":2: column loss_percent: 101"},
      {"contacts.csv", kContactHeader + "gs-01,sat-01,0,5,1,1,0,0,1\n",
       ":2: column node: node \"gs-01\" must"},
      {"transfers.csv", kTransferHeader + "0,sat-01,send,a,1\n",
       ":2: column direction: 'send' is not one of push, pull"},
      {"transfers.csv", kTransferHeader + "30,sat-01,push,a,1\n", ":2: time=30 exceeds duration_s=29"},
      {"events.csv", kEventHeader + "1,partition,sat-01,1,\n", ":2: action=partition needs a ground node"},
      {"events.csv", kEventHeader + "1,abandon,sat-01,,2\n", ":2: column argument: 2 is outside 1 to 1"}};
  for (const auto& [file_name, text, expected_message] : cases) {
    EXPECT_THAT(read_error_with_file(file_name, text), testing::HasSubstr(file_name + expected_message));
  }
}

TEST(ScenarioFileTest, PullsOfOneObjectShareTheirContent) {
  const std::string text =
      "time,node,direction,stream,size_bytes,object\n0,sat-01,pull,a,64,x\n0,sat-01,pull,a,64,\n"
      "0,sat-01,pull,a,64,\n0,sat-01,pull,a,64,y\n0,sat-01,push,a,64,x\n";
  const TemporaryDirectory directory;
  write_scenario(read_with_file("transfers.csv", text + "0,sat-01,pull,b,64,x\n"), directory.get_path());
  const Scenario scenario = read_scenario(directory.get_path());
  std::vector<Bytes> contents(6, Bytes(64));
  for (std::size_t index = 0; index < contents.size(); ++index)
    ContentGenerator(scenario, index).fill_bytes(0, contents[index]);
  EXPECT_EQ(contents[5], contents[0]);
  EXPECT_EQ(std::set(contents.begin(), contents.end()).size(), 5U);
  EXPECT_THAT(read_error_with_file("transfers.csv", text + "0,sat-01,pull,b,65,x\n"),
              testing::EndsWith(":7: size_bytes=65 differs from 64 in an earlier row of object=x"));
}

TEST(ContentGeneratorTest, IsRandomAccessAndDiffersByRow) {
  for (const ContentKind kind : {ContentKind::kRandom, ContentKind::kText}) {
    const Scenario scenario{.transfers = {2, {.size_bytes = 300'001, .content = kind}}};
    Bytes whole;
    ContentGenerator(scenario, 0).stream_bytes([&](ByteView bytes) {
      whole.insert(whole.end(), bytes.begin(), bytes.end());
    });
    ASSERT_EQ(whole.size(), 300'001);
    const Bytes expected(whole.begin() + 777, whole.begin() + 2777);

    Bytes part(expected.size());
    ContentGenerator(scenario, 0).fill_bytes(777, part);
    EXPECT_EQ(part, expected);
    ContentGenerator(scenario, 1).fill_bytes(777, part);
    EXPECT_NE(part, expected);
  }
}

}  // namespace
}  // namespace obt
