// A node's UDP socket, with segmentation offload in both directions.
//
// Further threads encrypt, decrypt and make the system calls of a direction that is too fast for the loop's
// thread.
#pragma once

#include "base/core/datagram_socket.h"
#include "base/platform/file_descriptor.h"
#include "base/platform/peer_resolver.h"
#include "base/platform/receive_threads.h"
#include "base/platform/send_threads.h"

namespace obt {

enum class PortUse { kExclusive, kShared };  // kShared joins a socket that has set SO_REUSEPORT.

class UdpSocket final : public DatagramSocket {
 public:
  using BatchHandler = std::function<void(SourceAddress source, ByteView batch, std::size_t datagram_size)>;

  UdpSocket(const SocketAddress& listen_address, const ClusterConfig& cluster, NodeId self, EventLoop& loop,
            PortUse port_use = PortUse::kExclusive);

  void send_datagrams(NodeId peer, ByteView batch, std::size_t datagram_size) override;
  bool has_send_threads() const override { return send_threads_.is_fast(); }
  void send_plaintext(NodeId peer, const Buffer& batch, std::size_t datagram_size,
                      const SharedEncryptor& encryptor) override;
  void set_decryptor(const SharedDecryptor& decryptor) override { receive_threads_.set_decryptor(decryptor); }
  // Returns once the socket is empty, or after about 1 ms so that the loop can run its timers.
  // The result is how long datagrams should then accumulate. Unless it is 0, call again after that time even
  // if the socket is not readable.
  Duration receive_datagrams(const BatchHandler& handler);
  void handle_cluster_change() { resolver_.expire_addresses(); }
  Duration get_receive_delay() const override { return receive_delay_; }
  std::size_t get_buffer_bytes() const override { return buffer_bytes_; }
  std::size_t get_header_bytes(NodeId peer) override;
  int get_descriptor() const { return socket_.get(); }

 private:
  bool receive_messages(const BatchHandler& handler);  // One system call. Returns whether more may be queued.
  Duration update_accumulation_time(MonotonicTime now, Duration interval, std::uint64_t received_bytes);
  void report_send_error(NodeId peer, std::size_t datagram_size, int error_number);

  EventLoop& loop_;
  FileDescriptor socket_;
  PeerResolver resolver_;
  std::unique_ptr<ReceivedMessages> messages_ = std::make_unique<ReceivedMessages>();
  ReceiveThreads receive_threads_{socket_.get()};
  FastLinkDetector receive_detector_;
  SendThreads send_threads_;
  Timer flush_timer_{loop_, [this] { send_threads_.flush_batches(); }};
  std::uint64_t received_bytes_ = 0;
  std::size_t buffer_bytes_ = 0;
  MonotonicTime last_receive_time_;
  std::uint64_t recent_sent_bytes_ = 0;  // Since last_receive_time_.
  MonotonicTime steady_until_;
  Duration receive_delay_{};
  MonotonicTime next_error_report_time_;
};

}  // namespace obt
