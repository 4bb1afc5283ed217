// Chooses when an orbital node should push a checkpoint, so that it waits least for a contact.
#pragma once

#include "plan/contact_plan.h"

namespace obt {

struct AdviceRequest {
  NodeId node = kNoNode;
  WallTime now;
  Duration window{};  // The push starts by now + window.
  std::uint64_t size_bytes = 0;
  std::uint64_t payload_bytes = 0;  // Expected after compression.
  std::uint64_t backlog_bytes = 0;  // Of earlier pushes.
};

struct PushAdvice {
  WallTime push_time;
  std::optional<WallTime> eta;            // nullopt if the plan ends first; push_time is then `now`.
  std::optional<WallTime> immediate_eta;  // Of a push that starts now.
};

PushAdvice advise_push(const ClusterConfig& cluster, const ContactPlan& plan, const AdviceRequest& request);

}  // namespace obt
