#include "transport/link/relay/uplink_tunnel.h"

namespace obt {

RelaySender create_uplink_tunnel(const LinkSetEnvironment& environment) {
  return [&keys = environment.keys, output = std::make_shared<DatagramBatch>(environment.socket)](
             const RelayHop& hop, ByteView batch, std::size_t datagram_size) {
    Bytes header = encode_value(hop.circuit);
    header.insert(header.begin(), kRelayedUplinkFirstByte);
    visit_datagrams(batch, datagram_size, [&](ByteView datagram) {
      const MutableByteView buffer = output->get_next_datagram();
      const std::size_t tag_offset = header.size() + datagram.size();
      if (tag_offset + sizeof(MessageTag) > buffer.size()) return;
      const auto end = std::ranges::copy(datagram, std::ranges::copy(header, buffer.begin()).out).out;
      std::ranges::copy(compute_message_tag(keys, hop.next_hop, buffer.first(tag_offset)), end);
      output->commit_datagram(hop.next_hop, tag_offset + sizeof(MessageTag));
    });
    output->flush_datagrams();
  };
}

RelayedDatagram parse_relayed_segment(ByteView segment) {
  Decoder decoder(segment);
  const auto circuit = decoder.read_value<CircuitId>();
  if (decoder.get_remaining().empty())
    throw Error(ErrorCode::kMalformedData, "the relayed datagram is empty");
  return {circuit, decoder.get_remaining()};
}

std::optional<RelayedDatagram> open_relayed_uplink(ByteView datagram, const KeyRing& keys) {
  MessageTag tag{};
  if (datagram.size() <= tag.size())
    throw Error(ErrorCode::kMalformedData, "datagram_size={} has no tag", datagram.size());
  std::ranges::copy(datagram.last(tag.size()), tag.begin());
  const ByteView message = datagram.first(datagram.size() - tag.size());
  const RelayedDatagram relayed = parse_relayed_segment(message.subspan(1));
  if (!verify_message_tag(keys, relayed.circuit.station, message, tag)) return std::nullopt;
  return relayed;
}

}  // namespace obt
