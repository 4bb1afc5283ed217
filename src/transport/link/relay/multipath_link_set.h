// The contacts between orbital nodes and stations in a fleet with crosslinks, each over several routes.
//
// Each route has a subflow: a session with its own rate control and repair. The client sees one contact,
// which is that of the primary subflow. The secondary subflows carry only bundles, and close before the
// primary one.
#pragma once

#include "transport/link/relay_report.h"
#include "transport/link/session/encrypted_link_set.h"

namespace obt {

inline constexpr std::size_t kPrimarySubflow = 0;
inline constexpr std::size_t kDataSubflowCount = 4;
// It is never relayed. A source looks for its own pass with it while the primary subflow is relayed.
inline constexpr std::size_t kProbeSubflow = kDataSubflowCount;

using RelaySender = std::function<void(const RelayHop& hop, ByteView batch, std::size_t datagram_size)>;

class MultipathLinkSet final : public LinkSet {
 public:
  MultipathLinkSet(const LinkSetEnvironment& environment, LinkSetClient& client, RelaySender send_relayed,
                   const std::function<void()>& handle_link_change = nullptr);
  ~MultipathLinkSet() override;

  void handle_datagrams(SourceAddress source, ByteView batch, std::size_t datagram_size) override;
  void set_windows(SharedWindows windows) override;
  void request_contact(NodeId peer, MonotonicTime end_time) override;
  void maintain_contact(NodeId peer) override;
  void notify_bundle_ready(NodeId peer) override;
  void send_control_message(NodeId peer, Bytes message, Duration maximum_delay) override;
  void set_beacon_payload(NodeId peer, Bytes payload) override;
  LinkStatus get_status(NodeId peer) const override;  // Its rates and byte totals include all subflows.
  std::vector<LinkStatus> list_statuses() const override;
  RejectedPacketCounts get_rejected_packet_counts() const override;

  EncryptedLinkSet& get_subflow(std::size_t index) const;

 private:
  class Subflow;

  bool may_take_bundle(NodeId peer, std::size_t index) const;
  void close_secondary_subflows(NodeId peer);
  void record_relayed_bundle(const LinkStatus& link, std::size_t size_bytes, bool is_sent);

  const LinkSetEnvironment environment_;
  LinkSetClient& client_;
  const RelaySender send_relayed_;
  const bool is_station_ = environment_.cluster.get_node(environment_.self).role == Role::kStation;
  std::vector<std::unique_ptr<Subflow>> subflows_;
  std::unordered_map<NodeId, RelayedBytes> relayed_totals_;  // By peer.
  RelayReport report_;                                       // Of a station, as is the next.
  Timer report_timer_{environment_.loop, [this] { client_.handle_relay_report(std::exchange(report_, {})); }};
};

}  // namespace obt
