#include "transport/link/relay/multipath_link_set.h"

#include "transport/link/relay/socket_decorator.h"

namespace obt {
namespace {

constexpr Duration kStationReportInterval = 250ms;

}  // namespace

// The links of one subflow index to all peers. It is their socket and their client.
class MultipathLinkSet::Subflow final : SocketDecorator, LinkSetClient {
 public:
  Subflow(MultipathLinkSet& owner, EncryptedLinkSetOptions options)
      : SocketDecorator(owner.environment_.socket),
        owner_(owner),
        client_(owner.client_),
        index_(options.subflow_index),
        links(replace_socket(owner.environment_), *this, std::move(options)) {}

 private:
  LinkSetEnvironment replace_socket(const LinkSetEnvironment& environment) {
    return {{environment.cluster, environment.loop, *this},
            environment.self,
            environment.boot_id,
            environment.keys,
            environment.random,
            environment.problems,
            environment.thread_index,
            environment.thread_count};
  }

  void send_datagrams(NodeId peer, ByteView batch, std::size_t datagram_size) override {
    const std::map<NodeId, RelayHop>& hops = links.get_context().relay_hops;
    const auto hop = hops.find(peer);
    if (hop == hops.end()) return get_socket().send_datagrams(peer, batch, datagram_size);
    owner_.send_relayed_(hop->second, batch, datagram_size);
  }

  bool has_send_threads() const override { return get_socket().has_send_threads(); }

  void send_plaintext(NodeId peer, const Buffer& batch, std::size_t datagram_size,
                      const SharedEncryptor& encryptor) override {
    if (links.get_context().relay_hops.contains(peer))
      return SocketDecorator::send_plaintext(peer, batch, datagram_size, encryptor);
    get_socket().send_plaintext(peer, batch, datagram_size, encryptor);
  }

  void handle_contact_state(NodeId peer, ContactState state) override {
    if (index_ != kPrimarySubflow) return;
    if (state == ContactState::kClosed) owner_.close_secondary_subflows(peer);
    client_.handle_contact_state(peer, state);
  }

  std::optional<OutboundBundle> take_bundle(NodeId peer) override {
    if (!owner_.may_take_bundle(peer, index_)) return std::nullopt;
    std::optional<OutboundBundle> outbound = client_.take_bundle(peer);
    if (outbound) record_bundle(peer, outbound->bundle.size(), /*is_sent=*/true);
    return outbound;
  }

  void handle_bundle(NodeId peer, const Buffer& bundle) override {
    record_bundle(peer, bundle.size(), /*is_sent=*/false);
    client_.handle_bundle(peer, bundle);
  }

  void record_bundle(NodeId peer, std::size_t size_bytes, bool is_sent) {
    if (links.get_context().relay_hops.contains(peer))
      owner_.record_relayed_bundle(links.find_link(peer)->get_status(), size_bytes, is_sent);
  }

  void handle_bundle_outcome(NodeId peer, std::uint64_t token, BundleOutcome outcome) override {
    client_.handle_bundle_outcome(peer, token, outcome);
  }
  void handle_partial_delivery(NodeId peer, std::uint64_t token, const IntervalSet& ranges) override {
    client_.handle_partial_delivery(peer, token, ranges);
  }
  void handle_blind_loss(NodeId peer, std::uint64_t end_token) override {
    client_.handle_blind_loss(peer, end_token);
  }
  void handle_partial_bundle(NodeId peer, const PartialBundle& bundle) override {
    client_.handle_partial_bundle(peer, bundle);
  }
  void handle_control_message(NodeId peer, ByteView message) override {
    if (index_ == kPrimarySubflow) client_.handle_control_message(peer, message);
  }
  void handle_beacon_payload(NodeId peer, ByteView payload) override {
    if (index_ == kPrimarySubflow) client_.handle_beacon_payload(peer, payload);
  }
  void handle_status_change(NodeId peer) override { client_.handle_status_change(peer); }
  bool has_transfers() const override { return client_.has_transfers(); }
  bool is_overloaded() const override { return client_.is_overloaded(); }

  // Only the probe may follow the primary subflow onto a source's own pass.
  bool may_transmit(NodeId next_hop) const override {
    const bool is_direct = index_ != kPrimarySubflow && !owner_.is_station_ &&
                           owner_.environment_.cluster.get_node(next_hop).role != Role::kOrbital;
    if (is_direct && (index_ != kProbeSubflow ||
                      !owner_.get_subflow(kPrimarySubflow).get_context().relay_hops.contains(next_hop)))
      return false;
    return client_.may_transmit(next_hop);
  }

  MultipathLinkSet& owner_;
  LinkSetClient& client_;
  const std::size_t index_;

 public:
  EncryptedLinkSet links;
};

MultipathLinkSet::MultipathLinkSet(const LinkSetEnvironment& environment, LinkSetClient& client,
                                   RelaySender send_relayed, const std::function<void()>& handle_link_change)
    : environment_(environment), client_(client), send_relayed_(std::move(send_relayed)) {
  for (std::size_t index = 0; index <= kProbeSubflow; ++index) {
    EncryptedLinkSetOptions options{.subflow_index = index};
    if (index < kProbeSubflow) {
      options.handle_foreign_datagram = [this, index](SourceAddress source, ByteView datagram) {
        get_subflow(index + 1).handle_datagrams(source, datagram, datagram.size());
      };
    }
    subflows_.push_back(std::make_unique<Subflow>(*this, std::move(options)));
    LinkContext& context = get_subflow(index).get_context();
    context.handle_link_change = handle_link_change;
    context.handle_capacity_change = std::bind_front(&MultipathLinkSet::notify_bundle_ready, this);
  }
}

MultipathLinkSet::~MultipathLinkSet() = default;

EncryptedLinkSet& MultipathLinkSet::get_subflow(std::size_t index) const { return subflows_[index]->links; }

void MultipathLinkSet::handle_datagrams(SourceAddress source, ByteView batch, std::size_t datagram_size) {
  get_subflow(kPrimarySubflow).handle_datagrams(source, batch, datagram_size);
}

void MultipathLinkSet::set_windows(SharedWindows windows) {
  get_subflow(kPrimarySubflow).set_windows(std::move(windows));
}

void MultipathLinkSet::request_contact(NodeId peer, MonotonicTime end_time) {
  get_subflow(kPrimarySubflow).request_contact(peer, end_time);
}

void MultipathLinkSet::maintain_contact(NodeId peer) { get_subflow(kPrimarySubflow).maintain_contact(peer); }

void MultipathLinkSet::notify_bundle_ready(NodeId peer) {
  for (std::size_t index = 0; index < kDataSubflowCount; ++index)
    get_subflow(index).notify_bundle_ready(peer);
}

void MultipathLinkSet::send_control_message(NodeId peer, Bytes message, Duration maximum_delay) {
  get_subflow(kPrimarySubflow).send_control_message(peer, std::move(message), maximum_delay);
}

void MultipathLinkSet::set_beacon_payload(NodeId peer, Bytes payload) {
  get_subflow(kPrimarySubflow).set_beacon_payload(peer, std::move(payload));
}

LinkStatus MultipathLinkSet::get_status(NodeId peer) const {
  LinkStatus total = get_subflow(kPrimarySubflow).get_status(peer);
  const BitRate primary_rate = std::exchange(total.send_rate, {});
  for (std::size_t index = 0; index <= kProbeSubflow; ++index) {
    const PeerLink* link = get_subflow(index).find_link(peer);
    if (link == nullptr) continue;
    const LinkStatus& status = link->get_status();
    if (status.state != ContactState::kClosed && may_take_bundle(peer, index)) {
      // A bundle must not take long on the slowest subflow.
      total.preferred_fragment_bytes =
          total.send_rate == BitRate{}
              ? status.preferred_fragment_bytes
              : std::min(total.preferred_fragment_bytes, status.preferred_fragment_bytes);
      total.send_rate.bits_per_second += status.send_rate.bits_per_second;
    }
    if (index == kPrimarySubflow) continue;
    total.receive_rate.bits_per_second += status.receive_rate.bits_per_second;
    total.sent_bytes += status.sent_bytes;
    total.sent_feedback_bytes += status.sent_feedback_bytes;
    total.received_bytes += status.received_bytes;
  }
  if (total.send_rate == BitRate{}) total.send_rate = primary_rate;
  if (const auto relayed = relayed_totals_.find(peer); relayed != relayed_totals_.end()) {
    total.relayed_sent_bytes = is_station_ ? relayed->second.uplink : relayed->second.downlink;
    total.relayed_received_bytes = is_station_ ? relayed->second.downlink : relayed->second.uplink;
  }
  return total;
}

std::vector<LinkStatus> MultipathLinkSet::list_statuses() const {
  std::vector<LinkStatus> statuses = get_subflow(kPrimarySubflow).list_statuses();
  for (LinkStatus& status : statuses) status = get_status(status.peer);
  return statuses;
}

RejectedPacketCounts MultipathLinkSet::get_rejected_packet_counts() const {
  RejectedPacketCounts counts;
  for (const std::unique_ptr<Subflow>& subflow : subflows_)
    counts += subflow->links.get_rejected_packet_counts();
  return counts;
}

// Bundles go to the subflows that have a share. If none has, they are manifests or the end of a file.
bool MultipathLinkSet::may_take_bundle(NodeId peer, std::size_t index) const {
  const auto has_share = [&](std::size_t other_index) {
    const PeerLink* link = get_subflow(other_index).find_link(peer);
    return link != nullptr && link->has_send_share() && (other_index == kPrimarySubflow || link->is_heard());
  };
  if (index != kPrimarySubflow) {
    const PeerLink* primary = get_subflow(kPrimarySubflow).find_link(peer);
    return index < kDataSubflowCount && primary != nullptr && primary->is_heard() &&
           get_subflow(index).find_link(peer)->has_send_share() &&
           get_subflow(index).find_link(peer)->is_heard();
  }
  for (std::size_t other_index = 0; other_index < kDataSubflowCount; ++other_index) {
    if (has_share(other_index)) return other_index == kPrimarySubflow;
  }
  return true;
}

void MultipathLinkSet::close_secondary_subflows(NodeId peer) {
  for (std::size_t index = kPrimarySubflow + 1; index <= kProbeSubflow; ++index) {
    if (PeerLink* link = get_subflow(index).find_link(peer)) link->disconnect();
  }
}

void MultipathLinkSet::record_relayed_bundle(const LinkStatus& link, std::size_t size_bytes, bool is_sent) {
  const auto direction = is_sent == is_station_ ? &RelayedBytes::uplink : &RelayedBytes::downlink;
  relayed_totals_[link.peer].*direction += size_bytes;
  if (!is_station_) return;
  report_.traffic[link.pass_holder][link.peer].*direction += size_bytes;
  report_timer_.arm_after(kStationReportInterval);
}

}  // namespace obt
