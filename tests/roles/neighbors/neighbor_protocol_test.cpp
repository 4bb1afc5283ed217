#include <gmock/gmock.h>

#include "base/security/node_key_ring.h"
#include "roles/orbital/neighbors/content_server.h"
#include "roles/orbital/neighbors/fetcher_election.h"
#include "roles/orbital/neighbors/neighbor_cipher.h"
#include "roles/orbital/neighbors/read_window.h"

namespace obt {
namespace {

constexpr NodeId kHolder = 1;
constexpr NodeId kRelay = 2;
constexpr NodeId kPuller = 3;
constexpr NodeId kGateway = 4;

TEST(NeighborCipherTest, OnlyTheReceiverDecryptsAnUnchangedMessage) {
  const std::string text = "the bytes of a checkpoint";
  const Buffer bytes = encrypt_neighbor_message(NodeKeyRing(create_seeded_key_set(kHolder)), kHolder, kPuller,
                                                {7}, {ReadReply{42}, Buffer::copy_from(as_bytes(text))});
  EXPECT_THAT(std::string(as_text(bytes.get_view())), testing::Not(testing::HasSubstr(text)));
  const NodeKeyRing puller_keys(create_seeded_key_set(kPuller));
  const NeighborMessage message = decrypt_neighbor_message(puller_keys, kHolder, kPuller, bytes.get_view());
  EXPECT_EQ(std::get<ReadReply>(message.header).number, 42U);
  EXPECT_EQ(as_text(message.data.get_view()), text);

  const NodeKeyRing relay_keys(create_seeded_key_set(kRelay));
  EXPECT_THROW(decrypt_neighbor_message(relay_keys, kHolder, kPuller, bytes.get_view()), Error);
  EXPECT_THROW(decrypt_neighbor_message(puller_keys, kRelay, kPuller, bytes.get_view()), Error);
  EXPECT_THROW(decrypt_neighbor_message(NodeKeyRing(create_seeded_key_set(kHolder)), kPuller, kHolder,
                                        bytes.get_view()),
               Error);
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    EXPECT_THROW(decrypt_neighbor_message(puller_keys, kHolder, kPuller, bytes.get_view().first(index)),
                 Error);
    const Buffer changed = Buffer::copy_from(bytes.get_view());
    changed.get_view()[index] ^= 1;
    EXPECT_THROW(decrypt_neighbor_message(puller_keys, kHolder, kPuller, changed.get_view()), Error);
  }
}

TEST(NeighborTicketTest, OnlyAGatewaysReplyToTheRequestingNodeIsATicket) {
  const ClusterConfig cluster{
      .nodes = {{.id = kHolder}, {.id = kRelay}, {.id = kPuller}, {.id = kGateway, .role = Role::kArchive}}};
  const NodeKeyRing keys(create_seeded_key_set(kHolder));
  const auto create_ticket = [](NodeId signer) {
    Manifest reply{.orbital_node = kPuller,
                   .direction = Direction::kPull,
                   .content = Content{.sha256 = {1}},
                   .outcome = {.state = TransferState::kActive}};
    sign_manifest(reply, signer, NodeKeyRing(create_seeded_key_set(signer)));
    return reply;
  };
  Manifest ticket = create_ticket(kGateway);
  EXPECT_TRUE(is_valid_ticket(ticket, kPuller, cluster, keys));
  EXPECT_FALSE(is_valid_ticket(ticket, kRelay, cluster, keys));
  EXPECT_FALSE(is_valid_ticket(create_ticket(kPuller), kPuller, cluster, keys));
  EXPECT_FALSE(is_valid_ticket(create_ticket(kRelay), kPuller, cluster, keys));
  ticket.content->sha256 = {2};
  EXPECT_FALSE(is_valid_ticket(ticket, kPuller, cluster, keys));
}

TEST(FetcherElectionTest, NoTwoNodesYieldToEachOtherAndNoneYieldsToAStalledOne) {
  std::vector<FetchCandidate> candidates;
  candidates.reserve(128);
  for (NodeId bits = 0; bits < 128; ++bits) {
    const auto get_bit = [bits](int index) { return bits >> index & 1; };
    candidates.push_back(
        {bits + 1,
         {static_cast<int>(get_bit(0)), std::nullopt, WallTime(get_bit(1) * 1h), get_bit(2) == 1},
         get_bit(3) == 1,
         get_bit(4),
         1000 + get_bit(5),
         get_bit(6) * 900 + 1});
  }
  for (const FetchCandidate& first : candidates) {
    for (const FetchCandidate& second : candidates) {
      if (!should_yield(first, second)) continue;
      EXPECT_FALSE(should_yield(second, first) || second.is_stalled || first.bid.is_admitted);
    }
  }
  EXPECT_TRUE(should_yield({2}, {1}));
  EXPECT_TRUE(should_yield({1, {}, /*is_stalled=*/true}, {2}));
  EXPECT_TRUE(should_yield({1}, {2, {.priority = 1}}));
}

// The route serves reads in order, at a tenth of the rate of its first hop.
TEST(ReadWindowTest, FillsASlowerRouteAndKeepsItsQueueShort) {
  constexpr BitRate kRouteRate = BitRate::from_mbps(100);
  ReadWindow window;
  window.set_route(3, BitRate::from_mbps(1000), 20ms);
  std::deque<std::pair<std::uint64_t, MonotonicTime>> replies;
  MonotonicTime now;
  MonotonicTime busy_end_time;
  std::uint64_t offset = 0;
  for (std::uint64_t number = 0; now < MonotonicTime(20s); replies.pop_front()) {
    while (const std::uint64_t size_bytes = window.compute_read_bytes(kFileSegmentBytes)) {
      window.add_read(++number, {.range = {offset, offset + size_bytes}, .send_time = now});
      offset += size_bytes;
      busy_end_time = std::max(busy_end_time, now) + *compute_transmission_time(size_bytes, kRouteRate);
      replies.emplace_back(number, busy_end_time + 60ms);
    }
    now = replies.front().second;
    ASSERT_FALSE(window.has_timed_out(now));
    ASSERT_TRUE(window.take_answered_read(replies.front().first, now));
  }
  EXPECT_GE(offset, compute_capacity_bytes(kRouteRate, 20s));
  EXPECT_LT(busy_end_time - now, 600ms);
  EXPECT_NEAR(window.estimate_rate().to_mbps(), kRouteRate.to_mbps(), 35);  // The window oscillates.
  EXPECT_TRUE(window.has_timed_out(now + 5s));
}

}  // namespace
}  // namespace obt
