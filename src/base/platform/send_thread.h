// Makes the UDP send calls of a fast link on a second thread.
#pragma once

#include <atomic>

#include "base/core/bytes.h"
#include "base/core/units.h"
#include "base/platform/socket_address.h"
#include "base/platform/worker_pool.h"

namespace obt {

struct QueuedDatagrams {
  int socket = -1;
  SocketAddress address;
  Buffer batch;
  std::size_t datagram_size = 0;
};

// Only one thread may call it. Batches leave in the order of queue_batch().
class SendThread {
 public:
  // Call it for every batch. With false, the caller sends the batch itself, and no earlier one is queued.
  bool should_queue_batch(MonotonicTime now, std::size_t batch_bytes);
  void queue_batch(QueuedDatagrams datagrams);  // Waits while the queue is full.
  void flush_batches();                         // Without it, the last few batches wait for more.
  std::uint64_t get_failed_datagram_count() const { return failed_datagram_count_; }

 private:
  void send_batches();

  MonotonicTime period_end_;
  std::uint64_t period_bytes_ = 0;
  bool is_fast_ = false;  // In the previous period.
  std::atomic<std::uint64_t> failed_datagram_count_ = 0;
  std::mutex mutex_;  // Guards the next three members.
  std::condition_variable space_condition_;
  std::deque<QueuedDatagrams> queue_;  // The first may be in its send call.
  bool is_sending_ = false;
  WorkerPool pool_{"obt-send", 1};
};

}  // namespace obt
