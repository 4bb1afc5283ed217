#include "archive/object_store/s3/request_signature.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>
#include <sodium/crypto_auth_hmacsha256.h>

#include <ranges>

#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

Sha256Digest compute_hmac_sha256(ByteView key, std::string_view message) {
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, key.data(), key.size());
  crypto_auth_hmacsha256_update(&state, as_bytes(message).data(), message.size());
  Sha256Digest digest;
  crypto_auth_hmacsha256_final(&state, digest.data());
  return digest;
}

}  // namespace

void sign_request(CurlRequest& request, const Credentials& credentials, const SignatureOptions& options) {
  HeaderMap& headers = request.headers;
  std::string_view url = request.url;
  url.remove_prefix(url.find("://") + 3);
  const std::string_view authority = url.substr(0, url.find('/'));
  url.remove_prefix(authority.size());
  const std::string_view path = url.substr(0, url.find('?'));
  const std::string_view query = url.substr(std::min(path.size() + 1, url.size()));
  const std::string time = fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(std::time(nullptr)));
  headers["host"] = authority;
  headers["x-amz-date"] = time;
  headers.emplace("x-amz-content-sha256",
                  options.signs_body ? format_hex(compute_sha256(request.body)) : "UNSIGNED-PAYLOAD");
  if (!credentials.session_token.empty()) headers["x-amz-security-token"] = credentials.session_token;

  std::string canonical_request = fmt::format("{}\n{}\n{}\n", request.method, path, query);
  for (const auto& [name, value] : headers) canonical_request += fmt::format("{}:{}\n", name, value);
  const std::string header_names = fmt::to_string(fmt::join(std::views::keys(headers), ";"));
  canonical_request += fmt::format("\n{}\n{}", header_names, headers.at("x-amz-content-sha256"));

  const std::array<std::string, 4> scope{time.substr(0, time.find('T')), options.region, options.service,
                                         "aws4_request"};
  Sha256Digest key = compute_hmac_sha256(as_bytes("AWS4" + credentials.secret_access_key), scope.front());
  for (const std::string& component : std::span(scope).subspan(1)) key = compute_hmac_sha256(key, component);
  const std::string signed_text = fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", time, fmt::join(scope, "/"),
                                              format_hex(compute_sha256(as_bytes(canonical_request))));
  headers["authorization"] = fmt::format("AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}",
                                         credentials.access_key_id, fmt::join(scope, "/"), header_names,
                                         format_hex(compute_hmac_sha256(key, signed_text)));
}

}  // namespace obt
