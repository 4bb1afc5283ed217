// The custody components of one node on simulated devices, without peers.
#pragma once

#include <gmock/gmock.h>

#include "base/security/node_key_ring.h"
#include "base/simulation/simulated_event_loop.h"
#include "base/simulation/simulated_file_system.h"
#include "custody/ledger/custody_agent.h"
#include "transport/link/threads/single_loop_threads.h"

namespace obt {

struct CustodyFixture : testing::Test {
  static constexpr NodeId kSatellite = 1;
  static constexpr NodeId kOtherSatellite = 2;
  static constexpr NodeId kStation = 3;
  static constexpr NodeId kGateway = 4;
  static constexpr NodeId kOtherStation = 5;
  static constexpr std::uint32_t kSegmentBytes = kMinimumSegmentBytes;

  // It accepts everything and sends nothing.
  struct PassivePolicy final : CustodyPolicy {
    bool admit_manifest(const Manifest&) override { return true; }
    bool admit_fragment(NodeId, const PayloadDescriptor&, Range) override { return true; }
    bool is_released(const TransferId&) const override { return false; }
    std::uint64_t get_credit_bytes(NodeId) const override { return 0; }
    const Manifest* select_manifest(const CustodyEntry&, NodeId) const override { return nullptr; }
    IntervalSet select_ranges(const CustodyEntry&, NodeId) const override { return {}; }
    SendRank get_rank(const CustodyEntry&, NodeId) const override { return {}; }
  };

  struct Process final : DatagramSocket {
    explicit Process(CustodyFixture& fixture)
        : loop(fixture.scheduler, fixture.self),
          keys(create_seeded_key_set(fixture.self, 1)),
          link_threads({fixture.cluster, loop, *this}, fixture.self, loop),
          store(open_custody_store({.directory = "/data", .use_ingest_threads = false}, fixture.disk, loop)),
          agent({{fixture.cluster, fixture.self, BootId{}, keys, loop, random, link_threads, problems},
                 *store,
                 nullptr,
                 std::make_shared<ContactPlan>(0, std::vector<Contact>()),
                 &policy}) {}
    ~Process() override { loop.stop(); }

    void send_datagrams(NodeId, ByteView, std::size_t) override {}

    SimulatedEventLoop loop;
    SeededRandom random{1};
    NodeKeyRing keys;
    SingleLoopThreads link_threads;
    ProblemRegistry problems;
    PassivePolicy policy;
    std::unique_ptr<CustodyStore> store;
    CustodyAgent agent;
  };

  explicit CustodyFixture(NodeId tested_node = kStation) : self(tested_node) {}

  CustodyAgent& get_agent() { return process->agent; }
  Ledger& get_ledger() { return process->agent.ledger; }
  void restart_process() { process.emplace(*this); }

  // A push of ten segments.
  CustodyEntry& add_entry(NodeId orbital_node = kSatellite) {
    CustodyEntry& entry = *get_ledger().ensure_entry({1, ++entry_count}, orbital_node, Direction::kPush);
    entry.descriptor = {entry.id, orbital_node, Direction::kPush, 10 * kSegmentBytes, kSegmentBytes};
    return entry;
  }

  const NodeId self;
  ClusterConfig cluster{.nodes = {{.id = kSatellite, .role = Role::kOrbital},
                                  {.id = kOtherSatellite, .role = Role::kOrbital},
                                  {.id = kStation, .role = Role::kStation},
                                  {.id = kGateway, .role = Role::kArchive},
                                  {.id = kOtherStation, .role = Role::kStation}}};
  VirtualScheduler scheduler;
  SimulatedFileSystem disk{1};
  std::optional<Process> process{std::in_place, *this};
  std::uint64_t entry_count = 0;
};

}  // namespace obt
