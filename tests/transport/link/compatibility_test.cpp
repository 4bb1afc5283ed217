// Nodes that disagree say how, and the formats leave room for later releases.
#include <gmock/gmock.h>

#include "transport/link/session/session_cipher.h"
#include "transport/link/test_network.h"

namespace obt {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

class CompatibilityTest : public testing::Test {
 protected:
  CompatibilityTest() { network.set_passes({{0s, 20s}}); }  // Without a plan, the station only answers.

  std::vector<std::string> list_problem_messages(NodeId node) {
    std::vector<std::string> messages;
    for (const ProblemGroup& group : network.get_problems(node).list_problems(SIZE_MAX)) {
      for (const Problem& problem : group.examples) messages.push_back(problem.message);
    }
    return messages;
  }
  void restart_orbital_node(LinkProtocol protocol) {
    network.stop_node(kOrbital);
    network.cluster_overrides[kOrbital] = network.cluster;
    network.cluster_overrides[kOrbital].links = {{.from = kOrbital, .to = kStation, .protocol = protocol}};
    network.start_node(kOrbital);
    network.scheduler.run_for(4s);
  }

  TestNetwork network{LinkProtocol::kCompact};
};

TEST_F(CompatibilityTest, BothEndsNameDifferentProtocolsUntilTheyAgree) {
  for (const LinkProtocol protocol : {LinkProtocol::kLtp, LinkProtocol::kPlainLtp}) {
    restart_orbital_node(protocol);
    EXPECT_THAT(network.get_record(kStation, kOrbital).states, IsEmpty());
    EXPECT_THAT(list_problem_messages(kStation),
                ElementsAre(fmt::format(R"(sat uses protocol = "{}", but gs-1 uses protocol = "compact")",
                                        to_string(protocol))));
    EXPECT_THAT(list_problem_messages(kOrbital),
                ElementsAre(fmt::format(R"(gs-1 uses protocol = "compact", but sat uses protocol = "{}")",
                                        to_string(protocol))));
  }
  restart_orbital_node(LinkProtocol::kCompact);
  EXPECT_THAT(list_problem_messages(kStation), IsEmpty());
  EXPECT_FALSE(network.get_status(kStation, kOrbital).mismatch);
}

TEST_F(CompatibilityTest, BothEndsNameDifferentKeys) {
  network.get_keys(kStation).set_key_versions({9});
  network.run_to(4s);
  EXPECT_THAT(list_problem_messages(kStation), ElementsAre("the keys of sat do not match those of gs-1"));
  EXPECT_THAT(list_problem_messages(kOrbital), ElementsAre("the keys of gs-1 do not match those of sat"));
}

TEST_F(CompatibilityTest, NamesAnotherWireVersionUnlessTheContactIsOpen) {
  network.run_to(1s);
  for (int index = 0; index < 3; ++index) {
    for (const NodeId station : {kStation, kSecondStation})
      network.deliver_datagram({kOrbital, station, {0x11, kOrbital, 0, 0}});
  }
  network.run_to(2s);
  EXPECT_THAT(list_problem_messages(kStation), IsEmpty());
  EXPECT_THAT(list_problem_messages(kSecondStation),
              Contains("sat uses wire version 1, but gs-2 uses wire version 2"));
}

TEST(BeaconTest, SkipsFieldsOfALaterRelease) {
  TaggedWriter writer;
  writer.write_bytes(40, as_bytes("capability"));
  writer.write_raw(encode_tagged(Beacon{.payload = {7}}));
  EXPECT_EQ(decode_tagged<Beacon>(writer.get_view()).payload, Bytes{7});
}

TEST(SessionCipherTest, EachEpochOfPacketNumbersHasItsOwnKey) {
  const SessionCipher sender(PairKey{1}, {kOrbital}, kStation);
  const SessionCipher receiver(PairKey{1}, {kOrbital}, kStation);
  std::set<Bytes> ciphertexts;
  for (const std::uint64_t epoch : {0, 1, 2, 1000}) {
    Bytes message(32 + kAuthenticationTagBytes);
    sender.encrypt_in_place(epoch * kPacketsPerKey, {}, message);  // The nonce is the same each time.
    EXPECT_TRUE(ciphertexts.insert(message).second);
    Bytes output(message.size());
    EXPECT_FALSE(receiver.decrypt_message((epoch + 1) * kPacketsPerKey, {}, message, output));
    EXPECT_TRUE(receiver.decrypt_message(epoch * kPacketsPerKey, {}, message, output));
  }
}

}  // namespace
}  // namespace obt
