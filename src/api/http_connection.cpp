#include "api/http_connection.h"

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "api/json.h"
#include "api/local_body.h"
#include "api/socket_stream.h"

namespace obt {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;

constexpr std::size_t kBodyReadBytes = 128 * kKibibyte;
constexpr std::uint32_t kMaximumHeaderBytes = 64 * kKibibyte;
constexpr Duration kIdleTimeout = 60s;
// For each buffer. A pipe that feeds a push may stall for hours, and TCP keep-alive detects a dead client.
constexpr Duration kBodyReadTimeout = 24h;

struct InvalidRequest {
  http::status status;
  std::string message;
};

// One request and its response.
class Exchange {
 public:
  Exchange(SocketStream& stream, beast::flat_buffer& buffer) : stream_(stream), buffer_(buffer) {
    parser_.header_limit(kMaximumHeaderBytes);
    parser_.body_limit(UINT64_MAX);
  }

  // Returns whether the connection can carry another request.
  bool serve_request(const HttpServer::Handler& handler) {
    try {
      return write_response(handler(read_request()));
    } catch (const InvalidRequest& error) {
      return reject_request(error.status, error.message);
    } catch (const LocalBodyFailure& failure) {
      return reject_request(http::status::unsupported_media_type, failure.what());
    }
  }

 private:
  bool reject_request(http::status status, const std::string& message) {
    is_framing_valid_ = false;
    return write_response(
        {.status = static_cast<unsigned>(status), .body = format_json({{"error", message}}) + '\n'});
  }

  HttpRequest read_request() {
    stream_.set_read_timeout(kIdleTimeout);
    read_header();
    const auto& header = parser_.get();
    needs_continue_ = !is_http_1_0() && beast::iequals(header[http::field::expect], "100-continue");
    if (!parser_.chunked()) remaining_bytes_ = parser_.content_length().value_or(0);
    if (header[http::field::content_encoding] == kLocalBodyEncoding && needs_continue_ &&
        remaining_bytes_ == 1) {
      local_body_.emplace(std::string(header[kLocalBodyHeader]), stream_.get_socket());
      parser_.get().erase(http::field::content_encoding);
    }
    check_body_encoding();
    return {
        .method = is_head_request() ? "GET" : std::string(header.method_string()),
        .target = parse_target(std::string(header.target())),
        .authorization = std::string(header[http::field::authorization]),
        .range_headers = {std::string(header[http::field::range]), std::string(header[http::field::if_range]),
                          std::string(header[http::field::if_match])},
        .body_bytes = local_body_ ? local_body_->get_size() : remaining_bytes_,
        .read_body = std::bind_front(local_body_ ? &Exchange::read_local_body : &Exchange::read_body, this),
        .is_connected = [this] { return stream_.is_connected(); },
        .close_input = [this] { stream_.close_input(); },
        .expects_continue = needs_continue_,
        .is_encrypted = stream_.is_encrypted(),
        .has_body = parser_.chunked() || parser_.content_length().value_or(0) > 0};
  }

  bool write_response(HttpResponse response) {
    local_body_.reset();  // The client reads no response until that connection closes.
    http::response<http::string_body> message(static_cast<http::status>(response.status), 11);
    message.set(http::field::content_type, response.content_type);
    message.set(http::field::cache_control, "no-store");
    message.set("X-Content-Type-Options", "nosniff");
    message.keep_alive(is_body_read() && parser_.keep_alive());
    for (const auto& [name, value] : response.headers) message.set(name, value);
    if (response.body_bytes) message.content_length(*response.body_bytes);
    if (is_head_request()) {
      http::write(stream_, message);
    } else if (response.body_bytes) {
      if (const std::optional<Error> error = write_sized_body(message, response)) {
        return write_response({.status = to_http_status(error->get_code()),
                               .body = format_json({{"error", error->what()}}) + '\n'});
      }
    } else if (response.write_body && is_http_1_0()) {
      write_until_close(message, response);
    } else if (response.write_body) {
      write_chunked(message, response);
    } else {
      message.body() = std::move(response.body);
      message.prepare_payload();
      http::write(stream_, message);
    }
    if (!is_body_read()) {
      stream_.discard_input();
    } else if (!message.keep_alive()) {
      stream_.close_output();
    }
    return message.keep_alive();
  }

  bool is_head_request() const { return parser_.get().method() == http::verb::head; }
  bool is_body_read() const { return is_framing_valid_ && (remaining_bytes_ == 0 || parser_.is_done()); }

  bool is_http_1_0() const { return parser_.get().version() == 10; }

  void read_header() {
    beast::error_code error;
    http::read_header(stream_, buffer_, parser_, error);
    // The client has reported a failure, perhaps while this process was stopped.
    if (stream_.is_reset()) error = boost::asio::error::connection_reset;
    if (!error) return;
    if (error.category() != make_error_code(http::error::end_of_stream).category() ||
        error == http::error::end_of_stream || error == http::error::partial_message) {
      throw beast::system_error(error);
    }
    throw InvalidRequest{http::status::bad_request, "the request header is invalid: " + error.message()};
  }

  // Storing a body that is encoded in any other way would store bytes that the client did not mean.
  void check_body_encoding() const {
    for (const auto& field : parser_.get()) {
      const std::string text = std::string(field.name_string()) + ": " + std::string(field.value());
      if (field.name() == http::field::transfer_encoding &&
          (is_http_1_0() || !beast::iequals(field.value(), "chunked"))) {
        throw InvalidRequest{http::status::not_implemented,
                             text + " is not supported; use Content-Length, or chunked in HTTP/1.1"};
      }
      if ((field.name() == http::field::content_encoding && !beast::iequals(field.value(), "identity")) ||
          field.name() == http::field::content_range ||
          (field.name() == http::field::content_type &&
           to_lower_case(text).starts_with("content-type: multipart/form-data"))) {
        throw InvalidRequest{http::status::unsupported_media_type,
                             text + " is not supported; the body must be the whole, unencoded content"};
      }
    }
  }

  std::size_t read_body(MutableByteView bytes) {
    if (!parser_.chunked() && !parser_.content_length())  // Its body would otherwise count as empty.
      throw Error(ErrorCode::kInvalidArgument,
                  "the request needs Content-Length or Transfer-Encoding: chunked");
    if (is_body_read()) return 0;
    send_continue();
    stream_.set_read_timeout(kBodyReadTimeout);
    beast::error_code error;
    const std::size_t count =
        remaining_bytes_ ? read_sized_body(bytes, error) : read_chunked_body(bytes, error);
    if (is_body_read() && stream_.is_reset()) error = boost::asio::error::connection_reset;
    if (error && error != http::error::need_buffer) {
      throw Error(ErrorCode::kUnavailable, "the request body is incomplete: {}", error.message());
    }
    return count;
  }

  void send_continue() {
    if (std::exchange(needs_continue_, false))
      http::write(stream_, http::response<http::string_body>(http::status::continue_, 11));
  }

  // The last bytes are withheld until the client has confirmed that its files were unchanged.
  std::size_t read_local_body(MutableByteView bytes) {
    if (local_body_->is_at_end()) return 0;
    if (needs_continue_) local_body_->connect_to_client();
    send_continue();
    const std::size_t count = local_body_->read_bytes(bytes);
    if (std::uint8_t confirmation = 0; local_body_->is_at_end() && (read_body({&confirmation, 1}) != 1 ||
                                                                    confirmation != kLocalBodyConfirmation))
      throw LocalBodyFailure("the client has not confirmed the body");
    return count;
  }

  // Bypasses the parser, which would copy each byte once more.
  std::size_t read_sized_body(MutableByteView bytes, beast::error_code& error) {
    const boost::asio::mutable_buffer target(bytes.data(), std::min(bytes.size(), *remaining_bytes_));
    std::size_t count = boost::asio::buffer_copy(target, buffer_.data());
    buffer_.consume(count);
    while (count < target.size() && !error) count += stream_.read_some(target + count, error);
    *remaining_bytes_ -= count;
    return count;
  }

  std::size_t read_chunked_body(MutableByteView bytes, beast::error_code& error) {
    buffer_.reserve(kBodyReadBytes);  // Beast reads no more than the capacity at a time.
    parser_.get().body().data = bytes.data();
    parser_.get().body().size = bytes.size();
    http::read(stream_, buffer_, parser_, error);
    return bytes.size() - parser_.get().body().size;
  }

  // The header is withheld until the first byte, and an error before that is returned. The last byte is
  // withheld until the size is confirmed, so that a wrong size truncates the response.
  std::optional<Error> write_sized_body(http::response<http::string_body>& message,
                                        const HttpResponse& response) {
    http::response_serializer<http::string_body> serializer(message);
    bool is_header_sent = false;
    const auto send_bytes = [&](ByteView bytes) {
      if (!std::exchange(is_header_sent, true)) http::write_header(stream_, serializer);
      boost::asio::write(stream_, boost::asio::buffer(bytes.data(), bytes.size()));
    };
    std::uint64_t remaining_bytes = *response.body_bytes;
    Bytes last_byte;
    const auto make_size_error = [&] {
      return Error(ErrorCode::kMalformedData,
                   "the stored content is damaged: the requested range does not have size_bytes={}",
                   *response.body_bytes);
    };
    try {
      response.write_body([&](ByteView bytes) {
        if (bytes.size() > remaining_bytes) throw make_size_error();
        if (bytes.empty()) return;
        remaining_bytes -= bytes.size();
        if (remaining_bytes == 0) last_byte = {bytes.back()};
        send_bytes(bytes.first(bytes.size() - last_byte.size()));
      });
      if (remaining_bytes > 0) throw make_size_error();
    } catch (const Error& error) {
      if (is_header_sent) throw;
      return error;
    }
    send_bytes(last_byte);
    return std::nullopt;
  }

  void write_chunked(http::response<http::string_body>& message, const HttpResponse& response) {
    message.chunked(true);
    http::response_serializer<http::string_body> serializer(message);
    http::write_header(stream_, serializer);
    response.write_body([this](ByteView bytes) {
      if (!bytes.empty())
        boost::asio::write(stream_, http::make_chunk(boost::asio::buffer(bytes.data(), bytes.size())));
    });
    boost::asio::write(stream_, http::make_chunk_last());
  }

  void write_until_close(http::response<http::string_body>& message, const HttpResponse& response) {
    message.keep_alive(false);
    http::write(stream_, message);
    stream_.set_reset_on_close(true);  // An orderly close would pass a truncated body off as complete.
    response.write_body([this](ByteView bytes) {
      boost::asio::write(stream_, boost::asio::buffer(bytes.data(), bytes.size()));
    });
    stream_.set_reset_on_close(false);
  }

  SocketStream& stream_;
  beast::flat_buffer& buffer_;
  http::request_parser<http::buffer_body> parser_;
  std::optional<std::uint64_t> remaining_bytes_;  // Of a body that is not chunked.
  std::optional<LocalBodyReceiver> local_body_;
  bool needs_continue_ = false;
  bool is_framing_valid_ = true;
};

}  // namespace

void serve_requests(int socket, SSL_CTX* tls_context, const HttpServer::Handler& handler) {
  SocketStream stream(socket);
  stream.set_read_timeout(kIdleTimeout);
  if (tls_context != nullptr && stream.is_tls_handshake_next()) stream.accept_tls(tls_context);
  beast::flat_buffer buffer(2 * kBodyReadBytes);
  for (bool is_reusable = true; is_reusable;) {
    Exchange exchange(stream, buffer);
    is_reusable = exchange.serve_request(handler);
  }
}

}  // namespace obt
