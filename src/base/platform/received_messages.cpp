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
}

ReceivedMessages::Message ReceivedMessages::get_message(std::size_t index) {
  auto& [header, size] = headers_[index];
  const std::string_view source(reinterpret_cast<const char*>(&sources_[index]), header.msg_namelen);
  return {std::hash<std::string_view>{}(source), buffer_.get_view().subspan(index * kSlotBytes, size),
          get_datagram_size(header, size), measure_receive_delay(header)};
}

std::size_t ReceivedMessages::count_bytes() const {
  std::size_t size_bytes = 0;
  for (const mmsghdr& header : std::span(headers_).first(count_)) size_bytes += header.msg_len;
  return size_bytes;
}

}  // namespace obt
