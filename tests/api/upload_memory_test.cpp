#include "api/upload_memory.h"

#include <gtest/gtest.h>

#include <future>
#include <list>
#include <thread>

namespace obt {
namespace {

TEST(UploadMemoryTest, BoundsUploadsAndCancelsAStalledOneForAnother) {
  std::promise<void> input_closure;
  bool is_connected = false;
  HttpRequest request{.is_connected = [&] { return is_connected; },
                      .close_input = [&] { input_closure.set_value(); }};
  request.body_bytes = 100 * kMebibyte;
  auto stalled_upload = std::make_unique<UploadMemory>(request, /*size_class=*/0);
  std::list<UploadMemory> uploads;
  for (int count = 1; count < 24; ++count) uploads.emplace_back(request, /*size_class=*/0);
  EXPECT_THROW(UploadMemory(request, /*size_class=*/0), Error);
  EXPECT_NO_THROW(UploadMemory(request, /*size_class=*/1));

  const std::jthread reader([&] {
    const ByteSource stalled_body = [&](MutableByteView) {
      input_closure.get_future().wait();
      return 0;
    };
    EXPECT_THROW(stalled_upload->read_body(stalled_body, {}), Error);
    stalled_upload.reset();
  });
  is_connected = true;
  EXPECT_NO_THROW(UploadMemory(request, /*size_class=*/0, /*stall_timeout=*/10ms));
}

TEST(UploadMemoryTest, LongReadWithProgressIsNoStall) {
  bool is_connected = false;
  HttpRequest request{.is_connected = [&] { return std::exchange(is_connected, false); },
                      .close_input = [] { ADD_FAILURE() << "the upload was cancelled"; }};
  request.body_bytes = 100 * kMebibyte;
  std::list<UploadMemory> uploads;
  for (int count = 0; count < 24; ++count) uploads.emplace_back(request, /*size_class=*/0);
  const ByteSource slow_body = [&](MutableByteView bytes) {
    std::this_thread::sleep_for(bytes.size() * 1us);
    is_connected = true;  // For one check by the waiting upload.
    EXPECT_THROW(UploadMemory(request, /*size_class=*/0, /*stall_timeout=*/5s), Error);
    return bytes.size();
  };
  Bytes buffer(5 * kMebibyte);
  EXPECT_EQ(uploads.front().read_body(slow_body, buffer), buffer.size());
}

TEST(UploadMemoryTest, ChargesUnknownSizesAsTheyArriveWithoutDeadlock) {
  const HttpRequest request{.is_connected = [] { return false; }};  // So any wait throws.
  const ByteSource body = [](MutableByteView bytes) { return bytes.size(); };
  Bytes buffer(30 * kMebibyte);
  std::list<UploadMemory> uploads;
  for (int count = 0; count < 288; ++count) uploads.emplace_back(request, /*size_class=*/0);
  EXPECT_THROW(UploadMemory(request, /*size_class=*/0), Error);
  EXPECT_EQ(uploads.front().read_body(body, buffer), buffer.size());
  EXPECT_THROW(uploads.back().read_body(body, buffer), Error);
  uploads.pop_front();
  EXPECT_EQ(uploads.back().read_body(body, buffer), buffer.size());
}

}  // namespace
}  // namespace obt
