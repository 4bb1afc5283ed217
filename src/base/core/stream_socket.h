// Reliable byte streams between ground nodes: TCP, or its model in virtual time.
#pragma once

#include "base/core/bytes.h"
#include "base/core/error.h"
#include "base/core/units.h"

namespace obt {

enum class CongestionControl { kHostDefault, kBbr };

// The kernel's view of a connection. Counts and buffer_limited_duration are totals.
struct TransportSample {
  Duration round_trip{};  // Smoothed.
  Duration round_trip_deviation{};
  Duration minimum_round_trip{};
  Duration silence_duration{};               // Since the last segment arrived.
  Duration buffer_limited_duration{};        // Waiting for the send buffer or for the peer's receive window.
  std::uint64_t received_segment_count = 0;  // With data, in any order.
  std::uint64_t retransmitted_segment_count = 0;
  std::uint64_t unacknowledged_bytes = 0;
  bool has_unsent_bytes = false;
};

// No method blocks. Destroying it closes the connection.
class StreamSocket {
 public:
  virtual ~StreamSocket() = default;
  // The handler runs when a short read or write is worth repeating. It must not destroy the socket.
  virtual void set_ready_handler(std::function<void()> handler) = 0;
  // Both return a count of bytes, and throw kUnavailable once the connection has failed or ended.
  virtual std::size_t read_bytes(MutableByteView bytes) = 0;
  virtual std::size_t write_bytes(ByteView bytes) = 0;
  // Writes are short while about this much waits to be sent. Bytes in flight do not count.
  virtual void set_unsent_limit(std::size_t size_bytes) = 0;
  virtual TransportSample sample_transport() const { return {}; }
  virtual bool set_congestion_control(CongestionControl) { return true; }  // False if the host refuses it.
};

class StreamNetwork {
 public:
  // `peer` is what the connecting end claims to be.
  using AcceptHandler = std::function<void(NodeId peer, std::unique_ptr<StreamSocket>)>;

  virtual ~StreamNetwork() = default;
  // Starts to connect. Throws if that fails at once.
  virtual std::unique_ptr<StreamSocket> connect_to_peer(NodeId peer) = 0;
  // The same, but the peer accepts it as a connection of kNoNode.
  virtual std::unique_ptr<StreamSocket> connect_anonymously(NodeId /*peer*/) {
    throw Error(ErrorCode::kUnavailable, "this network has no anonymous connections");
  }
  virtual void set_accept_handler(AcceptHandler handler) = 0;
  virtual bool is_listening() const { return true; }  // Whether peers can connect to this node.
};

}  // namespace obt
