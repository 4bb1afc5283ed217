#include "status/catalog.h"

#include <gmock/gmock.h>

#include <future>

#include "store/store_process.h"

namespace obt {
namespace {

using testing::ElementsAre;

TransferStatus make_status(std::uint64_t number, TransferState state, const std::string& stream = "a") {
  return {.id = {number, 0}, .stream = stream, .idempotency_key = std::to_string(number), .state = state};
}

// Pairs of cursor and transfer number.
std::vector<std::pair<int, int>> list_events(const Catalog& catalog, std::uint64_t after_cursor = 0) {
  std::vector<std::pair<int, int>> events;
  for (const CatalogEvent& event : catalog.wait_for_events(after_cursor, 100, 0s)) {
    events.emplace_back(event.cursor, event.status.id.creation_ms);
  }
  return events;
}

class CatalogTest : public testing::Test {
 protected:
  CatalogTest() { restart_node(); }

  void restart_node(std::size_t history_limit = Catalog::kDefaultHistoryLimit) {
    process.emplace(disk);
    catalog.emplace(*process->store, cluster, history_limit);
  }

  const ClusterConfig cluster{.archive = {.store = "/new"}, .nodes = {{.name = "sat", .id = 1}}};
  SimulatedFileSystem disk{1};
  std::optional<StoreProcess> process;
  std::optional<Catalog> catalog;
};

TEST_F(CatalogTest, KeepsTheFirstFinalStatus) {
  catalog->set_status(make_status(1, TransferState::kVisible));
  catalog->set_status(make_status(1, TransferState::kAbandoned));
  catalog->erase_status({1, 0});
  process->wait_for_commit();
  EXPECT_EQ(catalog->find_status({1, 0})->state, TransferState::kVisible);
  EXPECT_THAT(list_events(*catalog), ElementsAre(std::pair(1, 1)));
}

TEST_F(CatalogTest, ExposesEventsOnceDurableAndKeepsTheirCursorsAcrossRestarts) {
  catalog->set_status(make_status(7, TransferState::kVisible));
  catalog->set_status(make_status(3, TransferState::kAbandoned));
  catalog->set_status(make_status(4, TransferState::kActive));
  EXPECT_THAT(list_events(*catalog), ElementsAre());
  process->wait_for_commit();
  restart_node();
  catalog->set_status(make_status(5, TransferState::kRefused));
  process->wait_for_commit();
  EXPECT_THAT(list_events(*catalog, 1), ElementsAre(std::pair(2, 3), std::pair(3, 5)));
  EXPECT_FALSE(catalog->find_status({4, 0}));
  EXPECT_TRUE(catalog->find_by_idempotency_key("7"));
}

// Transfer 1 was pending while the store moved.
TEST_F(CatalogTest, RelocatesAFileThatFollowsOneWithACurrentPath) {
  for (const auto& [number, path] :
       {std::pair(2, "/old/objects/sat/2/00000001/f"), std::pair(1, "/new/objects/sat/1/00000001/f")}) {
    TransferStatus status = make_status(number, TransferState::kVisible, std::to_string(number));
    status.orbital_node = 1;
    status.name = "f";
    status.sequence = 1;
    status.path = path;
    catalog->set_status(status);
  }
  process->wait_for_commit();
  restart_node();
  EXPECT_EQ(catalog->wait_for_events(0, 1, 0s).at(0).status.path, "/new/objects/sat/2/00000001/f");
  EXPECT_EQ(catalog->find_status({1, 0})->path, "/new/objects/sat/1/00000001/f");
  EXPECT_EQ(catalog->find_status({2, 0})->path, "/new/objects/sat/2/00000001/f");
}

TEST_F(CatalogTest, ReleasesTheKeyOfARefusedTransfer) {
  catalog->set_status(make_status(1, TransferState::kQueued));
  EXPECT_TRUE(catalog->find_by_idempotency_key("1"));
  catalog->set_status(make_status(1, TransferState::kRefused));
  EXPECT_FALSE(catalog->find_by_idempotency_key("1"));
}

TEST_F(CatalogTest, ExpiresTheOldestFinalStatuses) {
  restart_node(2);
  for (int number = 1; number <= 5; ++number)
    catalog->set_status(make_status(number, TransferState::kVisible));
  process->wait_for_commit();
  restart_node(2);
  EXPECT_THAT(list_events(*catalog), ElementsAre(std::pair(4, 4), std::pair(5, 5)));
  EXPECT_EQ(catalog->get_counts().expired_count, 3);
  EXPECT_EQ(catalog->get_counts().by_state[TransferState::kVisible], 2);
}

TEST_F(CatalogTest, PagesListEveryMatchOnce) {
  for (int number = 1; number <= 3000; ++number) {
    catalog->set_status(make_status(number, number % 2 ? TransferState::kQueued : TransferState::kVisible,
                                    number % 3 ? "a" : "b"));
  }
  CatalogQuery query{.stream = "b", .states = {TransferState::kVisible}, .limit = 250};
  const CatalogPage first = catalog->list_statuses(query);
  query.before = first.statuses.front().id;
  const CatalogPage second = catalog->list_statuses(query);
  EXPECT_TRUE(first.is_truncated);
  EXPECT_FALSE(second.is_truncated);
  for (std::size_t index = 0; index < query.limit; ++index) {
    EXPECT_EQ(second.statuses.at(index).id.creation_ms, 6 * (index + 1));
    EXPECT_EQ(first.statuses.at(index).id.creation_ms, 6 * (index + 251));
  }
}

TEST_F(CatalogTest, WakesAWaiterWhenTheTransferFails) {
  catalog->set_status(make_status(1, TransferState::kActive));
  auto outcome = std::async(std::launch::async, [&] { return catalog->wait_for_outcome({1, 0}, 1h); });
  EXPECT_EQ(outcome.wait_for(20ms), std::future_status::timeout);
  catalog->set_status(make_status(1, TransferState::kFailed));
  EXPECT_EQ(outcome.get()->state, TransferState::kFailed);
}

}  // namespace
}  // namespace obt
