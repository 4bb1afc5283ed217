// The programs and services that issue AWS credentials. Functions block and throw Error.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/core/units.h"

namespace obt {

struct Credentials {
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;

  bool is_complete() const { return !access_key_id.empty() && !secret_access_key.empty(); }
  bool operator==(const Credentials&) const = default;
};

struct IssuedCredentials {
  Credentials credentials;
  Duration refresh_delay{};
  Duration minimum_refresh_delay{};  // Limits the refreshes that rejections by the store cause.
};

struct RoleRequest {
  std::string sts_endpoint;
  std::string region;
  std::map<std::string, std::string> parameters;  // RoleArn, RoleSessionName and the optional ones.
};

IssuedCredentials run_credential_process(const std::string& command, const std::string& profile_name);
IssuedCredentials assume_role(RoleRequest request, const Credentials& source_credentials);
IssuedCredentials assume_role_with_web_identity(RoleRequest request, const std::string& token_path);
std::string find_container_credentials_url();  // Empty unless the environment names one.
IssuedCredentials fetch_container_credentials();
IssuedCredentials fetch_instance_credentials();  // IMDSv2.

}  // namespace obt
