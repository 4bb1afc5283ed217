#include "archive/curl_library.h"

#include <dlfcn.h>

#include "core/error.h"

namespace obt {

void* find_curl_symbol(const char* name) {
  static void* const library = dlopen("libcurl.so.4", RTLD_NOW);
  void* symbol = library == nullptr ? nullptr : dlsym(library, name);
  if (symbol == nullptr)
    throw Error(ErrorCode::kUnavailable, "cannot load {} from libcurl.so.4: install libcurl4", name);
  return symbol;
}

CurlHandle create_curl_handle() { return {curl_easy_init(), curl_easy_cleanup}; }

std::string encode_url_component(const std::string& text) {
  const std::unique_ptr<char, void (*)(void*)> encoded(
      curl_easy_escape(nullptr, text.data(), static_cast<int>(text.size())), curl_free);
  return encoded.get();
}

}  // namespace obt
