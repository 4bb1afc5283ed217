#include "archive/object_store/s3/aws_settings.h"

#include <regex>

#include "base/config/text_file.h"
#include "base/config/text_values.h"

namespace obt {
namespace {

Path get_shared_file_path(const char* variable_name, const char* file_name) {
  return get_environment_variable(variable_name, get_environment_variable("HOME") + "/.aws/" + file_name);
}

// A section is [NAME] in the credentials file, and [profile NAME] in the configuration file.
void read_profile_file(const Path& path, const std::string& profile_name, AwsProfile& profile) {
  if (std::error_code error; !std::filesystem::exists(path, error)) return;
  bool is_selected = false;
  read_text_lines(path, [&](std::string_view line, std::size_t) {
    line = trim_whitespace(line);
    if (line.starts_with('[')) {
      std::string_view name = trim_whitespace(line.substr(1, line.find(']') - 1));
      if (name.starts_with("profile ")) name = trim_whitespace(name.substr(name.find(' ')));
      is_selected = name == profile_name;
    } else if (const std::size_t index = line.find('='); is_selected && index != line.npos) {
      profile[to_lower_case(trim_whitespace(line.substr(0, index)))] =
          trim_whitespace(line.substr(index + 1));
    }
  });
}

}  // namespace

std::string get_environment_variable(const char* name, const std::string& default_value) {
  const char* value = std::getenv(name);
  return value && *value ? value : default_value;
}

std::string get_aws_profile_name() { return get_environment_variable("AWS_PROFILE", "default"); }

std::string get_aws_credentials_path() {
  return get_shared_file_path("AWS_SHARED_CREDENTIALS_FILE", "credentials");
}

AwsProfile read_aws_profile(const std::string& profile_name) {
  AwsProfile profile;
  read_profile_file(get_shared_file_path("AWS_CONFIG_FILE", "config"), profile_name, profile);
  read_profile_file(get_aws_credentials_path(), profile_name, profile);
  return profile;
}

bool is_amazon_endpoint(const std::string& endpoint) {
  return std::regex_match(to_lower_case(endpoint),
                          std::regex(R"(https?://[-.a-z0-9]+\.amazonaws\.com(\.cn)?(:\d+)?(/.*)?)"));
}

std::string find_aws_region(const std::string& endpoint, const std::string& profile_name) {
  // A regional endpoint accepts no other region.
  const std::string url = to_lower_case(endpoint);
  if (std::smatch match;
      is_amazon_endpoint(url) &&
      std::regex_search(url, match, std::regex(R"([.-]([a-z]{2}(-[a-z]+)+-\d+)(\.vpce)?\.amazonaws\.com)")))
    return match[1];
  std::string region = profile_name.empty() ? "" : read_aws_profile(profile_name)["region"];
  if (region.empty())
    region = get_environment_variable("AWS_REGION", get_environment_variable("AWS_DEFAULT_REGION"));
  // With keys in the environment, a profile that AWS_PROFILE does not name may belong to another service.
  if (region.empty() && profile_name.empty() &&
      (get_environment_variable("AWS_ACCESS_KEY_ID").empty() ||
       !get_environment_variable("AWS_PROFILE").empty()))
    region = read_aws_profile(get_aws_profile_name())["region"];
  return region.empty() ? "us-east-1" : region;
}

}  // namespace obt
