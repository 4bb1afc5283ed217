// Decides which sources may use one direction of one pass: as few as fill it, in the order of their claims.
#pragma once

#include "transport/link/pass_sharing.h"

namespace obt {

inline constexpr double kFullLinkFraction = 0.85;  // A link that is booked this far gets no further flow.

class PassArbiter {
 public:
  struct Applicant {
    std::optional<PassClaim> claim;
    std::optional<BitRate> route_rate;      // The lowest planned rate of its crosslinks.
    NodeId neighbor = kNoNode;              // Through which its data passes. kNoNode for the pass holder.
    std::optional<BitRate> crosslink_rate;  // Planned, to that neighbor.
  };

  void set_applicant(NodeId source, const Applicant& applicant) { sources_[source].applicant = applicant; }
  void remove_applicant(NodeId source) { sources_.erase(source); }
  void record_traffic(NodeId source, std::size_t size_bytes);

  // has_queue is true if the holder's own packets wait at the link.
  void update_grants(MonotonicTime now, BitRate planned_rate, bool has_queue);
  bool is_granted(NodeId source) const { return sources_.at(source).is_granted; }
  // Keeps a later source from slowing an earlier one. It also bounds a source that first measured its delay
  // behind another's queue, and so cannot see its own.
  std::optional<BitRate> get_rate_limit(NodeId source) const { return sources_.at(source).rate_limit; }

 private:
  struct Source {
    Applicant applicant;
    bool is_granted = false;
    std::optional<BitRate> rate_limit;
    std::uint64_t period_bytes = 0;
    int underused_period_count = 0;  // In succession, in which its claim was granted and the link not full.
    std::optional<double> usable_mbps;  // What it has been seen to use.
  };

  void measure_usage(MonotonicTime now);

  std::map<NodeId, Source> sources_;
  BitRate planned_rate_;
  MonotonicTime period_start_;
  int queue_balance_ = 0;            // The updates of this period with a queue, minus those without.
  int queue_free_period_count_ = 0;  // In succession, with traffic.
  // Of the limits to the planned rate. It rises if the link is faster, or if crosslinks lose packets.
  double limit_ratio_ = 1;
  double ungranted_mbps_ = 0;  // Mostly the feedback for the other direction.
};

}  // namespace obt
