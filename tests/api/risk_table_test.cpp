#include "api/risk_table.h"

#include <gmock/gmock.h>

#include "archive/object_store/directory/directory_store.h"
#include "base/core/temporary_directory.h"
#include "base/simulation/seeded_random.h"
#include "custody/store/store_process.h"

namespace obt {
namespace {

using testing::ElementsAre;

constexpr Duration kNowSinceEpoch = 10'000h;  // The epoch is that of transfer ids.

class RiskTableTest : public testing::Test {
 protected:
  void add_node(Duration report_age = 0s) {
    const NodeId id = sources.nodes.size() + 1;
    sources.nodes.push_back({id, fmt::format("sat-{}", id), sources.time - report_age, 0, true});
  }

  TransferStatus create_push(NodeId node, const std::string& stream, Duration age, std::uint64_t size_bytes) {
    const auto creation_time = std::chrono::floor<std::chrono::milliseconds>(kNowSinceEpoch - age);
    TransferStatus push{.id = {static_cast<std::uint64_t>(creation_time.count()), ++push_count},
                        .orbital_node = node,
                        .stream = stream,
                        .name = stream,
                        .content = Content(),
                        .state = TransferState::kVisible,
                        .sequence = push_count,
                        .node_name = fmt::format("sat-{}", node)};
    push.content->size_bytes = push.content->payload_bytes = size_bytes;
    return push;
  }

  void publish_push(const TransferStatus& push) { change.rows.push_back({push}); }

  void publish_member(std::uint32_t rank, std::uint64_t step, Duration age, bool is_missing = false) {
    TransferStatus push = create_push(rank + 1, "s", age, 100);
    push.content->group_member = {.group = "g", .step = step, .run_id = "r", .rank = rank, .rank_count = 2};
    push.is_missing = is_missing;
    publish_push(push);
  }

  std::vector<RiskRow> list_rows(RiskOrder order = RiskOrder::kRisk) {
    catalog.apply_change(std::exchange(change, {}));
    sources.newest_pushes = catalog.list_newest_pushes();
    std::vector<RiskRow> rows = build_risk_table(sources, PublishedFiles(catalog, store)).rows;
    sort_risk_rows(rows, order, sources.time);
    return rows;
  }

  std::vector<std::string> list_row_names(RiskOrder order = RiskOrder::kRisk) {
    std::vector<std::string> names;
    for (const RiskRow& row : list_rows(order)) names.push_back(row.node.name + '/' + row.stream + row.group);
    return names;
  }

  const ClusterConfig cluster{.archive = {.store = "/archive"}};
  TemporaryDirectory directory;
  ProblemRegistry problems;
  SimulatedFileSystem disk{1};
  StoreProcess process{disk};
  Catalog catalog{*process.store, cluster, process.loop, problems, {directory.get_path() / "catalog.sqlite"}};
  SeededRandom random{1};
  std::shared_ptr<ObjectStore> store = create_directory_store({"/store", "test"}, disk, random);
  RiskSources sources{.time = get_creation_time({}) + kNowSinceEpoch};
  CatalogChange change;
  std::uint64_t push_count = 0;
};

TEST_F(RiskTableTest, RanksEachOrderWorstFirst) {
  add_node();
  add_node();
  add_node(5h);
  publish_push(create_push(1, "finished", 100h, 1000));
  publish_push(create_push(1, "model", 3h, 1000));
  publish_push(create_push(1, "model", 2h, 1000));
  publish_push(create_push(1, "log", 1s, 3));
  publish_push(create_push(3, "model", 6h, 1000));
  sources.pending_pushes = {{1, "model", "", "", 1, 900, 900}, {2, "model", "", "", 1, 500, 500}};
  EXPECT_THAT(list_row_names(),
              ElementsAre("sat-2/model", "sat-3/model", "sat-1/model", "sat-1/finished", "sat-1/log"));
  EXPECT_EQ(list_rows().at(2).checkpoint->time, sources.time - 2h);
  EXPECT_THAT(list_row_names(RiskOrder::kAge),
              ElementsAre("sat-2/model", "sat-1/finished", "sat-3/model", "sat-1/model", "sat-1/log"));
  EXPECT_EQ(list_row_names(RiskOrder::kBytes).front(), "sat-1/model");
}

TEST_F(RiskTableTest, GroupCountsByItsNewestCompleteStepWithoutAMissingFile) {
  add_node();
  add_node();
  publish_member(0, 1, 5h);
  EXPECT_TRUE(list_rows().front().lacks_checkpoint());
  publish_member(1, 1, 4h);
  publish_member(0, 2, 3h);
  publish_member(1, 2, 3h, /*is_missing=*/true);
  publish_member(0, 3, 1h);
  const std::vector<RiskRow> rows = list_rows();
  ASSERT_EQ(rows.size(), 2);
  for (const RiskRow& row : rows) {
    EXPECT_EQ(row.checkpoint->time, sources.time - 5h);
    EXPECT_EQ(row.checkpoint->size_bytes, 200);
  }
  EXPECT_EQ(rows.front().get_safe_time(), sources.time - 5h);
}

TEST_F(RiskTableTest, UnknownValuesAreNeitherZeroNorNone) {
  add_node();
  add_node(1h);
  sources.nodes[0] = {1, "sat-1"};
  sources.nodes[1].push_backlog_bytes = 700;
  sources.pending_pushes = {{2, "model", "", "", 1, 500, 500}};
  sources.is_catalog_complete = false;
  std::map<std::string, Json> rows;
  for (const RiskRow& row : list_rows())
    rows[row.node.name + '/' + row.stream] = describe_risk_row(row, sources.time);
  EXPECT_TRUE(rows.at("sat-1/")["single_copy_bytes"].is_null());
  EXPECT_EQ(rows.at("sat-2/")["unknown_bytes"], 200);
  EXPECT_EQ(rows.at("sat-2/model")["is_checkpoint_known"], false);
  EXPECT_EQ(rows.at("sat-2/model")["lacks_checkpoint"], false);
}

TEST_F(RiskTableTest, RestrictedTokenSeesOnlyItsStreamsAndGroups) {
  add_node();
  add_node();
  publish_push(create_push(1, "team-a", 1h, 10));
  publish_member(1, 1, 1h);
  sources.pending_pushes = {{2, "secret", "", "", 1, 500, 500}};
  sources.stream_prefixes = {"team-"};
  EXPECT_THAT(list_row_names(), ElementsAre("sat-1/team-a", "sat-2/"));
  EXPECT_EQ(list_rows().back().single_copy_bytes, 0);
}

}  // namespace
}  // namespace obt
