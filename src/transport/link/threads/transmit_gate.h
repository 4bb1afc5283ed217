// Decides whether the node may transmit on a space link now, and discards every datagram while it may not.
#pragma once

#include <atomic>

#include "transport/link/link_threads.h"
#include "transport/link/rate/planned_windows.h"

namespace obt {

class TransmitGate final : public DatagramSocket {
 public:
  TransmitGate(const LinkDevices& devices, NodeId self, const std::atomic<bool>& is_inhibited)
      : devices_(devices), self_(self), is_inhibited_(is_inhibited) {}

  void set_windows(SharedWindows windows) { windows_ = std::move(windows); }
  void set_crosslink_windows(SharedWindows windows) { crosslink_windows_ = std::move(windows); }
  bool may_transmit(NodeId peer) const;

  void send_datagrams(NodeId peer, ByteView batch, std::size_t datagram_size) override {
    if (may_transmit(peer)) devices_.socket.send_datagrams(peer, batch, datagram_size);
  }
  bool has_send_threads() const override { return devices_.socket.has_send_threads(); }
  void send_plaintext(NodeId peer, const Buffer& batch, std::size_t datagram_size,
                      const SharedEncryptor& encryptor) override {
    if (may_transmit(peer)) devices_.socket.send_plaintext(peer, batch, datagram_size, encryptor);
  }
  void set_decryptor(const SharedDecryptor& decryptor) override { devices_.socket.set_decryptor(decryptor); }
  Duration get_receive_delay() const override { return devices_.socket.get_receive_delay(); }
  std::size_t get_buffer_bytes() const override { return devices_.socket.get_buffer_bytes(); }
  std::size_t get_header_bytes(NodeId peer) override { return devices_.socket.get_header_bytes(peer); }

 private:
  LinkDevices devices_;
  NodeId self_;
  const std::atomic<bool>& is_inhibited_;
  SharedWindows windows_ = std::make_shared<PlannedWindows>();
  SharedWindows crosslink_windows_ = windows_;
};

}  // namespace obt
