#include "base/platform/blocking_call.h"

#include <mutex>
#include <set>
#include <utility>

namespace obt {
namespace {

struct ThreadCall;

struct ThreadCallRegistry {
  std::mutex mutex;
  std::set<ThreadCall*> calls;
};

ThreadCallRegistry& get_thread_call_registry() {
  static auto& registry = *new ThreadCallRegistry;  // Detached threads may outlive static objects.
  return registry;
}

struct ThreadCall {
  ThreadCall() {
    const std::scoped_lock lock(get_thread_call_registry().mutex);
    get_thread_call_registry().calls.insert(this);
  }
  ~ThreadCall() {
    const std::scoped_lock lock(get_thread_call_registry().mutex);
    get_thread_call_registry().calls.erase(this);
  }

  std::mutex mutex;
  const Path* path = nullptr;  // Null between calls.
  std::uint64_t call_count = 0;
};

thread_local ThreadCall thread_call;

}  // namespace

BlockingCall::BlockingCall(const Path& path) {
  const std::scoped_lock lock(thread_call.mutex);
  outer_path_ = std::exchange(thread_call.path, &path);
  ++thread_call.call_count;
}

BlockingCall::~BlockingCall() {
  const std::scoped_lock lock(thread_call.mutex);
  thread_call.path = outer_path_;
}

std::map<BlockingCallId, Path> list_blocking_calls() {
  std::map<BlockingCallId, Path> paths;
  const std::scoped_lock registry_lock(get_thread_call_registry().mutex);
  for (ThreadCall* call : get_thread_call_registry().calls) {
    const std::scoped_lock lock(call->mutex);
    if (call->path != nullptr) paths[{call, call->call_count}] = *call->path;
  }
  return paths;
}

}  // namespace obt
