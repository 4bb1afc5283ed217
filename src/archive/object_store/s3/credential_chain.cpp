#include "archive/object_store/s3/credential_chain.h"

#include <set>

#include "archive/object_store/s3/aws_settings.h"
#include "base/core/error.h"

namespace obt {
namespace {

constexpr Duration kProfileRefreshDelay = 10s;
constexpr Duration kEnvironmentRefreshDelay = 1h;

Credentials get_environment_keys() {
  return {get_environment_variable("AWS_ACCESS_KEY_ID"), get_environment_variable("AWS_SECRET_ACCESS_KEY"),
          get_environment_variable("AWS_SESSION_TOKEN")};
}

// Ceph and MinIO serve STS at their S3 endpoints, and must not have their users' tokens sent to Amazon.
RoleRequest create_role_request(const std::string& store_endpoint, const std::string& region,
                                AwsProfile profile) {
  RoleRequest request{store_endpoint, region, {{"RoleSessionName", "obt"}}};
  if (is_amazon_endpoint(store_endpoint)) {
    request.sts_endpoint = fmt::format("https://sts.{}.amazonaws.com{}", request.region,
                                       request.region.starts_with("cn-") ? ".cn" : "");
  }
  request.sts_endpoint = get_environment_variable("AWS_ENDPOINT_URL_STS", request.sts_endpoint);
  for (const auto& [setting, parameter] : {std::pair("role_arn", "RoleArn"),
                                           {"role_session_name", "RoleSessionName"},
                                           {"external_id", "ExternalId"},
                                           {"duration_seconds", "DurationSeconds"}}) {
    if (!profile[setting].empty()) request.parameters[parameter] = profile[setting];
  }
  return request;
}

// The credentials that `profile` has without its role.
std::optional<IssuedCredentials> load_own_credentials(const std::string& profile_name, AwsProfile& profile) {
  const Credentials keys{profile["aws_access_key_id"], profile["aws_secret_access_key"],
                         profile["aws_session_token"]};
  if (keys.is_complete()) return IssuedCredentials{keys, kProfileRefreshDelay};
  if (!profile["credential_process"].empty())
    return run_credential_process(profile["credential_process"], profile_name);
  const std::string& source = profile["credential_source"];
  if (source == "EcsContainer") return fetch_container_credentials();
  if (source == "Ec2InstanceMetadata") return fetch_instance_credentials();
  if (source == "Environment" && get_environment_keys().is_complete())
    return IssuedCredentials{get_environment_keys(), kProfileRefreshDelay};
  if (!source.empty()) {
    throw Error(
        ErrorCode::kInvalidArgument,
        "credential_source={} of profile {} must be EcsContainer, Ec2InstanceMetadata, or Environment with "
        "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY",
        source, profile_name);
  }
  if (profile.contains("sso_session") || profile.contains("sso_start_url")) {
    throw Error(ErrorCode::kInvalidArgument,
                "profile {0} uses SSO: select a profile with `credential_process = aws configure "
                "export-credentials --profile {0}`",
                profile_name);
  }
  return std::nullopt;
}

// visited_names are the profiles whose source_profile settings have led to this one.
std::optional<IssuedCredentials> load_profile_credentials(const std::string& store_endpoint,
                                                          const std::string& region,
                                                          const std::string& profile_name,
                                                          std::set<std::string> visited_names = {}) {
  if (!visited_names.insert(profile_name).second)
    throw Error(ErrorCode::kInvalidArgument, "source_profile forms a cycle through profile {}", profile_name);
  AwsProfile profile = read_aws_profile(profile_name);
  if (profile["role_arn"].empty()) return load_own_credentials(profile_name, profile);
  if (!profile["mfa_serial"].empty())
    throw Error(ErrorCode::kInvalidArgument,
                "role_arn of profile {} needs an MFA code, which no node can enter", profile_name);
  const RoleRequest request = create_role_request(store_endpoint, region, profile);
  if (!profile["web_identity_token_file"].empty())
    return assume_role_with_web_identity(request, profile["web_identity_token_file"]);
  const std::string source_name =
      profile["source_profile"].empty() ? profile_name : profile["source_profile"];
  const std::optional<IssuedCredentials> source =
      source_name == profile_name
          ? load_own_credentials(profile_name, profile)
          : load_profile_credentials(store_endpoint, region, source_name, visited_names);
  if (source) return assume_role(request, source->credentials);
  throw Error(
      ErrorCode::kInvalidArgument,
      "role_arn of profile {} cannot be assumed: profile {} has no keys, source_profile, credential_source "
      "or web_identity_token_file",
      profile_name, source_name);
}

// Beside keys in the environment, the default profile may be that of another program or user.
bool does_profile_override_environment() {
  const bool is_profile_named = !get_environment_variable("AWS_PROFILE").empty();
  try {
    AwsProfile profile = read_aws_profile(get_aws_profile_name());
    return !profile["role_arn"].empty() &&
           (is_profile_named || profile["credential_source"] == "Environment");
  } catch (const Error&) {
    if (is_profile_named) throw;
    return false;
  }
}

}  // namespace

IssuedCredentials load_aws_credentials(const std::string& store_endpoint, const std::string& profile_name) {
  const std::string region = find_aws_region(store_endpoint, profile_name);
  if (!profile_name.empty()) {
    if (const auto issued = load_profile_credentials(store_endpoint, region, profile_name)) return *issued;
    throw Error(ErrorCode::kInvalidArgument,
                "profile {}, which the cluster file names, has no credentials in {}", profile_name,
                get_aws_credentials_path());
  }
  if (const Credentials keys = get_environment_keys();
      keys.is_complete() && !does_profile_override_environment())
    return {keys, kEnvironmentRefreshDelay, kEnvironmentRefreshDelay};
  if (const auto issued = load_profile_credentials(store_endpoint, region, get_aws_profile_name()))
    return *issued;
  if (const std::string role_arn = get_environment_variable("AWS_ROLE_ARN"); !role_arn.empty()) {
    const std::string token_path = get_environment_variable("AWS_WEB_IDENTITY_TOKEN_FILE");
    if (token_path.empty())
      throw Error(ErrorCode::kInvalidArgument, "AWS_ROLE_ARN needs AWS_WEB_IDENTITY_TOKEN_FILE");
    const AwsProfile role{{"role_arn", role_arn},
                          {"role_session_name", get_environment_variable("AWS_ROLE_SESSION_NAME")}};
    return assume_role_with_web_identity(create_role_request(store_endpoint, region, role), token_path);
  }
  // A mistyped profile, or half a key pair, must not select the machine's identity.
  const bool has_incomplete_settings =
      get_environment_keys() != Credentials() ||
      (!get_environment_variable("AWS_PROFILE").empty() && read_aws_profile(get_aws_profile_name()).empty());
  if (!has_incomplete_settings) {
    if (!find_container_credentials_url().empty()) return fetch_container_credentials();
    // An instance's credentials are valid only at Amazon, and another store must not receive their token.
    if (is_amazon_endpoint(store_endpoint) ||
        !get_environment_variable("AWS_EC2_METADATA_SERVICE_ENDPOINT").empty())
      return fetch_instance_credentials();
  }
  throw Error(
      ErrorCode::kInvalidArgument,
      "an S3 store needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or give profile "
      "{} in {} aws_access_key_id and aws_secret_access_key, role_arn, credential_source or "
      "credential_process",
      get_aws_profile_name(), get_aws_credentials_path());
}

}  // namespace obt
