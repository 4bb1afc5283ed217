#include "api/http_message.h"

#include <uriparser/Uri.h>

#include <sstream>

#include "archive/object_store/s3/curl_handle.h"

namespace obt {
namespace {

constexpr std::pair<ErrorCode, unsigned> kErrorStatuses[] = {
    {ErrorCode::kInvalidArgument, 400},
    {ErrorCode::kUnauthorized, 401},
    {ErrorCode::kNotFound, 404},
    {ErrorCode::kAlreadyExists, 409},
    {ErrorCode::kUnavailable, 503},
    {ErrorCode::kStorageExhausted, 507},
    // Only for clients. A reverse proxy sends 502 or 504 if it does not reach the node.
    {ErrorCode::kUnauthorized, 403},
    {ErrorCode::kUnavailable, 502},
    {ErrorCode::kUnavailable, 504}};

std::string decode_component(std::string text) {
  const char* end = uriUnescapeInPlaceExA(text.data(), /*plusToSpace=*/URI_TRUE, URI_BR_DONT_TOUCH);
  text.resize(end - text.data());
  return text;
}

}  // namespace

std::string format_target(const HttpTarget& target) {
  std::string text = target.path;
  char separator = '?';
  for (const auto& [name, value] : target.query) {
    if (value.empty()) continue;
    text += fmt::format("{}{}={}", separator, name, encode_url_component(value));
    separator = '&';
  }
  return text;
}

HttpTarget parse_target(std::string_view text) {
  std::istringstream stream{std::string(text)};
  HttpTarget target;
  std::getline(stream, target.path, '?');
  for (std::string parameter; std::getline(stream, parameter, '&');) {
    const std::size_t equals_index = parameter.find('=');
    if (equals_index == std::string::npos || equals_index + 1 == parameter.size()) {
      if (!parameter.empty()) target.empty_parameter = decode_component(parameter.substr(0, equals_index));
      continue;
    }
    target.query[decode_component(parameter.substr(0, equals_index))] =
        decode_component(parameter.substr(equals_index + 1));
  }
  return target;
}

unsigned to_http_status(ErrorCode code) {
  for (const auto& [error_code, status] : kErrorStatuses) {
    if (error_code == code) return status;
  }
  return 500;
}

ErrorCode to_error_code(unsigned http_status) {
  for (const auto& [error_code, status] : kErrorStatuses) {
    if (status == http_status) return error_code;
  }
  return ErrorCode::kIo;
}

}  // namespace obt
