// UDP socket calls with segmentation offload and kernel receive timestamps, for nodes and the emulator.
#pragma once

#include <array>

#include "base/core/bytes.h"
#include "base/core/units.h"
#include "base/platform/socket_address.h"

namespace obt {

inline constexpr int kSocketBufferBytes = 32 * kMebibyte;  // 25 ms at 10 Gbit/s.

// The msg_control of one message.
struct alignas(cmsghdr) ControlBuffer {
  std::array<char, CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec))> bytes{};
};

void configure_udp_socket(int socket);
// Returns false and sets errno on failure.
bool send_segmented_batch(int socket, const SocketAddress& address, ByteView batch,
                          std::size_t datagram_size);
// Both take a message that was received on a configured socket.
std::size_t get_datagram_size(msghdr& message, std::size_t batch_bytes);
Duration measure_receive_delay(msghdr& message);  // By the wall clock, which may have stepped.

}  // namespace obt
