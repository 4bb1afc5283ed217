#include "custody/ledger/ledger.h"

#include <gmock/gmock.h>

#include "custody/ledger/custody_fixture.h"
#include "custody/ledger/entry_table.h"

namespace obt {
namespace {

using LedgerTest = CustodyFixture;

TEST_F(LedgerTest, DeliversOnlySubscribedEventsAndCoalescesThem) {
  int call_count = 0;
  get_ledger().subscribe({EntryEvent::kClaimChanged, EntryEvent::kAuditDue},
                         [&](CustodyEntry&) { ++call_count; });
  const CustodyEntry& entry = add_entry();
  get_ledger().raise_event(entry, EntryEvent::kRangesStored);
  scheduler.run_for(1ms);
  EXPECT_EQ(call_count, 0);
  get_ledger().raise_event(entry, EntryEvent::kClaimChanged);
  get_ledger().raise_event(entry, EntryEvent::kAuditDue);
  EXPECT_EQ(call_count, 0);
  scheduler.run_for(1ms);
  EXPECT_EQ(call_count, 1);
}

TEST_F(LedgerTest, HandlerThatReleasesTheEntryEndsItsDelivery) {
  get_ledger().subscribe({EntryEvent::kCreated},
                         [&](CustodyEntry& entry) { get_ledger().release_entry(entry); });
  get_ledger().subscribe({EntryEvent::kCreated}, [](CustodyEntry&) { ADD_FAILURE(); });
  add_entry();
  scheduler.run_for(1ms);
  EXPECT_THAT(get_ledger().list_orbital_nodes(), testing::IsEmpty());
}

TEST_F(LedgerTest, RefusesAKnownIdForAnotherNode) {
  EXPECT_EQ(get_ledger().ensure_entry(add_entry().id, kOtherSatellite, Direction::kPush), nullptr);
}

TEST_F(LedgerTest, RestartRestoresSectionsAndAnnouncesEachEntry) {
  const TransferId id = add_entry().id;
  StoredEntryTable<IntervalSet> table(get_ledger(), RecordSection::kPins);
  table.edit(*get_ledger().find_entry(id)) = Range{3, 7};
  scheduler.run_for(1s);

  restart_process();
  StoredEntryTable<IntervalSet> restored_table(get_ledger(), RecordSection::kPins);
  std::vector<TransferId> announced_ids;
  get_ledger().subscribe({EntryEvent::kRequestChanged},
                         [&](CustodyEntry& entry) { announced_ids.push_back(entry.id); });
  scheduler.run_for(1ms);
  EXPECT_EQ(restored_table.get(id), IntervalSet(Range{3, 7}));
  EXPECT_THAT(announced_ids, testing::ElementsAre(id));
}

TEST_F(LedgerTest, EntryTableOutlivesTheReleaseObservers) {
  EntryTable<int> table(get_ledger());
  int observed_value = 0;
  get_ledger().release_observers.add_observer(
      [&](const CustodyEntry& entry) { observed_value = table.get(entry.id); });
  CustodyEntry& entry = add_entry();
  const TransferId id = entry.id;
  table.edit(entry) = 5;
  get_ledger().release_entry(entry);
  EXPECT_EQ(observed_value, 5);
  EXPECT_FALSE(table.contains(id));
}

TEST_F(LedgerTest, ScanOfALongQueueDelaysNoOtherNode) {
  for (std::size_t index = 0; index < 10 * LedgerScan::kBatchEntryCount; ++index) add_entry();
  add_entry(kOtherSatellite);
  std::map<NodeId, std::size_t> visit_counts;
  LedgerScan scan(process->loop, get_ledger(),
                  [&](const CustodyEntry& entry) { ++visit_counts[entry.orbital_node]; });
  scan.start();
  EXPECT_EQ(visit_counts[kSatellite], LedgerScan::kBatchEntryCount);
  EXPECT_EQ(visit_counts[kOtherSatellite], 1);
  for (int count = 0; count < 5; ++count) scan.start(kSatellite);
  scheduler.run_for(1s);
  EXPECT_EQ(visit_counts[kSatellite], 20 * LedgerScan::kBatchEntryCount);
}

}  // namespace
}  // namespace obt
