// The work that a key rotation causes on the event loop of an orbital node.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/security/node_key_ring.h"
#include "base/simulation/simulated_event_loop.h"
#include "base/simulation/simulated_file_system.h"
#include "custody/ledger/ledger_scan.h"
#include "roles/node/engine.h"
#include "transport/link/threads/single_loop_threads.h"

namespace obt {
namespace {

constexpr NodeId kSatellite = 1;
constexpr NodeId kStation = 2;

struct CountingKeyRing final : KeyRing {
  std::vector<PairKey> get_pair_keys(NodeId peer) const override { return keys.get_pair_keys(peer); }
  std::uint64_t get_generation() const override { return keys.get_generation(); }
  Signature sign_message(ByteView message) const override {
    ++signature_count;
    return keys.sign_message(message);
  }
  bool verify_signature(NodeId signer, ByteView message, const Signature& signature) const override {
    return keys.verify_signature(signer, message, signature);
  }

  NodeKeyRing keys{create_seeded_key_set(kSatellite)};
  mutable std::size_t signature_count = 0;
};

struct DiscardingSocket final : DatagramSocket {
  void send_datagrams(NodeId, ByteView, std::size_t) override {}
};

// Virtual time does not show a pause of the loop, so this counts the signatures of each callback.
TEST(KeyRotationTest, KnownIssueOneCallbackSignsEveryPendingManifest) {
  constexpr std::size_t kPullCount = 4 * LedgerScan::kBatchEntryCount;
  ClusterConfig cluster;
  cluster.nodes = {{.name = "sat", .id = kSatellite, .role = Role::kOrbital, .data_directory = "/sat"},
                   {.name = "gs", .id = kStation, .role = Role::kStation},
                   {.name = "archive", .id = 3, .role = Role::kArchive}};
  const BitRate rate = BitRate::from_mbps(1);
  const auto plan =
      std::make_shared<ContactPlan>(0, std::vector<Contact>{{kSatellite, kStation, kSimulationEpoch + 10s,
                                                             kSimulationEpoch + 1h, rate, rate}});
  VirtualScheduler scheduler;
  SimulatedFileSystem disk;
  SimulatedEventLoop loop(scheduler, 1);
  SeededRandom random(1);
  CountingKeyRing ring;
  DiscardingSocket socket;
  SingleLoopThreads link_threads({cluster, loop, socket}, kSatellite, loop);
  const auto engine = create_engine(
      {cluster, kSatellite, plan, ring, loop, random, link_threads, disk, nullptr, nullptr, false});
  for (std::size_t index = 0; index < kPullCount; ++index)
    engine->submit_pull(
        kSatellite, {.stream = "stream", .name = "object"}, [](const TransferStatus&) {}, nullptr);
  scheduler.run_for(5s);

  ring.keys.replace_keys(create_seeded_key_set(kSatellite, /*seed=*/0, /*rotation_step=*/2));
  ring.signature_count = 0;
  std::size_t previous_count = 0;
  std::size_t maximum_callback_count = 0;
  scheduler.run_until(
      [&] {
        maximum_callback_count =
            std::max(maximum_callback_count,
                     ring.signature_count - std::exchange(previous_count, ring.signature_count));
        return false;
      },
      10s);
  loop.stop();
  EXPECT_GE(ring.signature_count, kPullCount);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(maximum_callback_count, kPullCount / 2), "maximum_callback_count");
}

}  // namespace
}  // namespace obt
