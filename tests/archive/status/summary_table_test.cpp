#include "archive/status/summary_table.h"

#include "custody/ledger/custody_fixture.h"

namespace obt {
namespace {

using SummaryTableTest = CustodyFixture;

TEST_F(SummaryTableTest, QueuedReportsShowNoClockOffset) {
  SummaryTable table(get_agent().context);
  const auto receive_report = [&](Duration age) {
    table.put_summary({.node = kSatellite, .update_time = get_agent().get_wall_time() - age});
  };
  receive_report(0s);
  scheduler.run_for(15s);
  for (const Duration age : {14s, 13s, 12s}) receive_report(age);
  EXPECT_EQ(table.list_summaries().at(0).clock_offset, 0s);
  for (int count = 0; count < 4; ++count) {
    scheduler.run_for(1s);
    receive_report(12s);
  }
  EXPECT_EQ(table.list_summaries().at(0).clock_offset, -12s);
}

}  // namespace
}  // namespace obt
