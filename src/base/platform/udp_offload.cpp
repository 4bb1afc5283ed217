#include "base/platform/udp_offload.h"

#include <netinet/udp.h>

#include <cstring>

#include "base/platform/file_descriptor.h"

namespace obt {
namespace {

template <typename T>
std::optional<T> find_control_value(msghdr& message, int level, int type) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&message); control != nullptr;
       control = CMSG_NXTHDR(&message, control)) {
    if (control->cmsg_level != level || control->cmsg_type != type) continue;
    T value{};
    std::memcpy(&value, CMSG_DATA(control), sizeof value);
    return value;
  }
  return std::nullopt;
}

}  // namespace

// The FORCE options need CAP_NET_ADMIN; the others are capped by net.core.rmem_max and wmem_max.
void configure_udp_socket(int socket) {
  for (const int name : {SO_RCVBUF, SO_SNDBUF, SO_RCVBUFFORCE, SO_SNDBUFFORCE}) {
    set_socket_option(socket, SOL_SOCKET, name, kSocketBufferBytes);
  }
  set_socket_option(socket, SOL_UDP, UDP_GRO, 1);
  set_socket_option(socket, SOL_SOCKET, SO_TIMESTAMPNS, 1);
}

bool send_segmented_batch(int socket, const SocketAddress& address, ByteView batch,
                          std::size_t datagram_size) {
  iovec vector{const_cast<std::uint8_t*>(batch.data()), batch.size()};
  msghdr message{.msg_name = const_cast<sockaddr*>(address.get()),
                 .msg_namelen = address.size,
                 .msg_iov = &vector,
                 .msg_iovlen = 1};
  ControlBuffer control_buffer;
  if (batch.size() > datagram_size) {
    const auto segment_size = static_cast<std::uint16_t>(datagram_size);
    message.msg_control = &control_buffer;
    message.msg_controllen = CMSG_SPACE(sizeof segment_size);
    cmsghdr* control = CMSG_FIRSTHDR(&message);
    control->cmsg_len = CMSG_LEN(sizeof segment_size);
    control->cmsg_level = SOL_UDP;
    control->cmsg_type = UDP_SEGMENT;
    std::memcpy(CMSG_DATA(control), &segment_size, sizeof segment_size);
  }
  if (sendmsg(socket, &message, 0) >= 0) return true;
  // Linux refuses UDP_SEGMENT on an IPsec route, and older kernels on a device without checksum offload.
  if (batch.size() <= datagram_size || (errno != EIO && errno != EINVAL)) return false;
  for (std::size_t offset = 0; offset < batch.size(); offset += datagram_size) {
    const std::size_t size = std::min(datagram_size, batch.size() - offset);
    if (sendto(socket, batch.data() + offset, size, 0, address.get(), address.size) < 0) return false;
  }
  return true;
}

std::size_t get_datagram_size(msghdr& message, std::size_t batch_bytes) {
  return find_control_value<int>(message, SOL_UDP, UDP_GRO).value_or(batch_bytes);
}

Duration measure_receive_delay(msghdr& message) {
  const auto arrival = find_control_value<timespec>(message, SOL_SOCKET, SCM_TIMESTAMPNS);
  if (!arrival) return 0s;
  return std::chrono::system_clock::now() - WallTime(arrival->tv_sec * 1s + arrival->tv_nsec * 1ns);
}

}  // namespace obt
