#include "archive/object_store/s3/curl_handle.h"

namespace obt {

// Without SO_REUSEADDR, a closed connection keeps a node from listening on its ephemeral port for a minute.
CurlHandle create_curl_handle() {
  CurlHandle handle(curl_easy_init(), curl_easy_cleanup);
  const curl_sockopt_callback allow_port_reuse = [](void*, curl_socket_t socket, curlsocktype) {
    const int is_enabled = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
    return CURL_SOCKOPT_OK;
  };
  curl_easy_setopt(handle.get(), CURLOPT_SOCKOPTFUNCTION, allow_port_reuse);
  return handle;
}

std::string encode_url_component(const std::string& text) {
  const std::unique_ptr<char, void (*)(void*)> encoded(
      curl_easy_escape(nullptr, text.data(), static_cast<int>(text.size())), curl_free);
  return encoded.get();
}

}  // namespace obt
