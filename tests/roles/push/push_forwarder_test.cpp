#include "roles/station/push/push_forwarder.h"

#include "custody/ledger/custody_fixture.h"
#include "format/manifest/random_payload.h"

namespace obt {
namespace {

struct PushForwarderTest : CustodyFixture {
  void receive_payload_from_orbit() {
    const EncodedBundle bundle =
        encode_fragment_bundle({kSatellite, kStation, kSimulationEpoch, 1}, payload, CrcType::kNone);
    agent.receiver.handle_bundle(kSatellite, bundle.to_buffer());
    scheduler.run_for(1s);
  }

  CustodyAgent& agent = get_agent();
  PeerTable peers{agent.context};  // Not the agent's, which would send to an open peer without a link.
  GroundTopology topology{agent.context, *agent.link, peers, agent.ledger};
  Replicator replicator{agent.context, *agent.link, peers, agent.router, agent.ledger, agent.flows};
  PushForwarder forwarder{agent.context,  peers,       agent.ledger, agent.storage, agent.signals,
                          agent.receiver, agent.flows, topology,     replicator};
  const Fragment payload = generate_payload(1, kSegmentBytes);
};

// The satellite may evict the range on the earlier signal, after it has sent the range again.
TEST_F(PushForwarderTest, PinnedRangeThatWasDiscardedIsNotEvictableWhenItArrivesAgain) {
  peers.set_contact_state(kGateway, ContactState::kOpen);
  receive_payload_from_orbit();
  CustodyEntry& entry = *get_ledger().find_entry(payload.descriptor.id);
  agent.claims.handle_signal({kGateway, BootId{1}},
                             {.version = 1, .holdings = {{.id = entry.id, .segments = Range{0, 1}}}});
  scheduler.run_for(1s);
  Claim claim{.ranges = get_ledger().get_held_ranges(entry)};
  forwarder.complete_claim(entry, kSatellite, claim);
  ASSERT_THAT(claim.second_copies, testing::ElementsAre(testing::Pair(kGateway, payload.get_range())));

  get_ledger().release_ranges(entry, payload.get_range(), TraceEventType::kDiscarded);
  forwarder.set_draining(true);  // Like a full station, a draining one pins nothing new.
  receive_payload_from_orbit();
  ASSERT_TRUE(get_ledger().has_whole_payload(entry));
  EXPECT_TRUE(forwarder.select_evictable_ranges(entry).empty());
}

}  // namespace
}  // namespace obt
