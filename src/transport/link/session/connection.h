// The traffic of one contact: what to send next, and what to do with each authenticated packet.
#pragma once

#include "transport/link/link_set.h"
#include "transport/link/rate/pacer.h"
#include "transport/link/rate/packet_size_selector.h"
#include "transport/link/rate/path_expectation.h"
#include "transport/link/rate/rate_controller.h"
#include "transport/link/session/bundle_tracker.h"
#include "transport/link/session/control_channel.h"
#include "transport/link/session/mtu_discovery.h"
#include "transport/link/session/outbound_session.h"
#include "transport/link/session/replay_window.h"
#include "transport/link/session/report_schedule.h"

namespace obt {

struct ConnectionOptions {
  LinkKind kind = LinkKind::kSpace;
  LinkProtocol protocol = LinkProtocol::kCompact;
  std::size_t header_bytes = kIpv4UdpHeaderBytes;  // Of IP and UDP.
  std::size_t blind_mtu = kSafeMtu;  // Without reports, the loss of every larger packet would go unnoticed.
  std::size_t assumed_mtu = kStandardMtu;
  std::size_t maximum_mtu = kJumboMtu;
  double loss_fraction = 0;
  bool is_downlink = false;  // Of the direction in which this node sends.
  bool is_shared = false;    // Other contacts may fill the bottleneck.
  // Set on a crosslink, whose segments are relayed datagrams unless they start with a zero byte.
  std::function<void(ByteView segment)> handle_relayed_segment;
};

class Connection {
 public:
  // Keeps the measurements and totals in `status` up to date. Sends only blind until open_contact().
  Connection(const LinkSetEnvironment& environment, LinkClient& client, const ConnectionOptions& options,
             const PathExpectation& expectation, OutboundSession& session, LinkStatus& status);

  // Both return false for a replay. The first is for a beacon, whose content is not for this class.
  bool accept_packet(MonotonicTime now, std::uint64_t packet_number, std::size_t datagram_bytes);
  bool handle_packet(MonotonicTime now, std::uint64_t packet_number, PacketKind kind, ByteView content);
  void reject_packets_below(std::uint64_t packet_number) { received_packets_ = ReplayWindow(packet_number); }
  std::uint64_t get_expected_packet_number() const { return received_packets_.get_end(); }

  void open_contact(MonotonicTime now);
  void set_expectation(MonotonicTime now, const PathExpectation& expectation);
  void keep_open_until(MonotonicTime time) { needed_until_ = std::max(needed_until_, time); }
  void set_permanent() { is_permanent_ = true; }  // Keeps it open, but lets it become dormant.
  // While it is muted, it takes no bundles and discards its feedback.
  void set_muted(bool is_muted) { is_muted_ = is_muted; }
  void set_send_window(std::uint64_t size_bytes) { path_.send_window_bytes = size_bytes; }
  void set_receive_window(std::uint64_t size_bytes) { path_.receive_window_bytes = size_bytes; }
  void set_share(MonotonicTime now, std::optional<BitRate> share);
  void restore_expected_rate(MonotonicTime now) { rate_controller_.restore_expected_rate(now); }
  const std::optional<PathSample>& get_latest_sample() const { return latest_sample_; }
  void request_measurement(MonotonicTime now) { schedule_.schedule_measurement(now); }
  void add_control_message(ByteView message, MonotonicTime deadline);
  // Returns whether send_packets() must be called before the time that it returned.
  bool notify_bundle_ready();
  BundleTracker& get_bundle_tracker() { return bundles_; }

  // Sends everything that is due, and returns when to call it again.
  MonotonicTime send_packets(MonotonicTime now);
  // False if only data has arrived since send_packets(). Data can advance get_frames_time(), and nothing
  // else.
  bool needs_poll() const { return needs_poll_; }
  MonotonicTime get_frames_time() const;
  void record_sent_datagram(MonotonicTime now, std::size_t datagram_bytes);  // Call it for each beacon.
  // Sends at once, because the source of `datagram` has paced it. Flush the batch afterwards.
  void send_relayed_segment(MonotonicTime now, ByteView header, ByteView datagram);
  void send_close_frame(MonotonicTime now);
  void finish_bundles();  // Delivers the incomplete bundles, and gives each outstanding one its outcome.

  bool is_peer_overdue() const { return schedule_.get_unanswered_request_count() > kOverdueRequestCount; }
  bool has_ended(MonotonicTime now) const;  // The peer closed it, or neither end needs it.
  bool has_peer_timed_out(SilenceTolerance tolerance) const {
    return schedule_.has_peer_timed_out(tolerance);
  }
  Duration get_report_interval() const { return path_.report_interval; }
  Duration get_minimum_round_trip_time() const { return path_.minimum_round_trip_time; }
  std::uint64_t get_data_packet_bytes() const { return data_packet_bytes_; }  // Sent for bundles.
  std::size_t get_mtu() const { return mtu_.get_datagram_bytes() + options_.header_bytes; }

 private:
  static constexpr int kOverdueRequestCount = 4;

  std::size_t get_segment_prefix_bytes() const { return options_.handle_relayed_segment ? 1 : 0; }
  MutableByteView prepare_segment_buffer(std::size_t capacity);
  void handle_frames(MonotonicTime now, const LinkFrames& frames);
  void handle_report(MonotonicTime now, const PathReport& report);
  void update_path_estimate();
  void update_segment_sizes(MonotonicTime now);
  MonotonicTime get_feedback_credit_time() const;
  void update_receive_rate(MonotonicTime now);

  void schedule_measurements(MonotonicTime now);
  bool repeats_control_messages() const;
  void send_frames(MonotonicTime now);
  std::size_t write_frames(const LinkFrames& frames);
  void write_padding(std::size_t content_size);
  bool send_capacity_probe(MonotonicTime now);  // Returns whether one was due.
  void add_report(MonotonicTime now, LinkFrames& frames);
  void send_mtu_probes(MonotonicTime now);
  void send_feedback_segments(MonotonicTime now);
  void send_data_segments(MonotonicTime now);
  PacketKind get_segment_kind() const;
  void send_feedback_packet(MonotonicTime now, PacketKind kind, std::size_t content_size);
  void send_packet(MonotonicTime now, PacketKind kind, std::size_t content_size);

  const EventLoop& loop_;
  const DatagramSocket& socket_;
  LinkClient& client_;
  ConnectionOptions options_;
  PathExpectation expectation_;
  OutboundSession& session_;
  LinkStatus& status_;

  ReplayWindow received_packets_;
  std::optional<PathSample> latest_sample_;
  MonotonicTime highest_arrival_time_;  // Both are of the packet with the highest number.
  MonotonicTime highest_read_time_;
  LargestDatagramFilter largest_datagram_;
  MonotonicTime receive_period_start_;
  std::uint64_t receive_period_bytes_ = 0;
  std::uint64_t data_packet_bytes_ = 0;

  PathEstimate path_;
  PathMonitor monitor_;
  RateController rate_controller_;
  Pacer pacer_;
  MtuDiscovery mtu_;
  PacketSizeSelector packet_size_;
  ReportSchedule schedule_;
  ControlSender control_sender_;
  ControlReceiver control_receiver_;
  BundleTracker bundles_;
  std::unique_ptr<ConvergenceLayer> layer_;

  std::optional<MonotonicTime> next_batch_time_;  // Set while data waits for the pacer.
  MonotonicTime startup_end_time_;
  MonotonicTime measured_step_time_;
  MonotonicTime needed_until_;
  MonotonicTime peer_needed_until_;
  std::optional<BitRate> announced_peer_rate_;
  bool needs_poll_ = true;
  bool is_muted_ = false;
  bool is_permanent_ = false;
  bool has_peer_closed_ = false;
};

}  // namespace obt
