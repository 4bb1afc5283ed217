#pragma once

#include <pthread.h>

#include <cstddef>

namespace obt {

// While it exists, no thread can start, because its stack would exceed the address space.
class ThreadRefusal {
 public:
  ThreadRefusal() {
    pthread_getattr_default_np(&attributes_);
    pthread_attr_getstacksize(&attributes_, &stack_bytes_);
    set_stack_bytes(std::size_t{1} << 60);
  }
  ThreadRefusal(const ThreadRefusal&) = delete;
  ~ThreadRefusal() {
    set_stack_bytes(stack_bytes_);
    pthread_attr_destroy(&attributes_);
  }

 private:
  void set_stack_bytes(std::size_t stack_bytes) {
    pthread_attr_setstacksize(&attributes_, stack_bytes);
    pthread_setattr_default_np(&attributes_);
  }

  pthread_attr_t attributes_{};
  std::size_t stack_bytes_ = 0;
};

}  // namespace obt
