// An HTTP client on libcurl for one server, with streamed bodies and a persistent connection.
#pragma once

#include "api/http_message.h"
#include "api/local_body.h"
#include "base/core/units.h"

namespace obt {

struct HttpCall {
  std::string method = "GET";
  HttpTarget target;
  // The request body, if any. An exception from it aborts the upload and propagates to the caller.
  ByteSource source;
  std::optional<std::uint64_t> body_bytes;    // nullopt: `source` is sent in chunks.
  ByteSink sink;                              // If set, it receives the body of a successful response.
  std::uint64_t response_offset = 0;          // Requests the response body from this offset on.
  std::optional<std::uint64_t> response_end;  // And up to this one. A proxy may send more.
  std::optional<Duration> stall_timeout;      // The longest wait for the next bytes of the response.
  std::string expected_entity_tag;            // For If-Match, unless it is empty.
  std::optional<LocalSource> local_source;    // The bytes of `source`, for a server on this machine.
};

struct HttpResult {
  unsigned status = 0;
  std::string body;
};

struct HttpEndpoint {
  std::string name;  // For error messages.
  std::string url;   // Without a trailing slash.
  std::string token;
  std::string ca_bundle_path;  // Trusted in addition to the system's CAs. May be empty.
};

class HttpClient {
 public:
  // A call fails once the server has taken no byte of its request, or answered no request at all, for
  // upload_timeout. An upload waits longer while the server reports a queue of uploads.
  HttpClient(HttpEndpoint endpoint, Duration upload_timeout);

  void set_cancellation_check(std::function<bool()> is_cancelled) { is_cancelled_ = std::move(is_cancelled); }
  // Throws kUnauthorized if the server's certificate is not verified, and kUnavailable without a complete
  // response.
  HttpResult perform_call(const HttpCall& call);

 private:
  std::optional<HttpResult> try_local_call(const HttpCall& call);
  HttpResult send_request(const HttpCall& call, LocalBodySender* local_sender);

  HttpEndpoint endpoint_;
  Duration upload_timeout_;
  bool is_server_remote_ = false;
  std::function<bool()> is_cancelled_ = [] { return false; };
  std::unique_ptr<void, void (*)(void*)> handle_;
};

}  // namespace obt
