// Passes one contact's bundles between the client and the convergence layer, and gives each one outcome.
#pragma once

#include <map>

#include "transport/link/convergence_layer.h"

namespace obt {

class BundleTracker final : public ConvergenceHost {
 public:
  BundleTracker(NodeId peer, LinkClient& client, const EventLoop& loop, const PathEstimate& path)
      : peer_(peer), client_(client), loop_(loop), path_(path) {}

  const PathEstimate& get_path_estimate() const override { return path_; }
  std::optional<OutboundBundle> take_bundle() override;
  void handle_bundle_outcome(std::uint64_t token, BundleOutcome outcome) override;
  void handle_bundle(const Buffer& bundle) override { client_.handle_bundle(peer_, bundle); }
  void handle_partial_delivery(std::uint64_t token, const IntervalSet& ranges) override;
  void handle_partial_bundle(const PartialBundle& bundle) override {
    client_.handle_partial_bundle(peer_, bundle);
  }

  void notify_bundle_ready() { may_have_bundle_ = true; }
  bool has_outstanding_bundles() const { return !take_times_.empty(); }
  // Reports the bundles that were taken blind before end_time and that the convergence layer has given up.
  void report_blind_loss(MonotonicTime end_time);
  void report_lost_since(MonotonicTime take_time);
  void report_unknown_outcomes();

 private:
  NodeId peer_;
  LinkClient& client_;
  const EventLoop& loop_;
  const PathEstimate& path_;
  bool may_have_bundle_ = true;
  std::map<std::uint64_t, MonotonicTime> take_times_;  // Of outstanding bundles, by token.
  // For each interval of the blind period, by its end time: the last token taken in it, plus 1.
  std::map<MonotonicTime, std::uint64_t> blind_end_tokens_;
};

}  // namespace obt
