#include "object_store/s3/curl_handle.h"

namespace obt {

CurlHandle create_curl_handle() { return {curl_easy_init(), curl_easy_cleanup}; }

std::string encode_url_component(const std::string& text) {
  const std::unique_ptr<char, void (*)(void*)> encoded(
      curl_easy_escape(nullptr, text.data(), static_cast<int>(text.size())), curl_free);
  return encoded.get();
}

}  // namespace obt
