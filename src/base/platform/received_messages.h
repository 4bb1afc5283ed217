// The result of one receive call on a UDP socket. Each message is a batch of datagrams.
#pragma once

#include "base/core/datagram_socket.h"
#include "base/platform/udp_offload.h"

namespace obt {

class ReceivedMessages {
 public:
  struct Message {
    SourceAddress source = 0;
    ByteView batch;
    std::size_t datagram_size = 0;
    Duration receive_delay{};
    const BatchDecryptor* decryptor = nullptr;  // Null unless `batch` is plaintext.
  };

  ReceivedMessages() = default;
  ReceivedMessages(const ReceivedMessages&) = delete;
  ReceivedMessages& operator=(const ReceivedMessages&) = delete;

  void read_socket(int socket);                      // Replaces the messages. Does not block.
  void decrypt_messages(SharedDecryptor decryptor);  // `decryptor` may be null.
  Message get_message(std::size_t index);
  std::size_t get_count() const { return count_; }
  std::size_t count_bytes() const;
  bool is_full() const { return count_ == kSlotCount; }  // The socket may have more.

 private:
  static constexpr std::size_t kSlotCount = 16;
  static constexpr std::size_t kSlotBytes = 64 * kKibibyte;  // The most that UDP_GRO coalesces.

  MutableByteView get_batch(std::size_t index) const;

  Buffer buffer_ = Buffer::allocate(kSlotCount * kSlotBytes);
  std::array<mmsghdr, kSlotCount> headers_{};
  std::array<iovec, kSlotCount> vectors_{};
  std::array<sockaddr_in6, kSlotCount> sources_{};
  std::array<ControlBuffer, kSlotCount> controls_;
  std::size_t count_ = 0;
  SharedDecryptor decryptor_;
  std::array<bool, kSlotCount> is_decrypted_{};
};

}  // namespace obt
