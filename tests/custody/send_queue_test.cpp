#include "custody/send_queue.h"

#include "custody/custody_fixture.h"

namespace obt {
namespace {

using SendQueueTest = CustodyFixture;

TEST_F(SendQueueTest, RetriesOfRejectedTransfersLeaveTimeToOneOfLowerRank) {
  constexpr Duration kRoundTripTime = 70ms;
  SendQueue queue(get_agent().context, *get_agent().link, get_ledger(), kGateway);
  std::set<TransferId> sendable_ids;  // In the order of their ranks.
  for (int index = 0; index < 10; ++index) sendable_ids.insert(add_entry().id);
  get_ledger().subscribe({EntryEvent::kSendAborted},
                         [&](const CustodyEntry& entry) { sendable_ids.insert(entry.id); });
  for (int round_trip = 0; round_trip < 100 && !sendable_ids.empty(); ++round_trip) {
    queue.defer_entry(sendable_ids.extract(sendable_ids.begin()).value());
    scheduler.run_for(kRoundTripTime);
  }
  EXPECT_THAT(sendable_ids, testing::IsEmpty());
  scheduler.run_for(1s);
  EXPECT_THAT(sendable_ids, testing::SizeIs(10));
}

}  // namespace
}  // namespace obt
