#include "archive/recovery/archive_monitor.h"

#include "archive/publication/archive.h"
#include "custody/ledger/custody_fixture.h"

namespace obt {
namespace {

struct ArchiveMonitorTest : CustodyFixture {
  ArchiveMonitorTest() : CustodyFixture(kGateway) {}
};

TEST_F(ArchiveMonitorTest, GatewayStartsOnAFullStoreAndCanFreeIt) {
  SimulatedFileSystem store_disk;
  cluster.archive.store = "/store";
  cluster.archive.id = format_archive(cluster.archive, store_disk, process->random);
  cluster.nodes.at(kGateway - 1).name = "gateway";
  const auto store =
      open_archive(cluster.archive, "gateway", store_disk, process->random)->get_object_store();
  const std::string key = "objects/sat/s/00000001/a";
  store->create_record(key, as_bytes(std::string(5 * kMebibyte, 'a')));  // It exceeds the reserve.
  store_disk.set_capacity(store_disk.get_used_bytes());

  ArchiveMonitor monitor(get_agent().context, *store, [](ObjectStore&) {});
  ASSERT_TRUE(monitor.get_obstacle());
  EXPECT_THAT(monitor.get_obstacle()->message, testing::HasSubstr("No space left"));
  store->remove_object(key);
  scheduler.run_for(3s);
  EXPECT_FALSE(monitor.get_obstacle());
}

}  // namespace
}  // namespace obt
