#include "base/platform/send_thread.h"

#include "base/core/parallel_jobs.h"
#include "base/core/rounding.h"
#include "base/platform/udp_offload.h"

namespace obt {
namespace {

// The hand-over costs CPU time, so slower links stay on one thread (journal/fast-links.md).
constexpr BitRate kSendThreadRate = BitRate::from_mbps(8000);
constexpr Duration kSendPeriod = 20ms;
constexpr std::size_t kBatchesPerWakeUp = 8;
constexpr std::size_t kMaximumQueuedBatches = 64;  // 4 MiB.

}  // namespace

bool SendThread::should_queue_batch(MonotonicTime now, std::size_t batch_bytes) {
  if (now >= period_end_) {
    is_fast_ = std::exchange(period_bytes_, 0) >= compute_capacity_bytes(kSendThreadRate, kSendPeriod) &&
               count_usable_cores() > 1;
    period_end_ = now + kSendPeriod;
  }
  period_bytes_ += batch_bytes;
  if (is_fast_) return true;
  const std::lock_guard lock(mutex_);
  return !queue_.empty();  // The peer would take an overtaken packet for a loss.
}

void SendThread::queue_batch(QueuedDatagrams datagrams) {
  std::unique_lock lock(mutex_);
  if (queue_.size() == kMaximumQueuedBatches)
    space_condition_.wait(lock, [this] { return queue_.size() <= kMaximumQueuedBatches / 2; });
  queue_.push_back(std::move(datagrams));
  if (is_sending_ || queue_.size() < kBatchesPerWakeUp) return;
  lock.unlock();
  flush_batches();
}

void SendThread::flush_batches() {
  std::unique_lock lock(mutex_);
  if (queue_.empty() || std::exchange(is_sending_, true)) return;
  lock.unlock();
  pool_.submit_job([this] { send_batches(); });
}

void SendThread::send_batches() {
  std::unique_lock lock(mutex_);
  while (!queue_.empty()) {
    {
      const auto [socket, address, batch, datagram_size] = std::move(queue_.front());
      lock.unlock();
      if (!send_segmented_batch(socket, address, batch.get_view(), datagram_size))
        failed_datagram_count_ += divide_rounding_up(batch.size(), std::max<std::size_t>(datagram_size, 1));
    }
    lock.lock();
    queue_.pop_front();
    if (queue_.size() == kMaximumQueuedBatches / 2) space_condition_.notify_one();
  }
  is_sending_ = false;
}

}  // namespace obt
