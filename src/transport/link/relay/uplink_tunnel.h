// Carries a station's datagrams for a relayed source to the holder of the pass.
//
// The station's contact with the holder may belong to another link thread, so a tag under their pair key
// authenticates this hop instead of their session. The source rejects replays.
#pragma once

#include "transport/link/link_shard.h"
#include "transport/link/relay/socket_decorator.h"
#include "transport/link/session/datagram_batch.h"

namespace obt {

class UplinkTunnel final : public SocketDecorator {
 public:
  using HolderLookup =
      std::function<const std::map<NodeId, NodeId>&()>;  // Returns the pass holders by source.

  UplinkTunnel(const ShardEnvironment& environment, HolderLookup get_pass_holders)
      : SocketDecorator(environment.socket),
        self_(environment.self),
        keys_(environment.keys),
        get_pass_holders_(std::move(get_pass_holders)) {}

  void send_datagrams(NodeId peer, ByteView batch, std::size_t datagram_size) override;

 private:
  NodeId self_;
  const KeyRing& keys_;
  HolderLookup get_pass_holders_;
  std::optional<DatagramBatch> batch_;
};

struct RelayedDatagram {
  CircuitId circuit;
  ByteView bytes;
};

RelayedDatagram parse_relayed_segment(ByteView segment);  // Throws kMalformedData, as does the next.
// Returns nullopt if the tag is wrong. `datagram` starts with kRelayedUplinkFirstByte.
std::optional<RelayedDatagram> open_relayed_uplink(ByteView datagram, const KeyRing& keys);

}  // namespace obt
