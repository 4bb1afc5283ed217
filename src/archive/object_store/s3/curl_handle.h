// Owning pointers to libcurl objects.
#pragma once

#include <curl/curl.h>

#include <memory>
#include <string>

namespace obt {

using CurlHandle = std::unique_ptr<CURL, void (*)(CURL*)>;
using CurlHeaderList = std::unique_ptr<curl_slist, void (*)(curl_slist*)>;

CurlHandle create_curl_handle();
std::string encode_url_component(const std::string& text);

}  // namespace obt
