#include "archive/object_store/s3/curl_handle_pool.h"

#include <gtest/gtest.h>

#include <future>

namespace obt {
namespace {

CurlHandle create_fake_handle(std::promise<void>& closure) {
  return {&closure, [](void* promise) { static_cast<std::promise<void>*>(promise)->set_value(); }};
}

TEST(CurlHandlePoolTest, ReusesTheMostRecentlyReleasedHandle) {
  std::array<std::promise<void>, 2> closures;
  CurlHandlePool pool(1h);
  for (std::promise<void>& closure : closures) pool.release_handle(create_fake_handle(closure));
  EXPECT_EQ(pool.acquire_handle().get(), &closures[1]);
  EXPECT_EQ(closures[0].get_future().wait_for(0s), std::future_status::timeout);
}

TEST(CurlHandlePoolTest, ClosesEachHandleAfterTheIdleTimeout) {
  std::array<std::promise<void>, 2> closures;
  CurlHandlePool pool(1ms);
  for (std::promise<void>& closure : closures) {
    pool.release_handle(create_fake_handle(closure));
    EXPECT_EQ(closure.get_future().wait_for(60s), std::future_status::ready);
  }
}

}  // namespace
}  // namespace obt
