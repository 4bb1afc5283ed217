// AWS Signature Version 4. libcurl 7 cannot sign UploadPartCopy: it sorts x-amz-copy-source after
// x-amz-copy-source-range.
#pragma once

#include "archive/object_store/s3/credential_sources.h"
#include "archive/object_store/s3/curl_handle.h"

namespace obt {

struct SignatureOptions {
  std::string region;
  std::string service;
  bool signs_body = false;  // Only S3 accepts an unsigned one.
};

// Adds the headers that authenticate the request. Its URL must be canonical: encoded, sorted, and with '=' in
// each parameter.
void sign_request(CurlRequest& request, const Credentials& credentials, const SignatureOptions& options);

}  // namespace obt
