// Limits how much memory the codecs of a process use at once.
#pragma once

#include <unistd.h>

#include <condition_variable>
#include <mutex>

namespace obt {

// A quarter of the machine's memory.
inline std::uint64_t get_codec_memory_bytes() { return sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE) / 4; }

// Threads reserve parts of its capacity. One thread alone may exceed it.
class ResourcePool {
 public:
  class Reservation {
   public:
    // Waits until `amount` is free.
    Reservation(ResourcePool& pool, std::uint64_t amount) : pool_(pool), amount_(amount) {
      std::unique_lock lock(pool.mutex_);
      pool.release_condition_.wait(lock,
                                   [&] { return pool.used_ == 0 || pool.used_ + amount <= pool.capacity_; });
      pool.used_ += amount;
    }
    Reservation(const Reservation&) = delete;
    ~Reservation() {
      const std::scoped_lock lock(pool_.mutex_);
      pool_.used_ -= amount_;
      pool_.release_condition_.notify_all();
    }

   private:
    ResourcePool& pool_;
    const std::uint64_t amount_;
  };

  explicit ResourcePool(std::uint64_t capacity) : capacity_(capacity) {}

 private:
  const std::uint64_t capacity_;
  std::mutex mutex_;
  std::condition_variable release_condition_;
  std::uint64_t used_ = 0;
};

}  // namespace obt
