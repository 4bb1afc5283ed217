// The AWS credentials of this process, which are refreshed before they expire.
#pragma once

#include <mutex>

#include "archive/object_store/s3/credential_sources.h"
#include "base/core/error.h"

namespace obt {

// Thread-safe. If a refresh fails, the previous credentials stay in use and the server judges them.
class CredentialProvider {
 public:
  // Throws kInvalidArgument if the settings name no source of credentials.
  CredentialProvider(std::string store_endpoint, std::string profile_name);

  // Blocks only the thread that performs a due refresh. Throws kUnavailable until the source has issued any.
  Credentials get_credentials();
  // Returns whether get_credentials() now returns other credentials than those that the server rejected.
  bool replace_rejected_credentials(const Credentials& rejected_credentials);
  std::string get_refresh_error();  // Empty if the last refresh succeeded.

 private:
  struct State {
    Credentials credentials;
    MonotonicTime refresh_time;
    Duration minimum_refresh_delay{};  // Between the refreshes that rejections cause.
    std::string refresh_error;
  };

  static void record_failure(State& state, const Error& error);
  State load_state() const;
  State get_state();
  void refresh_state();

  const std::string store_endpoint_;
  const std::string profile_name_;
  std::mutex refresh_mutex_;  // Held during refresh_state(). Guards earliest_retry_time_.
  MonotonicTime earliest_retry_time_;
  std::mutex state_mutex_;
  State state_;
};

}  // namespace obt
