// Reads and decrypts the backlog of a socket on several threads, and returns it in order.
#pragma once

#include <memory>

#include "base/platform/fast_link_detector.h"
#include "base/platform/received_messages.h"
#include "base/platform/worker_pool.h"

namespace obt {

// Only one thread may call it. While it is active, that thread must not read the socket.
class ReceiveThreads {
 public:
  explicit ReceiveThreads(int socket) : socket_(socket) {}

  void set_decryptor(SharedDecryptor decryptor);
  void start_reading(int thread_count);  // It stays active until the backlog has been taken.
  bool is_active() const { return is_active_; }
  // Requires is_active(). Replaces `messages` with the next ones, and waits for them if necessary.
  void take_messages(std::unique_ptr<ReceivedMessages>& messages);

 private:
  struct Entry {
    std::unique_ptr<ReceivedMessages> messages;
    bool is_ready = false;
  };

  bool can_read() const;
  void start_thread_if_needed(std::unique_lock<std::mutex>& lock);
  void process_messages();

  int socket_;
  bool is_active_ = false;
  std::mutex mutex_;  // Guards the remaining members.
  std::condition_variable ready_condition_;
  SharedDecryptor decryptor_;
  std::deque<Entry> queue_;
  std::vector<std::unique_ptr<ReceivedMessages>> free_messages_;
  int thread_count_ = 0;
  int running_count_ = 0;
  bool is_reading_ = false;  // A thread is in its receive call, or is about to start.
  bool has_backlog_ = false;
  WorkerPool pool_{"obt-receive", FastLinkDetector::kMaximumThreadCount};
};

}  // namespace obt
