#include "transport/link/relay/uplink_tunnel.h"

namespace obt {

void UplinkTunnel::send_datagrams(NodeId peer, ByteView batch, std::size_t datagram_size) {
  const auto entry = get_pass_holders_().find(peer);
  if (entry == get_pass_holders_().end()) return get_socket().send_datagrams(peer, batch, datagram_size);
  const NodeId pass_holder = entry->second;
  if (!batch_) batch_.emplace(get_socket());
  Bytes header = encode_value(CircuitId{peer, self_});
  header.insert(header.begin(), kRelayedUplinkFirstByte);
  visit_datagrams(batch, datagram_size, [&](ByteView datagram) {
    const MutableByteView buffer = batch_->get_next_datagram();
    const std::size_t tag_offset = header.size() + datagram.size();
    if (tag_offset + sizeof(MessageTag) > buffer.size()) return;
    const auto end = std::ranges::copy(datagram, std::ranges::copy(header, buffer.begin()).out).out;
    std::ranges::copy(compute_message_tag(keys_, pass_holder, buffer.first(tag_offset)), end);
    batch_->commit_datagram(pass_holder, tag_offset + sizeof(MessageTag));
  });
  batch_->flush_datagrams();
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
