// Lets one thread see which file operations of the other threads do not return.
#pragma once

#include <map>

#include "base/core/file_system.h"

namespace obt {

// Marks an operation of this thread while it exists. It costs two uncontended locks, and reads no clock.
class BlockingCall {
 public:
  explicit BlockingCall(const Path& path);
  BlockingCall(const BlockingCall&) = delete;
  BlockingCall& operator=(const BlockingCall&) = delete;
  ~BlockingCall();

 private:
  const Path* outer_path_ = nullptr;
};

using BlockingCallId = std::pair<const void*, std::uint64_t>;  // A thread, and its number of calls.

std::map<BlockingCallId, Path> list_blocking_calls();  // Thread-safe.

}  // namespace obt
