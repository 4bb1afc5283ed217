#include "custody/messaging/peer_table.h"

#include "custody/ledger/custody_fixture.h"

namespace obt {
namespace {

struct PeerTableTest : CustodyFixture {
  static constexpr NodeId kOtherGateway = 6;

  PeerTableTest() {
    cluster.nodes.push_back({.name = "archive-2", .id = kOtherGateway, .role = Role::kArchive});
    restart_process();
    peers.emplace(get_agent().context);
    for (const NodeId gateway : {kGateway, kOtherGateway})
      peers->set_contact_state(gateway, ContactState::kOpen);
    owner = peers->select_gateway(kSatellite);
    substitute = owner == kGateway ? kOtherGateway : kGateway;
    peers->ownership_observers.add_observer([this] { notified_owner = peers->select_gateway(kSatellite); });
  }

  void report_outage(NodeId gateway, Duration handover_delay) {
    peers->set_status(gateway, {.cannot_publish = true, .handover_delay = handover_delay});
  }
  NodeId get_owner_after(Duration duration) {
    scheduler.run_for(duration);
    EXPECT_EQ(notified_owner, peers->select_gateway(kSatellite));
    return notified_owner;
  }

  std::optional<PeerTable> peers;
  NodeId owner = kNoNode;
  NodeId substitute = kNoNode;
  NodeId notified_owner = kNoNode;
};

TEST_F(PeerTableTest, GatewayWithoutItsStoreHandsOverAfterItsDelay) {
  report_outage(owner, 10s);
  EXPECT_EQ(get_owner_after(9s), owner);
  report_outage(owner, 10s);
  EXPECT_EQ(get_owner_after(2s), substitute);
  peers->set_status(owner, {});
  EXPECT_EQ(get_owner_after(0s), owner);
}

TEST_F(PeerTableTest, FailedDiskEndsTheDelay) {
  report_outage(owner, 10s);
  report_outage(owner, 0s);
  EXPECT_EQ(get_owner_after(0s), substitute);
}

TEST_F(PeerTableTest, OutageOfEveryGatewayMovesNoNode) {
  report_outage(owner, 5s);
  EXPECT_EQ(get_owner_after(2s), owner);
  report_outage(substitute, 20s);
  EXPECT_EQ(get_owner_after(10s), owner);
  EXPECT_EQ(get_owner_after(1min), owner);
  peers->set_status(substitute, {});
  EXPECT_EQ(get_owner_after(4s), owner);
  EXPECT_EQ(get_owner_after(2s), substitute);
}

}  // namespace
}  // namespace obt
