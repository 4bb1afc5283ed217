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
  const HttpRequest request{.is_connected = [&] { return is_connected; },
                            .close_input = [&] { input_closure.set_value(); }};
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

}  // namespace
}  // namespace obt
