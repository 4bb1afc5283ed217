// Reads a socket's backlog on a second thread, while the link thread decrypts the earlier messages.
#pragma once

#include <memory>

#include "base/platform/received_messages.h"
#include "base/platform/worker_pool.h"

namespace obt {

// Only one thread may call it. While it is active, that thread must not read the socket.
class ReceiveThread {
 public:
  explicit ReceiveThread(int socket) : socket_(socket) {}

  void start_reading();  // It stays active until take_messages() returns messages that are not full.
  bool is_active() const { return is_active_; }
  // Requires is_active(). Replaces `messages` with the next ones, and waits for the read if necessary.
  void take_messages(std::unique_ptr<ReceivedMessages>& messages);

 private:
  void read_messages();

  int socket_;
  bool is_active_ = false;
  std::mutex mutex_;  // Guards the next four members.
  std::condition_variable read_condition_;
  std::deque<std::unique_ptr<ReceivedMessages>> read_messages_;
  std::vector<std::unique_ptr<ReceivedMessages>> free_messages_;
  bool is_paused_ = false;  // The socket may have more, but free_messages_ ran out.
  WorkerPool pool_{"obt-receive", 1};
};

}  // namespace obt
