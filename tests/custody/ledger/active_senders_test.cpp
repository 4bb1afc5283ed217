#include "custody/ledger/active_senders.h"

#include <gtest/gtest.h>

namespace obt {
namespace {

TEST(ActiveSendersTest, CountsEachPeerUntilOneSecondAfterItsLastActivity) {
  const MonotonicTime start_time{100s};
  ActiveSenders senders;
  for (const NodeId peer : {1, 2, 3}) senders.record_activity(peer, start_time);
  senders.record_activity(1, start_time + 500ms);
  EXPECT_EQ(senders.count_senders(1, start_time + 999ms), 3U);
  EXPECT_EQ(senders.count_senders(4, start_time + 999ms), 4U);
  EXPECT_EQ(senders.count_senders(1, start_time + 1s), 1U);
  EXPECT_EQ(senders.count_senders(2, start_time + 1s), 2U);
  EXPECT_EQ(senders.count_senders(2, start_time + 1500ms), 1U);
}

}  // namespace
}  // namespace obt
