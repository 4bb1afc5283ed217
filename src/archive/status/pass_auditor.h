// Records each planned pass that ends without a contact, against the plan that was in use at its start.
#pragma once

#include "archive/status/pass_history.h"
#include "custody/messaging/peer_table.h"

namespace obt {

class PassAuditor {
 public:
  PassAuditor(const NodeContext& context, const PeerTable& peers, PassHistory& history);

 private:
  void audit_passes();
  void add_started_passes(WallTime now);
  bool record_missed_passes(WallTime end_time);  // Returns whether any planned pass has ended.
  void close_unreported_passes();
  PassCause explain_missed_pass(const Pass& planned) const;

  const NodeContext& context_;
  const PeerTable& peers_;
  PassHistory& history_;
  const bool is_gateway_ = context_.is_gateway(context_.self);
  WallTime audited_time_;  // The passes that ended by then are judged. It is durable.
  WallTime scanned_time_;  // The passes that started by then are judged or in started_passes_.
  std::uint64_t plan_version_ = context_.plan->get_version();
  std::multimap<WallTime, Pass> started_passes_;  // By planned end.
  MonotonicTime running_since_time_ = context_.get_time();
  MonotonicTime last_audit_time_ = running_since_time_;
  std::map<PassId, MonotonicTime> report_times_;  // On a gateway: of the open passes.
  Timer audit_timer_{context_.loop, [this] { audit_passes(); }};
};

}  // namespace obt
