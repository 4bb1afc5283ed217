#include "archive/object_store/s3/s3_client.h"

#include <endian.h>
#include <openssl/evp.h>
#include <sodium/utils.h>

#include <algorithm>
#include <pugixml.hpp>

#include "archive/object_store/s3/aws_settings.h"
#include "archive/object_store/s3/request_retries.h"
#include "archive/object_store/s3/request_signature.h"
#include "base/config/text_values.h"

namespace obt {
namespace {

constexpr std::string_view kScheme = "s3://";
constexpr int kMaximumSigningChangeCount = 5;
// It includes name resolution, in which glibc waits 5 s for each of up to three name servers.
constexpr long kConnectTimeoutSeconds = 20;
constexpr std::size_t kMd5Bytes = 16;
constexpr long kTransferBufferBytes = 256 * kKibibyte;
// A key has at most 1,024 bytes, and the rest is for objects/NODE/STREAM/SEQUENCE/NAME.
constexpr std::size_t kMaximumPrefixBytes = 360;

std::string encode_header_base64(ByteView bytes) {
  std::string text(sodium_base64_ENCODED_LEN(bytes.size(), sodium_base64_VARIANT_ORIGINAL), '\0');
  return sodium_bin2base64(text.data(), text.size(), bytes.data(), bytes.size(),
                           sodium_base64_VARIANT_ORIGINAL);
}

// OpenSSL has no MD5 in FIPS mode. The start-up test then requires CRC-32C.
void add_content_md5(HeaderMap& headers, ByteView body) {
  std::array<std::uint8_t, kMd5Bytes> digest{};
  if (EVP_Digest(body.data(), body.size(), digest.data(), nullptr, EVP_md5(), nullptr) == 1)
    headers.emplace("content-md5", encode_header_base64(digest));
}

// A proxy may answer with a page of its own and the status 200. The callers of other requests parse a result.
bool is_object_response(const S3Request& request, const S3Response& response) {
  if (request.method == "DELETE") return response.status == 204;
  if (request.key.empty() || (request.method == "GET" && request.query.contains("uploadId"))) return true;
  return response.headers.contains("etag") && (request.method != "PUT" || response.body.empty());
}

void parse_response(const S3Request& request, S3Response& response) {
  // CompleteMultipartUpload, a POST, and UploadPartCopy may report an error in the body of a 200 response.
  const bool has_success_status = response.status / 100 == 2;
  if (has_success_status && request.method != "POST" && !request.headers.contains(kCopySourceHeader)) {
    if (is_object_response(request, response)) return;
    response.error_code = "InternalError";
    response.error_message =
        fmt::format("HTTP {} has an unexpected status or body, or no ETag, so it is not from the S3 service",
                    response.status);
    return;
  }
  pugi::xml_document document;
  if (!document.load_string(response.body.c_str())) document.reset();  // A part of a document says nothing.
  const pugi::xml_node error = document.child("Error");
  if (has_success_status && document.document_element() && !error) return;
  response.error_code =
      error.child("Code").text().as_string(has_success_status ? "InternalError" : "UnknownError");
  response.error_message = fmt::format("HTTP {} {}", response.status, error.child_value("Message"));
  const auto region_header = response.headers.find("x-amz-bucket-region");
  response.bucket_region =
      region_header == response.headers.end() ? error.child_value("Region") : region_header->second;
  if (response.status / 100 == 3) {
    response.error_message += fmt::format(" (set `endpoint` to that of the bucket: region={} host={})",
                                          response.bucket_region, error.child_value("Endpoint"));
  } else if (request.key.empty() && response.error_code == "NoSuchKey") {
    response.error_code = "InvalidEndpoint";
    response.error_message =
        "the endpoint already names a bucket: remove the bucket's name from its path or host";
  }
}

bool is_checksum_mismatch(const S3Response& response) {
  return response.error_code == "BadDigest" || response.error_code == "XAmzContentChecksumMismatch" ||
         response.error_code == "InvalidDigest";
}

// The response to HEAD has no error code.
bool is_throttled(const S3Response& response) {
  return response.status == 429 || response.error_code == "SlowDown" ||
         (response.status == 503 && response.request_line.starts_with("HEAD "));
}

// The codes are those of a bucket's quota in MinIO and in Ceph.
bool is_storage_exhausted(const S3Response& response) {
  return response.status == 507 || response.error_code == "XMinioAdminBucketQuotaExceeded" ||
         response.error_code == "QuotaExceeded";
}

// S3 answers an expired session token with 400, and revoked keys with 403.
bool may_reject_credentials(const S3Response& response) {
  return response.status == 400 || response.status == 401 || response.status == 403;
}

// Such an answer says nothing about the object, and ends once the credentials or the clock are renewed. The
// response to HEAD has no error code.
bool has_rejected_credentials(const S3Response& response) {
  constexpr std::array<std::string_view, 7> kCodes{
      "ExpiredToken",       "InvalidToken",          "InvalidTokenId",      "TokenRefreshRequired",
      "InvalidAccessKeyId", "SignatureDoesNotMatch", "RequestTimeTooSkewed"};
  return std::ranges::count(kCodes, response.error_code) > 0 ||
         (response.status == 400 && response.request_line.starts_with("HEAD "));
}

std::string_view get_required_permission(const S3Request& request, const S3Response& response) {
  const bool is_read = request.method == "GET" || request.method == "HEAD";
  if (to_lower_case(response.error_code).starts_with("kms") ||
      response.error_message.find("kms:") != std::string::npos)
    return is_read ? "kms:Decrypt" : "kms:GenerateDataKey and kms:Decrypt";
  if (request.key.empty())
    return request.query.contains("versions") ? "s3:ListBucketVersions" : "s3:ListBucket";
  if (request.method != "DELETE") return is_read ? "s3:GetObject" : "s3:PutObject";
  if (request.query.contains("uploadId")) return "s3:AbortMultipartUpload";
  return request.query.contains("versionId") ? "s3:DeleteObjectVersion" : "s3:DeleteObject";
}

}  // namespace

bool S3Response::is_transient() const {
  return status == 0 || is_throttled(*this) || (status >= 500 && status != kNotImplemented) ||
         error_code == "InternalError" || error_code == "RequestTimeout" ||
         error_code == "ConditionalRequestConflict" || error_code == "OperationAborted" ||
         is_checksum_mismatch(*this);
}

void S3Response::check_success() const {
  if (error_code.empty()) return;
  ErrorCode code = is_transient() || status == kConflict || has_rejected_credentials(*this)
                       ? ErrorCode::kUnavailable
                       : ErrorCode::kIo;
  if (is_missing()) code = ErrorCode::kNotFound;
  if (is_storage_exhausted(*this)) code = ErrorCode::kStorageExhausted;
  throw Error(code, "{} failed: {}: {}", request_line, error_code, error_message);
}

S3Client::S3Client(const ArchiveConfig& config)
    : endpoint_(config.endpoint.substr(0, config.endpoint.find_last_not_of('/') + 1)) {
  const std::string location = config.store.substr(kScheme.size());
  bucket_ = location.substr(0, location.find('/'));
  for (const Path& component : Path(location.substr(bucket_.size())).lexically_normal().relative_path()) {
    if (!component.empty()) prefix_ += component.native() + "/";
  }
  if (bucket_.empty()) throw Error(ErrorCode::kInvalidArgument, "store {} names no bucket", config.store);
  if (prefix_.size() > kMaximumPrefixBytes) {
    throw Error(ErrorCode::kInvalidArgument, "the prefix of store {} exceeds {} bytes", config.store,
                kMaximumPrefixBytes);
  }
  if (!endpoint_.starts_with("http://") && !endpoint_.starts_with("https://")) {
    throw Error(ErrorCode::kInvalidArgument,
                "store {} needs an endpoint that starts with https:// or http://, not \"{}\"", config.store,
                config.endpoint);
  }
  credentials_.emplace(endpoint_, config.profile);
  region_ = find_aws_region(endpoint_, config.profile);
  if (endpoint_.starts_with("https://")) certificates_.emplace(get_environment_variable("AWS_CA_BUNDLE"));
}

// The response to HEAD has no error code, so its 404 may also be that of a missing bucket or of a proxy.
S3Response S3Client::read_metadata(const std::string& key) {
  const S3Request request{"HEAD", key};
  if (S3Response response = send_request(request); response.status != kNotFoundStatus) return response;
  S3Response response = send_request({.method = "GET", .key = key, .headers = {{"range", "bytes=0-0"}}});
  return response.status == kNotFoundStatus ? response : send_request(request);
}

S3Response S3Client::send_request(const S3Request& request) {
  return send_with_retries(request, /*is_body_corrupt=*/false);
}

void S3Client::check_body_verification(const std::string& key) {
  const auto is_rejected = [&](HeaderMap headers) {
    headers["if-none-match"] = "*";
    const S3Response response =
        send_with_retries({.method = "PUT", .key = key, .headers = headers, .body = as_bytes("modified")},
                          /*is_body_corrupt=*/true);
    if (is_checksum_mismatch(response)) return true;
    response.check_success();
    send_request({"DELETE", key}).check_success();
    return false;
  };
  const ByteView original = as_bytes("original");
  is_crc32c_verified_ = is_rejected({{kChecksumHeader, format_s3_checksum(original)}});
  HeaderMap md5_headers;
  add_content_md5(md5_headers, original);
  if (is_crc32c_verified_ || is_rejected(md5_headers)) return;
  throw Error(ErrorCode::kInvalidArgument,
              "the store does not verify checksums, neither CRC-32C nor Content-MD5: it accepted a corrupt "
              "body for {}, so publication in it would not be safe",
              format_location(key));
}

S3Response S3Client::send_with_retries(const S3Request& request, bool is_body_corrupt) {
  int signing_change_count = 0;
  for (RequestRetries retries;;) {
    const Credentials credentials = credentials_->get_credentials();
    const std::string region = get_region();
    S3Response response = send_once(request, credentials, region);
    if (is_body_corrupt && is_checksum_mismatch(response)) return response;
    if (response.is_denied())
      response.error_message +=
          fmt::format(" (the request needs {})", get_required_permission(request, response));
    if (may_reject_credentials(response) && signing_change_count++ < kMaximumSigningChangeCount) {
      if (!response.bucket_region.empty() && response.bucket_region != region && response.status == 400) {
        const std::scoped_lock lock(region_mutex_);
        region_ = response.bucket_region;
        continue;
      }
      if (credentials_->replace_rejected_credentials(credentials)) continue;
      if (const std::string error = credentials_->get_refresh_error(); !error.empty())
        response.error_message += "; the credentials were not refreshed: " + error;
    }
    if (!response.is_transient() || is_storage_exhausted(response) ||
        !retries.wait_for_retry(is_throttled(response)))
      return response;
  }
}

std::string S3Client::get_region() {
  const std::scoped_lock lock(region_mutex_);
  return region_;
}

std::string S3Client::format_location(const std::string& key) const {
  return fmt::format("{}{}/{}{}", kScheme, bucket_, prefix_, key);
}

std::string S3Client::format_object_path(const std::string& key) const {
  std::string path = "/" + encode_url_component(bucket_);
  if (key.empty()) return path;
  for (const Path& component : Path(prefix_ + key)) path += "/" + encode_url_component(component);
  return path;
}

// The URL is canonical, as sign_request() requires.
std::string S3Client::format_url(const S3Request& request) const {
  return endpoint_ + format_object_path(request.key) + (request.query.empty() ? "" : "?") +
         format_url_parameters(request.query);
}

S3Response S3Client::send_once(const S3Request& request, const Credentials& credentials,
                               const std::string& region) {
  CurlRequest signed_request{request.method, format_url(request), request.headers, request.body};
  signed_request.headers.emplace("content-type", "application/octet-stream");
  if (request.headers.contains(kChecksumHeader) && !is_crc32c_verified_)
    add_content_md5(signed_request.headers, request.body);
  sign_request(signed_request, credentials, {region, "s3"});
  CurlHandle connection = handles_.acquire_handle();
  CURL* handle = connection.get();
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, 1L);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, static_cast<long>(request.stall_timeout.count()));
  curl_easy_setopt(handle, CURLOPT_EXPECT_100_TIMEOUT_MS, 0L);  // Saves a round trip for each part.
  curl_easy_setopt(handle, CURLOPT_DNS_SHUFFLE_ADDRESSES, 1L);  // Spreads connections over the servers.
  curl_easy_setopt(handle, CURLOPT_UPLOAD_BUFFERSIZE, kTransferBufferBytes);
  if (request.headers.contains("range")) curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, kTransferBufferBytes);
  if (certificates_) certificates_->configure_handle(handle);
  S3Response response{perform_request(handle, signed_request),
                      request.method + " " + format_location(request.key)};
  handles_.release_handle(std::move(connection));
  if (response.status == 0) {
    response.error_code = "NetworkError";
    response.error_message = fmt::format("{} (endpoint {})", response.network_error, endpoint_);
    return response;
  }
  parse_response(request, response);
  return response;
}

std::string format_s3_checksum(ByteView bytes) {
  const std::uint32_t crc = htobe32(compute_crc32c(bytes));
  return encode_header_base64({reinterpret_cast<const std::uint8_t*>(&crc), sizeof crc});
}

}  // namespace obt
