#include "archive/object_store/s3/credential_provider.h"

#include <spdlog/spdlog.h>

#include "archive/object_store/s3/credential_chain.h"
#include "base/core/error.h"

namespace obt {
namespace {

constexpr Duration kFailedRefreshDelay = 10s;
constexpr Duration kMinimumFailedRefreshDelay = 1s;

}  // namespace

CredentialProvider::CredentialProvider(std::string store_endpoint, std::string profile_name)
    : store_endpoint_(std::move(store_endpoint)), profile_name_(std::move(profile_name)) {
  try {
    state_ = load_state();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kUnavailable) throw;
    record_failure(state_, error);
  }
}

void CredentialProvider::record_failure(State& state, const Error& error) {
  if (state.refresh_error != error.what())
    spdlog::warn("event=credential_refresh_failed error=\"{}\"", error.what());
  state.refresh_error = error.what();
  state.refresh_time = std::chrono::steady_clock::now() +
                       (state.credentials.is_complete() ? kFailedRefreshDelay : kMinimumFailedRefreshDelay);
  state.minimum_refresh_delay = kMinimumFailedRefreshDelay;
}

CredentialProvider::State CredentialProvider::load_state() const {
  const IssuedCredentials issued = load_aws_credentials(store_endpoint_, profile_name_);
  return {issued.credentials, std::chrono::steady_clock::now() + issued.refresh_delay,
          issued.minimum_refresh_delay};
}

CredentialProvider::State CredentialProvider::get_state() {
  const std::scoped_lock lock(state_mutex_);
  return state_;
}

void CredentialProvider::refresh_state() {
  State state = get_state();
  try {
    state = load_state();
  } catch (const Error& error) {
    record_failure(state, error);
  }
  const std::scoped_lock lock(state_mutex_);
  state_ = std::move(state);
}

Credentials CredentialProvider::get_credentials() {
  if (const std::unique_lock lock(refresh_mutex_, std::try_to_lock);
      lock && std::chrono::steady_clock::now() >= get_state().refresh_time)
    refresh_state();
  const State state = get_state();
  if (!state.credentials.is_complete()) throw Error(ErrorCode::kUnavailable, "{}", state.refresh_error);
  return state.credentials;
}

bool CredentialProvider::replace_rejected_credentials(const Credentials& rejected_credentials) {
  const std::scoped_lock lock(refresh_mutex_);
  if (get_state().credentials == rejected_credentials &&
      std::chrono::steady_clock::now() >= earliest_retry_time_) {
    refresh_state();
    earliest_retry_time_ = std::chrono::steady_clock::now() + get_state().minimum_refresh_delay;
  }
  return get_state().credentials != rejected_credentials;
}

std::string CredentialProvider::get_refresh_error() { return get_state().refresh_error; }

}  // namespace obt
