#include "base/platform/received_messages.h"

namespace obt {

void ReceivedMessages::read_socket(int socket) {
  for (std::size_t index = 0; index < kSlotCount; ++index) {
    vectors_[index] = {buffer_.data() + index * kSlotBytes, kSlotBytes};
    headers_[index].msg_hdr = {.msg_name = &sources_[index],
                               .msg_namelen = sizeof(sockaddr_in6),
                               .msg_iov = &vectors_[index],
                               .msg_iovlen = 1,
                               .msg_control = &controls_[index],
                               .msg_controllen = sizeof(ControlBuffer)};
  }
  count_ = std::max(0, recvmmsg(socket, headers_.data(), headers_.size(), 0, nullptr));
  is_decrypted_ = {};
}

void ReceivedMessages::decrypt_messages(SharedDecryptor decryptor) {
  decryptor_ = std::move(decryptor);
  for (std::size_t index = 0; decryptor_ && index < count_; ++index) {
    auto& [header, size] = headers_[index];
    is_decrypted_[index] = decryptor_->decrypt_batch(get_batch(index), get_datagram_size(header, size));
  }
}

MutableByteView ReceivedMessages::get_batch(std::size_t index) const {
  return buffer_.get_view().subspan(index * kSlotBytes, headers_[index].msg_len);
}

ReceivedMessages::Message ReceivedMessages::get_message(std::size_t index) {
  auto& [header, size] = headers_[index];
  const std::string_view source(reinterpret_cast<const char*>(&sources_[index]), header.msg_namelen);
  return {std::hash<std::string_view>{}(source), get_batch(index), get_datagram_size(header, size),
          measure_receive_delay(header), is_decrypted_[index] ? decryptor_.get() : nullptr};
}

std::size_t ReceivedMessages::count_bytes() const {
  std::size_t size_bytes = 0;
  for (const mmsghdr& header : std::span(headers_).first(count_)) size_bytes += header.msg_len;
  return size_bytes;
}

}  // namespace obt
