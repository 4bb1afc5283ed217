// The AWS credentials of this process, from the environment, the shared files or `credential_process`.
#pragma once

#include <mutex>
#include <optional>
#include <string>

#include "base/core/units.h"

namespace obt {

struct Credentials {
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;

  bool operator==(const Credentials&) const = default;
};

// Thread-safe. If a refresh fails, the previous credentials stay in use and the server judges them.
class CredentialProvider {
 public:
  CredentialProvider();  // Throws kInvalidArgument if no source has credentials.

  Credentials get_credentials();  // Blocks only the thread that performs a due refresh.
  // Returns whether get_credentials() now returns other credentials than those that the server rejected.
  bool replace_rejected_credentials(const Credentials& rejected_credentials);
  std::string get_refresh_error();  // Empty if the last refresh succeeded.

 private:
  struct State {
    Credentials credentials;
    MonotonicTime refresh_time;
    MonotonicTime earliest_retry_time;  // Limits the refreshes that rejections cause.
    std::string refresh_error;
  };

  static State load_state();
  State get_state();
  void refresh_state();

  std::mutex refresh_mutex_;  // Held during refresh_state().
  std::mutex state_mutex_;
  State state_;
};

std::string get_environment_variable(const char* name, const std::string& default_value = "");
std::string find_aws_region();

}  // namespace obt
