// What the HTTP server and client share: targets, body streams and the mapping of errors to statuses.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "base/core/error.h"
#include "format/content/bulk_file.h"

namespace obt {

inline constexpr unsigned kPartialContent = 206;

using QueryParameters = std::map<std::string, std::string>;

struct HttpTarget {
  std::string path;  // Not percent-encoded: paths hold only fixed words and transfer ids.
  QueryParameters query;
  std::string empty_parameter;  // The name of a parameter that `query` omits because it has no value.
};

std::string format_target(const HttpTarget& target);  // Omits parameters whose value is empty.
HttpTarget parse_target(std::string_view text);

unsigned to_http_status(ErrorCode code);
ErrorCode to_error_code(unsigned http_status);

}  // namespace obt
