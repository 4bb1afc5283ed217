// The outgoing LTP control segments. Reports and cancellations are repeated until they are acknowledged.
#pragma once

#include <deque>

#include "transport/link/ltp/deadline_queue.h"
#include "transport/link/ltp/parameters.h"
#include "transport/link/ltp/segment.h"

namespace obt::ltp {

// The queue is bounded: a segment that does not fit is dropped, like one that the link loses.
class ControlQueue {
 public:
  void add_request(const Segment& request);         // A report or a cancellation.
  void add_acknowledgment(const Segment& request);  // Answers the peer's report or cancellation.
  void handle_acknowledgment(const Segment& acknowledgment);
  // Returns false if the report no longer awaits its acknowledgment.
  bool repeat_report(std::uint64_t session_number, std::uint64_t report_serial);
  void remove_report(std::uint64_t session_number, std::uint64_t report_serial);

  // Returns 0 if no segment is due.
  std::size_t write_segment(MonotonicTime now, const PathEstimate& path, MutableByteView output);
  MonotonicTime get_deadline() const { return deadlines_.get_earliest_time(); }

 private:
  using RequestKey = std::tuple<SegmentType, std::uint64_t, std::uint64_t>;  // Of its acknowledgment.
  struct Request {
    Segment segment;
    int attempt_count = 0;
    MonotonicTime earliest_repeat_time;
  };

  void remove_request(const RequestKey& key);

  std::deque<Segment> acknowledgments_;
  std::map<RequestKey, Request> requests_;
  DeadlineQueue<RequestKey> deadlines_;
};

}  // namespace obt::ltp
