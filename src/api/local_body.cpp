#include "api/local_body.h"

#include <fcntl.h>
#include <poll.h>
#include <sodium.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/un.h>

#include <fstream>

#include "base/platform/source_file.h"

namespace obt {
namespace {

constexpr std::size_t kInlinePartBytes = 128 * kKibibyte;
constexpr std::uint64_t kProgressIntervalBytes = 8 * kMebibyte;
constexpr std::uint64_t kReadAheadBytes = 64 * kMebibyte;
constexpr int kPollTimeoutMs = 500;

// The client precedes each part with its Range. A file's descriptor accompanies that, and other bytes follow
// it. The node sends this while it reads a file, and at the end of the body.
struct LocalBodyProgress {
  std::uint64_t offset = 0;
  std::uint64_t crc = 0;
};

MutableByteView view_object(auto& object) {
  return {reinterpret_cast<std::uint8_t*>(&object), sizeof object};
}

template <typename Result>
Result check_local_call(Result result, std::string_view operation) {
  if (result < 0) throw LocalBodyFailure(fmt::format("cannot {}: {}", operation, std::strerror(errno)));
  return result;
}

std::string read_host_id() {
  std::string boot_id;
  struct stat status {};
  if (!(std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id) ||
      stat("/proc/self/ns/net", &status) != 0)
    throw LocalBodyFailure("cannot read the boot id and the network namespace from /proc");
  return fmt::format("{}-{}", boot_id, status.st_ino);
}

// The address is in the abstract namespace. attach_socket is bind() or connect().
FileDescriptor open_local_socket(const LocalBodyOffer& offer, decltype(&connect) attach_socket) {
  FileDescriptor result(check_local_call(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                                         "create a Unix socket"),
                        "");
  const std::string name = "obt-body-" + format_hex(offer.socket_id);
  sockaddr_un address{.sun_family = AF_UNIX};
  std::ranges::copy(name, address.sun_path + 1);
  check_local_call(attach_socket(result.get(), reinterpret_cast<const sockaddr*>(&address),
                                 offsetof(sockaddr_un, sun_path) + 1 + name.size()),
                   "use the Unix socket " + name);
  return result;
}

struct DescriptorMessage {
  explicit DescriptorMessage(ByteView bytes)
      : vector{const_cast<std::uint8_t*>(bytes.data()), bytes.size()} {}

  iovec vector;
  alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(int))> control{};
  // This length makes the kernel discard any descriptor after the first.
  msghdr header{
      .msg_iov = &vector, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = CMSG_LEN(sizeof(int))};
};

// Advice on cached pages costs a fifth as much as reading them, so the last byte stands for the range.
void start_read_ahead(int descriptor, Range range) {
  std::uint8_t last_byte = 0;
  const iovec vector{&last_byte, 1};
  if (preadv2(descriptor, &vector, 1, static_cast<off_t>(range.end - 1), RWF_NOWAIT) == 1) return;
  // Linux truncates a request that exceeds both the device's read-ahead and its largest read.
  for (; range.begin < range.end; range.begin += kMebibyte)
    posix_fadvise(descriptor, static_cast<off_t>(range.begin), kMebibyte, POSIX_FADV_WILLNEED);
}

LocalBodyOffer draw_offer(std::uint64_t size_bytes, bool needs_crc) {
  LocalBodyOffer offer{.host_id = read_host_id(), .size_bytes = size_bytes, .needs_crc = needs_crc};
  randombytes_buf(offer.socket_id.data(), offer.socket_id.size());
  randombytes_buf(offer.secret.data(), offer.secret.size());
  return offer;
}

}  // namespace

LocalBodySender::LocalBodySender(const LocalSource& source, std::uint64_t size_bytes)
    : source_(source),
      offer_(draw_offer(size_bytes, source.needs_crc)),
      listener_(open_local_socket(offer_, bind)) {
  check_local_call(listen(listener_.get(), SOMAXCONN), "listen on a Unix socket");
}

std::string LocalBodySender::format_offer() const { return format_hex(encode_value(offer_)); }

void LocalBodySender::send_body(const std::function<void(bool)>& poll_call) {
  poll_call_ = poll_call;
  accept_node();
  ChunkAssembler inline_parts(kInlinePartBytes,
                              [this](std::uint64_t, ByteView bytes) { send_inline_bytes(bytes); });
  source_.write_parts(std::bind_front(&ChunkAssembler::append_bytes, &inline_parts),
                      [&](int descriptor, Range range) {
                        inline_parts.flush_chunk();
                        send_file_range(descriptor, range);
                      });
  inline_parts.flush_chunk();
  if (sent_bytes_ != offer_.size_bytes) throw LocalBodyFailure("the source has changed its size");
  while (confirmed_bytes_ < sent_bytes_) receive_progress();
  source_.confirm_content(crc_);
}

// Any local process can connect. The node has done so already, and only it knows the secret.
void LocalBodySender::accept_node() {
  while (!connection_) {
    FileDescriptor candidate(
        check_local_call(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC),
                         "accept the node's connection"),
        "");
    decltype(offer_.secret) secret{};
    if (recv(candidate.get(), secret.data(), secret.size(), 0) == std::ssize(secret) &&
        sodium_memcmp(secret.data(), offer_.secret.data(), secret.size()) == 0)
      connection_.emplace(std::move(candidate));
  }
}

void LocalBodySender::send_inline_bytes(ByteView bytes) {
  Range range{0, bytes.size()};
  send_bytes(view_object(range));
  send_bytes(bytes);
  sent_bytes_ += bytes.size();
}

void LocalBodySender::send_file_range(int descriptor, Range range) {
  if (range.empty()) return;
  send_bytes(view_object(range), descriptor);
  sent_bytes_ += range.size();
  for (std::uint64_t requested_end = range.begin; confirmed_bytes_ < sent_bytes_; receive_progress()) {
    const std::uint64_t offset = range.end - std::min(range.size(), sent_bytes_ - confirmed_bytes_);
    for (; requested_end < std::min(offset + kReadAheadBytes, range.end);
         requested_end += kProgressIntervalBytes)
      start_read_ahead(descriptor,
                       {requested_end, std::min(requested_end + kProgressIntervalBytes, range.end)});
  }
}

void LocalBodySender::send_bytes(ByteView bytes, int descriptor) {
  while (!bytes.empty()) {
    wait_for_event(POLLOUT);
    DescriptorMessage message(bytes);
    cmsghdr* control = CMSG_FIRSTHDR(&message.header);
    *control = {.cmsg_len = CMSG_LEN(sizeof descriptor), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(CMSG_DATA(control), &descriptor, sizeof descriptor);
    if (std::exchange(descriptor, -1) < 0) message.header.msg_controllen = 0;
    bytes = bytes.subspan(
        check_local_call(sendmsg(connection_->get(), &message.header, MSG_NOSIGNAL), "send to the node"));
  }
}

void LocalBodySender::receive_progress() {
  wait_for_event(POLLIN);
  LocalBodyProgress progress;
  if (recv(connection_->get(), &progress, sizeof progress, 0) != sizeof progress)
    throw LocalBodyFailure("the node has stopped reading the body");
  confirmed_bytes_ = progress.offset;
  crc_ = progress.crc;
}

void LocalBodySender::wait_for_event(short event) {
  for (pollfd descriptor{.fd = connection_->get(), .events = event}; descriptor.revents == 0;)
    poll_call_(poll(&descriptor, 1, kPollTimeoutMs) > 0);
}

LocalBodyReceiver::LocalBodyReceiver(std::string_view offer, int request_socket)
    : request_socket_(request_socket) {
  try {
    offer_ = decode_value<LocalBodyOffer>(parse_hex(offer));
  } catch (const Error& error) {
    throw LocalBodyFailure(fmt::format("{} is invalid: {}", kLocalBodyHeader, error.what()));
  }
  if (offer_.size_bytes == 0) throw LocalBodyFailure("the offer has size_bytes=0");
  // On another host, anyone could have bound the socket's name.
  if (offer_.host_id != read_host_id())
    throw LocalBodyFailure("the client is on another machine, or in another network namespace");
}

void LocalBodyReceiver::connect_to_client() {
  connection_.emplace(open_local_socket(offer_, connect));
  check_local_call(send(connection_->get(), offer_.secret.data(), offer_.secret.size(), MSG_NOSIGNAL),
                   "send to the client");
}

std::size_t LocalBodyReceiver::read_bytes(MutableByteView bytes) {
  std::size_t size = 0;
  while (size < bytes.size() && !is_at_end()) {
    if (unread_range_.empty()) receive_part();
    const std::size_t count =
        read_part(bytes.subspan(size, std::min(bytes.size() - size, unread_range_.size())));
    if (offer_.needs_crc) crc_ = compute_crc64(bytes.subspan(size, count), crc_);
    size += count;
    offset_ += count;
    unread_range_.begin += count;
    if (is_at_end() ||
        (file_ && (unread_range_.empty() || offset_ - reported_offset_ >= kProgressIntervalBytes)))
      report_progress();
  }
  return size;
}

void LocalBodyReceiver::receive_part() {
  file_.reset();
  for (MutableByteView bytes = view_object(unread_range_); !bytes.empty();)
    bytes = bytes.subspan(receive_bytes(bytes));
  if (unread_range_.begin >= unread_range_.end || unread_range_.size() > offer_.size_bytes - offset_)
    throw LocalBodyFailure(fmt::format("a part does not fit into size_bytes={}", offer_.size_bytes));
  // A file in /proc may check the reader's privileges rather than the opener's, and a remote one may block
  // without a limit.
  if (file_ && !is_local_regular_file(file_->get()))
    throw LocalBodyFailure("a descriptor is not of a regular file on a local file system");
}

std::size_t LocalBodyReceiver::read_part(MutableByteView bytes) {
  if (!file_) return receive_bytes(bytes);
  const std::size_t count = check_local_call(
      pread(file_->get(), bytes.data(), bytes.size(), static_cast<off_t>(unread_range_.begin)),
      "read the client's file");
  if (count == 0) throw LocalBodyFailure(fmt::format("the file ends at offset {}", unread_range_.begin));
  return count;
}

std::size_t LocalBodyReceiver::receive_bytes(MutableByteView bytes) {
  wait_for_event(POLLIN);
  DescriptorMessage message(bytes);
  const std::size_t count = check_local_call(recvmsg(connection_->get(), &message.header, MSG_CMSG_CLOEXEC),
                                             "receive from the client");
  if (const cmsghdr* control = CMSG_FIRSTHDR(&message.header)) {
    int descriptor = -1;
    std::memcpy(&descriptor, CMSG_DATA(control), sizeof descriptor);
    FileDescriptor file(descriptor, "receive a descriptor");
    if (bytes.data() != view_object(unread_range_).data())
      throw LocalBodyFailure("a descriptor does not begin a part");
    file_.emplace(std::move(file));
  }
  if (count == 0 || (message.header.msg_flags & MSG_CTRUNC) != 0)
    throw LocalBodyFailure("the client has closed its Unix socket, or a descriptor was lost");
  return count;
}

void LocalBodyReceiver::report_progress() {
  const LocalBodyProgress progress{reported_offset_ = offset_, crc_};
  wait_for_event(POLLOUT);
  check_local_call(send(connection_->get(), &progress, sizeof progress, MSG_NOSIGNAL), "send to the client");
}

void LocalBodyReceiver::wait_for_event(short event) const {
  std::array<pollfd, 2> descriptors{
      {{.fd = connection_->get(), .events = event}, {.fd = request_socket_, .events = POLLRDHUP}}};
  while (poll(descriptors.data(), descriptors.size(), /*timeout=*/-1) <= 0) continue;
  if (descriptors[1].revents != 0)
    throw Error(ErrorCode::kUnavailable, "the request body is incomplete: the connection has closed");
}

}  // namespace obt
