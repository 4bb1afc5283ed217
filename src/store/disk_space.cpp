#include "store/disk_space.h"

#include <spdlog/spdlog.h>

namespace obt {
namespace {

constexpr std::uint64_t kJournalHeadroomBytes = 16 * kMebibyte;
constexpr Duration kMaximumRemovalDelay = 10min;

}  // namespace

std::uint64_t measure_payload_space(FileSystem& file_system, const Path& directory) {
  return std::max(file_system.get_available_bytes(directory), kJournalHeadroomBytes) - kJournalHeadroomBytes;
}

void require_payload_space(FileSystem& file_system, const Path& directory, std::uint64_t size_bytes) {
  const std::uint64_t available_bytes = measure_payload_space(file_system, directory);
  if (size_bytes > available_bytes) {
    throw Error(ErrorCode::kStorageExhausted,
                "the disk of {} is full: size_bytes={} exceeds available_bytes={}", directory.string(),
                size_bytes, available_bytes);
  }
}

void submit_removal(EventLoop& loop, const std::function<void()>& removal,
                    const std::function<void()>& completion, Duration retry_delay) {
  loop.submit_work(
      WorkLane::kWrite, removal,
      [&loop, removal, completion, retry_delay](const std::optional<Error>& error) {
        if (!error) return completion();
        spdlog::warn("file removal failed, retrying in {} s: {}", to_seconds(retry_delay), error->what());
        loop.schedule_callback(loop.get_time() + retry_delay, [&loop, removal, completion, retry_delay] {
          submit_removal(loop, removal, completion, std::min(2 * retry_delay, kMaximumRemovalDelay));
        });
      });
}

}  // namespace obt
