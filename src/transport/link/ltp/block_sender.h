// The sending side of LTP: each bundle is one all-red block, and many sessions are open at once.
#pragma once

#include "transport/link/ltp/control_queue.h"

namespace obt::ltp {

class BlockSender {
 public:
  BlockSender(std::uint64_t engine_id, std::uint32_t first_session_number, RandomSource& random,
              ConvergenceHost& host, ControlQueue& control);

  std::size_t write_data_segment(MonotonicTime now, MutableByteView output);
  // Writes a whole block as one segment that is never repeated. Returns 0 if it exceeds `output`.
  std::size_t write_unreliable_block(const EncodedBundle& bundle, MutableByteView output);
  void handle_report(const Segment& report);
  void handle_cancellation(std::uint64_t session_number);
  void cancel_sessions();  // Every open session ends with kUnknown.
  bool has_used_session_number(std::uint64_t session_number) const;

  MonotonicTime get_deadline() const { return deadlines_.get_earliest_time(); }
  void handle_timeout(MonotonicTime now);

 private:
  // A series of data segments that ends in one checkpoint.
  struct Transmission {
    IntervalSet unsent;
    std::uint64_t report_serial = 0;  // Of the report that it answers.
    Range checkpoint_range;
    MonotonicTime deadline = MonotonicTime::max();  // Set while the checkpoint awaits its report.
    int attempt_count = 0;
  };
  struct Session {
    OutboundBundle outbound;
    std::uint64_t next_checkpoint_serial = 0;
    IntervalSet claimed;
    std::set<std::uint64_t> report_serials;
    // By checkpoint serial. Never empty, so an open session always has data to send or a running timer.
    std::map<std::uint64_t, Transmission> transmissions;
  };
  using Sessions = std::map<std::uint64_t, Session>;
  struct TransmissionId {
    std::uint64_t session_number = 0;
    std::uint64_t checkpoint_serial = 0;
  };

  std::uint64_t allocate_session_number();
  bool open_session();
  void add_transmission(Sessions::iterator session, Transmission transmission,
                        std::deque<TransmissionId>& queue);
  std::size_t write_queued_segment(MonotonicTime now, std::deque<TransmissionId>& queue,
                                   MutableByteView output);
  Segment cut_segment(TransmissionId id, const Transmission& transmission, std::size_t block_bytes,
                      std::size_t capacity) const;
  void repeat_expired_checkpoints(MonotonicTime now, Sessions::iterator session);
  void cancel_session(Sessions::iterator session, CancelReason reason, BundleOutcome outcome);
  void close_session(Sessions::iterator session, BundleOutcome outcome);

  std::uint64_t engine_id_;
  std::uint32_t first_session_number_;
  RandomSource& random_;
  ConvergenceHost& host_;
  ControlQueue& control_;

  std::uint64_t allocated_session_count_ = 0;
  Sessions sessions_;
  std::size_t open_bytes_ = 0;
  std::deque<TransmissionId> retransmissions_;
  std::deque<TransmissionId> first_transmissions_;
  DeadlineQueue<std::uint64_t> deadlines_;
};

}  // namespace obt::ltp
