// A request body that a client on the node's machine supplies as open files, so that no socket copies it.
//
// The request has `Content-Encoding: obt-local`, an offer in the header Obt-Local-Body, and a body of one
// byte. Once the request is authorized, the node connects to the client's Unix socket, presents the offer's
// secret, and answers "100 Continue". The client sends bytes and file descriptors over that socket. When the
// node has read them all, the client checks that no file has changed, and sends kLocalBodyConfirmation as the
// body. A node that cannot use the offer answers 415, and the client repeats the request with a plain body.
#pragma once

#include "base/platform/file_descriptor.h"
#include "base/wire/serialization.h"
#include "format/content/bulk_file.h"

namespace obt {

inline constexpr const char* kLocalBodyEncoding = "obt-local";
inline constexpr const char* kLocalBodyHeader = "Obt-Local-Body";
inline constexpr std::uint8_t kLocalBodyConfirmation = '1';

// Nothing was stored, and a plain body may succeed.
struct LocalBodyFailure : std::runtime_error {
  using std::runtime_error::runtime_error;
};

using FileRangeSink = std::function<void(int descriptor, Range range)>;  // Returns once the range is read.

struct LocalSource {
  std::function<void(const ByteSink&, const FileRangeSink&)> write_parts;  // In order.
  // Throws unless the node has read the intended bytes. `crc` is their CRC-64 if needs_crc is set.
  std::function<void(std::uint64_t crc)> confirm_content;
  bool needs_crc = false;
};

struct LocalBodyOffer {
  std::string host_id;  // Of the client's kernel and network namespace, within which socket names are unique.
  std::array<std::uint8_t, 16> socket_id{};
  std::array<std::uint8_t, 16> secret{};
  std::uint64_t size_bytes = 0;
  bool needs_crc = false;

  OBT_FIELDS(host_id, socket_id, secret, size_bytes, needs_crc)
};

// Its methods throw LocalBodyFailure, besides the exceptions of their callbacks.
class LocalBodySender {
 public:
  LocalBodySender(const LocalSource& source, std::uint64_t size_bytes);

  std::string format_offer() const;
  // Call it after "100 Continue". poll_call(has_progressed) is called at least once a second.
  void send_body(const std::function<void(bool)>& poll_call);
  bool was_accepted() const { return connection_.has_value(); }

 private:
  void accept_node();
  void send_inline_bytes(ByteView bytes);
  void send_file_range(int descriptor, Range range);
  void send_bytes(ByteView bytes, int descriptor = -1);
  void receive_progress();
  void wait_for_event(short event);

  const LocalSource& source_;
  LocalBodyOffer offer_;
  FileDescriptor listener_;
  std::optional<FileDescriptor> connection_;
  std::function<void(bool)> poll_call_;
  std::uint64_t sent_bytes_ = 0;
  std::uint64_t confirmed_bytes_ = 0;
  std::uint64_t crc_ = 0;
};

// Its methods throw LocalBodyFailure.
class LocalBodyReceiver {
 public:
  // Does not connect yet. Reads throw kUnavailable soon after the input of request_socket is closed.
  LocalBodyReceiver(std::string_view offer, int request_socket);

  std::uint64_t get_size() const { return offer_.size_bytes; }
  bool is_at_end() const { return offset_ == offer_.size_bytes; }
  void connect_to_client();
  std::size_t read_bytes(MutableByteView bytes);  // Fills `bytes` unless the body ends.

 private:
  void receive_part();
  std::size_t read_part(MutableByteView bytes);
  std::size_t receive_bytes(MutableByteView bytes);
  void report_progress();
  void wait_for_event(short event) const;

  LocalBodyOffer offer_;
  const int request_socket_;
  std::optional<FileDescriptor> connection_;
  std::optional<FileDescriptor> file_;  // Of the current part, unless its bytes follow on the socket.
  Range unread_range_;                  // Of the current part.
  std::uint64_t offset_ = 0;
  std::uint64_t reported_offset_ = 0;
  std::uint64_t crc_ = 0;
};

}  // namespace obt
