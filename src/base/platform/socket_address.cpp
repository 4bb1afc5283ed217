#include "base/platform/socket_address.h"

#include <netdb.h>

#include <cstring>

#include "base/config/cluster_config.h"
#include "base/core/error.h"

namespace obt {

SocketAddress resolve_address(const std::string& text, HostLookup lookup, int family) {
  const auto [host, port] = parse_host_port(text);
  const addrinfo hints{
      .ai_flags = AI_NUMERICSERV | AI_V4MAPPED | (lookup == HostLookup::kNumericOnly ? AI_NUMERICHOST : 0),
      .ai_family = family};
  addrinfo* results = nullptr;
  if (const int status = getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &results)) {
    throw Error(ErrorCode::kUnavailable, "cannot resolve address {}: {}", text, gai_strerror(status));
  }
  SocketAddress address{.size = results->ai_addrlen};
  std::memcpy(&address.storage, results->ai_addr, address.size);
  freeaddrinfo(results);
  return address;
}

bool set_socket_option(int socket, int level, int name, int value) {
  return setsockopt(socket, level, name, &value, sizeof value) == 0;
}

}  // namespace obt
