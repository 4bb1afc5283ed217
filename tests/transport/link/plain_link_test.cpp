#include <gtest/gtest.h>

#include "format/bundle/bundle_tag.h"
#include "transport/link/ltp/segment.h"
#include "transport/link/test_network.h"

namespace obt {
namespace {

constexpr TestPass kPass{.start = 1s, .end = 11s};

// Both links of kOrbital are plain. The link between the stations is encrypted.
class PlainLinkTest : public testing::Test {
 protected:
  PlainLinkTest() {
    network.cluster.links = {{kOrbital, kStation, "", LinkProtocol::kPlainLtp},
                             {kOrbital, kSecondStation, "", LinkProtocol::kPlainLtp}};
    for (const NodeId node : {kOrbital, kStation, kSecondStation}) network.start_node(node);
    network.set_plan({kPass});
    network.set_passes({kPass});
  }

  static EncodedBundle create_bundle(NodeId source, NodeId destination) {
    return encode_document_bundle({source, destination}, {.data = Buffer::copy_from(Bytes(200))});
  }

  void inject_block(NodeId originator, const EncodedBundle& bundle) {
    const ltp::Segment segment{.type = ltp::SegmentType::kEndOfRedBlock,
                               .originator = originator,
                               .session_number = ++injected_count,
                               .checkpoint_serial = 1,
                               .range = {0, bundle.size()}};
    Bytes bytes(get_header_size(segment) + bundle.size());
    bundle.copy_bytes(0, MutableByteView(bytes).subspan(write_header(segment, bytes)));
    network.deliver_datagram({originator, kStation, bytes});
  }

  TestNetwork network{LinkProtocol::kCompact};
  std::uint64_t injected_count = 0;
};

TEST_F(PlainLinkTest, FillsAPassWithOneLtpSegmentInEachDatagram) {
  network.filter_datagram = [](const CapturedDatagram& datagram) {
    Decoder decoder(datagram.bytes);
    EXPECT_LE(ltp::read_segment(decoder).session_number, UINT32_MAX);
    EXPECT_TRUE(decoder.get_remaining().empty());
    return true;
  };
  network.offer_bundles(kOrbital, kStation);
  network.run_to(13s);
  EXPECT_GT(network.compute_efficiency(kOrbital, kStation), 0.92);
  EXPECT_EQ(network.get_status(kOrbital, kStation).state, ContactState::kClosed);
  EXPECT_EQ(network.get_link(kStation).get_rejected_packet_counts().malformed, 0U);
}

TEST_F(PlainLinkTest, BurstAfterAStallIsShorterThanFiveMilliseconds) {
  network.offer_bundles(kOrbital, kStation);
  network.run_to(2s);
  network.get_loop(kOrbital).pause();
  network.scheduler.run_for(50ms);
  const std::uint64_t earlier_bytes = network.get_status(kOrbital, kStation).sent_bytes;
  network.get_loop(kOrbital).resume();
  network.scheduler.run_for(1ms);
  EXPECT_LT(network.get_status(kOrbital, kStation).sent_bytes - earlier_bytes,
            compute_capacity_bytes(BitRate::from_mbps(kPass.downlink_mbps), 5ms));
}

TEST_F(PlainLinkTest, DeliversControlMessagesLargerThanADatagram) {
  network.run_to(2s);
  const Bytes message = SeededRandom(1).draw_bytes(50'000);
  network.get_link(kStation).send_control_message(kOrbital, message, 0s);
  network.run_to(5s);
  EXPECT_EQ(network.get_record(kOrbital, kStation).control_messages, std::vector<Bytes>{message});
}

TEST_F(PlainLinkTest, ContinuesAfterEitherEndRestarts) {
  for (const NodeId node : {kOrbital, kStation}) {
    network.offer_bundles(kOrbital, kStation);
    network.scheduler.run_for(2s);
    network.start_node(node);
    network.offer_bundles(kOrbital, kStation);
    network.get_record(kStation, kOrbital).received_payload_bytes = 0;
    network.scheduler.run_for(2s);
    EXPECT_GT(network.get_record(kStation, kOrbital).received_payload_bytes, 15'000'000U);
  }
}

TEST_F(PlainLinkTest, OtherLinksStayEncryptedAndRejectPlainSegments) {
  network.connect_nodes(kStation, kSecondStation, {.delay = 1ms});
  network.get_link(kSecondStation)
      .request_contact(kStation, network.get_loop(kSecondStation).get_time() + 1s);
  network.offer_bundles(kSecondStation, kStation, 3);
  inject_block(kSecondStation, create_bundle(kSecondStation, kStation));
  inject_block(kOrbital, create_bundle(kSecondStation, kStation));
  network.run_to(500ms);
  EXPECT_EQ(network.get_record(kStation, kSecondStation).received_tokens.size(), 3U);
  EXPECT_EQ(network.get_link(kStation).get_rejected_packet_counts().malformed, 2U);
}

TEST_F(PlainLinkTest, RejectsBundlesWithoutThePeersTag) {
  const EncodedBundle bundle = create_bundle(kOrbital, kStation);
  const EncodedBundle reflected =
      add_bundle_tag(create_bundle(kStation, kOrbital), network.get_keys(kStation));
  inject_block(kOrbital, bundle);
  inject_block(kOrbital, add_bundle_tag(bundle, network.get_keys(kSecondStation)));
  inject_block(kOrbital, encode_document_bundle({kOrbital, kStation},
                                                {DocumentType::kEncapsulatedBundle, reflected.to_buffer()}));
  network.run_to(500ms);
  EXPECT_TRUE(network.get_record(kStation, kOrbital).received_tokens.empty());
  EXPECT_EQ(network.get_link(kStation).get_rejected_packet_counts().unauthenticated, 3U);
}

// The relay is modelled by rewriting the originator of each segment, which is its second byte.
TEST_F(PlainLinkTest, RelayGetsEncapsulatedBundlesUnderItsOwnEngineId) {
  constexpr NodeId kRelay = 50;
  network.cluster.links = {{kOrbital, kStation, "", LinkProtocol::kPlainLtp, kRelay},
                           {kStation, kOrbital, "", LinkProtocol::kPlainLtp, kRelay}};
  for (const NodeId node : {kOrbital, kStation}) network.start_node(node);
  std::set<DocumentType> relayed_types;
  network.filter_datagram = [&](CapturedDatagram datagram) {
    if (datagram.to == kSecondStation) return false;
    Decoder decoder(datagram.bytes);
    const ltp::Segment segment = ltp::read_segment(decoder);
    if (is_data(segment.type)) {
      relayed_types.insert(std::get<Document>(decode_transfer_bundle(Buffer::copy_from(segment.data))).type);
    }
    datagram.bytes[1] = is_from_receiver(segment.type) ? datagram.to : kRelay;
    network.scheduler.schedule_after(10ms, [this, datagram] { network.deliver_datagram(datagram); });
    return false;
  };
  network.get_record(kOrbital, kStation).draw_payload_size = [] { return 500; };
  network.offer_bundles(kOrbital, kStation, 10);
  network.run_to(2s);
  EXPECT_EQ(network.get_record(kStation, kOrbital).received_tokens.size(), 10U);
  EXPECT_EQ(relayed_types, (std::set{DocumentType::kLinkControl, DocumentType::kEncapsulatedBundle}));
}

TEST(LtpEfficiencyTest, FillsALossyPass) {
  TestNetwork network(LinkProtocol::kLtp);
  network.set_plan({kPass});
  network.set_passes({kPass});
  network.offer_bundles(kOrbital, kStation);
  network.run_to(12s);
  EXPECT_GT(network.compute_efficiency(kOrbital, kStation), 0.94);
}

}  // namespace
}  // namespace obt
