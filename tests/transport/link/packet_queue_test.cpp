#include "transport/link/packet_queue.h"

#include <gmock/gmock.h>

namespace obt {
namespace {

TEST(PacketQueueTest, GrowsInOrderAfterWrappingAndFreesItsMemoryWhenEmpty) {
  PacketQueue<int> queue;
  for (const int value : {1, 2, 3}) queue.push_back(value);
  queue.pop_front();
  for (const int value : {4, 5}) queue.push_back(value);
  EXPECT_THAT(queue, testing::ElementsAre(2, 3, 4, 5));
  while (!queue.empty()) queue.pop_front();
  EXPECT_EQ(queue.capacity(), 0);
}

}  // namespace
}  // namespace obt
