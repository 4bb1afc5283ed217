#include "transport/link/tcp/tcp_link_set.h"

#include <unordered_map>

#include "transport/link/tcp/introduction_exchange.h"
#include "transport/link/tcp/tcp_link.h"

namespace obt {
namespace {

class TcpLinkSet final : public LinkSet {
 public:
  TcpLinkSet(const LinkSetEnvironment& environment, LinkSetClient& client,
             std::unique_ptr<LinkSet> datagram_link_set)
      : environment_(environment), client_(client), datagram_link_set_(std::move(datagram_link_set)) {
    environment_.streams->set_accept_handler([this](NodeId peer, std::unique_ptr<StreamSocket> socket) {
      if (peer == kNoNode) return introductions_.accept_connection(std::move(socket));
      if (TcpLink* link = find_or_create_link(peer)) return link->add_connection(std::move(socket));
      ++rejected_records_.unauthenticated;
    });
  }

  void handle_datagrams(SourceAddress source, ByteView batch, std::size_t datagram_size) override {
    datagram_link_set_->handle_datagrams(source, batch, datagram_size);
  }
  void set_windows(SharedWindows windows) override { datagram_link_set_->set_windows(std::move(windows)); }
  void set_beacon_payload(NodeId peer, Bytes payload) override {
    datagram_link_set_->set_beacon_payload(peer, std::move(payload));
  }

  void tunnel_introduction(NodeId peer, ByteView datagram) override {
    if (uses_tcp(peer)) return introductions_.send_introduction(peer, datagram);
    datagram_link_set_->tunnel_introduction(peer, datagram);
  }

  void request_contact(NodeId peer, MonotonicTime end_time) override {
    if (TcpLink* link = find_or_create_link(peer)) return link->request_contact(end_time);
    datagram_link_set_->request_contact(peer, end_time);
  }

  void maintain_contact(NodeId peer) override {
    if (TcpLink* link = find_or_create_link(peer)) return link->maintain_contact();
    datagram_link_set_->maintain_contact(peer);
  }

  void notify_bundle_ready(NodeId peer) override {
    if (TcpLink* link = find_link(peer)) return link->notify_bundle_ready();
    datagram_link_set_->notify_bundle_ready(peer);
  }

  void send_control_message(NodeId peer, Bytes message, Duration maximum_delay) override {
    if (TcpLink* link = find_link(peer)) return link->send_control_message(message, maximum_delay);
    datagram_link_set_->send_control_message(peer, std::move(message), maximum_delay);
  }

  LinkStatus get_status(NodeId peer) const override {
    const TcpLink* link = find_link(peer);
    return link != nullptr ? link->get_status() : datagram_link_set_->get_status(peer);
  }

  std::vector<LinkStatus> list_statuses() const override {
    std::vector<LinkStatus> statuses = datagram_link_set_->list_statuses();
    std::erase_if(statuses, [&](const LinkStatus& status) { return links_.contains(status.peer); });
    for (const auto& [peer, link] : links_) statuses.push_back(link->get_status());
    std::ranges::sort(statuses, {}, &LinkStatus::peer);
    return statuses;
  }

  RejectedPacketCounts get_rejected_packet_counts() const override {
    RejectedPacketCounts counts = datagram_link_set_->get_rejected_packet_counts();
    counts += rejected_records_;
    return counts;
  }

 private:
  TcpLink* find_link(NodeId peer) const {
    const auto link = links_.find(peer);
    return link == links_.end() ? nullptr : link->second.get();
  }

  bool uses_tcp(NodeId peer) const {
    const ClusterConfig& cluster = environment_.cluster;
    return peer != environment_.self && cluster.find_node(peer) != nullptr &&
           cluster.get_link_protocol(environment_.self, peer) == LinkProtocol::kTcp;
  }

  TcpLink* find_or_create_link(NodeId peer) {
    if (TcpLink* link = find_link(peer)) return link;
    if (!uses_tcp(peer)) return nullptr;
    return (links_[peer] = std::make_unique<TcpLink>(environment_, client_, peer, rejected_records_)).get();
  }

  const LinkSetEnvironment environment_;
  LinkSetClient& client_;
  const std::unique_ptr<LinkSet> datagram_link_set_;
  RejectedPacketCounts rejected_records_;
  IntroductionExchange introductions_{environment_, client_};
  std::unordered_map<NodeId, std::unique_ptr<TcpLink>> links_;
};

}  // namespace

std::unique_ptr<LinkSet> add_tcp_links(const LinkSetEnvironment& environment, LinkSetClient& client,
                                       std::unique_ptr<LinkSet> datagram_link_set) {
  return std::make_unique<TcpLinkSet>(environment, client, std::move(datagram_link_set));
}

}  // namespace obt
