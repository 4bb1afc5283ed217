// The contact state of one ground peer over TCP: connects, authenticates, and chooses among connections.
//
// Either end may connect. The end with the higher id confirms every connection; the other accepts one of
// them.
#pragma once

#include <list>

#include "transport/link/session/mismatch_monitor.h"
#include "transport/link/tcp/tcp_contact.h"

namespace obt {

class TcpLink {
 public:
  TcpLink(const LinkSetEnvironment& environment, LinkSetClient& client, NodeId peer,
          RejectedPacketCounts& rejected_records);

  void add_connection(std::unique_ptr<StreamSocket> socket);
  void request_contact(MonotonicTime end_time);
  void maintain_contact();
  void notify_bundle_ready();
  void send_control_message(ByteView message, Duration maximum_delay);
  const LinkStatus& get_status() const { return status_; }

 private:
  // The first record in each direction.
  struct Confirmation {
    BootId boot_id{};
    std::uint64_t contact_number = 0;
    bool is_rejection = false;

    OBT_FIELDS(boot_id, contact_number, is_rejection)
  };
  struct Handshake {
    std::unique_ptr<RecordStream> stream;
    MonotonicTime start_time;
    std::optional<Duration> hello_delay;
  };

  bool accepts_connections() const { return environment_.self < status_.peer; }
  // A node that cannot be reached keeps its contacts open, for the peers' sake.
  bool is_maintained() const { return is_permanent_ || !environment_.streams->is_listening(); }
  void poll_link();
  void poll_contact();
  void connect_if_due();
  void report_failure();
  void report_transport_limit(TransportLimit limit);
  void poll_handshakes();
  std::optional<Confirmation> advance_handshake(Handshake& handshake);
  void send_confirmation(RecordStream& stream, bool is_rejection);
  void handle_handshake_error(Handshake& handshake, const Error& error);
  void count_rejection(const Error& error);
  void open_contact(Handshake handshake, const Confirmation& confirmation);
  void close_contact();

  const LinkSetEnvironment& environment_;
  EventLoop& loop_;
  LinkSetClient& client_;
  RejectedPacketCounts& rejected_records_;
  LinkStatus status_;
  MismatchMonitor mismatch_monitor_{environment_, status_};
  Timer timer_{loop_, [this] { poll_link(); }};

  std::list<Handshake> handshakes_;  // Oldest first.
  TransportMonitor transport_;
  TransportLimit reported_limit_ = TransportLimit::kNone;
  std::optional<TcpContact> contact_;
  std::uint64_t peer_contact_number_ = 0;
  std::optional<std::uint64_t> checked_key_generation_;
  std::optional<BitRate> measured_rate_;  // In the last contact.

  bool is_permanent_ = false;
  MonotonicTime requested_until_ = MonotonicTime::min();
  MonotonicTime search_start_time_;  // When a contact ended or was requested.
  MonotonicTime connect_time_;
  std::string failure_cause_;
};

}  // namespace obt
