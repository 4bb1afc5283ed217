#include "api/http_client.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "archive/object_store/s3/curl_handle.h"

namespace obt {
namespace {

constexpr long kTransferBufferBytes = 256 * kKibibyte;
constexpr long kConnectTimeoutSeconds = 10;
constexpr long kKeepAliveSeconds = 5;
// A larger body is sent only after the server's "100 Continue", so that a refusal costs no upload.
constexpr std::uint64_t kMaximumEagerBodyBytes = kMebibyte;
constexpr long kContinueTimeoutMs = 60'000;
constexpr long kMaximumIdleSeconds = 30;  // A node closes a connection that has been idle for 60 s.
constexpr int kProbesPerTimeout = 3;
constexpr unsigned kUnsupportedMediaType = 415;

struct CallState {
  CURL* handle;
  const HttpCall& call;
  const std::function<bool()>& is_cancelled;
  const HttpEndpoint& endpoint;
  Duration server_timeout;
  LocalBodySender* local_sender;  // Null for a plain body.
  std::string response_body;
  std::exception_ptr exception;  // An exception must not propagate through libcurl.
  std::array<char, CURL_ERROR_SIZE> error_text{};
  MonotonicTime activity_time = std::chrono::steady_clock::now();
  std::uint64_t skipped_bytes = 0;
  bool is_stalled = false;
  bool is_disk_stalled = false;
  bool is_request_sent = false;
  bool is_repetition_refused = false;
  std::uint64_t sent_body_bytes = 0;
  bool is_body_sent = false;
};

unsigned get_response_status(CURL* handle) {
  long status = 0;
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status);
  return status;
}

std::size_t write_response_body(char* data, std::size_t, std::size_t size, CallState* state) {
  try {
    if (state->call.sink && get_response_status(state->handle) / 100 == 2) {
      // A proxy may ignore the Range header, and send the body from its start.
      const std::uint64_t repeated_bytes =
          get_response_status(state->handle) == kPartialContent ? 0 : state->call.response_offset;
      const std::size_t skipped_bytes = std::min<std::uint64_t>(size, repeated_bytes - state->skipped_bytes);
      state->skipped_bytes += skipped_bytes;
      if (skipped_bytes < size) state->call.sink(as_bytes({data, size}).subspan(skipped_bytes));
    } else {
      state->response_body.append(data, size);
    }
    state->activity_time = std::chrono::steady_clock::now();
    return size;
  } catch (...) {
    state->exception = std::current_exception();
    return 0;
  }
}

bool has_stalled_disk(const nlohmann::json& health) {
  if (!health.contains("problems") || !health.contains("node")) return false;
  return std::ranges::any_of(health["problems"], [&](const nlohmann::json& problem) {
    return problem.contains("kind") && problem["kind"] == "disk_stalled" && problem.contains("nodes") &&
           std::ranges::count(problem["nodes"], health["node"]) > 0;
  });
}

// Returns whether the server answers, has a working disk, and has a reason for not reading the rest of an
// upload.
bool probe_server(CallState& state) {
  HttpClient client(state.endpoint, state.server_timeout);
  client.set_cancellation_check(state.is_cancelled);
  try {
    const HttpResult result = client.perform_call(
        {.target = {"/health"}, .stall_timeout = state.server_timeout / kProbesPerTimeout});
    const auto health = nlohmann::json::parse(result.body, nullptr, /*allow_exceptions=*/false);
    state.is_disk_stalled = has_stalled_disk(health);
    if (state.is_disk_stalled) return false;
    if (state.sent_body_bytes == 0 || state.is_body_sent) return true;
    return health.contains("has_queued_uploads") && health["has_queued_uploads"] == true;
  } catch (const Error&) {
    return false;
  }
}

// The kernel of a frozen server still acknowledges data and keep-alive probes. So a call without a timeout of
// its own lasts only while the server answers requests on another connection.
bool detect_stall(CallState& state) {
  const auto get_idle_time = [&] { return std::chrono::steady_clock::now() - state.activity_time; };
  if (state.call.stall_timeout) return get_idle_time() > *state.call.stall_timeout;
  if (get_idle_time() < state.server_timeout / kProbesPerTimeout) return false;
  if (probe_server(state)) state.activity_time = std::chrono::steady_clock::now();
  return get_idle_time() > state.server_timeout;
}

int check_cancellation(CallState* state, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
  state->is_stalled = state->is_stalled || detect_stall(*state);
  return state->is_stalled || state->is_cancelled() ? 1 : 0;
}

struct CallAborted : std::exception {};

// Returns the body of the HTTP request.
std::uint8_t send_local_body(CallState& state) {
  try {
    state.local_sender->send_body([&](bool has_progressed) {
      state.sent_body_bytes = 1;
      if (has_progressed) state.activity_time = std::chrono::steady_clock::now();
      if (check_cancellation(&state, 0, 0, 0, 0) != 0) throw CallAborted();
    });
  } catch (const LocalBodyFailure&) {
    if (!state.local_sender->was_accepted()) throw;  // A proxy has sent the "100 Continue".
    return 0;                                        // The response has the cause.
  }
  state.is_body_sent = true;
  return kLocalBodyConfirmation;
}

std::size_t read_request_body(char* data, std::size_t, std::size_t size, CallState* state) {
  try {
    const MutableByteView buffer{reinterpret_cast<std::uint8_t*>(data), size};
    std::size_t count = 1;
    if (state->local_sender != nullptr) {
      buffer[0] = send_local_body(*state);
    } else {
      count = state->call.source(buffer);
      state->sent_body_bytes += count;
      state->is_body_sent = count == 0 || state->sent_body_bytes == state->call.body_bytes;
    }
    state->activity_time = std::chrono::steady_clock::now();
    return count;
  } catch (const CallAborted&) {
    return CURL_READFUNC_ABORT;
  } catch (...) {
    state->exception = std::current_exception();
    return CURL_READFUNC_ABORT;
  }
}

// libcurl repeats a request if a reused connection closes without a response, although it may have taken
// effect.
int refuse_repetition(CallState* state, char*, char*, int, int) {
  state->is_repetition_refused = std::exchange(state->is_request_sent, true) && state->call.method != "GET";
  return state->is_repetition_refused ? CURL_PREREQFUNC_ABORT : CURL_PREREQFUNC_OK;
}

// Between requests a server sends only the end of its connection. Over TLS that is a close_notify alert,
// which libcurl 7.88 takes for data on a live connection.
bool is_connection_closed(CURL* handle) {
  pollfd connection{.fd = CURL_SOCKET_BAD, .events = POLLIN};
  curl_easy_getinfo(handle, CURLINFO_ACTIVESOCKET, &connection.fd);
  return connection.fd != CURL_SOCKET_BAD && poll(&connection, 1, /*timeout=*/0) > 0;
}

void set_callbacks(CallState& state) {
  curl_easy_setopt(state.handle, CURLOPT_READFUNCTION, read_request_body);
  curl_easy_setopt(state.handle, CURLOPT_READDATA, &state);
  curl_easy_setopt(state.handle, CURLOPT_WRITEFUNCTION, write_response_body);
  curl_easy_setopt(state.handle, CURLOPT_WRITEDATA, &state);
  curl_easy_setopt(state.handle, CURLOPT_XFERINFOFUNCTION, check_cancellation);
  curl_easy_setopt(state.handle, CURLOPT_XFERINFODATA, &state);
  curl_easy_setopt(state.handle, CURLOPT_NOPROGRESS, 0L);
  curl_easy_setopt(state.handle, CURLOPT_PREREQFUNCTION, refuse_repetition);
  curl_easy_setopt(state.handle, CURLOPT_PREREQDATA, &state);
}

int configure_socket(void* /*data*/, curl_socket_t socket, curlsocktype /*type*/) {
  // Closing resets the connection, so that a node discards a cancelled request that it has not read yet.
  const linger option{.l_onoff = 1};
  setsockopt(socket, SOL_SOCKET, SO_LINGER, &option, sizeof option);
  return CURL_SOCKOPT_OK;
}

// A submission has no timeout, and a node that loses power does not close its connections.
void detect_dead_server(CURL* handle) {
  curl_easy_setopt(handle, CURLOPT_TCP_KEEPALIVE, 1L);
  curl_easy_setopt(handle, CURLOPT_TCP_KEEPIDLE, kKeepAliveSeconds);
  curl_easy_setopt(handle, CURLOPT_TCP_KEEPINTVL, kKeepAliveSeconds);
  curl_easy_setopt(handle, CURLOPT_SOCKOPTFUNCTION, configure_socket);
}

void configure_upload(const CallState& state, curl_slist* headers) {
  CURL* handle = state.handle;
  const std::optional<std::uint64_t> body_bytes = state.local_sender != nullptr ? 1 : state.call.body_bytes;
  curl_easy_setopt(handle, CURLOPT_UPLOAD, 1L);
  curl_easy_setopt(handle, CURLOPT_UPLOAD_BUFFERSIZE, kTransferBufferBytes);
  curl_easy_setopt(handle, CURLOPT_EXPECT_100_TIMEOUT_MS, kContinueTimeoutMs);
  if (!body_bytes) return;
  curl_easy_setopt(handle, CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(*body_bytes));
  if (state.local_sender != nullptr) {
    curl_slist_append(headers, "Expect: 100-continue");
    curl_slist_append(headers, fmt::format("Content-Encoding: {}", kLocalBodyEncoding).c_str());
    curl_slist_append(headers,
                      fmt::format("{}: {}", kLocalBodyHeader, state.local_sender->format_offer()).c_str());
  } else if (*body_bytes <= kMaximumEagerBodyBytes) {
    curl_slist_append(headers, "Expect:");
  }
}

Error make_call_error(const HttpEndpoint& endpoint, const CallState& state, CURLcode result) {
  const std::string_view detail = state.error_text.data();
  if (result == CURLE_PEER_FAILED_VERIFICATION || result == CURLE_SSL_CACERT_BADFILE) {
    return {ErrorCode::kUnauthorized,
            "cannot verify the certificate of {} at {}: {}. OBT_CA_BUNDLE names the CA to trust, such as the "
            "api_ca.pem of `obt keygen`",
            endpoint.name, endpoint.url, detail};
  }
  std::string cause = state.is_repetition_refused
                          ? "the connection closed"
                          : curl_easy_strerror(state.is_stalled ? CURLE_OPERATION_TIMEDOUT : result);
  if (result != CURLE_ABORTED_BY_CALLBACK && !detail.empty()) cause += fmt::format(" ({})", detail);
  if (state.is_stalled && state.is_disk_stalled) cause += ". The node lists the problem disk_stalled";
  if (result == CURLE_SSL_CONNECT_ERROR)
    cause += ". The node may lack its certificate from `obt keygen`, or run a version without TLS";
  const bool has_body = state.call.source && state.call.body_bytes != 0;
  if (state.call.method != "GET" && state.is_request_sent && (!has_body || state.is_body_sent))
    cause += ". The request may have taken effect";
  return {ErrorCode::kUnavailable, "no complete response from {} at {}: {}", endpoint.name, endpoint.url,
          cause};
}

}  // namespace

HttpClient::HttpClient(HttpEndpoint endpoint, Duration upload_timeout)
    : endpoint_(std::move(endpoint)), upload_timeout_(upload_timeout), handle_(create_curl_handle()) {}

HttpResult HttpClient::perform_call(const HttpCall& call) {
  if (std::optional<HttpResult> result = try_local_call(call)) return *std::move(result);
  return send_request(call, /*local_sender=*/nullptr);
}

std::optional<HttpResult> HttpClient::try_local_call(const HttpCall& call) {
  if (!call.local_source || call.body_bytes <= kMaximumEagerBodyBytes || is_server_remote_)
    return std::nullopt;
  try {
    LocalBodySender sender(*call.local_source, *call.body_bytes);
    HttpResult result = send_request(call, &sender);
    if (result.status != kUnsupportedMediaType) return result;
    is_server_remote_ = !sender.was_accepted();
  } catch (const LocalBodyFailure& failure) {
    spdlog::debug("sending a plain body: {}", failure.what());
  }
  return std::nullopt;
}

HttpResult HttpClient::send_request(const HttpCall& call, LocalBodySender* local_sender) {
  if (is_connection_closed(handle_.get())) handle_ = create_curl_handle();
  CURL* handle = handle_.get();
  CallState state{handle, call, is_cancelled_, endpoint_, upload_timeout_, local_sender};
  const CurlHeaderList headers(
      curl_slist_append(nullptr, ("Authorization: Bearer " + endpoint_.token).c_str()), curl_slist_free_all);
  curl_easy_reset(handle);  // Keeps the connection.
  set_callbacks(state);
  detect_dead_server(handle);
  curl_easy_setopt(handle, CURLOPT_URL, (endpoint_.url + format_target(call.target)).c_str());
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, call.method.c_str());
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
  // The proxy that http_proxy names could read the token. The one that https_proxy names only tunnels TLS.
  if (!endpoint_.url.starts_with("https://")) curl_easy_setopt(handle, CURLOPT_PROXY, "");
  if (!endpoint_.ca_bundle_path.empty())
    curl_easy_setopt(handle, CURLOPT_CAINFO, endpoint_.ca_bundle_path.c_str());
  curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, static_cast<long>(CURL_HTTP_VERSION_1_1));
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, state.error_text.data());
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
  curl_easy_setopt(handle, CURLOPT_MAXAGE_CONN, kMaximumIdleSeconds);
  curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, kTransferBufferBytes);
  if (call.response_offset > 0 || call.response_end) {
    const std::string last_offset = call.response_end ? std::to_string(*call.response_end - 1) : "";
    curl_easy_setopt(handle, CURLOPT_RANGE, fmt::format("{}-{}", call.response_offset, last_offset).c_str());
  }
  if (!call.expected_entity_tag.empty())
    curl_slist_append(headers.get(), ("If-Match: " + call.expected_entity_tag).c_str());
  if (call.source) configure_upload(state, headers.get());

  const CURLcode result = curl_easy_perform(handle);
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, nullptr);
  if (state.exception) std::rethrow_exception(state.exception);
  if (result != CURLE_OK) throw make_call_error(endpoint_, state, result);
  return {get_response_status(handle), std::move(state.response_body)};
}

}  // namespace obt
