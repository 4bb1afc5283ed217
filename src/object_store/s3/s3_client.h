// Signed, retried, path-style S3 requests over libcurl.
#pragma once

#include <map>

#include "config/cluster_config.h"
#include "core/error.h"
#include "object_store/s3/certificate_store.h"
#include "object_store/s3/curl_handle_pool.h"

namespace obt {

inline constexpr std::chrono::seconds kDefaultS3StallTimeout = 60s;

struct S3Request {
  std::string method;
  std::string key;  // Relative to the store's prefix. Empty for a request to the bucket.
  std::map<std::string, std::string> query;
  std::map<std::string, std::string> headers;
  ByteView body;
  std::chrono::seconds stall_timeout = kDefaultS3StallTimeout;
};

struct S3Response {
  std::string request_line;                    // The method and location, for error messages.
  long status = 0;                             // 0 if no response arrived.
  std::map<std::string, std::string> headers;  // Names are in lower case.
  std::string body;
  std::string error_code;  // Empty on success.
  std::string error_message;

  bool is_missing() const { return status == 404 && error_code != "NoSuchBucket"; }
  void check_success() const;  // Throws kNotFound, kUnauthorized, kUnavailable or kIo.
};

// Thread-safe.
class S3Client {
 public:
  // Reads the credentials, the region and any extra CA bundle's path from the environment. Throws
  // kInvalidArgument.
  explicit S3Client(const ArchiveConfig& config);

  // Blocks. Repeats the request for a few seconds after a network error, throttling or a server error.
  S3Response send_request(const S3Request& request);
  const std::string& get_prefix() const { return prefix_; }  // Empty, or ends with '/'.
  std::string format_location(const std::string& key) const;

 private:
  std::string format_url(const S3Request& request) const;
  S3Response send_once(const S3Request& request);

  std::string endpoint_;
  std::string bucket_;
  std::string prefix_;
  std::string signature_options_;
  std::string access_key_id_;
  std::string secret_access_key_;
  std::string session_token_;
  std::optional<CertificateStore> certificates_;  // For an HTTPS endpoint.
  CurlHandlePool handles_{/*idle_timeout=*/15s};
};

std::string format_s3_checksum(ByteView bytes);  // The value of x-amz-checksum-crc32c.

}  // namespace obt
