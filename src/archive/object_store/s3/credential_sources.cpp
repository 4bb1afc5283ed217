#include "archive/object_store/s3/credential_sources.h"

#include <sys/wait.h>

#include <boost/algorithm/string/replace.hpp>
#include <cstring>
#include <nlohmann/json.hpp>
#include <pugixml.hpp>

#include "archive/object_store/s3/aws_settings.h"
#include "archive/object_store/s3/certificate_store.h"
#include "archive/object_store/s3/request_retries.h"
#include "archive/object_store/s3/request_signature.h"
#include "base/config/text_file.h"
#include "base/config/text_values.h"

namespace obt {
namespace {

constexpr Duration kMaximumRefreshDelay = 1h;
constexpr Duration kMinimumRefreshDelay = 1s;
constexpr int kProcessTimeoutSeconds = 60;
constexpr int kTimeoutExitStatus = 124;  // Of timeout(1).
constexpr std::size_t kMaximumProcessOutputBytes = 64 * kKibibyte;
constexpr long kStsTimeoutSeconds = 30;
constexpr long kMetadataTimeoutSeconds = 5;

enum class CredentialService { kSts, kMetadata };

// The credentials are refreshed after half of their remaining lifetime. No error quotes a field's value.
IssuedCredentials read_credential_fields(const std::string& source_name,
                                         const std::function<std::string(const char*)>& get_field) {
  IssuedCredentials issued{
      {get_field("AccessKeyId"), get_field("SecretAccessKey"), get_field("SessionToken")},
      kMaximumRefreshDelay,
      kMinimumRefreshDelay};
  if (!issued.credentials.is_complete())
    throw Error(ErrorCode::kInvalidArgument, "{} returned no AccessKeyId and SecretAccessKey", source_name);
  if (issued.credentials.session_token.empty()) issued.credentials.session_token = get_field("Token");
  if (const std::string expiration = get_field("Expiration"); !expiration.empty()) {
    const Duration lifetime = parse_time(expiration) - std::chrono::system_clock::now();
    issued.refresh_delay = std::clamp(lifetime / 2, kMinimumRefreshDelay, kMaximumRefreshDelay);
  }
  return issued;
}

IssuedCredentials parse_json_credentials(const std::string& source_name, const std::string& text) {
  const auto document = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  return read_credential_fields(source_name, [&](const char* name) {
    return document.contains(name) && document[name].is_string() ? document[name].get<std::string>() : "";
  });
}

std::string read_token_file(const std::string& path) {
  return std::string(trim_whitespace(read_text_file(path)));
}

std::string remove_trailing_slashes(const std::string& url) {
  return url.substr(0, url.find_last_not_of('/') + 1);
}

// Returns the body of a successful response.
std::string call_service(CredentialService service, const std::string& source_name,
                         const CurlRequest& request) {
  const CurlHandle handle = create_curl_handle();
  std::optional<CertificateStore> certificates;
  if (request.url.starts_with("https://")) certificates.emplace(get_environment_variable("AWS_CA_BUNDLE"));
  for (RequestRetries retries;;) {
    const bool is_sts = service == CredentialService::kSts;
    curl_easy_setopt(handle.get(), CURLOPT_TIMEOUT, is_sts ? kStsTimeoutSeconds : kMetadataTimeoutSeconds);
    // Through a proxy, a link-local address would return the credentials of the proxy's machine.
    if (!is_sts) curl_easy_setopt(handle.get(), CURLOPT_NOPROXY, "*");
    if (certificates) certificates->configure_handle(handle.get());
    CurlResponse response = perform_request(handle.get(), request);
    if (response.status == 200) return std::move(response.body);
    pugi::xml_document document;
    if (!document.load_string(response.body.c_str())) document.reset();
    const pugi::xml_node error = document.select_node("//Error").node();
    const std::string_view code = error.child_value("Code");
    const bool is_throttled = response.status == 429 || code == "Throttling";
    if ((is_throttled || response.status == 0 || response.status >= 500) &&
        retries.wait_for_retry(is_throttled))
      continue;
    // A refusal may end without a restart too, as when an expired token file is renewed.
    throw Error(ErrorCode::kUnavailable, "{} failed at {}: {}", source_name, request.url,
                response.status == 0
                    ? response.network_error
                    : fmt::format("HTTP {} {} {}", response.status, code, error.child_value("Message")));
  }
}

// AssumeRoleWithWebIdentity is unsigned, and has no signing_credentials.
IssuedCredentials call_sts(const char* action, RoleRequest role, const Credentials* signing_credentials) {
  const std::string source_name = fmt::format("STS {} for role {}", action, role.parameters.at("RoleArn"));
  role.parameters.insert({{"Action", action}, {"Version", "2011-06-15"}});
  const std::string body = format_url_parameters(role.parameters);
  CurlRequest request{"POST",
                      remove_trailing_slashes(role.sts_endpoint) + "/",
                      {{"content-type", "application/x-www-form-urlencoded"}},
                      as_bytes(body)};
  if (signing_credentials != nullptr)
    sign_request(request, *signing_credentials, {role.region, "sts", /*signs_body=*/true});
  pugi::xml_document document;
  if (!document.load_string(call_service(CredentialService::kSts, source_name, request).c_str()))
    document.reset();
  const pugi::xml_node fields = document.select_node("//Credentials").node();
  return read_credential_fields(source_name, [&](const char* name) { return fields.child_value(name); });
}

}  // namespace

IssuedCredentials run_credential_process(const std::string& command, const std::string& profile_name) {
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
  const std::string source_name = "credential_process of profile " + profile_name;
  if (status == 0) return parse_json_credentials(source_name, output);
  throw Error(ErrorCode::kUnavailable, "{} {}", source_name,
              WEXITSTATUS(status) == kTimeoutExitStatus
                  ? fmt::format("exceeded its timeout of {} s", kProcessTimeoutSeconds)
                  : fmt::format("exited with status {}", WEXITSTATUS(status)));
}

IssuedCredentials assume_role(RoleRequest request, const Credentials& source_credentials) {
  return call_sts("AssumeRole", std::move(request), &source_credentials);
}

IssuedCredentials assume_role_with_web_identity(RoleRequest request, const std::string& token_path) {
  request.parameters["WebIdentityToken"] = read_token_file(token_path);
  return call_sts("AssumeRoleWithWebIdentity", std::move(request), nullptr);
}

std::string find_container_credentials_url() {
  const std::string path = get_environment_variable("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI");
  return path.empty() ? get_environment_variable("AWS_CONTAINER_CREDENTIALS_FULL_URI")
                      : "http://169.254.170.2" + path;
}

IssuedCredentials fetch_container_credentials() {
  const std::string source_name = "the request for container credentials";
  CurlRequest request{"GET", find_container_credentials_url()};
  if (request.url.empty()) {
    throw Error(ErrorCode::kInvalidArgument,
                "{} needs AWS_CONTAINER_CREDENTIALS_RELATIVE_URI or AWS_CONTAINER_CREDENTIALS_FULL_URI",
                source_name);
  }
  const std::string token_path = get_environment_variable("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE");
  const std::string token = token_path.empty() ? get_environment_variable("AWS_CONTAINER_AUTHORIZATION_TOKEN")
                                               : read_token_file(token_path);
  if (token.find_first_of("\r\n") != std::string::npos)
    throw Error(ErrorCode::kInvalidArgument, "the container's authorization token has a line break");
  if (!token.empty()) request.headers["authorization"] = token;
  return parse_json_credentials(source_name,
                                call_service(CredentialService::kMetadata, source_name, request));
}

IssuedCredentials fetch_instance_credentials() {
  const std::string source_name = "the request for the credentials of the instance's role";
  if (to_lower_case(get_environment_variable("AWS_EC2_METADATA_DISABLED")) == "true")
    throw Error(ErrorCode::kInvalidArgument, "AWS_EC2_METADATA_DISABLED forbids {}", source_name);
  const std::string endpoint = remove_trailing_slashes(
      get_environment_variable("AWS_EC2_METADATA_SERVICE_ENDPOINT", "http://169.254.169.254"));
  const auto fetch_line = [&](const CurlRequest& request) {
    const std::string body = call_service(CredentialService::kMetadata, source_name, request);
    return body.substr(0, body.find_first_of("\r\n"));
  };
  const std::string token =
      fetch_line({"PUT", endpoint + "/latest/api/token", {{"x-aws-ec2-metadata-token-ttl-seconds", "300"}}});
  CurlRequest request{
      "GET", endpoint + "/latest/meta-data/iam/security-credentials/", {{"x-aws-ec2-metadata-token", token}}};
  request.url += fetch_line(request);  // The name of the role.
  return parse_json_credentials(source_name,
                                call_service(CredentialService::kMetadata, source_name, request));
}

}  // namespace obt
