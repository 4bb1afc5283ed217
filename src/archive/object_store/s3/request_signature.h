// AWS Signature Version 4. libcurl 7 cannot sign UploadPartCopy: it sorts x-amz-copy-source after
// x-amz-copy-source-range.
#pragma once

#include <map>

#include "archive/object_store/s3/credential_provider.h"

namespace obt {

// Adds the headers that authenticate the request, whose body is unsigned. `url` must be canonical: encoded,
// sorted, and with '=' in each parameter. The names of `headers` are in lower case.
void sign_request(std::string_view method, std::string_view url, std::map<std::string, std::string>& headers,
                  const Credentials& credentials, const std::string& region);

}  // namespace obt
