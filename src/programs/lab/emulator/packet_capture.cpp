#include "programs/lab/emulator/packet_capture.h"

#include <netinet/ip.h>
#include <netinet/udp.h>

#include <cstring>
#include <numeric>

#include "base/core/datagram_socket.h"
#include "base/core/error.h"

namespace obt {
namespace {

// The layouts of pcap-savefile(5), in host byte order.
struct FileHeader {
  std::uint32_t magic = 0xa1b2c3d4;
  std::uint16_t major_version = 2;
  std::uint16_t minor_version = 4;
  std::uint64_t reserved = 0;
  std::uint32_t snapshot_length = 65535;
  std::uint32_t link_type = 101;  // LINKTYPE_RAW.
};

struct RecordHeader {
  std::uint32_t seconds;
  std::uint32_t microseconds;
  std::uint32_t captured_length;
  std::uint32_t original_length;
};

// Of an IPv6 address, its last 32 bits. In network byte order.
std::uint32_t get_ipv4_host(const SocketAddress& address) {
  if (address.get_family() == AF_INET6) return address.storage.sin6_addr.s6_addr32[3];
  sockaddr_in native{};
  std::memcpy(&native, &address.storage, sizeof native);
  return native.sin_addr.s_addr;
}

iphdr create_ip_header(const SocketAddress& source, const SocketAddress& destination,
                       std::uint32_t packet_bytes) {
  iphdr header{};
  header.version = 4;
  header.ihl = sizeof header / 4;
  header.tot_len = htons(packet_bytes);
  header.frag_off = htons(IP_DF);
  header.ttl = IPDEFTTL;
  header.protocol = IPPROTO_UDP;
  header.saddr = get_ipv4_host(source);
  header.daddr = get_ipv4_host(destination);
  const auto words = std::bit_cast<std::array<std::uint16_t, sizeof header / 2>>(header);
  header.check = 0xfffe - (std::accumulate(words.begin(), words.end(), 0U) - 1) % 0xffff;  // RFC 1071.
  return header;
}

}  // namespace

PacketCapture::PacketCapture(const Path& path) : file_(path, std::ios::binary) {
  if (!file_) throw Error(ErrorCode::kIo, "cannot create {}: {}", path.string(), std::strerror(errno));
  write_object(FileHeader{});
}

void PacketCapture::record_datagram(const SocketAddress& source, const SocketAddress& destination,
                                    ByteView payload) {
  const auto packet_bytes = static_cast<std::uint32_t>(payload.size() + kIpv4UdpHeaderBytes);
  udphdr udp_header{};
  udp_header.source = htons(get_port(source));
  udp_header.dest = htons(get_port(destination));
  udp_header.len = htons(payload.size() + sizeof udp_header);

  const std::scoped_lock lock(mutex_);
  const Duration time = std::chrono::system_clock::now().time_since_epoch();
  write_object(RecordHeader{static_cast<std::uint32_t>(time / 1s),
                            static_cast<std::uint32_t>(time % 1s / 1us), packet_bytes, packet_bytes});
  write_object(create_ip_header(source, destination, packet_bytes));
  write_object(udp_header);
  file_ << as_text(payload);
}

}  // namespace obt
