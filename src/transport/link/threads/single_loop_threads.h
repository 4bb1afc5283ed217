// Runs all link threads of a node on one event loop, so that the simulator is deterministic.
#pragma once

#include "transport/link/link_threads.h"

namespace obt {

class SingleLoopThreads final : public LinkThreads {
 public:
  // engine_loop may be devices.loop. Otherwise both must run on the same system thread.
  SingleLoopThreads(const LinkDevices& devices, NodeId self, EventLoop& engine_loop)
      : devices_(devices),
        engine_loop_(engine_loop),
        handlers_(choose_link_thread_count(devices.cluster, self, kCoreCount)),
        streams_(handlers_.size(), ThreadStreams(devices.streams)) {
    if (devices.streams == nullptr) return;
    devices.streams->set_accept_handler([this](NodeId peer, std::unique_ptr<StreamSocket> socket) {
      streams_[select_link_thread(peer, streams_.size())].accept_handler(peer, std::move(socket));
    });
  }

  void handle_datagrams(SourceAddress source, ByteView batch, std::size_t datagram_size) {
    handlers_[select_link_thread(batch, handlers_.size())](source, batch, datagram_size);
  }

  std::size_t get_thread_count() const override { return handlers_.size(); }
  LinkDevices get_devices(std::size_t thread_index) override {
    return {devices_.cluster, devices_.loop, devices_.socket,
            devices_.streams != nullptr ? &streams_[thread_index] : nullptr};
  }
  void set_datagram_handler(std::size_t thread_index, DatagramHandler handler) override {
    handlers_[thread_index] = std::move(handler);
  }
  void post_from_engine(std::size_t, std::function<void()> callback) override {
    post_callback(devices_.loop, std::move(callback));
  }
  void post_between_threads(std::size_t, std::function<void()> callback) override {
    post_callback(devices_.loop, std::move(callback));
  }
  void post_to_engine(std::function<void()> callback) override {
    post_callback(engine_loop_, std::move(callback));
  }

 private:
  struct ThreadStreams final : StreamNetwork {
    explicit ThreadStreams(StreamNetwork* node_streams) : network(node_streams) {}
    std::unique_ptr<StreamSocket> connect_to_peer(NodeId peer) override {
      return network->connect_to_peer(peer);
    }
    void set_accept_handler(AcceptHandler handler) override { accept_handler = std::move(handler); }

    StreamNetwork* network;
    AcceptHandler accept_handler;
  };

  static constexpr std::size_t kCoreCount = 8;
  static constexpr Duration kWakeUpDelay = 50us;  // Callbacks in opposite directions can cross.

  static void post_callback(EventLoop& loop, std::function<void()> callback) {
    loop.schedule_callback(loop.get_time() + kWakeUpDelay, std::move(callback));
  }

  LinkDevices devices_;
  EventLoop& engine_loop_;
  std::vector<DatagramHandler> handlers_;
  std::vector<ThreadStreams> streams_;
};

}  // namespace obt
