// What a gateway must read from the store to follow a publication log, and to begin one.
#include <gmock/gmock.h>

#include "archive/object_store/record_format.h"
#include "archive/publication/log_assignment.h"
#include "archive/publication/node_publisher.h"
#include "archive/publication/simulated_machine.h"

namespace obt {
namespace {

class LogFollowingTest : public testing::Test, protected SimulatedMachine {
 protected:
  // Returns the end of the log afterwards.
  LogPosition publish_file(std::uint64_t number) {
    const TestTransfer transfer = make_transfer(number, number - 1);
    owner->deliver_transfer(transfer);
    EXPECT_TRUE(owner->wait_for_outcome(transfer));
    return store.find_log_registry()->find_receipt(log.get_key())->position;
  }

  CommitRecord read_last_commit(const LogPosition& end) {
    return *load_record<CommitRecord>(store, log.format_key(end.next_index - 1));
  }

  std::unique_ptr<PublisherProcess> owner = start_process(kFirstGateway);
  ObjectStore& store = *owner->archive->get_object_store();
  const RecordLog log{store, "records/sat"};
};

TEST_F(LogFollowingTest, TakesTheNextBatchWithoutReadingIt) {
  const LogPosition start = publish_file(1);
  const auto follower = start_process(kSecondGateway);
  scheduler.run_for(1s);
  const LogPosition end = publish_file(2);
  follower->publisher->get_node(kOrbitalNode).apply_batch(start, end, read_last_commit(end));
  EXPECT_EQ(follower->outcomes.at({2, 0}).sequence, 2U);
}

TEST_F(LogFollowingTest, ReadsTheLogIfABatchIsNotTheNext) {
  publish_file(1);
  const auto follower = start_process(kSecondGateway);
  scheduler.run_for(1s);
  const LogPosition start = publish_file(2);
  const LogPosition end = publish_file(3);
  follower->publisher->get_node(kOrbitalNode).apply_batch(start, end, read_last_commit(end));
  EXPECT_FALSE(follower->has_outcome({3, 0}));
  scheduler.run_for(1s);
  EXPECT_THAT(follower->list_visible_numbers(), testing::ElementsAre(1, 2, 3));
}

TEST_F(LogFollowingTest, AssignmentDoesNotReadTheLogOfAnotherId) {
  publish_file(1);
  for (const std::string& name : store.list_children(log.get_key()))
    store.replace_record(log.get_key() + "/" + name, as_bytes("damaged"));
  EXPECT_TRUE(assign_log(store, {.node = 9, .name = "other", .author = kFirstGateway}).pending_change);
  EXPECT_THROW(assign_log(store, {.node = kOrbitalNode, .name = "renamed", .author = kFirstGateway}), Error);
}

TEST_F(LogFollowingTest, AssignmentFindsAFormerLogWithoutMarkers) {
  publish_file(1);
  for (const std::string& name : store.list_children(kLogNodesKey))
    store.remove_record(fmt::format("{}/{}", kLogNodesKey, name));
  EXPECT_TRUE(assign_log(store, {.node = 9, .name = "other", .author = kFirstGateway}).pending_change);
  EXPECT_THAT(store.list_children(kLogNodesKey),
              testing::ElementsAre("other+0", "other+9", "sat+0", "sat+1"));
  EXPECT_TRUE(
      assign_log(store, {.node = kOrbitalNode, .name = "renamed", .author = kFirstGateway}).is_deferred);
}

}  // namespace
}  // namespace obt
