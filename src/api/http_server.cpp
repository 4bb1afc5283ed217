#include "api/http_server.h"

#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include "api/http_connection.h"
#include "base/platform/socket_address.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumConnectionCount = 4096;
constexpr int kKeepAliveIdleSeconds = 60;
constexpr Duration kAcceptRetryInterval = 100ms;

// Accepted sockets inherit the listener's options.
FileDescriptor open_listener(const std::string& text) {
  const SocketAddress address = resolve_address(text, HostLookup::kBlocking);
  const std::string operation = "listen on API address " + text;
  FileDescriptor listener(socket(address.get_family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                          operation);
  set_socket_option(listener.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  set_socket_option(listener.get(), SOL_SOCKET, SO_KEEPALIVE, 1);
  set_socket_option(listener.get(), IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveIdleSeconds);
  set_socket_option(listener.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  check_system_call(bind(listener.get(), address.get(), address.size), operation);
  check_system_call(listen(listener.get(), SOMAXCONN), operation);
  return listener;
}

}  // namespace

HttpServer::HttpServer(SystemEventLoop& loop, const std::string& address, TlsContextGetter get_tls_context,
                       Handler handler)
    : loop_(loop),
      get_tls_context_(std::move(get_tls_context)),
      handler_(std::move(handler)),
      listener_(open_listener(address)),
      pool_("obt-api", kMaximumConnectionCount) {
  loop_.watch_descriptor(listener_.get(), [this] { accept_connection(); });
}

HttpServer::~HttpServer() {
  {
    const std::lock_guard lock(mutex_);
    for (const int descriptor : open_descriptors_) shutdown(descriptor, SHUT_RDWR);
  }
  pool_.stop_workers();
}

void HttpServer::accept_connection() {
  const int descriptor = accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC);
  if (descriptor < 0) {
    if (errno != EMFILE && errno != ENFILE && errno != ENOBUFS && errno != ENOMEM) return;
    if (!std::exchange(has_logged_exhaustion_, true))
      spdlog::warn("cannot accept an API connection: {}", std::strerror(errno));
    // The connection stays in the backlog, so the listener stays readable.
    return loop_.suspend_descriptor(listener_.get(), kAcceptRetryInterval);
  }
  has_logged_exhaustion_ = false;
  const auto connection = std::make_shared<FileDescriptor>(descriptor, "accept a connection");
  const std::lock_guard lock(mutex_);
  // Clients must not use up the descriptors that the store needs.
  if (open_descriptors_.size() >= std::min<std::size_t>(kMaximumConnectionCount, getdtablesize() / 2)) return;
  // Without any thread the connection is closed, because a request waits for the loop.
  if (pool_.try_submit_job([this, connection] { serve_connection(connection->get()); }))
    open_descriptors_.insert(descriptor);
}

void HttpServer::serve_connection(int descriptor) {
  try {
    serve_requests(descriptor, get_tls_context_().get(), handler_);
  } catch (const Error& error) {
    spdlog::warn("API response aborted: {}", error.what());
  } catch (const std::exception& error) {
    spdlog::debug("API connection closed: {}", error.what());
  }
  const std::lock_guard lock(mutex_);
  open_descriptors_.erase(descriptor);
}

}  // namespace obt
