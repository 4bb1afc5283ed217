#include "roles/gateway/pull/offer_sender.h"

#include "custody/ledger/custody_fixture.h"

namespace obt {
namespace {

struct OfferSenderTest : CustodyFixture {
  OfferSenderTest() : CustodyFixture(kGateway) {}
};

TEST_F(OfferSenderTest, DeadlineAndItsPredecessorsGoFirst) {
  std::vector<std::string> offered_names;
  const auto describe_offer = [&](const CustodyEntry& entry) {
    offered_names.push_back(entry.manifest->name);
    return PullOffer{*entry.manifest};
  };
  CustodyAgent& agent = get_agent();
  OfferSender sender(
      agent.context, agent.peers, agent.router, agent.ledger, describe_offer, [](NodeId) { return true; },
      [](NodeId, const PullOfferList&) {});
  const auto add_offer = [&](const Manifest& request) {
    CustodyEntry& entry = add_entry();
    entry.manifest = request;
    sender.add_offer(entry, /*ticket_number=*/entry_count);
  };
  add_offer({.stream = "data", .name = "bulk"});
  add_offer({.stream = "urgent", .name = "predecessor"});
  add_offer({.stream = "urgent", .name = "due", .deadline = kSimulationEpoch + 1h});
  scheduler.run_until([&] { return !offered_names.empty(); }, 1s);
  EXPECT_THAT(offered_names, testing::ElementsAre("predecessor", "due", "bulk"));
}

}  // namespace
}  // namespace obt
