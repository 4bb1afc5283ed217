#include "api/local_body.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <netinet/in.h>

#include <fstream>
#include <thread>

#include "api/http_client.h"
#include "api/http_connection.h"
#include "base/core/temporary_directory.h"
#include "base/platform/source_file.h"
#include "format/content/containers/input_stream.h"

namespace obt {
namespace {

constexpr std::size_t kLocalFileBytes = 9 * kMebibyte;

// The body is "head", the file without its first byte, and "tail". The server stores each complete body.
class LocalBodyTest : public testing::Test {
 protected:
  LocalBodyTest() {
    std::string content(kLocalFileBytes, 'x');
    for (std::size_t index = 0; index < content.size(); index += 1001)
      content[index] = static_cast<char>(index);
    std::ofstream(path_) << content;
    body_ = "head" + content.substr(1) + "tail";
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    check_system_call(bind(listener_.get(), reinterpret_cast<sockaddr*>(&address), size), "bind a socket");
    getsockname(listener_.get(), reinterpret_cast<sockaddr*>(&address), &size);
    listen(listener_.get(), 2);
    url_ = fmt::format("http://127.0.0.1:{}", ntohs(address.sin_port));
  }

  void SetUp() override {
    if (!is_local_regular_file(FileDescriptor(open(path_.c_str(), O_RDONLY), "open the file").get()))
      GTEST_SKIP() << path_ << " is not on a local file system";
  }

  HttpResponse store_body(const HttpRequest& request) {
    std::string body(readable_bytes_.value_or(*request.body_bytes), '\0');
    request.read_body({reinterpret_cast<std::uint8_t*>(body.data()), body.size()});
    if (readable_bytes_) return {.status = 507};
    stored_bodies_.push_back(body);
    return {};
  }

  void serve_connections() {
    for (int socket = 0; (socket = accept(listener_.get(), nullptr, nullptr)) >= 0;) {
      const FileDescriptor connection(socket, "accept a connection");
      try {
        serve_requests(socket, nullptr, std::bind_front(&LocalBodyTest::store_body, this));
      } catch (const std::exception&) {
        continue;  // The client has closed the connection.
      }
    }
  }

  unsigned post_body(const Path& path, int flags, const std::function<void(std::uint64_t)>& confirm_content) {
    const std::jthread server([this] { serve_connections(); });
    const std::shared_ptr<void> stopper(nullptr, [this](void*) { shutdown(listener_.get(), SHUT_RDWR); });
    const FileDescriptor file(open(path.c_str(), flags), "open the file");
    HttpCall call{"POST", {"/"}, {}, body_.size()};
    call.source = [this, source = create_memory_source(as_bytes(body_))](MutableByteView bytes) {
      was_plain_body_read_ = true;
      return source(bytes);
    };
    const auto write_parts = [&](const ByteSink& write_bytes, const FileRangeSink& write_file) {
      write_bytes(as_bytes("head"));
      write_file(file.get(), {1, kLocalFileBytes});
      write_bytes(as_bytes("tail"));
    };
    call.local_source = {write_parts, confirm_content, /*needs_crc=*/true};
    return HttpClient({"node sat-01", url_, "token"}, 60s).perform_call(call).status;
  }

  void expect_plain_body(const Path& path, int flags) {
    EXPECT_EQ(post_body(path, flags, [](std::uint64_t) { ADD_FAILURE() << "the node has read the file"; }),
              200);
    EXPECT_TRUE(was_plain_body_read_);
    EXPECT_TRUE(stored_bodies_ == std::vector{body_});
  }

  TemporaryDirectory directory_;
  const Path path_ = directory_.get_path() / "file";
  const FileDescriptor listener_{socket(AF_INET, SOCK_STREAM, 0), "create a socket"};
  std::string url_;
  std::string body_;
  std::optional<std::size_t> readable_bytes_;  // The server refuses the body after these.
  std::vector<std::string> stored_bodies_;
  bool was_plain_body_read_ = false;
};

TEST_F(LocalBodyTest, NodeReadsTheFileAndReportsTheCrcOfTheBody) {
  std::uint64_t reported_crc = 0;
  EXPECT_EQ(post_body(path_, O_RDONLY, [&](std::uint64_t crc) { reported_crc = crc; }), 200);
  EXPECT_EQ(reported_crc, compute_crc64(as_bytes(body_), 0));
  EXPECT_FALSE(was_plain_body_read_);
  EXPECT_TRUE(stored_bodies_ == std::vector{body_});
}

TEST_F(LocalBodyTest, UnconfirmedBodyIsIncomplete) {
  EXPECT_THROW(
      post_body(path_, O_RDONLY, [](std::uint64_t) { throw Error(ErrorCode::kInvalidArgument, "changed"); }),
      Error);
  EXPECT_TRUE(stored_bodies_.empty());
}

TEST_F(LocalBodyTest, RefusalDuringTheBodyReachesTheClient) {
  readable_bytes_ = kMebibyte;
  EXPECT_EQ(post_body(path_, O_RDONLY, {}), 507);
  EXPECT_FALSE(was_plain_body_read_);
}

TEST_F(LocalBodyTest, WriteOnlyDescriptorIsNotRead) { expect_plain_body(path_, O_WRONLY); }
TEST_F(LocalBodyTest, PathDescriptorIsNotRead) { expect_plain_body(path_, O_PATH); }
TEST_F(LocalBodyTest, DeviceIsNotRead) { expect_plain_body("/dev/zero", O_RDONLY); }

TEST_F(LocalBodyTest, TruncatedFileIsLeftToThePlainBody) {
  std::filesystem::resize_file(path_, kLocalFileBytes - 1);
  expect_plain_body(path_, O_RDONLY);
}

TEST(LocalBodyOfferTest, ClientSendsNothingToAProcessWithoutTheSecret) {
  const LocalSource source{
      [](const ByteSink&, const FileRangeSink&) { ADD_FAILURE() << "the body was sent"; }};
  LocalBodySender sender(source, 1);
  auto offer = decode_value<LocalBodyOffer>(parse_hex(sender.format_offer()));
  offer.secret[0] ^= 1;
  LocalBodyReceiver receiver(format_hex(encode_value(offer)), /*request_socket=*/-1);
  receiver.connect_to_client();
  EXPECT_THROW(sender.send_body([](bool) {}), LocalBodyFailure);
  EXPECT_FALSE(sender.was_accepted());
}

TEST(LocalBodyOfferTest, NodeRejectsAMalformedOfferAndOneFromAnotherHost) {
  EXPECT_THROW(LocalBodyReceiver("00", -1), LocalBodyFailure);
  EXPECT_THROW(
      LocalBodyReceiver(format_hex(encode_value(LocalBodyOffer{.host_id = "other", .size_bytes = 1})), -1),
      LocalBodyFailure);
}

}  // namespace
}  // namespace obt
