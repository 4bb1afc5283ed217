#include "archive/status/catalog.h"

#include <gmock/gmock.h>

#include <fstream>
#include <future>

#include "archive/status/status_text.h"
#include "base/core/temporary_directory.h"
#include "custody/store/store_process.h"

namespace obt {
namespace {

using testing::ElementsAre;

TransferStatus make_status(std::uint64_t number, TransferState state, const std::string& stream = "a") {
  return {.id = {number, 0}, .stream = stream, .idempotency_key = std::to_string(number), .state = state};
}

std::vector<std::uint64_t> list_events(const Catalog& catalog, std::uint64_t after_cursor = 0) {
  std::vector<std::uint64_t> events;
  for (const CatalogEvent& event : catalog.wait_for_events(after_cursor, 100, 0s)) {
    events.push_back(event.status.id.creation_ms);
  }
  return events;
}

std::uint64_t get_cursor(const Catalog& catalog, std::size_t event_count) {
  return catalog.wait_for_events(0, event_count, 0s).at(event_count - 1).cursor;
}

class CatalogTest : public testing::Test {
 protected:
  CatalogTest() { restart_node(); }

  void restart_node(std::size_t recent_count = 1000) {
    process.emplace(disk);
    catalog.emplace(*process->store, cluster, process->loop, problems,
                    CatalogOptions{database_path, recent_count});
  }

  void replace_disk() {
    catalog.reset();
    process.reset();
    disk.remove_path("/data");
    std::filesystem::remove(database_path);
    restart_node();
  }

  void publish_files(const std::vector<int>& numbers) {
    for (const int number : numbers) catalog->set_status(make_status(number, TransferState::kVisible));
    process->scheduler.run_for(2s);
  }

  const ClusterConfig cluster{.archive = {.store = "/new"}, .nodes = {{.name = "sat", .id = 1}}};
  TemporaryDirectory directory;
  Path database_path = directory.get_path() / "catalog.sqlite";
  ProblemRegistry problems;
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
  EXPECT_THAT(list_events(*catalog), ElementsAre(1));
}

TEST_F(CatalogTest, CountsAStatusOnceIfItIsAmendedBeforeItsWrite) {
  catalog->set_status(make_status(1, TransferState::kVisible));
  catalog->amend_status(make_status(1, TransferState::kVisible));
  process->scheduler.run_for(2s);
  EXPECT_EQ(catalog->get_counts().by_state[TransferState::kVisible], 1);
}

TEST_F(CatalogTest, RebuildKeepsInboxDeletionsAndCursors) {
  TransferStatus pull = make_status(1, TransferState::kVisible);
  pull.direction = Direction::kPull;
  catalog->set_status(pull);
  publish_files({2});
  const std::uint64_t cursor = get_cursor(*catalog, 1);
  catalog->record_inbox_deletions({&pull, 1});
  process->wait_for_commit();
  catalog.reset();
  std::filesystem::remove(database_path);
  restart_node();
  EXPECT_THAT(list_events(*catalog, cursor), ElementsAre(2));
  EXPECT_EQ(catalog->list_statuses({.is_deleted = true}).statuses.at(0).id, pull.id);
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
  EXPECT_THAT(list_events(*catalog, get_cursor(*catalog, 1)), ElementsAre(3, 5));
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

TEST_F(CatalogTest, ServesStatusesThatHaveLeftMemory) {
  restart_node(2);
  publish_files({1, 2, 3, 4, 5});
  restart_node(2);
  EXPECT_FALSE(catalog->has_final_status({1, 0}));
  EXPECT_TRUE(catalog->read_status({1, 0}));
  EXPECT_EQ(catalog->list_statuses({}).statuses.size(), 5);
  catalog->load_idempotency_key("2");
  EXPECT_TRUE(catalog->find_by_idempotency_key("2"));
  process->wait_for_result<bool>([&](auto callback) {
    catalog->load_statuses({{1, 0}}, std::bind_front(callback, true));
  });
  EXPECT_TRUE(catalog->has_final_status({1, 0}));
  publish_files({3});
  EXPECT_THAT(list_events(*catalog), ElementsAre(1, 2, 3, 4, 5));
  EXPECT_EQ(catalog->get_counts().by_state[TransferState::kVisible], 5);
}

TEST_F(CatalogTest, RemembersThatARestoredDatabaseWasOlderThanTheJournal) {
  const Path old_path = directory.get_path() / "old.sqlite";
  const auto copy_database = [this](const Path& source, const Path& destination) {
    catalog.reset();
    std::filesystem::copy_file(source, destination, std::filesystem::copy_options::overwrite_existing);
    restart_node(/*recent_count=*/2);
  };
  publish_files({1});
  copy_database(database_path, old_path);
  publish_files({2, 3, 4, 5});
  restart_node(/*recent_count=*/2);
  EXPECT_EQ(catalog->get_gap_serial(), 0U);
  copy_database(old_path, database_path);
  EXPECT_EQ(catalog->get_gap_serial(), 3U);
  publish_files({6});
  restart_node(/*recent_count=*/2);
  EXPECT_EQ(catalog->get_gap_serial(), 3U);
}

TEST_F(CatalogTest, AcceptsACursorOfAnotherDiskOnlyAfterTheSameEvents) {
  publish_files({1, 2, 3});
  const std::uint64_t first_cursor = get_cursor(*catalog, 1);
  const std::uint64_t second_cursor = get_cursor(*catalog, 2);
  replace_disk();
  publish_files({2, 1, 3});
  EXPECT_THROW(list_events(*catalog, first_cursor), Error);
  EXPECT_THAT(list_events(*catalog, second_cursor), ElementsAre(3));
}

TEST_F(CatalogTest, RebuildsTheDatabaseWhicheverBlockIsZeroed) {
  constexpr std::size_t kBlockBytes = 4096;
  publish_files({1, 2, 3});
  catalog.reset();
  for (std::size_t offset = 0; offset < std::filesystem::file_size(database_path); offset += kBlockBytes) {
    SCOPED_TRACE(offset);
    std::fstream(database_path).seekp(offset) << std::string(kBlockBytes, '\0');
    restart_node();
    EXPECT_EQ(catalog->list_statuses({.stream = "a"}).statuses.size(), 3);
    EXPECT_THAT(list_events(*catalog), ElementsAre(1, 2, 3));
    EXPECT_EQ(catalog->get_counts().by_state[TransferState::kVisible], 3);
    catalog.reset();
  }
}

TEST_F(CatalogTest, UnwrittenStatusDoesNotHideAStoredDeletion) {
  const TransferStatus file = make_status(1, TransferState::kVisible);
  catalog->apply_change({.rows = {{file}}, .deleted_ids = {file.id}, .removed_ids = {file.id}});
  catalog->set_status(file);
  EXPECT_THAT(catalog->list_statuses({.is_deleted = false}).statuses, testing::IsEmpty());
  catalog->amend_status(copy_with_missing_flag(file, true));
  EXPECT_THAT(catalog->list_statuses({.states = {TransferState::kFailed}}).statuses, testing::IsEmpty());
  process->scheduler.run_for(2s);
  EXPECT_EQ(get_reported_state(catalog->read_status(file.id).value()), TransferState::kVisible);
}

TEST_F(CatalogTest, ReportsAMissingFileAsFailedUntilItIsAbandoned) {
  publish_files({1});
  catalog->amend_status(copy_with_missing_flag(catalog->find_status({1, 0}).value(), true));
  publish_files({2});
  EXPECT_EQ(catalog->list_statuses({.states = {TransferState::kFailed}}).statuses.size(), 1);
  EXPECT_FALSE(catalog->find_by_idempotency_key("1"));
  catalog->apply_change({.deleted_ids = {{1, 0}}});
  EXPECT_EQ(get_reported_state(catalog->read_status({1, 0}).value()), TransferState::kAbandoned);
  EXPECT_EQ(catalog->get_missing_count(), 0);
  catalog->apply_change({.clears_deletions = true});
  EXPECT_EQ(catalog->get_missing_count(), 1);
  EXPECT_THAT(list_events(*catalog), ElementsAre(1, 2));
}

TEST_F(CatalogTest, StoredPublicationPrecedesAPendingStatus) {
  catalog->set_status(make_status(1, TransferState::kQueued));
  TransferStatus outcome = make_status(1, TransferState::kVisible);
  outcome.path = "/new/objects/sat/a/00000001/file";
  catalog->apply_change({.rows = {{outcome}}});
  EXPECT_EQ(catalog->read_status({1, 0}).value().state, TransferState::kVisible);
  catalog->set_status(make_status(1, TransferState::kQueued));
  EXPECT_TRUE(catalog->list_statuses({.states = {TransferState::kQueued}}).statuses.empty());
  EXPECT_EQ(catalog->get_counts().by_state[TransferState::kQueued], 0);
}

// The loop does not run, so the database has no row for the push when it records the deletion.
TEST_F(CatalogTest, DeletionAppliesToAnUncommittedOutcome) {
  catalog->set_status(make_status(1, TransferState::kVisible));
  catalog->apply_change({.deleted_ids = {{1, 0}}});
  EXPECT_TRUE(catalog->read_status({1, 0}).value().is_deleted);
}

// The owner's mirrored status arrives after this gateway has indexed the publication.
TEST_F(CatalogTest, LateMirroredStatusDoesNotListAVisiblePushAsPending) {
  TransferStatus outcome = make_status(1, TransferState::kVisible);
  outcome.path = "/new/objects/sat/a/00000001/file";
  catalog->apply_change({.rows = {{outcome}}});
  catalog->set_status(make_status(1, TransferState::kActive));
  EXPECT_TRUE(catalog->list_statuses({.states = {TransferState::kActive}}).statuses.empty());
  EXPECT_EQ(catalog->read_status({1, 0}).value().state, TransferState::kVisible);
  EXPECT_EQ(catalog->list_statuses({}).statuses.at(0).state, TransferState::kVisible);
}

TEST_F(CatalogTest, StoredOutcomesLeaveAPageOfPendingPushesComplete) {
  for (int number = 2; number <= 600; ++number)
    catalog->apply_change({.rows = {{make_status(number, TransferState::kAbandoned)}}});
  for (int number = 1; number <= 600; ++number)
    catalog->set_status(make_status(number, TransferState::kQueued));
  EXPECT_EQ(catalog->read_status({2, 0}).value().state, TransferState::kAbandoned);
  const CatalogPage page = catalog->list_statuses({.states = {TransferState::kQueued}, .limit = 2});
  ASSERT_EQ(page.statuses.size(), 1u);
  EXPECT_EQ(page.statuses[0].id, (TransferId{1, 0}));
}

// The indexer has read the publication before the loop has learned of the loss.
TEST_F(CatalogTest, IndexedPublicationDoesNotHideALossThatIsInMemory) {
  TransferStatus file = make_status(1, TransferState::kVisible);
  const CatalogChange indexed_change{.rows = {{.status = file, .ends_loss = true}}};
  file.is_missing = true;
  catalog->set_status(file);
  process->scheduler.run_for(2s);
  catalog->apply_change(indexed_change);
  EXPECT_EQ(catalog->get_missing_count(), 1u);
}

// The loop does not run, so the journal's commit of the outcome is late.
TEST_F(CatalogTest, UncommittedOutcomeDoesNotRevertAStoredOne) {
  catalog->set_status(make_status(1, TransferState::kActive));
  catalog->apply_change({.rows = {{make_status(1, TransferState::kVisible)}}});
  catalog->set_status(make_status(1, TransferState::kVisible));
  std::vector<TransferStatus> statuses = catalog->list_statuses({}).statuses;
  catalog->remove_uncommitted_changes(statuses);
  EXPECT_EQ(statuses.at(0).state, TransferState::kVisible);
}

TEST_F(CatalogTest, PagesListEveryMatchOnce) {
  for (int number = 1; number <= 3000; ++number) {
    catalog->set_status(make_status(number, number % 2 ? TransferState::kQueued : TransferState::kVisible,
                                    number % 3 ? "a" : "b"));
    if (number == 2000) process->scheduler.run_for(2s);  // The rest are not in the database.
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
