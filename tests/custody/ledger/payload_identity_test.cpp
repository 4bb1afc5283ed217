// Ranges of a pull belong to one payload, which can change under the transfer's id.
#include <gmock/gmock.h>

#include "custody/ledger/custody_fixture.h"
#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

struct PayloadIdentityTest : CustodyFixture {
  static constexpr TransferId kId{1, 1};

  // The payloads have one segment, and differ only in their bytes.
  static Content create_content(std::uint8_t fill_byte) {
    const Sha256Digest digest = compute_sha256(Bytes(kSegmentBytes, fill_byte));
    return {.size_bytes = kSegmentBytes,
            .sha256 = digest,
            .payload_bytes = kSegmentBytes,
            .payload_sha256 = digest,
            .segment_bytes = kSegmentBytes};
  }

  void receive_fragment(std::uint8_t fill_byte, bool has_tag = true) {
    const Content content = create_content(fill_byte);
    const Fragment fragment{.descriptor = {kId, kSatellite, Direction::kPull, kSegmentBytes, kSegmentBytes},
                            .data = Buffer::copy_from(Bytes(kSegmentBytes, fill_byte)),
                            .begin_state = kInitialHashState,
                            .end_state = content.sha256,
                            .payload_tag = has_tag ? compute_payload_tag(content) : 0};
    get_agent().receiver.handle_fragment(kGateway, fragment);
    scheduler.run_for(1s);
  }

  CustodyEntry& get_entry() { return *get_ledger().ensure_entry(kId, kSatellite, Direction::kPull); }
  void announce_content(std::uint8_t fill_byte) {
    get_ledger().announce_content(get_entry(), create_content(fill_byte));
  }
  std::uint64_t count_held_bytes() { return get_ledger().get_held_ranges(get_entry()).count_bytes(); }

  std::uint64_t count_bytes_claimed_for(const Content& content) {
    get_agent().claims.handle_signal({kSatellite, BootId{1}, MessagePath::kDirect},
                                     {.version = ++signal_version,
                                      .holdings = {{.id = kId, .segments = Range{0, 1}}},
                                      .payload_tags = {{0, compute_payload_tag(content)}}});
    return get_entry().get_claimed_ranges().count_bytes();
  }

  std::uint64_t signal_version = 0;
};

TEST_F(PayloadIdentityTest, OtherContentOfTheSameSizeDiscardsTheRanges) {
  announce_content(1);
  receive_fragment(1);
  announce_content(1);
  EXPECT_EQ(count_held_bytes(), kSegmentBytes);
  announce_content(2);
  EXPECT_EQ(count_held_bytes(), 0);
}

TEST_F(PayloadIdentityTest, FragmentThatPrecedesTheReplyKeepsItsTagAcrossARestart) {
  receive_fragment(1);
  get_ledger().save_entry(get_entry());
  scheduler.run_for(1s);
  restart_process();
  ASSERT_EQ(count_held_bytes(), kSegmentBytes);
  announce_content(2);
  EXPECT_EQ(count_held_bytes(), 0);
}

TEST_F(PayloadIdentityTest, RejectsAFragmentOfAnotherPayload) {
  announce_content(1);
  receive_fragment(2);
  EXPECT_EQ(count_held_bytes(), 0);
}

TEST_F(PayloadIdentityTest, AcceptsAFragmentOfAnEarlierReleaseWithoutATag) {
  announce_content(1);
  receive_fragment(1, /*has_tag=*/false);
  EXPECT_EQ(count_held_bytes(), kSegmentBytes);
}

TEST_F(PayloadIdentityTest, ClaimOfAnotherPayloadOrSegmentSizeIsEmpty) {
  announce_content(1);
  EXPECT_EQ(count_bytes_claimed_for(create_content(1)), kSegmentBytes);
  EXPECT_EQ(count_bytes_claimed_for(create_content(2)), 0);
  Content resegmented = create_content(1);
  resegmented.segment_bytes *= 2;
  EXPECT_EQ(count_bytes_claimed_for(resegmented), 0);
}

}  // namespace
}  // namespace obt
