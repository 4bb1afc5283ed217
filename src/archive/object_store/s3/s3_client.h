// Signed, retried, path-style S3 requests over libcurl.
#pragma once

#include <atomic>
#include <map>

#include "archive/object_store/s3/certificate_store.h"
#include "archive/object_store/s3/credential_provider.h"
#include "archive/object_store/s3/curl_handle_pool.h"
#include "base/config/cluster_config.h"
#include "base/core/error.h"

namespace obt {

inline constexpr std::chrono::seconds kDefaultS3StallTimeout = 60s;
inline constexpr const char* kChecksumHeader = "x-amz-checksum-crc32c";
inline constexpr const char* kCopySourceHeader = "x-amz-copy-source";
inline constexpr long kNotFoundStatus = 404;
inline constexpr long kConflict = 409;
inline constexpr long kPreconditionFailed = 412;
inline constexpr long kNotImplemented = 501;

struct S3Request {
  std::string method;
  std::string key;  // Relative to the store's prefix. Empty for a request to the bucket.
  std::map<std::string, std::string> query;
  HeaderMap headers;
  ByteView body;
  std::chrono::seconds stall_timeout = kDefaultS3StallTimeout;
};

struct S3Response : CurlResponse {
  std::string request_line;   // The method and location, for error messages.
  std::string bucket_region;  // Set if an error names it.
  std::string error_code;     // Empty on success.
  std::string error_message;

  // A proxy's 404 has none of these codes.
  bool is_missing() const {
    return error_code == "NoSuchKey" || error_code == "NoSuchUpload" || error_code == "NoSuchVersion";
  }
  // Whether a policy forbids the request. The response to HEAD has no body, and thus no error code.
  bool is_denied() const {
    return error_code.find("AccessDenied") != std::string::npos ||
           (status == 403 && error_code == "UnknownError");
  }
  bool is_transient() const;
  void check_success() const;  // Throws kNotFound, kUnavailable or kIo.
};

// Thread-safe.
class S3Client {
 public:
  // Loads the credentials, the region and any extra CA bundle. Throws kInvalidArgument.
  explicit S3Client(const ArchiveConfig& config);

  // Blocks. Repeats the request after a network error, throttling, a conflict or a server error, with
  // refreshed credentials after a rejection, and for the bucket's region if an error names another.
  S3Response send_request(const S3Request& request);
  S3Response read_metadata(const std::string& key);  // Blocks. Use it instead of HEAD.
  // Blocks. Throws unless the service rejects a write to `key` whose body differs from its checksums.
  void check_body_verification(const std::string& key);
  const std::string& get_prefix() const { return prefix_; }  // Empty, or ends with '/'.
  std::string format_location(const std::string& key) const;
  std::string format_object_path(const std::string& key) const;  // /BUCKET/PREFIX/KEY, percent-encoded.

 private:
  std::string format_url(const S3Request& request) const;
  S3Response send_with_retries(const S3Request& request, bool is_body_corrupt);
  S3Response send_once(const S3Request& request, const Credentials& credentials, const std::string& region);
  std::string get_region();

  std::string endpoint_;
  std::string bucket_;
  std::string prefix_;
  std::mutex region_mutex_;
  std::string region_;
  // Some services ignore kChecksumHeader. So uploads have the slower Content-MD5 too, unless
  // check_body_verification() has shown that this one does not.
  std::atomic<bool> is_crc32c_verified_ = false;
  std::optional<CredentialProvider> credentials_;  // Loaded once the configuration is validated.
  std::optional<CertificateStore> certificates_;   // For an HTTPS endpoint.
  CurlHandlePool handles_{/*idle_timeout=*/15s};
};

std::string format_s3_checksum(ByteView bytes);  // The value of x-amz-checksum-crc32c.

}  // namespace obt
