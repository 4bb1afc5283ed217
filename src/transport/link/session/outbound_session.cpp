#include "transport/link/session/outbound_session.h"

namespace obt {

MutableByteView OutboundSession::get_content_buffer() const {
  return batch_.get_next_datagram().subspan(kShortHeaderBytes, kMaximumDatagramBytes - kPacketOverheadBytes);
}

std::size_t OutboundSession::send_packet(PacketKind kind, std::size_t content_size) {
  const MutableByteView datagram = batch_.get_next_datagram().first(content_size + kPacketOverheadBytes);
  const ShortHeader header{kind, get_sender_hint(id_.sender),
                           static_cast<std::uint32_t>(next_packet_number_)};
  write_short_header(header, datagram);
  const std::uint64_t packet_number = next_packet_number_++;
  if (kind == PacketKind::kSegment && batch_.prefers_plaintext()) {
    const std::uint64_t epoch = packet_number / kPacketsPerKey;
    if (std::exchange(encryptor_epoch_, epoch) != epoch || !encryptor_)
      encryptor_ = std::make_shared<BatchCipher>(cipher_, packet_number, peer_token_);
    batch_.commit_datagram(peer_, datagram.size(), encryptor_);
  } else {
    cipher_.encrypt_in_place(packet_number, build_associated_data(header, peer_token_),
                             datagram.subspan(kShortHeaderBytes));
    batch_.commit_datagram(peer_, datagram.size());
  }
  return datagram.size();
}

std::size_t OutboundSession::send_beacon(std::uint8_t first_byte, const Beacon& beacon) {
  Bytes header = encode_value(BeaconHeader{id_, next_packet_number_, peer_});
  header.insert(header.begin(), first_byte);
  const Bytes content = encode_tagged(beacon);
  const MutableByteView datagram =
      batch_.get_next_datagram().first(header.size() + content.size() + kAuthenticationTagBytes);
  std::ranges::copy(content, std::ranges::copy(header, datagram.begin()).out);
  cipher_.encrypt_in_place(next_packet_number_++, header, datagram.subspan(header.size()));
  batch_.commit_datagram(peer_, datagram.size());
  return datagram.size();
}

}  // namespace obt
