// IPv4 and IPv6 socket addresses.
#pragma once

#include <netinet/in.h>

#include <string>

namespace obt {

struct SocketAddress {
  sockaddr_in6 storage{};  // Also holds a sockaddr_in.
  socklen_t size = 0;

  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  int get_family() const { return storage.sin6_family; }
};

enum class HostLookup { kNumericOnly, kBlocking };

// `text` is HOST:PORT or [IPV6]:PORT. Throws kUnavailable if it does not resolve in `family`.
SocketAddress resolve_address(const std::string& text, HostLookup lookup, int family = AF_UNSPEC);

bool set_socket_option(int socket, int level, int name, int value);  // Returns false on failure.

}  // namespace obt
