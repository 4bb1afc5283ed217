// The standard AWS settings of this process: its environment variables and its shared files.
#pragma once

#include <map>
#include <string>

namespace obt {

using AwsProfile = std::map<std::string, std::string>;  // Names are in lower case.

std::string get_environment_variable(const char* name, const std::string& default_value = "");
std::string get_aws_profile_name();
std::string get_aws_credentials_path();
AwsProfile read_aws_profile(const std::string& profile_name);  // Empty if neither file has that profile.

bool is_amazon_endpoint(const std::string& endpoint);
// A profile_name that is not empty precedes the environment.
std::string find_aws_region(const std::string& endpoint, const std::string& profile_name = "");

}  // namespace obt
