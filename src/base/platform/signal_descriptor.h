// Receives signals through a descriptor. Create it before any thread, which must inherit the signal mask.
#pragma once

#include <csignal>

#include "base/core/units.h"
#include "base/platform/file_descriptor.h"

namespace obt {

class SignalDescriptor {
 public:
  explicit SignalDescriptor(std::initializer_list<int> signal_numbers);  // Blocks the signals.

  int get_descriptor() const { return descriptor_.get(); }
  bool wait_for_signal(Duration timeout) const;  // The signal stays pending.
  std::optional<int> read_signal();
  void unblock_signals();  // A pending signal then takes its default action.

 private:
  sigset_t signals_;
  FileDescriptor descriptor_;
};

}  // namespace obt
