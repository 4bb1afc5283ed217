// Owning pointers to OpenSSL objects, and OpenSSL's errors.
#pragma once

#include <openssl/err.h>

#include <memory>
#include <system_error>

#include "base/core/error.h"

namespace obt {

template <typename T>
using OpensslPointer = std::unique_ptr<T, void (*)(T*)>;

// Returns the reason of this thread's oldest OpenSSL error, and clears its error queue.
inline std::string take_openssl_error() {
  const unsigned long error = ERR_get_error();
  const char* reason = ERR_reason_error_string(error);
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::generic_category().message(ERR_GET_REASON(error));
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

}  // namespace obt
