// Passes the engine's calls to the link thread of each peer.
#include "transport/link/link_layer.h"

#include "transport/link/receive_window.h"
#include "transport/link/session/aes_gcm.h"
#include "transport/link/session/datagram_batch.h"
#include "transport/link/threads/link_set_runner.h"

namespace obt {
namespace {

class ThreadedLinkLayer final : public LinkLayer {
 public:
  ThreadedLinkLayer(const LinkEnvironment& environment, LinkClient& client)
      : self_(environment.self),
        threads_(environment.link_threads),
        supplier_(environment.loop, client, std::bind_front(&ThreadedLinkLayer::queue_bundle, this)),
        engine_{client, supplier_} {
    for (std::size_t index = 0; index < threads_.get_thread_count(); ++index) {
      runners_.emplace_back(environment, index, engine_);
      calls_.emplace_back(environment.loop,
                          std::bind_front(&LinkThreads::post_from_engine, &threads_, index));
      threads_.set_datagram_handler(index, std::bind_front(&ThreadedLinkLayer::route_datagrams, this, index));
    }
  }

  void set_plan(SharedPlan plan) override {
    const SharedWindows windows = std::make_shared<PlannedWindows>(*plan, self_);
    receive_window_bytes_ = compute_receive_window_bytes(windows->get_peak_receive_rate());
    for (std::size_t index = 0; index < runners_.size(); ++index)
      calls_[index].add_callback([&runner = runners_[index], windows] { runner.set_windows(windows); });
  }

  void set_crosslink_plan(std::span<const Crosslink> crosslinks) override {
    const SharedWindows windows = std::make_shared<PlannedWindows>(crosslinks, self_);
    calls_.front().add_callback([this, windows] { runners_.front().set_crosslink_windows(windows); });
  }

  void set_pass_demand(const PassDemand& demand) override {
    calls_.front().add_callback([this, demand] { runners_.front().set_pass_demand(demand); });
  }

  void set_announcement(Bytes announcement) override {
    calls_.front().add_callback([this, announcement = std::move(announcement)] {
      if (RelayLinkSet* relay = runners_.front().find_relay_link_set()) relay->set_announcement(announcement);
    });
  }

  void send_neighbor_message(std::vector<NodeId> hops, Buffer message) override {
    calls_.front().add_callback([this, hops = std::move(hops), message = std::move(message)] {
      if (RelayLinkSet* relay = runners_.front().find_relay_link_set())
        relay->send_neighbor_message(hops, message);
    });
  }

  void send_introduction(NodeId peer, Bytes introduction) override {
    introduction.insert(introduction.begin(), kIntroductionPrefix.begin(), kIntroductionPrefix.end());
    post_call(peer, [=](LinkSetRunner& runner) { runner.send_introduction(peer, introduction); });
    calls_.front().add_callback(
        [=, this] { runners_.front().get_link_set().tunnel_introduction(peer, introduction); });
  }

  void set_inhibited(bool is_inhibited) override { engine_.is_inhibited = is_inhibited; }

  std::uint64_t get_receive_window_bytes() const override { return receive_window_bytes_; }

  void request_contact(NodeId peer, MonotonicTime end_time) override {
    post_call(peer, [=](LinkSetRunner& runner) { runner.get_link_set().request_contact(peer, end_time); });
  }

  void maintain_contact(NodeId peer) override {
    post_call(peer, [=](LinkSetRunner& runner) { runner.get_link_set().maintain_contact(peer); });
  }

  void notify_bundle_ready(NodeId peer) override { supplier_.notify_bundle_ready(peer); }

  void send_control_message(NodeId peer, Bytes message, Duration maximum_delay) override {
    const LinkStatus contact = supplier_.get_notified_status(peer);
    OBT_CHECK(contact.state == ContactState::kOpen);
    post_call(peer, [=, number = contact.contact_number,
                     message = std::move(message)](LinkSetRunner& runner) mutable {
      runner.send_control_message(peer, number, std::move(message), maximum_delay);
    });
  }

  void set_beacon_payload(NodeId peer, Bytes payload) override {
    post_call(peer, [peer, payload = std::move(payload)](LinkSetRunner& runner) mutable {
      runner.get_link_set().set_beacon_payload(peer, std::move(payload));
    });
  }

  LinkStatus get_status(NodeId peer) const override {
    return reconcile_status(runners_[select_link_thread(peer, runners_.size())].get_status(peer));
  }

  std::vector<LinkStatus> list_statuses() const override {
    std::vector<LinkStatus> statuses;
    for (const LinkSetRunner& runner : runners_) {
      for (const LinkStatus& status : runner.list_statuses()) statuses.push_back(reconcile_status(status));
    }
    std::ranges::sort(statuses, {}, &LinkStatus::peer);
    return statuses;
  }

  RejectedPacketCounts get_rejected_packet_counts() const override {
    RejectedPacketCounts counts;
    for (const LinkSetRunner& runner : runners_) counts += runner.get_rejected_packet_counts();
    return counts;
  }

 private:
  template <typename Call>
  void post_call(NodeId peer, Call call) {
    const std::size_t index = select_link_thread(peer, runners_.size());
    calls_[index].add_callback(
        [&runner = runners_[index], call = std::move(call)]() mutable { call(runner); });
  }

  void queue_bundle(const LinkStatus& contact, QueuedBundle bundle) {
    post_call(contact.peer,
              [peer = contact.peer, number = contact.contact_number, bundle = std::move(bundle)](
                  LinkSetRunner& runner) mutable { runner.queue_bundle(peer, number, std::move(bundle)); });
  }

  // The client sees no contact state before its handle_contact_state().
  LinkStatus reconcile_status(const LinkStatus& latest) const {
    LinkStatus notified = supplier_.get_notified_status(latest.peer);
    if (latest.contact_number == notified.contact_number && latest.state == notified.state) return latest;
    notified.sent_bytes = latest.sent_bytes;
    notified.sent_feedback_bytes = latest.sent_feedback_bytes;
    notified.received_bytes = latest.received_bytes;
    return notified;
  }

  // Runs on a link thread. If several peers share a source address, the kernel may coalesce their datagrams.
  void route_datagrams(std::size_t index, SourceAddress source, ByteView batch, std::size_t datagram_size) {
    bool is_mixed = false;
    if (datagram_size > 0) {
      visit_datagrams(batch, datagram_size, [&](ByteView datagram) {
        is_mixed |= select_link_thread(datagram, runners_.size()) != index;
      });
    }
    if (!is_mixed) return runners_[index].handle_datagrams(source, batch, datagram_size);
    std::map<std::size_t, Bytes> batches;
    visit_datagrams(batch, datagram_size, [&](ByteView datagram) {
      Bytes& part = batches[select_link_thread(datagram, runners_.size())];
      part.insert(part.end(), datagram.begin(), datagram.end());
    });
    for (auto& [owner_index, part] : batches) {
      auto handle_part = [&runner = runners_[owner_index], source, bytes = std::move(part), datagram_size] {
        runner.handle_datagrams(source, bytes, datagram_size);
      };
      if (owner_index == index) {
        handle_part();
      } else {
        threads_.post_between_threads(owner_index, std::move(handle_part));
      }
    }
  }

  NodeId self_;
  std::uint64_t receive_window_bytes_ = kDefaultWindowBytes;
  LinkThreads& threads_;
  BundleSupplier supplier_;
  EngineHandle engine_;
  std::deque<LinkSetRunner> runners_;  // By thread index, as is the next.
  std::deque<CallbackBatch> calls_;
};

}  // namespace

std::unique_ptr<LinkLayer> create_link_layer(const LinkEnvironment& environment, LinkClient& client) {
  Aes256Gcm::check_processor();
  return std::make_unique<ThreadedLinkLayer>(environment, client);
}

}  // namespace obt
