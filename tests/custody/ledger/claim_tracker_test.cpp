#include "custody/ledger/claim_tracker.h"

#include <gmock/gmock.h>

#include "base/wire/stored_value.h"
#include "custody/ledger/custody_fixture.h"

namespace obt {
namespace {

struct ClaimTrackerTest : CustodyFixture {
  void receive_signal(std::uint8_t boot_number, std::uint64_t version, std::uint64_t segment_count,
                      MessagePath path = MessagePath::kDirect) {
    get_agent().claims.handle_signal(
        {kGateway, BootId{boot_number}, path},
        {.version = version, .holdings = {{.id = entry.id, .segments = Range{0, segment_count}}}});
  }

  std::uint64_t count_claimed_segments() const {
    return entry.get_claimed_ranges().count_bytes() / kSegmentBytes;
  }

  CustodyEntry& entry = add_entry();
};

TEST_F(ClaimTrackerTest, OnlyANewerSignalShrinksAClaim) {
  receive_signal(1, /*version=*/5, /*segment_count=*/8);
  receive_signal(1, /*version=*/4, /*segment_count=*/2);
  EXPECT_EQ(count_claimed_segments(), 8);
  receive_signal(1, /*version=*/6, /*segment_count=*/3);
  EXPECT_EQ(count_claimed_segments(), 3);
}

TEST_F(ClaimTrackerTest, PostedSignalNeedsAnAuditToConfirmALoss) {
  receive_signal(1, /*version=*/5, /*segment_count=*/8);
  receive_signal(1, /*version=*/6, /*segment_count=*/2, MessagePath::kPosted);
  EXPECT_EQ(count_claimed_segments(), 8);
  EXPECT_TRUE(entry.get_progress(kGateway).is_audit_due);
}

TEST_F(ClaimTrackerTest, RestartSuspendsAClaimUntilTheNextSignal) {
  receive_signal(1, /*version=*/5, /*segment_count=*/8);
  get_agent().claims.observe_boot_id(kGateway, BootId{2});
  EXPECT_TRUE(entry.get_progress(kGateway).is_claim_outdated);
  receive_signal(2, /*version=*/1, /*segment_count=*/4);
  EXPECT_FALSE(entry.get_progress(kGateway).is_claim_outdated);
  EXPECT_EQ(count_claimed_segments(), 4);
}

TEST_F(ClaimTrackerTest, ImpliedClaimSurvivesAnOvertakenSignalButNoRestart) {
  receive_signal(1, /*version=*/1, /*segment_count=*/1);
  get_agent().claims.add_implied_claim(entry, kGateway, {0, 6 * kSegmentBytes});
  receive_signal(1, /*version=*/2, /*segment_count=*/2);
  EXPECT_EQ(count_claimed_segments(), 6);
  get_agent().claims.observe_boot_id(kGateway, BootId{2});
  receive_signal(2, /*version=*/1, /*segment_count=*/0);
  EXPECT_EQ(count_claimed_segments(), 0);
}

struct SecondHolderTest : CustodyFixture {
  SecondHolderTest() : CustodyFixture(kSatellite) {}

  // kStation signals eight segments as replicated.
  void receive_replicated_claim(std::vector<SecondCopy> second_copies) {
    get_agent().claims.handle_signal(
        {kStation, BootId{1}},
        {.version = ++version,
         .holdings = {{.id = entry.id, .segments = Range{0, 8}, .replicated_segments = Range{0, 8}}},
         .second_copies = std::move(second_copies)});
  }

  void receive_claim(NodeId custodian, std::uint64_t segment_count) {
    get_agent().claims.handle_signal(
        {custodian, BootId{1}},
        {.version = ++version, .holdings = {{.id = entry.id, .segments = Range{0, segment_count}}}});
  }

  std::uint64_t count_replicated_segments() const {
    const CustodyEntry stored = decode_entry_record(encode_stored_value(entry));
    return stored.get_replicated_ranges(stored.get_progress(kStation).claim).count_bytes() / kSegmentBytes;
  }

  CustodyEntry& entry = add_entry();
  std::uint64_t version = 0;
};

TEST_F(SecondHolderTest, ClaimLapsesWhereItsSecondHolderLacksTheRanges) {
  receive_replicated_claim({{Range{0, 1}, kGateway}});
  EXPECT_EQ(count_replicated_segments(), 8);
  receive_claim(kOtherStation, /*segment_count=*/0);
  EXPECT_EQ(count_replicated_segments(), 8);
  receive_claim(kGateway, /*segment_count=*/3);
  EXPECT_EQ(count_replicated_segments(), 3);
}

TEST_F(SecondHolderTest, SecondCopyCountsOnlyAfterItsHolderConfirmsIt) {
  receive_replicated_claim({{Range{0, 1}, kGateway}});
  EXPECT_TRUE(entry.get_confirmed_ranges(kStation).empty());
  EXPECT_TRUE(entry.get_progress(kGateway).is_audit_due);
  receive_claim(kGateway, /*segment_count=*/5);
  EXPECT_EQ(entry.get_confirmed_ranges(kStation).count_bytes(), 5 * kSegmentBytes);
}

TEST_F(SecondHolderTest, StationCannotConfirmItsOwnSecondCopy) {
  receive_replicated_claim({{Range{0, 1}, kStation}});
  EXPECT_TRUE(entry.get_confirmed_ranges(kStation).empty());
  receive_replicated_claim({});
  EXPECT_TRUE(entry.get_confirmed_ranges(kStation).empty());
  get_agent().claims.handle_signal(
      {kStation, BootId{1}}, {.version = ++version, .holdings = {{.id = entry.id, .is_released = true}}});
  EXPECT_TRUE(entry.get_confirmed_ranges(kStation).empty());
}

TEST_F(SecondHolderTest, CopyOnAFailedDiskPermitsNoEviction) {
  for (const NodeId node : {kStation, kGateway}) {
    receive_replicated_claim({{Range{0, 1}, kGateway}});
    receive_claim(kGateway, /*segment_count=*/8);
    EXPECT_EQ(entry.get_confirmed_ranges(kStation).count_bytes(), 8 * kSegmentBytes);
    get_agent().peers.set_status(node, {.has_failed_disk = true});
    EXPECT_TRUE(entry.get_confirmed_ranges(kStation).empty());
  }
}

TEST_F(SecondHolderTest, AnotherSecondHolderKeepsItsPartOfTheClaim) {
  receive_replicated_claim(
      {{Range{0, 1}, kGateway}, {Range{0, 1}, kOtherStation, /*excluded_segments=*/Range{5, 8}}});
  receive_claim(kGateway, /*segment_count=*/0);
  EXPECT_EQ(count_replicated_segments(), 5);
}

TEST_F(SecondHolderTest, OnlyTheSecondHolderConfirmsARebuiltCopy) {
  receive_claim(kGateway, /*segment_count=*/8);
  receive_claim(kGateway, /*segment_count=*/0);
  receive_replicated_claim({{Range{0, 1}, kGateway}});
  EXPECT_EQ(count_replicated_segments(), 0);
  EXPECT_TRUE(entry.get_progress(kGateway).is_audit_due);
  receive_claim(kGateway, /*segment_count=*/8);
  EXPECT_EQ(count_replicated_segments(), 8);
}

TEST_F(SecondHolderTest, ClaimWithoutASecondHolderLapsesAfterAnyLoss) {
  receive_claim(kGateway, /*segment_count=*/8);
  receive_replicated_claim({});
  EXPECT_EQ(count_replicated_segments(), 8);
  receive_claim(kGateway, /*segment_count=*/2);
  EXPECT_EQ(count_replicated_segments(), 2);
}

}  // namespace
}  // namespace obt
