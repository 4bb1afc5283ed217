#include "archive/object_store/s3/curl_handle.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/config/text_values.h"

namespace obt {
namespace {

constexpr curl_off_t kMaximumReservedBodyBytes = 16 << 20;

struct ResponseBody {
  CURL* handle;
  std::string& text;
};

std::size_t append_body(char* data, std::size_t /*element_size*/, std::size_t size, ResponseBody* body) {
  if (body->text.empty()) {  // Growing would copy each byte once more.
    curl_off_t size_bytes = 0;
    curl_easy_getinfo(body->handle, CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &size_bytes);
    body->text.reserve(std::clamp<curl_off_t>(size_bytes, 0, kMaximumReservedBodyBytes));
  }
  body->text.append(data, size);
  return size;
}

// Without SO_REUSEADDR, a closed connection keeps a node from listening on its ephemeral port for a minute.
int allow_port_reuse(void* /*context*/, curl_socket_t socket, curlsocktype /*type*/) {
  const int is_enabled = 1;
  setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
  return CURL_SOCKOPT_OK;
}

void set_method_options(CURL* handle, const CurlRequest& request) {
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  if (request.method == "HEAD") curl_easy_setopt(handle, CURLOPT_NOBODY, 1L);
  if (request.method != "PUT" && request.method != "POST") return;
  // With a null pointer, libcurl would read the body from standard input.
  curl_easy_setopt(handle, CURLOPT_POSTFIELDS,
                   request.body.empty() ? "" : static_cast<const void*>(request.body.data()));
  curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
}

}  // namespace

CurlHandle create_curl_handle() {
  CurlHandle handle(curl_easy_init(), curl_easy_cleanup);
  curl_easy_setopt(handle.get(), CURLOPT_SOCKOPTFUNCTION, allow_port_reuse);
  return handle;
}

CurlResponse perform_request(CURL* handle, const CurlRequest& request) {
  CurlHeaderList header_list(nullptr, curl_slist_free_all);
  for (const auto& [name, value] : request.headers)
    header_list.reset(curl_slist_append(header_list.release(), fmt::format("{}: {}", name, value).c_str()));
  CurlResponse response;
  curl_easy_setopt(handle, CURLOPT_URL, request.url.c_str());
  curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);  // The tests cover no other version.
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, header_list.get());
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_SOCKOPTFUNCTION, allow_port_reuse);  // A reset has cleared it.
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_body);
  ResponseBody body{handle, response.body};
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &body);
  set_method_options(handle, request);
  if (const CURLcode result = curl_easy_perform(handle); result == CURLE_OK) {
    curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &response.status);
    for (curl_header* header = nullptr; (header = curl_easy_nextheader(handle, CURLH_HEADER, -1, header));)
      response.headers[to_lower_case(header->name)] = header->value;
  } else {
    response.network_error = curl_easy_strerror(result);
  }
  curl_easy_reset(handle);
  return response;
}

std::string encode_url_component(const std::string& text) {
  const std::unique_ptr<char, void (*)(void*)> encoded(
      curl_easy_escape(nullptr, text.data(), static_cast<int>(text.size())), curl_free);
  return encoded.get();
}

std::string format_url_parameters(const std::map<std::string, std::string>& parameters) {
  std::string text;
  for (const auto& [name, value] : parameters)
    text += fmt::format("{}{}={}", text.empty() ? "" : "&", name, encode_url_component(value));
  return text;
}

}  // namespace obt
