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

}  // namespace
}  // namespace obt
