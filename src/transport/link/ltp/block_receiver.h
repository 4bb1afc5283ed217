// The receiving side of LTP: reassembles all-red blocks and reports on them, in bounded memory.
#pragma once

#include <unordered_map>

#include "transport/link/ltp/control_queue.h"

namespace obt::ltp {

class BlockReceiver {
 public:
  BlockReceiver(std::uint64_t peer_engine_id, RandomSource& random, ConvergenceHost& host,
                ControlQueue& control)
      : peer_engine_id_(peer_engine_id), random_(random), host_(host), control_(control) {}

  void handle_data(MonotonicTime now, const Segment& segment);
  void handle_cancellation(std::uint64_t session_number);

  MonotonicTime get_deadline() const { return deadlines_.get_earliest_time(); }
  void handle_timeout(MonotonicTime now);

 private:
  struct HeldCheckpoint {
    Range scope;
    MonotonicTime report_time;
  };
  struct IssuedReport {
    std::uint64_t checkpoint_serial = 0;
    std::uint64_t lower_bound = 0;
  };
  struct Session {
    std::uint64_t next_report_serial = 0;
    Buffer buffer;
    IntervalSet received;
    std::optional<std::size_t> block_bytes;  // Unknown until the block's last segment arrives.
    MonotonicTime last_arrival_time;
    std::uint64_t primary_upper_bound = 0;
    std::map<std::uint64_t, HeldCheckpoint> held_checkpoints;  // By serial.
    std::map<std::uint64_t, IssuedReport> reports;             // By serial.
  };
  using Sessions = std::map<std::uint64_t, Session>;
  struct ClosedSession {
    std::uint32_t delivered_bytes = 0;  // 0 if it was cancelled.
    std::uint32_t report_serial = 0;
    std::optional<CancelReason> cancel_reason;  // Set if this engine cancelled it.
  };

  bool store_data(Session& session, const Segment& segment);  // False if the session cannot continue.
  void resize_buffer(Session& session, std::size_t capacity);
  void hold_checkpoint(MonotonicTime now, Session& session, const Segment& checkpoint);
  void issue_reports(Sessions::iterator entry, std::uint64_t checkpoint_serial, Range scope);
  void deliver_block(Sessions::iterator entry, const Segment& last_segment);
  void answer_closed_session(const Segment& segment);
  void check_timers(MonotonicTime now, Sessions::iterator entry);
  void evict_sessions();
  void cancel_session(Sessions::iterator entry, CancelReason reason);
  void send_cancellation(std::uint64_t session_number, CancelReason reason);
  void close_session(Sessions::iterator entry, ClosedSession outcome);

  std::uint64_t peer_engine_id_;
  RandomSource& random_;
  ConvergenceHost& host_;
  ControlQueue& control_;

  Sessions sessions_;
  std::size_t allocated_bytes_ = 0;
  std::size_t recent_block_bytes_ = 0;  // The estimate for a block whose size is unknown.
  std::unordered_map<std::uint64_t, ClosedSession> closed_sessions_;
  std::deque<std::uint64_t> closing_order_;
  DeadlineQueue<std::uint64_t> deadlines_;
};

}  // namespace obt::ltp
