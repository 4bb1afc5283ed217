// libcurl's functions, loaded on first use. Linking it would map about 25 libraries into every node, although
// only clients and S3 gateways make HTTP requests (journal/fleet-scale.md).
#pragma once

#include <curl/curl.h>

#include <atomic>
#include <memory>
#include <string>

namespace obt {

void* find_curl_symbol(const char* name);  // Throws kUnavailable if libcurl is not installed.

// Converts to a pointer to the function, so it can be called like one.
template <typename Function>
struct CurlFunction {
  const char* name;
  std::atomic<void*> address = nullptr;

  operator Function*() {
    if (address == nullptr) address = find_curl_symbol(name);
    return reinterpret_cast<Function*>(address.load());
  }
};

// Inside this namespace, these hide the declarations of <curl/curl.h>.
// NOLINTBEGIN(bugprone-macro-parentheses)
#define OBT_CURL_FUNCTION(name) \
  inline constinit CurlFunction<decltype(::name)> name { #name }
// NOLINTEND(bugprone-macro-parentheses)
OBT_CURL_FUNCTION(curl_easy_cleanup);
OBT_CURL_FUNCTION(curl_easy_escape);
OBT_CURL_FUNCTION(curl_easy_getinfo);
OBT_CURL_FUNCTION(curl_easy_init);
OBT_CURL_FUNCTION(curl_easy_nextheader);
OBT_CURL_FUNCTION(curl_easy_perform);
OBT_CURL_FUNCTION(curl_easy_reset);
OBT_CURL_FUNCTION(curl_easy_setopt);
OBT_CURL_FUNCTION(curl_easy_strerror);
OBT_CURL_FUNCTION(curl_free);
OBT_CURL_FUNCTION(curl_slist_append);
OBT_CURL_FUNCTION(curl_slist_free_all);
#undef OBT_CURL_FUNCTION

using CurlHandle = std::unique_ptr<CURL, void (*)(CURL*)>;
using CurlHeaderList = std::unique_ptr<curl_slist, void (*)(curl_slist*)>;

CurlHandle create_curl_handle();
std::string encode_url_component(const std::string& text);

}  // namespace obt
