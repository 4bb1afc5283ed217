// Owning pointers to libcurl objects, and one HTTP exchange with them.
#pragma once

#include <curl/curl.h>

#include <map>
#include <memory>
#include <string>

#include "base/core/bytes.h"

namespace obt {

using CurlHandle = std::unique_ptr<CURL, void (*)(CURL*)>;
using CurlHeaderList = std::unique_ptr<curl_slist, void (*)(curl_slist*)>;
using HeaderMap = std::map<std::string, std::string>;  // Names are in lower case.

struct CurlRequest {
  std::string method;
  std::string url;
  HeaderMap headers;
  ByteView body;
};

struct CurlResponse {
  long status = 0;  // 0 if no whole response arrived.
  HeaderMap headers;
  std::string body;
  std::string network_error;  // Set if `status` is 0.
};

CurlHandle create_curl_handle();
// Blocks. The caller sets the timeouts of `handle` first. Its options are reset on return.
CurlResponse perform_request(CURL* handle, const CurlRequest& request);
std::string encode_url_component(const std::string& text);
std::string format_url_parameters(const std::map<std::string, std::string>& parameters);  // NAME=VALUE&...

}  // namespace obt
