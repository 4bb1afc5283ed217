// Encrypts the batches of a fast link on several threads, and sends them in order.
#pragma once

#include <atomic>

#include "base/core/datagram_socket.h"
#include "base/platform/fast_link_detector.h"
#include "base/platform/socket_address.h"
#include "base/platform/worker_pool.h"

namespace obt {

struct QueuedDatagrams {
  int socket = -1;
  SocketAddress address;
  Buffer batch;
  std::size_t datagram_size = 0;
  SharedEncryptor encryptor;  // Null if the batch is already encrypted.
};

// Only one thread may call it.
class SendThreads {
 public:
  // Call it for every batch, queued or not.
  void record_batch(MonotonicTime now, std::size_t batch_bytes) { detector_.record_bytes(now, batch_bytes); }
  bool should_queue_batch();  // With false, the queue is empty, and the caller may send a batch itself.
  bool is_fast() const { return detector_.get_thread_count() > 0; }
  void queue_batch(QueuedDatagrams datagrams);  // Waits while the queue is full.
  void flush_batches();                         // Without it, the last few batches wait for more.
  std::uint64_t get_failed_datagram_count() const { return failed_datagram_count_; }

 private:
  struct Entry : QueuedDatagrams {
    bool is_encrypted = false;
  };

  void start_thread(std::unique_lock<std::mutex>& lock);
  void process_batches();
  void encrypt_next_batch(std::unique_lock<std::mutex>& lock);
  void send_first_batch(std::unique_lock<std::mutex>& lock);

  FastLinkDetector detector_;
  std::atomic<std::uint64_t> failed_datagram_count_ = 0;
  std::mutex mutex_;  // Guards the next five members.
  std::condition_variable space_condition_;
  std::deque<Entry> queue_;
  std::size_t unclaimed_count_ = 0;  // The last entries, which no thread has begun to encrypt.
  int running_count_ = 0;
  bool is_sending_ = false;  // The first entry is in its send call.
  WorkerPool pool_{"obt-send", FastLinkDetector::kMaximumThreadCount};
};

}  // namespace obt
