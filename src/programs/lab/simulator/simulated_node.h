// One simulated machine: its disk, and the production engine of the process that runs on it.
#pragma once

#include "base/security/node_key_ring.h"
#include "base/simulation/simulated_event_loop.h"
#include "programs/lab/simulator/node_file_system.h"
#include "programs/lab/simulator/simulated_catalog_file.h"
#include "programs/lab/simulator/simulated_network.h"
#include "roles/node/engine.h"
#include "roles/node/fleet/membership.h"
#include "transport/link/threads/single_loop_threads.h"

namespace obt {

class SimulatedNode;

class NodeObserver {
 public:
  virtual ~NodeObserver() = default;
  virtual void handle_trace_event(SimulatedNode& node, const TraceEvent& event) = 0;
  virtual void handle_created_path(SimulatedNode& node, const Path& path) = 0;
};

struct DiskSnapshot {  // The default is an empty disk.
  SimulatedFileSystem::Snapshot files;
  SimulatedCatalogFile catalog;
  Duration time{};
};

class SimulatedNode final : private DatagramSocket, private StreamNetwork, private TraceSink {
 public:
  SimulatedNode(SimulationContext& context, NodeId id, SimulatedNetwork& network,
                std::shared_ptr<SimulatedFileSystem> disk, SimulatedFileSystem& store_disk,
                NodeObserver& observer);
  ~SimulatedNode() override { stop_process(); }

  void start_process();  // Throws Error if the engine cannot open its disk.
  void stop_process();   // Like SIGKILL.
  void receive_datagram(NodeId sender, Bytes datagram);
  // Call it inside a worker job of this node. It pauses the process, and runs the rest of the fleet
  // meanwhile.
  void block_in_job(Duration duration);
  bool is_blocked() const { return is_blocked_; }  // Nothing may stop or resume the process then.
  DiskSnapshot take_snapshot() const;
  void restore_snapshot(const DiskSnapshot& snapshot);
  // These also apply to later processes.
  void reload_cluster();  // Adds the station of SimulationCase::station_addition.
  void set_maximum_store_delay(Duration delay);
  void set_key_rotation_step(int step);
  void set_store_reachable(bool is_reachable) { file_system_.set_store_reachable(is_reachable); }
  void set_tcp_backhaul(BitRate rate) { network_.get_streams().get_model().set_rate(config_.id, rate); }
  void set_fragment_filter(FragmentFilter filter) { filter_served_fragment_ = std::move(filter); }
  void set_clock_offset(Duration offset);
  void set_maximum_work_delay(Duration delay);

  const NodeConfig& get_config() const { return config_; }
  SimulatedFileSystem& get_disk() const { return *disk_; }
  SimulatedFileSystem& get_store_disk() const { return store_disk_; }
  const NodeFileSystem& get_file_system() const { return file_system_; }
  NodeFileSystem& get_file_system() { return file_system_; }
  std::vector<Problem> list_problems(std::string_view kind) const;
  bool lists_problem(std::string_view kind, const std::string& subject) const;
  std::uint64_t count_inbox_bytes() const;
  bool is_running() const { return engine_ != nullptr; }
  bool is_responsive() const {
    return is_running() && !loop_->is_paused() && !file_system_.is_process_killed();
  }
  std::uint64_t get_start_count() const { return start_count_; }
  // These require is_running().
  Engine& get_engine() const { return *engine_; }
  const Membership& get_membership() const { return *membership_; }
  Archive* find_archive() const { return archive_.get(); }  // Null unless it is a gateway.
  SimulatedEventLoop& get_loop() const { return *loop_; }

 private:
  KeySet create_file_keys() const;
  std::vector<std::string> apply_membership();
  void send_datagrams(NodeId peer, ByteView batch, std::size_t datagram_size) override;
  std::size_t get_header_bytes(NodeId) override { return context_.scenario.get_header_bytes(); }
  std::unique_ptr<StreamSocket> connect_to_peer(NodeId peer) override {
    return network_.get_streams().connect_nodes({config_.id, peer});
  }
  void set_accept_handler(AcceptHandler handler) override {
    network_.get_streams().add_process(config_.id, *loop_, std::move(handler));
  }
  void record_event(const TraceEvent& event) override { observer_.handle_trace_event(*this, event); }

  SimulationContext& context_;
  const NodeConfig& config_;
  SimulatedNetwork& network_;
  NodeObserver& observer_;
  std::shared_ptr<SimulatedFileSystem> disk_;
  SimulatedFileSystem& store_disk_;
  NodeFileSystem file_system_;
  SimulatedCatalogFile catalog_file_;
  std::optional<ClusterConfig> initial_cluster_;  // Unless the process can share the simulation's.
  bool knows_added_station_ = false;
  SeededRandom random_;
  int key_rotation_step_ = 0;
  SimulatedFileSystem key_disk_{/*seed=*/0};  // No fault affects it.
  std::optional<Membership> membership_;
  NodeKeyRing keys_;
  FragmentFilter filter_served_fragment_;
  Duration clock_offset_{};
  Duration maximum_work_delay_;
  Duration maximum_store_delay_{};
  bool is_blocked_ = false;
  std::uint64_t start_count_ = 0;
  std::size_t queued_datagram_bytes_ = 0;
  std::unique_ptr<SimulatedEventLoop> loop_;
  std::optional<SingleLoopThreads> link_threads_;
  std::unique_ptr<Archive> archive_;
  std::unique_ptr<Engine> engine_;
};

using SimulatedNodes = std::map<NodeId, SimulatedNode>;

}  // namespace obt
