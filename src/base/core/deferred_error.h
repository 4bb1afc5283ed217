// Lets independent steps continue after one has failed.
#pragma once

#include <mutex>
#include <optional>

#include "base/core/error.h"

namespace obt {

class DeferredError {
 public:
  // Thread-safe. Keeps the first error that may concern only this step: kIo or kUnauthorized. Throws others.
  // Returns whether the step succeeded.
  bool run_step(const auto& step) {
    try {
      step();
      return true;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kIo && error.get_code() != ErrorCode::kUnauthorized) throw;
      const std::scoped_lock lock(mutex_);
      if (!error_) error_ = error;
      return false;
    }
  }

  bool is_set() const { return error_.has_value(); }
  void throw_if_set() const {
    if (error_) throw Error(*error_);
  }

 private:
  std::mutex mutex_;
  std::optional<Error> error_;
};

}  // namespace obt
