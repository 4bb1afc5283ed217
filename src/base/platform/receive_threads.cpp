#include "base/platform/receive_threads.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumQueuedReads = 8;  // Of up to 1 MiB each.
constexpr std::size_t kLargeReadBytes = 256 * kKibibyte;

}  // namespace

void ReceiveThreads::set_decryptor(SharedDecryptor decryptor) {
  const std::lock_guard lock(mutex_);
  decryptor_ = std::move(decryptor);
}

void ReceiveThreads::start_reading(int thread_count) {
  is_active_ = true;
  std::unique_lock lock(mutex_);
  thread_count_ = thread_count;
  has_backlog_ = true;
  start_thread_if_needed(lock);
}

void ReceiveThreads::take_messages(std::unique_ptr<ReceivedMessages>& messages) {
  std::unique_lock lock(mutex_);
  ready_condition_.wait(lock, [this] { return !queue_.empty() && queue_.front().is_ready; });
  free_messages_.push_back(std::exchange(messages, std::move(queue_.front().messages)));
  queue_.pop_front();
  // More is likely to have arrived since a large read, and can be decrypted while the caller handles this
  // one.
  has_backlog_ |= messages->count_bytes() >= kLargeReadBytes;
  is_active_ = has_backlog_ || is_reading_ || !queue_.empty();
  start_thread_if_needed(lock);
}

bool ReceiveThreads::can_read() const {
  return has_backlog_ && !is_reading_ && queue_.size() < kMaximumQueuedReads;
}

// Unlocks `lock`. If it starts no thread, a running one reads when it has finished decrypting.
void ReceiveThreads::start_thread_if_needed(std::unique_lock<std::mutex>& lock) {
  const bool is_needed = can_read() && running_count_ < thread_count_;
  running_count_ += is_needed;
  is_reading_ |= is_needed;
  lock.unlock();
  if (is_needed) pool_.submit_job([this] { process_messages(); });
}

void ReceiveThreads::process_messages() {
  std::unique_lock lock(mutex_);
  do {
    is_reading_ = true;
    if (free_messages_.empty()) free_messages_.push_back(std::make_unique<ReceivedMessages>());
    Entry& entry = queue_.emplace_back(Entry{std::move(free_messages_.back())});
    free_messages_.pop_back();
    lock.unlock();
    entry.messages->read_socket(socket_);

    lock.lock();
    is_reading_ = false;
    has_backlog_ = entry.messages->is_full();
    SharedDecryptor decryptor = decryptor_;
    start_thread_if_needed(lock);
    entry.messages->decrypt_messages(std::move(decryptor));

    lock.lock();
    entry.is_ready = true;
    if (&entry == &queue_.front()) ready_condition_.notify_one();
  } while (can_read());
  --running_count_;
}

}  // namespace obt
