// An HTTP/1.1 server on Boost.Beast with streamed bodies. Each open connection has a thread, so a handler may
// block, and a server without connections has no thread.
#pragma once

#include <openssl/types.h>

#include <set>

#include "api/byte_range.h"
#include "api/http_message.h"
#include "base/platform/file_descriptor.h"
#include "base/platform/system_event_loop.h"
#include "base/platform/worker_pool.h"

namespace obt {

struct HttpRequest {
  std::string method;
  HttpTarget target;
  std::string authorization;
  RangeHeaders range_headers;
  std::optional<std::uint64_t> body_bytes;  // nullopt for a chunked body.
  // Fills the buffer unless the body ends. Throws kUnavailable if the connection ends before the body does.
  ByteSource read_body;
  std::function<bool()> is_connected;
  std::function<void()> close_input;  // Makes read_body fail. Any thread may call it.
  bool expects_continue = false;      // The client sends the body only once it is read.
  bool is_encrypted = false;
  bool has_body = false;  // It may still be empty, if it is chunked.
};

struct HttpResponse {
  unsigned status = 200;
  std::string content_type = "application/json";
  std::string body;
  // Replaces `body` if set. An exception closes the connection, so the client sees a truncated response.
  std::function<void(const ByteSink&)> write_body;
  std::optional<std::uint64_t> body_bytes;  // What write_body must write, if that is known.
  std::map<std::string, std::string> headers;
};

class HttpServer {
 public:
  using Handler = std::function<HttpResponse(const HttpRequest&)>;
  using TlsContextGetter =
      std::function<std::shared_ptr<SSL_CTX>()>;  // Called for each connection. Null: no TLS.

  // `loop` accepts the connections. It must not run before or after the server's lifetime.
  HttpServer(SystemEventLoop& loop, const std::string& address, TlsContextGetter get_tls_context,
             Handler handler);
  ~HttpServer();  // Closes the connections and waits for their handlers.

 private:
  void accept_connection();
  void serve_connection(int descriptor);

  SystemEventLoop& loop_;
  TlsContextGetter get_tls_context_;
  Handler handler_;
  FileDescriptor listener_;
  bool has_logged_exhaustion_ = false;
  std::mutex mutex_;
  std::set<int> open_descriptors_;
  WorkerPool pool_;
};

}  // namespace obt
