// The interface between a peer's link and the protocol that cuts bundles into segments and repairs loss.
//
// The link supplies beacons, contacts, encryption, pacing, rate estimation and the control channel. A
// convergence layer does no I/O, reads no clock and owns no timer. Each segment travels in one datagram, and
// may be lost or reordered.
#pragma once

#include "transport/link/link_layer.h"
#include "transport/link/receive_window.h"

namespace obt {

// An end that sends more slowly tells its peer, because its reports may not fit.
inline constexpr BitRate kMaximumAnnouncedRate{150'000};

struct PathEstimate {
  // False while sending blind: no report will come, so a bundle's outcome is kUnknown soon after it is sent.
  // It may become true during the life of a convergence layer, and then stays true.
  bool has_feedback = false;
  BitRate send_rate;           // The pacing rate, which feedback also shares. Never 0.
  Duration round_trip_time{};  // Smoothed, without the peer's delay before a report. Never 0.
  double loss_fraction = 0;    // Of sent packets; an assumption until it has been measured.
  // The capacity that write_data_segment() gets. It follows the path MTU in both directions.
  std::size_t maximum_segment_bytes = 0;
  std::size_t preferred_segment_bytes = SIZE_MAX;  // For new data.
  Duration report_interval{};                      // Between the peer's packets that offer is_packet_shared.
  std::optional<MonotonicTime> planned_end_time;   // Of the nearest planned window.
  BitRate peer_send_rate;                          // As planned or announced; 0 if it is unknown.
  Duration minimum_round_trip_time{};
  bool is_peer_blind = false;  // Its last packet was sent blind.
  bool is_shared = false;      // The bottleneck can be granted to other contacts.
  bool has_share = true;       // False while it is.
  // For the bundles that have no outcome: what the peer has announced, and the most that this node has.
  std::uint64_t send_window_bytes = kDefaultWindowBytes;
  std::uint64_t receive_window_bytes = kDefaultWindowBytes;

  // Until the planned end. Unlimited if there is none, or if the contact has outlasted it.
  Duration get_remaining_duration(MonotonicTime now) const {
    return planned_end_time && *planned_end_time > now ? *planned_end_time - now : Duration::max();
  }
};

// Bounds the bundles per second that the engines of both ends handle.
inline std::uint64_t compute_minimum_fragment_bytes(BitRate rate) {
  return std::clamp<std::uint64_t>(compute_capacity_bytes(rate, 80us), kMinimumSegmentBytes, kMebibyte);
}

// None of these methods calls back into the convergence layer.
class ConvergenceHost {
 public:
  virtual ~ConvergenceHost() = default;
  virtual const PathEstimate& get_path_estimate() const = 0;
  virtual std::optional<OutboundBundle> take_bundle() = 0;  // Cheap when there is none.
  virtual void handle_bundle_outcome(std::uint64_t token, BundleOutcome outcome) = 0;
  virtual void handle_bundle(const Buffer& bundle) = 0;
  // Both are optional, and as in LinkClient.
  virtual void handle_partial_delivery(std::uint64_t /*token*/, const IntervalSet& /*ranges*/) {}
  virtual void handle_partial_bundle(const PartialBundle& /*bundle*/) {}
};

// Carries both directions of one contact; both ends replace it when the contact ends. An instance may miss
// any number of the peer instance's first segments. After destroying it, the link reports kUnknown for each
// bundle that was taken and has had no outcome.
class ConvergenceLayer {
 public:
  virtual ~ConvergenceLayer() = default;
  // Takes what the peer wrote with either method below. Throws kMalformedData. Returns whether a poll is
  // needed: false if the segment changes neither what is to be sent nor the deadline.
  virtual bool handle_segment(MonotonicTime now, ByteView segment) = 0;

  // Both write one segment and return its size, or 0 if there is nothing to send. The link polls them after
  // every batch of received segments that needs it, every timeout and every notify_bundle_ready().
  // Feedback (reports and their acknowledgments) goes first and does not wait for the pacer. If
  // is_packet_shared, a packet leaves anyway, so feedback that is not yet due can save its headers; `segment`
  // may then be too short, in which case return 0. Otherwise it has at least 400 bytes.
  virtual std::size_t write_feedback_segment(MonotonicTime now, MutableByteView segment,
                                             bool is_packet_shared) = 0;
  virtual std::size_t write_data_segment(MonotonicTime now, MutableByteView segment) = 0;

  // The time of the next handle_timeout(), which may also be called early. Read after every poll.
  virtual std::optional<MonotonicTime> get_deadline() const = 0;
  virtual void handle_timeout(MonotonicTime now) = 0;
  virtual void report_partial_bundles() {}  // The last call of a contact. Covers both directions.
};

}  // namespace obt
