// When one end of a contact sends path reports, and when it concludes that the peer is gone.
//
// Each report announces the time of the next. When the peer is overdue, this end requests reports at short
// intervals, which also ends a loss burst on a nearly idle direction. Unanswered requests close the contact.
// They are counted, not timed, so a stall of this process does not close it.
//
// A ground contact that neither end uses becomes dormant: reports are 8 s apart (journal/fleet-scale.md).
#pragma once

#include "transport/link/convergence_layer.h"
#include "transport/link/rate/path_expectation.h"

namespace obt {

enum class SilenceTolerance {
  kNone,   // The silence began at the planned end of the contact.
  kShort,  // Another contact could carry the data.
  kFull,
};

class ReportSchedule {
 public:
  ReportSchedule(LinkKind kind, MonotonicTime now) : kind_(kind), heard_time_(now), active_until_(now) {}

  void set_path(MonotonicTime now, const PathEstimate& path, BitRate expected_receive_rate);
  void record_received_packet(MonotonicTime now);
  void record_traffic(MonotonicTime now);  // Selects the short report interval for some time.
  void record_control_chunk(MonotonicTime now);
  void set_peer_interval(Duration interval, bool offers_dormancy);
  // With false, a failure of the peer is detected as quickly as if the contact had never been dormant.
  void set_dormancy_allowed(MonotonicTime now, bool is_allowed);
  // Asks the peer for a report at `time` and for another one measurement later, unless it reports that often.
  void schedule_measurement(MonotonicTime time);
  void request_immediate_report() { report_time_ = MonotonicTime::min(); }

  MonotonicTime get_report_time() const {
    return std::min({report_time_, scheduled_request_times_[0], get_overdue_time()});
  }
  bool should_add_report(MonotonicTime now) const;  // To a packet that is sent anyway.
  bool is_request_due(MonotonicTime now) const {
    return now >= std::min(scheduled_request_times_[0], get_overdue_time());
  }
  Duration record_sent_report(MonotonicTime now);  // Returns the longest time until the next.

  bool is_dormancy_allowed() const { return is_dormancy_allowed_; }
  bool is_unused(MonotonicTime now) const { return kind_ == LinkKind::kGround && now > active_until_ + 1s; }
  Duration get_peer_interval() const { return peer_interval_; }
  Duration get_acknowledgment_delay() const;  // The peer's, for a control chunk.
  int get_unanswered_request_count() const { return unanswered_request_count_; }
  bool has_peer_timed_out(SilenceTolerance tolerance) const;

 private:
  void schedule_early_report(MonotonicTime now);
  void end_dormancy();
  Duration schedule_keep_alive(MonotonicTime now);  // Returns the interval to announce.
  MonotonicTime get_overdue_time() const;

  LinkKind kind_;
  Duration active_interval_{};
  Duration idle_interval_{};
  Duration request_interval_ = 1s;
  Duration round_trip_time_{};
  Duration peer_interval_ = 100ms;
  MonotonicTime heard_time_;
  MonotonicTime active_until_;
  MonotonicTime report_time_ = MonotonicTime::min();
  MonotonicTime last_report_time_;
  MonotonicTime last_request_time_;
  std::array<MonotonicTime, 2> scheduled_request_times_{MonotonicTime::max(), MonotonicTime::max()};
  std::uint64_t sent_report_count_ = 0;
  int unanswered_request_count_ = 0;
  bool is_dormancy_allowed_ = false;
  bool is_dormancy_offered_ = false;  // By the peer.
};

}  // namespace obt
