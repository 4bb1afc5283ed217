#include "transport/link/session/batch_cipher.h"

#include "transport/link/session/datagram_batch.h"

namespace obt {

// A header then tells the nonce, and whether the epoch is even.
static_assert(2 * kPacketsPerKey == std::uint64_t{1} << kPacketNumberBits);

BatchCipher::BatchCipher(const SessionCipher& cipher, std::uint64_t packet_number,
                         const SessionToken& receiver_token)
    : key_(cipher.select_key(packet_number)),
      epoch_(packet_number / kPacketsPerKey),
      sender_hint_(get_sender_hint(cipher.get_sender())),
      receiver_token_(receiver_token) {}

void BatchCipher::encrypt_batch(MutableByteView batch, std::size_t datagram_size) const {
  visit_datagrams(batch, datagram_size, [&](MutableByteView datagram) {
    OBT_CHECK(has_datagram(datagram));
    prefetch_next_datagram(batch, datagram);
    const ShortHeader header = *parse_short_header(datagram);
    key_.encrypt_in_place(header.truncated_packet_number % kPacketsPerKey,
                          build_associated_data(header, receiver_token_),
                          datagram.subspan(kShortHeaderBytes));
  });
}

bool BatchCipher::decrypt_batch(MutableByteView batch, std::size_t datagram_size) const {
  if (datagram_size == 0 || datagram_size > kMaximumDatagramBytes) return false;
  bool is_authentic = true;
  visit_datagrams(batch, datagram_size, [&](ByteView datagram) { is_authentic &= has_datagram(datagram); });
  std::size_t changed_bytes = 0;
  visit_datagrams(batch, datagram_size, [&](MutableByteView datagram) {
    if (!is_authentic) return;
    is_authentic = decrypt_datagram(datagram);
    changed_bytes += datagram.size();
  });
  if (is_authentic) return true;
  // Decryption is an XOR with the key stream, so repeating it restores the ciphertext.
  visit_datagrams(batch.first(changed_bytes), datagram_size,
                  [&](MutableByteView datagram) { decrypt_datagram(datagram); });
  return false;
}

bool BatchCipher::has_datagram(ByteView datagram) const {
  const std::optional<ShortHeader> header = parse_short_header(datagram);
  return header && header->kind == PacketKind::kSegment && header->sender_hint == sender_hint_ &&
         header->truncated_packet_number / kPacketsPerKey == epoch_ % 2;
}

bool BatchCipher::decrypt_datagram(MutableByteView datagram) const {
  const ShortHeader header = *parse_short_header(datagram);
  const MutableByteView message = datagram.subspan(kShortHeaderBytes);
  return key_
      .decrypt_message(header.truncated_packet_number % kPacketsPerKey,
                       build_associated_data(header, receiver_token_), message, message)
      .has_value();
}

}  // namespace obt
