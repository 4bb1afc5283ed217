#include <gtest/gtest.h>

#include "roles/node/hostile_fleet.h"

namespace obt {
namespace {

TEST(EngineRestartTest, APendingTransferHasAReasonBeforeItsFirstUpdate) {
  HostileFleet fleet(HostileFleet::kStation);  // It takes no custody, so the push stays pending.
  const TransferId id = fleet.push_file(Bytes(1000, 9)).id;

  fleet.restart_engine(HostileFleet::kSatellite);

  EXPECT_NE(fleet.get_engine(HostileFleet::kSatellite).get_catalog().find_status(id).value().reason.text, "");
}

TEST(EngineRestartTest, OffersThatArriveReversedKeepTheirTicketOrder) {
  HostileFleet fleet(HostileFleet::kGateway);
  for (const std::uint64_t number : {2, 1}) {
    const Manifest request{.id = {number, 0},
                           .orbital_node = HostileFleet::kSatellite,
                           .direction = Direction::kPull,
                           .stream = "stream",
                           .name = "object",
                           .signer = HostileFleet::kGateway,
                           .ticket = Ticket{number, number - 1}};
    Envelope envelope{.origin = request.signer,
                      .destination = request.orbital_node,
                      .message = encode_message(PullOfferList{{{request}}})};
    envelope.tag =
        compute_message_tag(fleet.get_hostile_keys(), request.orbital_node, encode_value(envelope));
    ASSERT_TRUE(fleet.send_message(HostileFleet::kStation, encode_message(envelope)));
    fleet.run_for(1s);
  }
  fleet.restart_engine(HostileFleet::kSatellite);
  fleet.run_for(1s);
  const Catalog& catalog = fleet.get_engine(HostileFleet::kSatellite).get_catalog();
  EXPECT_EQ(catalog.find_status({1, 0}).value().blocking_predecessor, std::nullopt);
  EXPECT_EQ(catalog.find_status({2, 0}).value().blocking_predecessor, (TransferId{1, 0}));
}

}  // namespace
}  // namespace obt
