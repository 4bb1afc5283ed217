// Selects the source of this process's AWS credentials. docs/s3.md has the order.
#pragma once

#include "archive/object_store/s3/credential_sources.h"

namespace obt {

// Blocks. Throws if the selected source fails: a later source would be another identity. A profile_name that
// is not empty is the only source.
IssuedCredentials load_aws_credentials(const std::string& store_endpoint, const std::string& profile_name);

}  // namespace obt
