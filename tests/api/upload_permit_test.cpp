#include "api/upload_permit.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>

namespace obt {
namespace {

TEST(UploadPermitTest, PutWaitsOnlyForActivePutsOfASimilarSize) {
  std::promise<std::size_t> read_result;
  bool is_connected = false;
  const HttpRequest large_request{
      .body_bytes = 8 * kMebibyte,
      .read_body = [&](MutableByteView) { return read_result.get_future().get(); },
      .is_connected = [&] { return is_connected; }};
  std::list<UploadPermit> permits;
  for (int index = 0; index < kUploadPermitCount; ++index) permits.emplace_back(large_request);
  EXPECT_THROW(UploadPermit{large_request}, Error);

  HttpRequest small_request = large_request;
  small_request.body_bytes = 20'000;
  EXPECT_NO_THROW(UploadPermit{small_request});

  const std::jthread stalled_reader([&] { permits.front().read_body(large_request.read_body, {}); });
  is_connected = true;
  EXPECT_NO_THROW(UploadPermit{large_request});
  read_result.set_value(0);
}

TEST(UploadPermitTest, SlowUploadEndsWhileOthersWaitForItsMemory) {
  std::atomic<bool> is_connected = true;
  std::atomic<int> waiter_count = 0;
  const HttpRequest request{.body_bytes = 16 * kMebibyte, .is_connected = [&] {
                              thread_local bool has_waited = false;
                              if (!std::exchange(has_waited, true)) ++waiter_count;
                              return is_connected.load();
                            }};
  UploadPermit slow_upload(request);
  std::list<UploadMemory> other_uploads;
  for (int index = 0; index < 32; ++index) other_uploads.emplace_back(request, /*size_class=*/1);
  std::list<std::jthread> waiters;
  for (int index = 0; index < kUploadPermitCount; ++index)
    waiters.emplace_back([&] { EXPECT_THROW(UploadPermit{request}, Error); });
  const ByteSource slow_body = [&](MutableByteView) {
    do std::this_thread::sleep_for(1s);  // That makes it a slow client.
    while (waiter_count < kUploadPermitCount);
    return 0;
  };
  Bytes buffer(1);
  auto last_read = std::async(std::launch::async, [&] { slow_upload.read_body(slow_body, buffer); });
  EXPECT_EQ(last_read.wait_for(20s), std::future_status::ready);
  is_connected = false;
}

}  // namespace
}  // namespace obt
