// A message is the salt, then the ciphertext of the data, the header and the header's size, and then the tag.
#include "roles/orbital/neighbors/neighbor_cipher.h"

#include "base/security/keyed_hash.h"
#include "transport/link/session/aes_gcm.h"

namespace obt {
namespace {

constexpr std::string_view kMessageKeyLabel = "obt neighbor message 1";
constexpr std::size_t kHeaderSizeBytes = sizeof(std::uint32_t);

Aes256Gcm derive_message_cipher(const PairKey& pair_key, NodeId sender, NodeId receiver, ByteView salt) {
  return Aes256Gcm(compute_keyed_hash<Aes256Gcm::Key>(
      pair_key, {as_bytes(kMessageKeyLabel), salt, encode_value(sender), encode_value(receiver)}));
}

}  // namespace

Buffer encrypt_neighbor_message(const KeyRing& keys, NodeId sender, NodeId receiver, const MessageSalt& salt,
                                const NeighborMessage& message) {
  const std::vector<PairKey> pair_keys = keys.get_pair_keys(receiver);
  if (pair_keys.empty()) throw Error(ErrorCode::kNotFound, "this node has no key for node {}", receiver);
  const Bytes header = encode_tagged(message.header);
  Buffer bytes = Buffer::allocate(salt.size() + message.data.size() + header.size() + kHeaderSizeBytes +
                                  Aes256Gcm::kTagBytes);
  std::uint8_t* end = bytes.data();
  for (const ByteView part : {ByteView(salt), ByteView(message.data.get_view()), ByteView(header)})
    end = std::copy_n(part.data(), part.size(), end);
  boost::endian::store_little_u32(end, header.size());
  derive_message_cipher(pair_keys.front(), sender, receiver, salt)
      .encrypt_in_place(/*nonce=*/0, {}, bytes.get_view().subspan(salt.size()));
  return bytes;
}

NeighborMessage decrypt_neighbor_message(const KeyRing& keys, NodeId sender, NodeId receiver,
                                         ByteView bytes) {
  if (bytes.size() < sizeof(MessageSalt) + kHeaderSizeBytes + Aes256Gcm::kTagBytes)
    throw Error(ErrorCode::kMalformedData, "a message of size_bytes={} is too short", bytes.size());
  const Buffer output = Buffer::allocate_aligned(bytes.size());
  for (const PairKey& pair_key : keys.get_pair_keys(sender)) {
    const std::optional<ByteView> plaintext =
        derive_message_cipher(pair_key, sender, receiver, bytes.first(sizeof(MessageSalt)))
            .decrypt_message(/*nonce=*/0, {}, bytes.subspan(sizeof(MessageSalt)), output.get_view());
    if (!plaintext) continue;
    const ByteView body = plaintext->first(plaintext->size() - kHeaderSizeBytes);
    const std::size_t header_bytes = boost::endian::load_little_u32(body.data() + body.size());
    if (header_bytes > body.size())
      throw Error(ErrorCode::kMalformedData, "header_bytes={} exceeds the message", header_bytes);
    return {decode_tagged<decltype(NeighborMessage::header)>(body.last(header_bytes)),
            output.get_slice(0, body.size() - header_bytes)};
  }
  throw Error(ErrorCode::kMalformedData, "the message is not from node {}", sender);
}

}  // namespace obt
