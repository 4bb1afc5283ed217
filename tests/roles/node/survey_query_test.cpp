// The router drops an oversized message, so a station must bound its answer to a SurveyQuery.
#include <gtest/gtest.h>

#include "roles/common/push/messages.h"
#include "roles/node/hostile_fleet.h"

namespace obt {
namespace {

std::optional<SurveyReply> query_manifests(HostileFleet& fleet, const SurveyQuery& query) {
  EXPECT_TRUE(fleet.send_message(HostileFleet::kStation, encode_message(query)));
  fleet.run_for(2s);
  for (const Bytes& message : fleet.received_messages) {
    Decoder decoder(message);
    if (decoder.read_value<MessageType>() != SurveyReply::kType) continue;
    if (auto reply = decode_tagged<SurveyReply>(decoder.read_value<Bytes>()); reply.nonce == query.nonce)
      return reply;
  }
  return std::nullopt;
}

TEST(SurveyQueryTest, LongStreamIsAnsweredWithItsLastManifest) {
  constexpr std::size_t kPushCount = 1500;
  // The test plays the satellite's gateway and publishes nothing, so the station keeps every manifest.
  HostileFleet fleet(HostileFleet::kGateway);
  std::vector<TransferId> ids(kPushCount);
  for (TransferId& id : ids) id = fleet.push_file(Bytes(1, 7)).id;
  fleet.run_for(2s);

  const std::optional<SurveyReply> reply = query_manifests(fleet, {7, HostileFleet::kSatellite});

  ASSERT_TRUE(reply);
  ASSERT_EQ(reply->manifests.size(), 1);
  EXPECT_EQ(reply->manifests[0].id, ids.back());
  EXPECT_GT(kPushCount * encode_tagged(reply->manifests[0]).size(), kMaximumControlMessageBytes);
}

}  // namespace
}  // namespace obt
