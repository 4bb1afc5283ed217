// Chooses when an orbital node should push a checkpoint, so that it waits least for a contact.
#pragma once

#include <deque>
#include <mutex>

#include "format/plan/contact_plan.h"

namespace obt {

// Predicts how long `push` takes on this node from its latest large pushes. Thread-safe.
class IngestMeter {
 public:
  void record_push(std::uint64_t size_bytes, Duration duration);
  Duration estimate_ingest_time(std::uint64_t size_bytes) const;

 private:
  mutable std::mutex mutex_;
  std::deque<double> byte_rates_;
};

struct AdviceRequest {
  NodeId node = kNoNode;
  WallTime now;
  Duration window{};  // The push starts by now + window.
  std::uint64_t size_bytes = 0;
  std::uint64_t payload_bytes = 0;  // Expected after compression.
  std::uint64_t backlog_bytes = 0;  // Of earlier pushes.
  Duration ingest_time{};           // Until `push` returns, and the node can send the payload.
};

struct PushAdvice {
  WallTime push_time;
  std::optional<WallTime> eta;            // nullopt if the plan ends first; push_time is then `now`.
  std::optional<WallTime> immediate_eta;  // Of a push that starts now.
};

PushAdvice advise_push(const ClusterConfig& cluster, const ContactPlan& plan, const AdviceRequest& request);

}  // namespace obt
