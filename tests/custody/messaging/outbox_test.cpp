#include "custody/messaging/outbox.h"

#include <gmock/gmock.h>

#include "base/simulation/simulated_event_loop.h"

namespace obt {
namespace {

using testing::ElementsAre;
using Batch = std::vector<int>;

constexpr NodeId kFirstNode{1};
constexpr NodeId kSecondNode{2};

struct OutboxTest : testing::Test {
  VirtualScheduler scheduler;
  SimulatedEventLoop loop{scheduler};
  std::map<NodeId, std::vector<Batch>> batches;
  bool removes_sent_items = false;
  Outbox<int> outbox{loop, {.batch_size = 2, .send_delay = 10ms}, [this](NodeId node, const Batch& batch) {
                       batches[node].push_back(batch);
                       for (const int item : removes_sent_items ? batch : Batch())
                         outbox.remove_item(node, item);
                     }};
};

TEST_F(OutboxTest, RepeatsAllItemsInTurns) {
  for (const int item : {1, 2, 3}) outbox.add_item(kFirstNode, item);
  scheduler.run_for(3500ms);
  EXPECT_THAT(batches[kFirstNode], ElementsAre(Batch{1, 2}, Batch{1, 2}, Batch{3, 1}, Batch{2, 3}));
}

TEST_F(OutboxTest, SendsNewItemAheadOfBacklog) {
  for (int item = 1; item <= 100; ++item) outbox.add_item(kFirstNode, item);
  scheduler.run_for(500ms);
  outbox.add_item(kFirstNode, 101);
  scheduler.run_for(20ms);
  EXPECT_EQ(batches[kFirstNode].back(), Batch{101});
}

TEST_F(OutboxTest, NeverSendsRemovedItem) {
  outbox.add_item(kFirstNode, 1);
  outbox.remove_item(kFirstNode, 1);
  outbox.send_next_batch(kFirstNode);
  scheduler.run_for(5s);
  EXPECT_TRUE(batches.empty());
  EXPECT_FALSE(outbox.has_items(kFirstNode));
}

TEST_F(OutboxTest, SenderMayRemoveItems) {
  removes_sent_items = true;
  for (const int item : {1, 2, 3}) outbox.add_item(kFirstNode, item);
  outbox.add_item(kSecondNode, 4);
  scheduler.run_for(5s);
  EXPECT_THAT(batches[kFirstNode], ElementsAre(Batch{1, 2}, Batch{3}));
  EXPECT_THAT(batches[kSecondNode], ElementsAre(Batch{4}));
}

}  // namespace
}  // namespace obt
