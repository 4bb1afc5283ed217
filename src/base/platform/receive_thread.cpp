#include "base/platform/receive_thread.h"

namespace obt {
namespace {

constexpr std::size_t kReadAheadCount = 4;  // Of 1 MiB each.

}  // namespace

void ReceiveThread::start_reading() {
  is_active_ = true;
  {
    const std::lock_guard lock(mutex_);
    while (free_messages_.size() < kReadAheadCount)
      free_messages_.push_back(std::make_unique<ReceivedMessages>());
  }
  pool_.submit_job([this] { read_messages(); });
}

void ReceiveThread::take_messages(std::unique_ptr<ReceivedMessages>& messages) {
  std::unique_lock lock(mutex_);
  read_condition_.wait(lock, [this] { return !read_messages_.empty(); });
  free_messages_.push_back(std::exchange(messages, std::move(read_messages_.front())));
  read_messages_.pop_front();
  is_active_ = messages->is_full();
  if (free_messages_.size() < kReadAheadCount / 2 || !std::exchange(is_paused_, false)) return;
  lock.unlock();
  pool_.submit_job([this] { read_messages(); });
}

void ReceiveThread::read_messages() {
  std::unique_lock lock(mutex_);
  while (!free_messages_.empty()) {
    std::unique_ptr<ReceivedMessages> messages = std::move(free_messages_.back());
    free_messages_.pop_back();
    lock.unlock();
    messages->read_socket(socket_);
    const bool is_full = messages->is_full();
    lock.lock();
    read_messages_.push_back(std::move(messages));
    read_condition_.notify_one();
    if (!is_full) return;
  }
  is_paused_ = true;
}

}  // namespace obt
