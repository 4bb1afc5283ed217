#include "archive/object_store/s3/s3_client.h"

#include <endian.h>
#include <sodium/utils.h>

#include <pugixml.hpp>
#include <thread>
#include <utility>

#include "archive/object_store/s3/curl_handle.h"
#include "archive/object_store/s3/request_signature.h"
#include "base/config/text_values.h"

namespace obt {
namespace {

constexpr std::string_view kScheme = "s3://";
constexpr int kMaximumAttemptCount = 6;
constexpr Duration kInitialRetryDelay = 100ms;
constexpr Duration kRetryPeriod = 10s;
constexpr long kConnectTimeoutSeconds = 5;
constexpr long kUploadBufferBytes = 256 * kKibibyte;
// A key has at most 1,024 bytes, and the rest is for objects/NODE/STREAM/SEQUENCE/NAME.
constexpr std::size_t kMaximumPrefixBytes = 360;

CurlHeaderList make_header_list(const std::map<std::string, std::string>& headers) {
  CurlHeaderList list(nullptr, curl_slist_free_all);
  for (const auto& [name, value] : headers) {
    list.reset(curl_slist_append(list.release(), fmt::format("{}: {}", name, value).c_str()));
  }
  return list;
}

std::size_t append_body(char* data, std::size_t /*element_size*/, std::size_t size, void* body) {
  static_cast<std::string*>(body)->append(data, size);
  return size;
}

void set_method_options(CURL* handle, const S3Request& request) {
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  if (request.method == "HEAD") curl_easy_setopt(handle, CURLOPT_NOBODY, 1L);
  if (request.method != "PUT" && request.method != "POST") return;
  // With a null pointer, libcurl would read the body from standard input.
  curl_easy_setopt(handle, CURLOPT_POSTFIELDS,
                   request.body.empty() ? "" : static_cast<const void*>(request.body.data()));
  curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
}

// A proxy may answer with a page of its own and the status 200. The callers of other requests parse a result.
bool is_object_response(const S3Request& request, const S3Response& response) {
  if (request.method == "DELETE") return response.status == 204;
  if (request.key.empty() || (request.method == "GET" && request.query.contains("uploadId"))) return true;
  return response.headers.contains("etag") && (request.method != "PUT" || response.body.empty());
}

void parse_response(CURL* handle, const S3Request& request, S3Response& response) {
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &response.status);
  for (curl_header* header = nullptr; (header = curl_easy_nextheader(handle, CURLH_HEADER, -1, header));) {
    response.headers[to_lower_case(header->name)] = header->value;
  }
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
}

// The codes are those of a bucket's quota in MinIO and in Ceph.
bool is_storage_exhausted(const S3Response& response) {
  return response.status == 507 || response.error_code == "XMinioAdminBucketQuotaExceeded" ||
         response.error_code == "QuotaExceeded";
}

bool is_transient(const S3Response& response) {
  return response.status == 0 || response.status == 429 ||
         (response.status >= 500 && response.status != 501) || response.error_code == "InternalError" ||
         response.error_code == "SlowDown" || response.error_code == "RequestTimeout" ||
         response.error_code == "ConditionalRequestConflict" || response.error_code == "OperationAborted" ||
         response.error_code == "BadDigest" || response.error_code == "XAmzContentChecksumMismatch";
}

// S3 answers an expired session token with 400, and revoked keys with 403.
bool may_reject_credentials(const S3Response& response) {
  return response.status == 400 || response.status == 401 || response.status == 403;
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

void S3Response::check_success() const {
  if (error_code.empty()) return;
  ErrorCode code = is_transient(*this) || status == kConflict ? ErrorCode::kUnavailable : ErrorCode::kIo;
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
  credentials_.emplace();
  region_ = find_aws_region();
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
  const auto deadline = std::chrono::steady_clock::now() + kRetryPeriod;
  for (int attempt_count = 1;; ++attempt_count) {
    const Credentials credentials = credentials_->get_credentials();
    S3Response response = send_once(request, credentials);
    if (response.is_denied())
      response.error_message +=
          fmt::format(" (the request needs {})", get_required_permission(request, response));
    if (may_reject_credentials(response)) {
      if (attempt_count < kMaximumAttemptCount && credentials_->replace_rejected_credentials(credentials))
        continue;
      if (const std::string error = credentials_->get_refresh_error(); !error.empty())
        response.error_message += "; the credentials were not refreshed: " + error;
    }
    const bool is_last_attempt =
        attempt_count == kMaximumAttemptCount || std::chrono::steady_clock::now() > deadline;
    if (!is_transient(response) || is_storage_exhausted(response) || is_last_attempt) return response;
    std::this_thread::sleep_for(kInitialRetryDelay * (1 << (attempt_count - 1)));
  }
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
  std::string url = endpoint_ + format_object_path(request.key);
  char separator = '?';
  for (const auto& [name, value] : request.query) {
    url += fmt::format("{}{}={}", std::exchange(separator, '&'), name, encode_url_component(value));
  }
  return url;
}

S3Response S3Client::send_once(const S3Request& request, const Credentials& credentials) {
  std::map<std::string, std::string> headers = request.headers;
  headers.emplace("content-type", "application/octet-stream");
  const std::string url = format_url(request);
  sign_request(request.method, url, headers, credentials, region_);
  const CurlHeaderList header_list = make_header_list(headers);
  S3Response response{.request_line = request.method + " " + format_location(request.key)};

  CurlHandle connection = handles_.acquire_handle();
  CURL* handle = connection.get();
  curl_easy_setopt(handle, CURLOPT_URL, url.c_str());
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, header_list.get());
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, 1L);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, static_cast<long>(request.stall_timeout.count()));
  curl_easy_setopt(handle, CURLOPT_EXPECT_100_TIMEOUT_MS, 0L);  // Saves a round trip for each part.
  curl_easy_setopt(handle, CURLOPT_DNS_SHUFFLE_ADDRESSES, 1L);  // Spreads connections over the servers.
  curl_easy_setopt(handle, CURLOPT_UPLOAD_BUFFERSIZE, kUploadBufferBytes);
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_body);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &response.body);
  if (certificates_) certificates_->configure_handle(handle);
  set_method_options(handle, request);
  if (const CURLcode result = curl_easy_perform(handle); result == CURLE_OK) {
    parse_response(handle, request, response);
  } else {
    response.error_code = "NetworkError";
    response.error_message = fmt::format("{} (endpoint {})", curl_easy_strerror(result), endpoint_);
  }
  curl_easy_reset(handle);
  handles_.release_handle(std::move(connection));
  return response;
}

std::string format_s3_checksum(ByteView bytes) {
  const std::uint32_t crc = htobe32(compute_crc32c(bytes));
  std::array<char, sodium_base64_ENCODED_LEN(sizeof crc, sodium_base64_VARIANT_ORIGINAL)> text{};
  return sodium_bin2base64(text.data(), text.size(), reinterpret_cast<const std::uint8_t*>(&crc), sizeof crc,
                           sodium_base64_VARIANT_ORIGINAL);
}

}  // namespace obt
