#include "roles/station/push/replicator.h"

#include <gmock/gmock.h>

namespace obt {
namespace {

using testing::ElementsAre;

constexpr BitRate kSlowRate = BitRate::from_mbps(20);
constexpr BitRate kFastRate = BitRate::from_mbps(1000);

TEST(ReplicaSelectionTest, TakesTheStationWithTheMostRoomWhileItKeepsUp) {
  EXPECT_THAT(select_replica_stations({{1, kGibibyte, kFastRate}, {2, 9 * kGibibyte, kSlowRate}}, 100'000),
              ElementsAre(2));
}

TEST(ReplicaSelectionTest, AddsStationsUntilTheirRatesCoverTheBacklog) {
  EXPECT_THAT(
      select_replica_stations(
          {{1, kGibibyte, kFastRate}, {2, 9 * kGibibyte, kSlowRate, true}, {3, 2 * kGibibyte, kFastRate}},
          10 * kMebibyte),
      ElementsAre(2, 3));
}

TEST(ReplicaSelectionTest, ReplacesAStationOnlyByOneWithMuchMoreRoom) {
  EXPECT_THAT(
      select_replica_stations({{1, 2 * kGibibyte, kFastRate, true}, {2, 3 * kGibibyte, kFastRate}}, 1),
      ElementsAre(1));
  EXPECT_THAT(select_replica_stations({{1, kGibibyte, kFastRate, true}, {2, 3 * kGibibyte, kFastRate}}, 1),
              ElementsAre(2));
}

}  // namespace
}  // namespace obt
