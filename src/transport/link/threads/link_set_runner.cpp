#include "transport/link/threads/link_set_runner.h"

#include "transport/link/relay_report.h"
#include "transport/link/session/datagram_batch.h"
#include "transport/link/session/packet_format.h"

namespace obt {
namespace {

constexpr std::uint64_t kMaximumUndeliveredBytes = 256 * kMebibyte;  // 1.8 s at 1.2 Gbit/s.
constexpr Duration kDeliveredOutcomeDelay = 20ms;  // Nothing waits for it, so it shares a wake-up.
// Anyone can send an introduction, and each costs the engine a signature check.
constexpr Duration kIntroductionInterval = 1ms;
constexpr Duration kIntroductionBurstDuration = 100ms;

}  // namespace

LinkSetRunner::LinkSetRunner(const LinkEnvironment& environment, std::size_t thread_index,
                             EngineHandle& engine)
    : engine_(engine),
      cluster_(environment.link_threads.get_devices(thread_index).cluster),
      self_(environment.self),
      gate_(environment.link_threads.get_devices(thread_index), environment.self, engine.is_inhibited),
      loop_(environment.link_threads.get_devices(thread_index).loop),
      events_(loop_, std::bind_front(&LinkThreads::post_to_engine, &environment.link_threads)),
      link_set_(create_link_set({{environment.link_threads.get_devices(thread_index).cluster, loop_, gate_,
                                  environment.link_threads.get_devices(thread_index).streams},
                                 environment.self,
                                 environment.boot_id,
                                 environment.keys,
                                 environment.random,
                                 environment.problems,
                                 thread_index,
                                 environment.link_threads.get_thread_count()},
                                *this)) {}

void LinkSetRunner::handle_datagrams(SourceAddress source, ByteView batch, std::size_t datagram_size) {
  if (is_engine_overloaded(batch)) return;
  if (datagram_size == 0 || !is_introduction(batch)) {
    link_set_->handle_datagrams(source, batch, datagram_size);
  } else {
    visit_datagrams(batch, datagram_size, [&](ByteView datagram) {
      is_introduction(datagram) ? handle_introduction(datagram)
                                : link_set_->handle_datagrams(source, datagram, datagram.size());
    });
  }
  const std::lock_guard lock(status_mutex_);
  rejected_packets_ = link_set_->get_rejected_packet_counts();
}

// An LTP relay takes only segments.
void LinkSetRunner::send_introduction(NodeId peer, ByteView datagram) {
  const LinkConfig* link = cluster_.find_link(self_, peer);
  if (link == nullptr || !link->relay_engine_id) gate_.send_datagrams(peer, datagram, datagram.size());
}

void LinkSetRunner::handle_introduction(ByteView datagram) {
  if (!is_introduction(datagram) || introduction_time_ > loop_.get_time() + kIntroductionBurstDuration)
    return;
  introduction_time_ = std::max(introduction_time_, loop_.get_time()) + kIntroductionInterval;
  deliver_data(datagram.size(),
               [this, copy = Bytes(datagram.begin() + kIntroductionPrefix.size(), datagram.end())] {
                 engine_.client.handle_introduction(copy);
               });
}

// The peer repeats a packet that is dropped here. Reports get a further allowance, which keeps contacts open.
bool LinkSetRunner::is_engine_overloaded(ByteView datagram) const {
  const std::uint64_t undelivered_bytes = engine_.undelivered_bytes;
  if (undelivered_bytes < kMaximumUndeliveredBytes) return false;
  const std::optional<ShortHeader> header = parse_short_header(datagram);
  return (header && header->kind != PacketKind::kFrames) || undelivered_bytes >= 2 * kMaximumUndeliveredBytes;
}

bool LinkSetRunner::is_overloaded() const { return engine_.undelivered_bytes >= kMaximumUndeliveredBytes; }

void LinkSetRunner::set_windows(const SharedWindows& windows) {
  gate_.set_windows(windows);
  link_set_->set_windows(windows);
}

void LinkSetRunner::set_crosslink_windows(const SharedWindows& windows) {
  gate_.set_crosslink_windows(windows);
  if (relay_link_set_ != nullptr) relay_link_set_->set_crosslink_windows(windows);
}

void LinkSetRunner::set_pass_demand(const PassDemand& demand) {
  if (relay_link_set_ != nullptr) relay_link_set_->set_pass_demand(demand);
}

void LinkSetRunner::queue_bundle(NodeId peer, std::uint64_t contact_number, QueuedBundle bundle) {
  if (link_set_->get_status(peer).contact_number != contact_number) return;
  queues_.at(peer).add_bundle(std::move(bundle));
  link_set_->notify_bundle_ready(peer);
}

void LinkSetRunner::send_control_message(NodeId peer, std::uint64_t contact_number, Bytes message,
                                         Duration maximum_delay) {
  if (link_set_->get_status(peer).contact_number == contact_number)
    link_set_->send_control_message(peer, std::move(message), maximum_delay);
}

LinkStatus LinkSetRunner::get_status(NodeId peer) const {
  const std::lock_guard lock(status_mutex_);
  const auto status = statuses_.find(peer);
  return status == statuses_.end() ? LinkStatus{.peer = peer} : status->second;
}

std::vector<LinkStatus> LinkSetRunner::list_statuses() const {
  const std::lock_guard lock(status_mutex_);
  std::vector<LinkStatus> statuses;
  statuses.reserve(statuses_.size());
  for (const auto& [peer, status] : statuses_) statuses.push_back(status);
  return statuses;
}

RejectedPacketCounts LinkSetRunner::get_rejected_packet_counts() const {
  const std::lock_guard lock(status_mutex_);
  return rejected_packets_;
}

void LinkSetRunner::handle_status_change(NodeId peer) {
  const LinkStatus status = link_set_->get_status(peer);
  const std::lock_guard lock(status_mutex_);
  const LinkStatus previous = std::exchange(statuses_[peer], status);
  if (previous.unknown_key_count != status.unknown_key_count)
    events_.add_callback([this, peer] { engine_.client.handle_unknown_key(peer); });
  if (previous.mismatch == status.mismatch) return;
  events_.add_callback(
      [this, peer, mismatch = status.mismatch] { engine_.client.handle_mismatch(peer, mismatch); });
}

void LinkSetRunner::handle_contact_state(NodeId peer, ContactState state) {
  if (state == ContactState::kClosed) {
    queues_.erase(peer);
  } else {
    queues_.try_emplace(peer, loop_, [this, peer](SupplyLimit limit) {
      events_.add_callback([=, this] { engine_.supplier.handle_supply_limit(peer, limit); });
    });
  }
  events_.add_callback(
      [this, status = link_set_->get_status(peer)] { engine_.supplier.handle_contact_state(status); });
}

std::optional<OutboundBundle> LinkSetRunner::take_bundle(NodeId peer) {
  return queues_.at(peer).take_bundle(link_set_->get_status(peer).send_rate);
}

void LinkSetRunner::handle_bundle_outcome(NodeId peer, std::uint64_t token, BundleOutcome outcome) {
  events_.add_callback([=, this] { engine_.supplier.handle_bundle_outcome(peer, token, outcome); },
                       outcome == BundleOutcome::kDelivered ? kDeliveredOutcomeDelay : 0s);
}

void LinkSetRunner::handle_partial_delivery(NodeId peer, std::uint64_t token, const IntervalSet& ranges) {
  events_.add_callback([=, this] { engine_.client.handle_partial_delivery(peer, token, ranges); });
}

void LinkSetRunner::handle_blind_loss(NodeId peer, std::uint64_t end_token) {
  events_.add_callback([=, this] { engine_.client.handle_blind_loss(peer, end_token); });
}

template <typename Callback>
void LinkSetRunner::deliver_data(std::size_t size_bytes, Callback callback) {
  engine_.undelivered_bytes += size_bytes;
  events_.add_callback([this, size_bytes, callback = std::move(callback)] {
    callback();
    engine_.undelivered_bytes -= size_bytes;
  });
}

void LinkSetRunner::handle_bundle(NodeId peer, const Buffer& bundle) {
  deliver_data(bundle.size(), [=, this] { engine_.client.handle_bundle(peer, bundle); });
}

void LinkSetRunner::handle_partial_bundle(NodeId peer, const PartialBundle& bundle) {
  deliver_data(bundle.bytes.size(), [=, this] { engine_.client.handle_partial_bundle(peer, bundle); });
}

void LinkSetRunner::handle_control_message(NodeId peer, ByteView message) {
  deliver_data(message.size(), [this, peer, copy = Bytes(message.begin(), message.end())] {
    engine_.client.handle_control_message(peer, copy);
  });
}

void LinkSetRunner::handle_beacon_payload(NodeId peer, ByteView payload) {
  deliver_data(payload.size(), [this, peer, copy = Bytes(payload.begin(), payload.end())] {
    engine_.client.handle_beacon_payload(peer, copy);
  });
}

void LinkSetRunner::handle_pass_grants(const PassGrants& grants) {
  events_.add_callback([this, grants] { engine_.client.handle_pass_grants(grants); });
}

void LinkSetRunner::handle_relay_report(const RelayReport& report) {
  events_.add_callback([this, report] { engine_.client.handle_relay_report(report); });
}

void LinkSetRunner::handle_neighbor(const Neighbor& neighbor) {
  deliver_data(neighbor.announcement.size(), [this, neighbor] {
    if (NeighborClient* client = engine_.client.get_neighbor_client()) client->handle_neighbor(neighbor);
  });
}

void LinkSetRunner::handle_neighbor_message(const std::vector<NodeId>& return_hops, const Buffer& message) {
  deliver_data(message.size(), [=, this] {
    if (NeighborClient* client = engine_.client.get_neighbor_client())
      client->handle_neighbor_message(return_hops, message);
  });
}

// Returns the answer to the previous call.
bool LinkSetRunner::has_transfers() const {
  events_.add_callback([this] { engine_.has_transfers = engine_.client.has_transfers(); });
  return engine_.has_transfers;
}

}  // namespace obt
