#include "format/manifest/succession.h"

#include <gtest/gtest.h>

namespace obt {
namespace {

struct Launch {
  std::string run_id;
  std::uint64_t attempt = 0;
  std::string lineage;
  std::string node_name = "sat";
};

// Each launch saves one step, in this order.
std::vector<CheckpointFile> create_launch_files(const std::vector<Launch>& launches) {
  std::vector<CheckpointFile> files;
  for (const Launch& launch : launches) {
    const std::uint64_t number = files.size() + 1;
    files.push_back({.key = std::to_string(number),
                     .node_name = launch.node_name,
                     .sequence = number,
                     .member = GroupMember{.group = "g",
                                           .step = number,
                                           .attempt = launch.attempt,
                                           .run_id = launch.run_id,
                                           .lineage = launch.lineage}});
  }
  return files;
}

bool have_diverged(const std::vector<Launch>& launches) {
  RunGraph graph;
  std::map<std::pair<std::uint64_t, std::uint64_t>, std::string> runs;  // By attempt and step.
  for (const CheckpointFile& file : create_launch_files(launches)) {
    graph.add_member(file);
    runs[{file.member.value().attempt, file.sequence}] = format_run_key(file);
  }
  std::vector<std::string> keys;
  for (const auto& [position, key] : runs) keys.insert(keys.begin(), key);
  return !graph.list_diverged_runs(keys).empty();
}

bool is_first_launch_replaced(const std::vector<Launch>& launches) {
  const std::vector<CheckpointFile> files = create_launch_files(launches);
  return Succession(files).has_successor(
      files.front(), [&](const CheckpointFile& file) { return file.key == files.back().key; });
}

TEST(SuccessionTest, PlainFileNeedsALaterIntactFileOfItsStream) {
  const CheckpointFile file{.key = "old", .node_name = "sat", .stream = "s", .sequence = 5};
  const auto is_replaced_by = [&](const CheckpointFile& other, bool is_intact = true) {
    return Succession({&other, 1}).has_successor(file, [&](const auto&) { return is_intact; });
  };
  EXPECT_TRUE(is_replaced_by({"new", "sat", "s", 6}));
  EXPECT_FALSE(is_replaced_by({"new", "sat", "s", 6}, /*is_intact=*/false));
  EXPECT_FALSE(is_replaced_by({"new", "sat", "s", 5}));
  EXPECT_FALSE(is_replaced_by({"new", "sat", "other", 6}));
  EXPECT_FALSE(is_replaced_by({"new", "other", "s", 6}));
  EXPECT_FALSE(is_replaced_by({"new", "sat", "s", 6, /*is_order_unproven=*/true}));
  EXPECT_FALSE(is_replaced_by({"new", "sat", "s", 6, false, GroupMember{.group = "g", .step = 9}}));
}

TEST(SuccessionTest, StepNeedsOneIntactFileForEachRankOnAnySatellite) {
  const auto create_rank = [](std::uint64_t step, std::uint32_t rank, const std::string& key,
                              std::uint8_t digest = 0) {
    return CheckpointFile{
        .key = key,
        .node_name = key,
        .member = GroupMember{.group = "g", .step = step, .run_id = "a", .rank = rank, .rank_count = 2},
        .sha256 = {digest}};
  };
  const auto is_intact = [](const CheckpointFile& file) { return file.key != "damaged"; };
  const CheckpointFile file = create_rank(1, 0, "old");
  Succession succession;
  succession.add_file(create_rank(2, 0, "first"));
  succession.add_file(create_rank(3, 1, "next step"));
  EXPECT_FALSE(succession.has_successor(file, is_intact));
  succession.add_file(create_rank(2, 1, "damaged"));
  EXPECT_FALSE(succession.has_successor(file, is_intact));
  succession.add_file(create_rank(2, 1, "repeated"));
  EXPECT_EQ(succession.find_successor(file, is_intact).size(), 2);
  succession.add_file(create_rank(2, 1, "conflict", 1));
  EXPECT_FALSE(succession.has_successor(file, is_intact));
}

TEST(SuccessionTest, RunReplacesOnlyTheRunsThatItContinues) {
  EXPECT_TRUE(is_first_launch_replaced({{"a", 0, "a"}, {"b", 1, "b,a", "other"}, {"c", 2, "c,b", "third"}}));
  EXPECT_TRUE(is_first_launch_replaced({{"a", 0}, {"b", 1}}));
  EXPECT_TRUE(is_first_launch_replaced({{"", 0}, {"", 1}}));
  EXPECT_FALSE(is_first_launch_replaced({{"a", 0}, {"b", 1, "b,x"}}));
  EXPECT_FALSE(is_first_launch_replaced({{"a", 1}, {"b", 2, "", "other"}}));
  EXPECT_FALSE(is_first_launch_replaced({{"", 1}, {"", 2, "", "other"}}));
  EXPECT_FALSE(is_first_launch_replaced({{"a", 2}, {"b", 1}}));
}

TEST(SuccessionTest, RunsHaveDivergedIfTwoHaveTakenOneAttempt) {
  EXPECT_TRUE(have_diverged({{"a", 0, "a"}, {"b", 1, "b,a"}, {"d", 1, "d,a", "other"}}));
  EXPECT_TRUE(have_diverged({{"c", 2, "c,b,a"}, {"d", 1, "d,a", "other"}}));
  EXPECT_TRUE(have_diverged({{"a", 0}, {"b", 1}, {"c", 2}, {"d", 1, "", "other"}}));
  EXPECT_TRUE(have_diverged({{"", 1}, {"", 1, "", "other"}}));
  EXPECT_FALSE(have_diverged({{"a", 0, "a"}, {"b", 1, "b,a", "other"}}));
  EXPECT_FALSE(have_diverged({{"a", 0, "a"}, {"z", 20, "z,y,x"}}));  // A truncated lineage.
  EXPECT_FALSE(have_diverged({{"a", 0}, {"b", 1, "", "other"}, {"c", 2, "", "third"}}));
  EXPECT_FALSE(have_diverged({{"a", 0}, {"b", 0, "", "other"}}));
}

}  // namespace
}  // namespace obt
