// The exception type for recoverable failures, and the assertion for broken invariants.
#pragma once

#include <fmt/core.h>

#include <stdexcept>
#include <string>

namespace obt {

enum class ErrorCode {
  kInvalidArgument,  // Bad input from a user.
  kMalformedData,    // Bytes from a disk or a peer that do not decode or verify.
  kNotFound,
  kAlreadyExists,
  kStorageExhausted,  // storage_bytes is used up, or ENOSPC.
  kIo,
  kUnavailable,  // A retry may succeed.
  kUnauthorized,
};

class Error : public std::runtime_error {
 public:
  template <typename... Arguments>
  Error(ErrorCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)), code_(code) {}

  ErrorCode get_code() const { return code_; }

 private:
  ErrorCode code_;
};

[[noreturn]] void abort_on_invariant(const char* condition, const char* file, int line);

}  // namespace obt

// Enabled in every build. Input from a user, a disk or a peer must never be able to trigger it.
#define OBT_CHECK(condition) \
  ((condition) ? static_cast<void>(0) : ::obt::abort_on_invariant(#condition, __FILE__, __LINE__))
