#include "custody/order/stream_order.h"

#include <gmock/gmock.h>

namespace obt {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Push 23 has index 3 in chain 2. Pushes below 10 have format version 1.
ChainPosition get_position(std::uint64_t number) {
  return {{static_cast<std::uint8_t>(number / 10)}, number < 10 ? 0 : number % 10};
}

Manifest make_push(std::uint64_t number, std::uint64_t predecessor_number) {
  Manifest manifest{.id = {number, 0}, .content = Content(), .order = {.position = get_position(number)}};
  if (predecessor_number == 0) return manifest;
  manifest.order.predecessor = TransferId{predecessor_number, 0};
  if (manifest.order.position.index == 1)
    manifest.order.start_position =
        predecessor_number < 10 ? kVersion1StartPosition : get_position(predecessor_number);
  return manifest;
}

class StreamOrderTest : public testing::Test {
 protected:
  void link_chains(std::uint8_t count) {
    for (std::uint8_t number = 1; number <= count; ++number)
      chains.apply_decision({.chain = {number}, .ordinal = number});
  }
  void add_push(std::uint64_t number, std::uint64_t predecessor_number) {
    order.add_transfer(manifests[{number, 0}] = make_push(number, predecessor_number));
  }
  Obstacle find_obstacle(std::uint64_t number) const { return order.find_obstacle({number, 0}); }

  std::vector<std::uint64_t> publish_all() {
    std::vector<OrderedTransfer> batch;
    order.visit_in_order([&](const OrderedTransfer& transfer) {
      batch.push_back(transfer);
      return true;
    });
    std::vector<std::uint64_t> numbers;
    for (const OrderedTransfer& transfer : batch) {
      cursor.move_to(chains, StreamEntry::from_manifest(manifests.at(transfer.id)), transfer.sequence);
      order.remove_transfer(transfer.id);
      numbers.push_back(transfer.id.creation_ms);
      if (transfer.is_order_unproven) unproven_numbers.push_back(numbers.back());
    }
    return numbers;
  }

  ChainOrder chains;
  StreamCursor cursor;
  StreamOrder order{chains, cursor, [](const TransferId&) { return false; }};
  std::map<TransferId, Manifest> manifests;
  std::vector<std::uint64_t> unproven_numbers;
};

TEST_F(StreamOrderTest, PushWaitsForItsChainAndForEveryEarlierPosition) {
  add_push(21, 12);
  EXPECT_EQ(find_obstacle(21).kind, ObstacleKind::kUnlinkedChain);
  link_chains(2);
  add_push(11, 0);
  EXPECT_THAT(publish_all(), ElementsAre(11));
  EXPECT_EQ(find_obstacle(21),
            (Obstacle{ObstacleKind::kMissingManifest, TransferId{12, 0}, get_position(12)}));
  add_push(12, 11);
  EXPECT_EQ(order.find_chain_after_loss(), std::nullopt);
  EXPECT_THAT(publish_all(), ElementsAre(12, 21));
}

TEST_F(StreamOrderTest, BaseBehindAKnownPushHoldsTheChainUntilASurveyCompletes) {
  link_chains(2);
  add_push(11, 0);
  add_push(12, 11);
  add_push(21, 11);
  chains.suspect_loss(order.find_chain_after_loss().value());
  EXPECT_THAT(publish_all(), ElementsAre(11, 12));
  EXPECT_EQ(find_obstacle(21).kind, ObstacleKind::kSurvey);

  chains.apply_survey(SurveyOutcome::kComplete);
  cursor.add_chain_end({{13, 0}, get_position(13)});
  EXPECT_EQ(find_obstacle(21).id, (TransferId{13, 0}));
  add_push(13, 12);
  EXPECT_THAT(publish_all(), ElementsAre(13, 21));
  EXPECT_THAT(cursor.chain_ends, IsEmpty());
}

TEST_F(StreamOrderTest, SupersedesPushesBehindTheCursorAndInExcludedChains) {
  link_chains(2);
  chains.apply_decision({{3}, ChainVerdict::kExclude});
  add_push(21, 31);
  EXPECT_THAT(publish_all(), ElementsAre(21));
  add_push(11, 0);
  add_push(31, 0);
  add_push(22, 21);
  EXPECT_THAT(order.take_superseded_transfers(), ElementsAre(TransferId{11, 0}, TransferId{31, 0}));
  EXPECT_THAT(publish_all(), ElementsAre(22));
}

TEST_F(StreamOrderTest, ConditionalAdoptionEntersAStreamWithoutAConflictingPush) {
  link_chains(2);
  chains.apply_decision({{3}, ChainVerdict::kExclude, {}, 3, {2}, {2, 3}});
  add_push(11, 0);
  add_push(31, 11);
  EXPECT_THAT(publish_all(), ElementsAre(11, 31));
  EXPECT_THAT(unproven_numbers, ElementsAre(31));
}

TEST_F(StreamOrderTest, ConflictingPushSupersedesAConditionalAdoption) {
  link_chains(2);
  chains.apply_decision({{3}, ChainVerdict::kExclude, {}, 3, {2}, {2, 3}});
  add_push(21, 0);
  add_push(31, 0);
  EXPECT_THAT(publish_all(), ElementsAre(21));
  EXPECT_THAT(order.take_superseded_transfers(), ElementsAre(TransferId{31, 0}));
}

TEST_F(StreamOrderTest, SkippedIndicesConsumeSequenceNumbers) {
  link_chains(1);
  add_push(14, 13);
  cursor.skip_to(chains, *order.find_first());
  EXPECT_THAT(publish_all(), ElementsAre(14));
  EXPECT_EQ(cursor.last_sequence, 4);
}

TEST_F(StreamOrderTest, Version1PushesFollowTheirPredecessorsAndPrecedeEveryChain) {
  link_chains(1);
  add_push(11, 2);
  add_push(2, 5);
  EXPECT_THAT(publish_all(), IsEmpty());
  add_push(5, 0);
  EXPECT_THAT(publish_all(), ElementsAre(5, 2, 11));
  EXPECT_THAT(unproven_numbers, IsEmpty());
  add_push(7, 2);
  EXPECT_THAT(order.take_superseded_transfers(), ElementsAre(TransferId{7, 0}));
}

TEST_F(StreamOrderTest, OtherVersion1BranchIsUnprovenOrSuperseded) {
  add_push(5, 0);
  add_push(6, 0);
  EXPECT_THAT(publish_all(), ElementsAre(5, 6));
  EXPECT_THAT(unproven_numbers, ElementsAre(6));
  add_push(4, 0);
  EXPECT_THAT(order.take_superseded_transfers(), ElementsAre(TransferId{4, 0}));
}

TEST_F(StreamOrderTest, ChainEndNamesThePredecessorOfALostPush) {
  link_chains(2);
  cursor.add_chain_end({{11, 0}, get_position(11)});
  Manifest lost_push = make_push(21, 11);
  lost_push.order.predecessor.reset();
  order.add_transfer(lost_push);
  EXPECT_EQ(find_obstacle(21).id, (TransferId{11, 0}));
}

}  // namespace
}  // namespace obt
