#include "programs/cli/shard_progress.h"

#include <unistd.h>

#include <atomic>

#include "base/core/parallel_jobs.h"

namespace obt {
namespace {

constexpr int kConnectionCount = 16;  // A small shard's time is mostly the latency of the store.
constexpr Duration kTerminalInterval = 100ms;
constexpr Duration kLogInterval = 5s;

}  // namespace

ShardProgress::ShardProgress(std::string activity, std::size_t total_count)
    : activity_(std::move(activity)), total_count_(total_count), is_terminal_(isatty(STDERR_FILENO) != 0) {
  if (is_terminal_) print_line();
}

ShardProgress::~ShardProgress() {
  if (is_terminal_ && has_printed_) std::fputc('\n', stderr);
}

void ShardProgress::add_shards(std::size_t count) {
  const std::scoped_lock lock(mutex_);
  done_count_ += count;
  const MonotonicTime now = std::chrono::steady_clock::now();
  const bool is_last_line = has_printed_ && done_count_ == total_count_;
  if (is_last_line || now - print_time_ >= (is_terminal_ ? kTerminalInterval : kLogInterval)) print_line();
}

void ShardProgress::print_line() {
  print_time_ = std::chrono::steady_clock::now();
  has_printed_ = true;
  fmt::print(stderr, "{}{} {} of {} shards{}", is_terminal_ ? "\r" : "", activity_, done_count_, total_count_,
             is_terminal_ ? "" : "\n");
}

void run_shard_jobs(const ClientSession& session, const std::string& activity, std::size_t shard_count,
                    const std::function<void(ApiClient&, std::size_t)>& run_job) {
  ShardProgress progress(activity, shard_count);
  std::atomic<std::size_t> next_index = 0;
  const auto run_connection = [&](std::size_t) {
    ApiClient client(session.cluster, session.node);
    for (std::size_t index = next_index++; index < shard_count; index = next_index++) {
      try {
        run_job(client, index);
      } catch (...) {
        next_index = shard_count;  // Stops the other connections.
        throw;
      }
      progress.add_shards(1);
    }
  };
  run_parallel_jobs(kConnectionCount, run_connection, kConnectionCount);
}

}  // namespace obt
