// The router drops an oversized message, so a station must bound its answer to a ManifestQuery.
#include <gtest/gtest.h>

#include "node/hostile_fleet.h"

namespace obt {
namespace {

std::optional<ManifestList> query_manifests(HostileFleet& fleet, const ManifestQuery& query) {
  EXPECT_TRUE(fleet.send_message(HostileFleet::kStation, encode_message(query)));
  fleet.run_for(2s);
  for (const Bytes& message : fleet.received_messages) {
    Decoder decoder(message);
    if (decoder.read_value<MessageType>() != ManifestList::kType) continue;
    if (auto list = decode_tagged<ManifestList>(decoder.read_value<Bytes>()); list.query_nonce == query.nonce)
      return list;
  }
  return std::nullopt;
}

TEST(ManifestQueryTest, LongStreamIsAnsweredWithItsOldestManifests) {
  constexpr std::size_t kPushCount = 1500;
  // The test plays the satellite's gateway and publishes nothing, so the station keeps every manifest.
  HostileFleet fleet(HostileFleet::kGateway);
  std::vector<TransferId> ids(kPushCount);
  for (TransferId& id : ids) id = fleet.push_file(Bytes(1, 7)).id;
  fleet.run_for(2s);

  const std::optional<ManifestList> list = query_manifests(fleet, {7, HostileFleet::kSatellite, "stream"});

  ASSERT_TRUE(list && !list->manifests.empty());
  const std::size_t manifest_bytes = encode_tagged(list->manifests.back()).size();
  ASSERT_GT(kPushCount * manifest_bytes, kMaximumControlMessageBytes);
  EXPECT_NEAR(list->manifests.size() * manifest_bytes, kMaximumControlMessageBytes / 4.0, 2 * manifest_bytes);
  for (std::size_t index = 0; index < list->manifests.size(); ++index)
    ASSERT_EQ(list->manifests[index].id, ids[index]) << "index=" << index;
}

}  // namespace
}  // namespace obt
