#include "base/platform/send_threads.h"

#include "base/core/rounding.h"
#include "base/platform/udp_offload.h"

namespace obt {
namespace {

constexpr std::size_t kBatchesPerWakeUp = 8;
constexpr std::size_t kMaximumQueuedBatches = 96;  // 6 MiB.
constexpr std::size_t kResumptionBatchCount = 64;

}  // namespace

bool SendThreads::should_queue_batch() {
  if (is_fast()) return true;
  const std::lock_guard lock(mutex_);
  return !queue_.empty();  // The peer would take an overtaken packet for a loss.
}

void SendThreads::queue_batch(QueuedDatagrams datagrams) {
  std::unique_lock lock(mutex_);
  if (queue_.size() == kMaximumQueuedBatches)
    space_condition_.wait(lock, [this] { return queue_.size() <= kResumptionBatchCount; });
  const bool needs_encryption = datagrams.encryptor != nullptr;
  queue_.push_back({std::move(datagrams)});
  ++unclaimed_count_;
  const int thread_count = needs_encryption ? std::max(detector_.get_thread_count(), 1) : 1;
  if (running_count_ < thread_count && unclaimed_count_ >= (running_count_ + 1) * kBatchesPerWakeUp)
    start_thread(lock);
}

void SendThreads::flush_batches() {
  std::unique_lock lock(mutex_);
  if (running_count_ == 0 && !queue_.empty()) start_thread(lock);
}

void SendThreads::start_thread(std::unique_lock<std::mutex>& lock) {
  ++running_count_;
  lock.unlock();
  pool_.submit_job([this] { process_batches(); });
}

// No thread waits for its turn. Whichever finds the first batch encrypted sends it.
void SendThreads::process_batches() {
  std::unique_lock lock(mutex_);
  while (true) {
    if (!is_sending_ && !queue_.empty() && queue_.front().is_encrypted) {
      send_first_batch(lock);
    } else if (unclaimed_count_ > 0) {
      encrypt_next_batch(lock);
    } else {
      break;
    }
  }
  --running_count_;
}

void SendThreads::encrypt_next_batch(std::unique_lock<std::mutex>& lock) {
  Entry& entry = queue_[queue_.size() - unclaimed_count_--];
  if (entry.encryptor) {
    lock.unlock();
    entry.encryptor->encrypt_batch(entry.batch.get_view(), entry.datagram_size);
    lock.lock();
  }
  entry.is_encrypted = true;
}

void SendThreads::send_first_batch(std::unique_lock<std::mutex>& lock) {
  is_sending_ = true;
  {
    const QueuedDatagrams first = std::move(queue_.front());
    lock.unlock();
    if (!send_segmented_batch(first.socket, first.address, first.batch.get_view(), first.datagram_size))
      failed_datagram_count_ +=
          divide_rounding_up(first.batch.size(), std::max<std::size_t>(first.datagram_size, 1));
  }
  lock.lock();
  is_sending_ = false;
  queue_.pop_front();
  if (queue_.size() == kResumptionBatchCount) space_condition_.notify_one();
}

}  // namespace obt
