// The contact state of one peer: beacons, and the pairing of this node's session with the peer's.
//
// A session pairs with at most one session of the peer, and closing a contact replaces it. A beacon opens a
// contact only if it is fresh: it echoes the current session, or its time is recent and was never accepted.
#pragma once

#include "transport/link/session/connection.h"
#include "transport/link/session/mismatch_monitor.h"
#include "transport/link/session/session_history.h"
#include "transport/link/session/station_clock.h"

namespace obt {

// Beacons start this long before a window, and end as long after.
inline constexpr Duration kBeaconMargin = 1s;

class PeerLink;

// A link that may be able to decrypt a packet.
struct LinkCandidate {
  PeerLink* link = nullptr;
  SourceAddress source = 0;  // Of its last authenticated packet.
};

// Where the datagrams of a relayed contact go first.
struct RelayHop {
  NodeId next_hop = kNoNode;
  CircuitId circuit;
};

// What the peer links of one link thread share.
struct LinkContext {
  LinkSetEnvironment environment;
  LinkSetClient& client;
  WallTime boot_time;
  DatagramBatch batch;
  Bytes plaintext_buffer = Bytes(kMaximumDatagramBytes);
  SharedWindows windows = std::make_shared<PlannedWindows>();
  // It never shrinks, because peers keep the value that a beacon has announced.
  std::uint64_t receive_window_bytes = kDefaultWindowBytes;
  RejectedPacketCounts rejected_packets;
  int contact_count = 0;  // Of links that are blind or open.

  // The links that accept a session with each hint.
  std::array<std::vector<LinkCandidate>, kSenderHintCount> links_by_hint;
  // Measured in the last space contact. A blind contact cannot measure them.
  std::size_t space_mtu = kStandardMtu;
  double space_loss_fraction = 0.05;
  StationClock station_clock;
  std::size_t subflow_index = 0;
  std::map<NodeId, RelayHop> relay_hops;  // By the peer of each relayed contact.
  // These are set in a fleet with crosslinks. The first follows a change of state or of is_heard().
  std::function<void()> handle_link_change;
  std::function<void(NodeId peer)> handle_capacity_change;
  std::function<void(NodeId neighbor, ByteView segment)> handle_relayed_segment;
};

class PeerLink {
 public:
  PeerLink(LinkContext& context, NodeId peer, LinkKind kind);

  void handle_beacon(const BeaconHeader& header, const SessionCipher& cipher, const Beacon& beacon,
                     std::size_t datagram_bytes);
  // Returns false if the packet does not authenticate as this peer's.
  bool handle_packet(MonotonicTime now, const ShortHeader& header, ByteView datagram);
  void handle_batch_end();  // Call it after consecutive calls of the two methods above.
  void handle_key_change();
  void handle_mismatch(const PeerMismatch& mismatch);
  // Updates the contact state and sends what is due. Invokes the client's callbacks.
  void poll_link();

  void schedule_poll() { timer_.arm_after(0s); }
  void send_search_beacon();
  void request_contact(MonotonicTime end_time);
  void maintain_contact();
  void notify_bundle_ready();
  void send_control_message(ByteView message, Duration maximum_delay);
  void set_beacon_payload(Bytes payload) { beacon_payload_ = std::move(payload); }
  const LinkStatus& get_status() const { return status_; }
  bool is_heard() const { return is_open() && inbound_->is_bound; }  // By the peer.
  PathExpectation build_expectation() const;

  // For the link of a source to a station. A change of the circuit closes the contact.
  void set_relay_path(NodeId next_hop, const RelayPath& path);
  void disconnect();  // Closes the contact, and clears its relay path.
  // The rates that other contacts leave to this one; nullopt is no limit. The station learns the second.
  void set_shares(std::optional<BitRate> downlink, std::optional<BitRate> uplink);
  bool has_send_share() const { return send_share_ != BitRate{}; }
  const PathSample* find_latest_sample() const;
  Duration get_minimum_round_trip_time() const {
    return connection_ ? connection_->get_minimum_round_trip_time() : 0s;
  }
  std::uint64_t get_data_packet_bytes() const {
    return connection_ ? connection_->get_data_packet_bytes() : 0;
  }
  void request_measurement();  // Makes the peer report at once.
  bool can_carry_relayed_contacts() const { return is_heard() && !relay_path_ && accepts_relayed_contacts_; }
  bool has_outstanding_bundles() const {
    return connection_ && connection_->get_bundle_tracker().has_outstanding_bundles();
  }
  void send_relayed_segment(ByteView header, ByteView datagram);  // For a crosslink.

 private:
  struct InboundSession {
    SessionId id;
    SessionCipher cipher;
    MonotonicTime start_time;
    bool is_bound = false;              // The peer has paired it with the current outbound session.
    Bytes beacon_payload;               // The last one delivered.
    std::uint64_t decrypted_count = 0;  // Of data packets, on the link thread.
    // Expires with the session, whose packets the receive threads may still be decrypting.
    std::shared_ptr<bool> lifetime = std::make_shared<bool>();
  };

  bool is_open() const { return status_.state == ContactState::kOpen; }
  NodeId get_next_hop() const {
    return relay_path_ ? context_.relay_hops.at(status_.peer).next_hop : status_.peer;
  }
  bool may_transmit() const { return context_.client.may_transmit(get_next_hop()); }
  std::size_t get_header_bytes() const;
  void store_relay_path(NodeId next_hop, const std::optional<RelayPath>& path);
  void adopt_relay_path(const Beacon& beacon);
  void set_send_share(std::optional<BitRate> share);
  void report_lost_bundles();
  LinkProtocol get_protocol() const;
  bool create_outbound_session();  // False if the key ring has no key for the peer.
  bool is_echo_current(const Beacon& beacon) const;
  bool is_beacon_fresh(const Beacon& beacon) const;
  bool is_session_obsolete(const BeaconHeader& header) const;
  bool accept_session(const BeaconHeader& header, const SessionCipher& cipher, const Beacon& beacon);
  void retire_inbound_session();
  void handle_content(MonotonicTime now, std::uint64_t packet_number, PacketKind kind, ByteView content);
  void offer_decryptor(std::uint64_t packet_number);
  void handle_plaintext(const BatchCipher& cipher, ByteView batch, std::size_t datagram_size);

  BitRate get_send_rate() const { return connection_ ? status_.send_rate : build_expectation().send_rate; }
  void create_connection();
  void open_contact(MonotonicTime now, Duration peer_receiving_duration);
  void close_contact(MonotonicTime now);
  SilenceTolerance get_silence_tolerance(MonotonicTime now, const std::optional<PlannedWindow>& window) const;
  void update_contact_state(MonotonicTime now, const std::optional<PlannedWindow>& window);
  void set_state(ContactState state);

  bool should_mute(MonotonicTime now, const std::optional<PlannedWindow>& window) const;
  Duration compute_beacon_interval(BitRate rate,
                                   int percent) const;  // At which they take that much of the rate.
  std::optional<Duration> get_preferred_beacon_interval(MonotonicTime now,
                                                        const std::optional<PlannedWindow>& window) const;
  std::optional<Duration> get_beacon_interval(MonotonicTime now,
                                              const std::optional<PlannedWindow>& window) const;
  MonotonicTime send_due_beacon(MonotonicTime now, const std::optional<PlannedWindow>& window);
  void send_beacon(MonotonicTime now);

  LinkContext& context_;
  EventLoop& loop_;
  LinkKind kind_;
  bool is_orbital_;  // This node.
  bool is_crosslink_;
  bool may_send_blind_ = is_orbital_ && !is_crosslink_ && context_.subflow_index == 0;
  std::optional<RelayPath> relay_path_;
  std::optional<BitRate> send_share_;
  std::optional<BitRate> nonzero_send_share_;       // The latest.
  std::optional<BitRate> uplink_share_;             // Of an orbital node, as is the next.
  std::optional<MonotonicTime> uplink_share_time_;  // When it last changed in this contact.
  bool accepts_relayed_contacts_ = false;           // The peer does.
  bool was_heard_ = false;                          // At the last poll.
  LinkStatus status_;
  MismatchMonitor mismatch_monitor_{context_.environment, status_};
  Timer timer_;

  std::uint64_t session_count_ = std::uint64_t{context_.subflow_index} << kSubflowIndexShift;
  std::optional<OutboundSession> outbound_;
  std::optional<InboundSession> inbound_;   // In kClosed, a blind session that is not known to be fresh.
  std::unique_ptr<Connection> connection_;  // Exists unless the state is kClosed and inbound_ is empty.
  bool is_window_shifted_ = false;          // In kBlind: PlannedWindow::is_shifted of its window.
  SessionHistory history_;
  std::optional<SessionToken> heard_token_;
  MonotonicTime echo_required_until_ = MonotonicTime::min();

  Bytes beacon_payload_;
  bool is_beacon_requested_ = false;
  std::optional<MonotonicTime> last_beacon_time_;
  MonotonicTime next_search_time_ = MonotonicTime::min();
  bool is_permanent_ = false;
  MonotonicTime requested_until_ = MonotonicTime::min();
  // When a contact ended, or a ground contact was requested.
  std::optional<MonotonicTime> search_start_time_;
};

}  // namespace obt
