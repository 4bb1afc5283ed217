#include "api/http_client.h"

#include <gmock/gmock.h>
#include <netinet/in.h>

#include <thread>

#include "base/platform/file_descriptor.h"

namespace obt {
namespace {

// Listens on a free loopback port, and returns the address.
std::string start_listening(int socket) {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  check_system_call(bind(socket, reinterpret_cast<sockaddr*>(&address), size), "bind a socket");
  check_system_call(getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size), "read its address");
  check_system_call(listen(socket, 1), "listen");
  return fmt::format("127.0.0.1:{}", ntohs(address.sin_port));
}

TEST(HttpClientTest, UploadTimesOutWhenTheServerStopsReading) {
  constexpr Duration kUploadTimeout = 1s;
  const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0), "create a socket");
  HttpClient client({"node sat-01", "http://" + start_listening(listener.get()), "token"}, kUploadTimeout);
  const auto get_elapsed_time = [start = std::chrono::steady_clock::now()] {
    return std::chrono::steady_clock::now() - start;
  };
  bool is_cancelled = false;
  client.set_cancellation_check([&] { return is_cancelled = get_elapsed_time() > 60s; });
  const ByteSource zeros = [](MutableByteView buffer) {
    std::ranges::fill(buffer, 0);
    return buffer.size();
  };
  // More than the server's socket buffers, and too little to wait for "100 Continue".
  const HttpCall upload{"POST", {"/"}, zeros, kMebibyte};

  EXPECT_THAT([&] { client.perform_call(upload); },
              testing::Throws<Error>(testing::Property(&Error::get_code, ErrorCode::kUnavailable)));
  EXPECT_GE(get_elapsed_time(), kUploadTimeout);
  EXPECT_FALSE(is_cancelled);
}

TEST(HttpClientTest, RequestThatFitsTheSocketBufferTimesOutOnAFrozenServer) {
  const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0), "create a socket");
  HttpClient client({"node sat-01", "http://" + start_listening(listener.get()), "token"}, 1s);
  bool is_cancelled = false;
  client.set_cancellation_check([&, deadline = std::chrono::steady_clock::now() + 60s] {
    return is_cancelled = std::chrono::steady_clock::now() > deadline;
  });
  EXPECT_THROW(client.perform_call({"POST", {"/"}}), Error);
  EXPECT_FALSE(is_cancelled);
}

TEST(HttpClientTest, SlowRequestLastsWhileTheServerAnswersOthers) {
  const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0), "create a socket");
  HttpClient client({"node sat-01", "http://" + start_listening(listener.get()), "token"}, 6s);
  const std::jthread server([&] {
    const auto send_response = [](int connection) {
      std::array<char, 1024> request{};
      constexpr std::string_view kResponse = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n";
      recv(connection, request.data(), request.size(), 0);
      send(connection, kResponse.data(), kResponse.size(), MSG_NOSIGNAL);
      close(connection);
    };
    const int slow_connection = accept(listener.get(), nullptr, nullptr);
    for (int probe_count = 0; probe_count < 4; ++probe_count)
      send_response(accept(listener.get(), nullptr, nullptr));
    send_response(slow_connection);
  });
  EXPECT_NO_THROW(client.perform_call({"POST", {"/"}}));
  shutdown(listener.get(), SHUT_RDWR);
}

TEST(HttpClientTest, RequestEndsWhileTheServerListsAStalledDisk) {
  const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0), "create a socket");
  HttpClient client({"node sat-01", "http://" + start_listening(listener.get()), "token"}, 3s);
  client.set_cancellation_check([deadline = std::chrono::steady_clock::now() + 60s] {
    return std::chrono::steady_clock::now() > deadline;
  });
  const std::jthread server([&] {
    const std::string body =
        R"({"node": "sat-01", "problems": [{"kind": "disk_stalled", "nodes": ["sat-01"]}]})";
    const std::string response =
        fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{}", body.size(), body);
    const FileDescriptor stalled_connection(accept(listener.get(), nullptr, nullptr), "accept a connection");
    for (int connection = 0; (connection = accept(listener.get(), nullptr, nullptr)) >= 0;
         close(connection)) {
      std::array<char, 1024> request{};
      recv(connection, request.data(), request.size(), 0);
      send(connection, response.data(), response.size(), MSG_NOSIGNAL);
    }
  });
  EXPECT_THAT(
      [&] {
        client.perform_call({"POST", {"/"}});
      },
      testing::ThrowsMessage<Error>(testing::HasSubstr("disk_stalled")));
  shutdown(listener.get(), SHUT_RDWR);
}

TEST(HttpClientTest, UploadOutlastsItsTimeoutOnlyInAQueue) {
  for (const bool has_queue : {false, true}) {
    const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0), "create a socket");
    HttpClient client({"node sat-01", "http://" + start_listening(listener.get()), "token"}, 6s);
    bool is_cancelled = false;
    client.set_cancellation_check([&, deadline = std::chrono::steady_clock::now() + (has_queue ? 12s : 60s)] {
      return is_cancelled = std::chrono::steady_clock::now() > deadline;
    });
    const std::jthread server([&] {
      const FileDescriptor upload(accept(listener.get(), nullptr, nullptr), "accept the upload");
      constexpr std::string_view kContinue = "HTTP/1.1 100 Continue\r\n\r\n";
      send(upload.get(), kContinue.data(), kContinue.size(), MSG_NOSIGNAL);
      const std::string body = fmt::format(R"({{"has_queued_uploads": {}}})", has_queue);
      const auto response = fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{}", body.size(), body);
      for (int probe = 0; (probe = accept(listener.get(), nullptr, nullptr)) >= 0; close(probe)) {
        std::array<char, 1024> request{};
        recv(probe, request.data(), request.size(), 0);
        send(probe, response.data(), response.size(), MSG_NOSIGNAL);
      }
    });
    const ByteSource zeros = [](MutableByteView buffer) {
      return std::ranges::fill(buffer, 0) - buffer.begin();
    };
    EXPECT_THROW(client.perform_call({"POST", {"/"}, zeros, kGibibyte}), Error);
    EXPECT_EQ(is_cancelled, has_queue);
    shutdown(listener.get(), SHUT_RDWR);
  }
}

}  // namespace
}  // namespace obt
