#include "archive/object_store/s3/credential_provider.h"

#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <boost/algorithm/string/replace.hpp>
#include <cstring>
#include <map>
#include <nlohmann/json.hpp>

#include "base/config/text_file.h"
#include "base/config/text_values.h"

namespace obt {
namespace {

constexpr Duration kFileRefreshInterval = 10s;
constexpr Duration kMaximumProcessInterval = 1h;
constexpr Duration kMinimumProcessInterval = 1s;
constexpr int kProcessTimeoutSeconds = 60;
constexpr int kTimeoutExitStatus = 124;  // Of timeout(1).
constexpr std::size_t kMaximumProcessOutputBytes = 64 * kKibibyte;

using Profile = std::map<std::string, std::string>;

std::string get_profile_name() { return get_environment_variable("AWS_PROFILE", "default"); }

Path get_shared_file_path(const char* variable_name, const char* file_name) {
  return get_environment_variable(variable_name, get_environment_variable("HOME") + "/.aws/" + file_name);
}

// A section is [NAME] in the credentials file, and [profile NAME] in the configuration file.
void read_profile_file(const Path& path, Profile& profile) {
  if (std::error_code error; !std::filesystem::exists(path, error)) return;
  bool is_selected = false;
  read_text_lines(path, [&](std::string_view line, std::size_t) {
    line = trim_whitespace(line);
    if (line.starts_with('[')) {
      std::string_view name = trim_whitespace(line.substr(1, line.find(']') - 1));
      if (name.starts_with("profile ")) name = trim_whitespace(name.substr(name.find(' ')));
      is_selected = name == get_profile_name();
    } else if (const std::size_t index = line.find('='); is_selected && index != line.npos) {
      profile[to_lower_case(trim_whitespace(line.substr(0, index)))] =
          trim_whitespace(line.substr(index + 1));
    }
  });
}

Profile read_profile() {
  Profile profile;
  read_profile_file(get_shared_file_path("AWS_CONFIG_FILE", "config"), profile);
  read_profile_file(get_shared_file_path("AWS_SHARED_CREDENTIALS_FILE", "credentials"), profile);
  return profile;
}

std::string run_credential_process(const std::string& command) {
  // The child inherits the node's blocked SIGTERM, so the timeout needs SIGKILL too. A null byte ends the
  // output, because a background process of the command may keep the pipe open.
  const std::string shell_command =
      fmt::format(R"(timeout -k 1 {} sh -c '{}' </dev/null; status=$?; printf '\0'; exit $status)",
                  kProcessTimeoutSeconds, boost::replace_all_copy(command, "'", "'\\''"));
  FILE* pipe = popen(shell_command.c_str(), "re");  // NOLINT(cert-env33-c): the setting is a command line.
  if (pipe == nullptr)
    throw Error(ErrorCode::kUnavailable, "cannot start credential_process: {}", std::strerror(errno));
  std::string output;
  for (int byte = fgetc(pipe); byte > 0 && output.size() < kMaximumProcessOutputBytes; byte = fgetc(pipe))
    output += static_cast<char>(byte);
  const int status = pclose(pipe);
  if (status == 0) return output;
  throw Error(ErrorCode::kInvalidArgument, "credential_process of profile {} {}", get_profile_name(),
              WEXITSTATUS(status) == kTimeoutExitStatus
                  ? fmt::format("exceeded its timeout of {} s", kProcessTimeoutSeconds)
                  : fmt::format("exited with status {}", WEXITSTATUS(status)));
}

// Returns the credentials, and the delay until they are to be refreshed: half of their remaining lifetime.
std::pair<Credentials, Duration> parse_process_output(const std::string& output) {
  const auto document = nlohmann::json::parse(output, nullptr, /*allow_exceptions=*/false);
  const auto get_text = [&](const char* name) {
    return document.contains(name) && document[name].is_string() ? document[name].get<std::string>() : "";
  };
  const Credentials credentials{get_text("AccessKeyId"), get_text("SecretAccessKey"),
                                get_text("SessionToken")};
  if (credentials.access_key_id.empty() || credentials.secret_access_key.empty()) {
    // The message omits `output`, which may contain a secret.
    throw Error(
        ErrorCode::kInvalidArgument,
        "credential_process of profile {} printed no JSON object with AccessKeyId and SecretAccessKey",
        get_profile_name());
  }
  if (get_text("Expiration").empty()) return {credentials, kMaximumProcessInterval};
  const Duration lifetime = parse_time(get_text("Expiration")) - std::chrono::system_clock::now();
  return {credentials, std::clamp(lifetime / 2, kMinimumProcessInterval, kMaximumProcessInterval)};
}

}  // namespace

CredentialProvider::CredentialProvider() : state_(load_state()) {}

CredentialProvider::State CredentialProvider::load_state() {
  const Credentials environment{get_environment_variable("AWS_ACCESS_KEY_ID"),
                                get_environment_variable("AWS_SECRET_ACCESS_KEY"),
                                get_environment_variable("AWS_SESSION_TOKEN")};
  if (!environment.access_key_id.empty() && !environment.secret_access_key.empty())
    return {environment, MonotonicTime::max(), MonotonicTime::max()};
  Profile profile = read_profile();
  if (!profile["aws_access_key_id"].empty() && !profile["aws_secret_access_key"].empty()) {
    return {{profile["aws_access_key_id"], profile["aws_secret_access_key"], profile["aws_session_token"]},
            std::chrono::steady_clock::now() + kFileRefreshInterval};
  }
  if (profile["credential_process"].empty()) {
    throw Error(
        ErrorCode::kInvalidArgument,
        "an S3 store needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or give profile "
        "{} in {} aws_access_key_id and aws_secret_access_key, or credential_process",
        get_profile_name(), get_shared_file_path("AWS_SHARED_CREDENTIALS_FILE", "credentials").string());
  }
  const auto [credentials, delay] =
      parse_process_output(run_credential_process(profile["credential_process"]));
  const MonotonicTime now = std::chrono::steady_clock::now();
  return {credentials, now + delay, now + kMinimumProcessInterval};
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
    if (state.refresh_error != error.what())
      spdlog::warn("event=credential_refresh_failed error=\"{}\"", error.what());
    state.refresh_error = error.what();
    state.refresh_time = std::chrono::steady_clock::now() + kFileRefreshInterval;
    state.earliest_retry_time = std::chrono::steady_clock::now() + kMinimumProcessInterval;
  }
  const std::scoped_lock lock(state_mutex_);
  state_ = std::move(state);
}

Credentials CredentialProvider::get_credentials() {
  if (const std::unique_lock lock(refresh_mutex_, std::try_to_lock);
      lock && std::chrono::steady_clock::now() >= get_state().refresh_time)
    refresh_state();
  return get_state().credentials;
}

bool CredentialProvider::replace_rejected_credentials(const Credentials& rejected_credentials) {
  const std::scoped_lock lock(refresh_mutex_);
  if (const State state = get_state(); state.credentials == rejected_credentials &&
                                       std::chrono::steady_clock::now() >= state.earliest_retry_time)
    refresh_state();
  return get_state().credentials != rejected_credentials;
}

std::string CredentialProvider::get_refresh_error() { return get_state().refresh_error; }

std::string get_environment_variable(const char* name, const std::string& default_value) {
  const char* value = std::getenv(name);
  return value && *value ? value : default_value;
}

std::string find_aws_region() {
  std::string region = get_environment_variable("AWS_REGION", get_environment_variable("AWS_DEFAULT_REGION"));
  // With credentials in the environment, the shared files may belong to another service.
  if (region.empty() && get_environment_variable("AWS_ACCESS_KEY_ID").empty())
    region = read_profile()["region"];
  return region.empty() ? "us-east-1" : region;
}

}  // namespace obt
