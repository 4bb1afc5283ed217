// Measures the space contacts of a station or an orbital node against the plan. See journal/pass-causes.md.
#pragma once

#include "archive/status/pass_history.h"
#include "custody/ledger/custody_agent.h"

namespace obt {

// A shorter backlog says nothing about the link, because most of it may be waiting for its acknowledgment.
std::uint64_t compute_saturating_bytes(const NodeContext& context, NodeId orbital_node, Direction direction);

struct LinkLoad {
  bool is_saturated = false;                 // More data waits than the link can take now.
  PassCause obstacle = PassCause::kLowRate;  // What explains a shortfall, besides packet loss.
};
using PassLoad = std::array<LinkLoad, kPassDirections.size()>;

class PassRecorder {
 public:
  PassRecorder(CustodyAgent& agent, PassHistory& history, std::function<PassLoad(NodeId peer)> get_load);

 private:
  struct DirectionState {
    DirectionSample totals;  // The counters at the previous measurement.
    // Since the peer was last heard. It is an interruption or a cutoff, depending on what follows.
    std::int64_t silent_shortfall_bytes = 0;
    std::uint64_t deducted_bytes = 0;  // Of the contact's total that used the passes of other nodes.
  };
  struct Measurement {
    PassRecord pass;
    std::optional<Pass> planned;
    std::uint64_t plan_version = 0;
    std::vector<PassSample> samples;
    Duration wall_clock_offset{};  // From the monotonic clock. A clock step does not affect the pass.
    MonotonicTime time;            // Of the previous measurement.
    std::uint64_t stored_bytes = 0;
    std::array<DirectionState, kPassDirections.size()> directions;

    WallTime to_wall_time(MonotonicTime other) const {
      return WallTime(other.time_since_epoch() + wall_clock_offset);
    }
  };

  void handle_stored_range(NodeId peer, Range range);
  void begin_pass(NodeId peer);
  void resume_pass(Measurement& measurement, const PassRecord& earlier_part);
  void update_planned_pass(Measurement& measurement) const;
  DirectionSample read_totals(const Measurement& measurement, const LinkStatus& link, std::size_t index);
  std::uint64_t get_foreign_bytes(const LinkStatus& link, std::size_t index) const;
  RelayedBytes record_relayed_traffic(PassRecord& pass, const LinkStatus& link);
  void measure_passes();
  void measure_pass(Measurement& measurement, const LinkStatus& link);
  void record_shortfall(Measurement& measurement, std::size_t index, const DirectionSample& sample,
                        const LinkLoad& load, bool was_heard);
  bool has_next_pass_begun(const Measurement& measurement) const;
  void end_pass(NodeId peer);

  CustodyAgent& agent_;
  const NodeContext& context_ = agent_.context;
  PassHistory& history_;
  const std::function<PassLoad(NodeId peer)> get_load_;
  const bool is_in_orbit_ = context_.is_orbital(context_.self);
  const PassCause downtime_cause_ = is_in_orbit_ ? PassCause::kNodeDown : PassCause::kStationDown;
  const MonotonicTime process_start_time_ = context_.get_time();
  std::map<NodeId, Measurement> measurements_;  // By peer.
  Timer measurement_timer_{context_.loop, [this] { measure_passes(); }};
};

}  // namespace obt
