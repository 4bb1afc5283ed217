// Makes a gateway give up its orbital nodes while another gateway has a much faster link or disk. Every
// ground node takes part. See journal/sick-machines.md.
#pragma once

#include "custody/ledger/flow_table.h"
#include "custody/ledger/ground_prober.h"

namespace obt {

// It travels through a second gateway, because the congested connection would delay it.
struct GatewayComparison {
  static constexpr MessageType kType = MessageType::kGatewayComparison;
  enum class Step {
    kRequest,  // `gateway` sends pulls to `station` at only `rate`. The recipient is to measure its own link.
    kResult,   // The link between `station` and another gateway carries `rate` in `direction`.
    kHandover,  // To stations: `gateway` has given up its nodes.
    kMaximum = kHandover,
  };

  Step step = Step::kRequest;
  NodeId gateway = kNoNode;
  NodeId station = kNoNode;
  Direction direction = Direction::kPush;
  BitRate rate;

  OBT_FIELDS(step, gateway, station, direction, rate)
};

class GatewayHandover {
 public:
  GatewayHandover(NodeContext& context, const LinkLayer& link, PeerTable& peers, MessageRouter& router,
                  Ledger& ledger, FlowTable& flows);

  bool is_active() const { return is_active_; }  // Whether this gateway has given up its nodes.

  ObserverList<> change_observers;

 private:
  struct FlowState {
    std::optional<MonotonicTime> busy_start_time;
    int sending_check_count = 0;              // Consecutive checks at which the flow had more to send.
    std::uint64_t delivered_bytes = 0;        // At busy_start_time.
    std::uint64_t other_delivered_bytes = 0;  // Likewise, to the other gateways.
    MonotonicTime next_probe_time;
    Duration probe_interval{};
  };

  NodeId find_alternative(NodeId gateway) const;
  void check_flows();
  void check_busy_flow(NodeId peer, FlowState& state);
  std::uint64_t count_other_delivered_bytes(NodeId excluded_peer) const;
  void probe_link(NodeId peer, GatewayComparison comparison);
  void handle_comparison(const MessageOrigin& origin, const GatewayComparison& comparison);
  void announce_handover(NodeId gateway);
  std::uint64_t count_link_bytes(Direction direction) const;
  void compare_traffic(NodeId alternative, const GatewayComparison& result);
  bool has_congestion_outlasted_move(const GatewayComparison& result);
  void check_disk();
  std::uint64_t estimate_load_bytes() const;
  void record_commit_latency(Duration latency);
  void start_handover(const std::string& cause);
  void end_handover();

  NodeContext& context_;
  const LinkLayer& link_;
  PeerTable& peers_;
  MessageRouter& router_;
  FlowTable& flows_;
  GroundProber prober_;
  std::map<NodeId, FlowState> flow_states_;
  std::map<Direction, std::pair<MonotonicTime, std::uint64_t>>
      congestion_starts_;  // With count_link_bytes().
  std::optional<MonotonicTime> commit_start_time_;
  std::size_t slow_commit_count_ = 0;            // Of consecutive samples.
  std::optional<Duration> alternative_latency_;  // Of another gateway's commit during those samples.
  MonotonicTime sample_time_;                    // Of the last commit latency.
  std::uint64_t sampled_stored_bytes_ = 0;       // CustodyCounters::stored_bytes at sample_time_.
  double recent_bytes_ = 0;                      // The stored bytes, with an exponential decay.
  bool is_active_ = false;
  Duration handover_duration_{};
  MonotonicTime handover_end_time_;
  Timer flow_timer_{context_.loop, [this] { check_flows(); }};
  Timer disk_timer_{context_.loop, [this] { check_disk(); }};
  Timer end_timer_{context_.loop, [this] { end_handover(); }};
};

}  // namespace obt
