// The progress of a command that handles many shards.
#pragma once

#include <mutex>

#include "programs/cli/client_session.h"

namespace obt {

// Writes to standard error: one line that is redrawn on a terminal, and otherwise a line every few seconds.
class ShardProgress {
 public:
  ShardProgress(std::string activity, std::size_t total_count);
  ShardProgress(const ShardProgress&) = delete;
  ShardProgress& operator=(const ShardProgress&) = delete;
  ~ShardProgress();

  void add_shards(std::size_t count);  // Thread-safe.

 private:
  void print_line();

  const std::string activity_;
  const std::size_t total_count_;
  const bool is_terminal_;
  std::mutex mutex_;
  std::size_t done_count_ = 0;
  bool has_printed_ = false;
  MonotonicTime print_time_ = std::chrono::steady_clock::now();
};

// Calls run_job(client, index) for each index below shard_count, on several connections, with progress.
void run_shard_jobs(const ClientSession& session, const std::string& activity, std::size_t shard_count,
                    const std::function<void(ApiClient&, std::size_t)>& run_job);

}  // namespace obt
