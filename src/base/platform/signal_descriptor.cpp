#include "base/platform/signal_descriptor.h"

#include <poll.h>
#include <sys/signalfd.h>

namespace obt {
namespace {

sigset_t block_signals(std::initializer_list<int> signal_numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : signal_numbers) sigaddset(&signals, number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

}  // namespace

SignalDescriptor::SignalDescriptor(std::initializer_list<int> signal_numbers)
    : signals_(block_signals(signal_numbers)),
      descriptor_(signalfd(-1, &signals_, SFD_NONBLOCK | SFD_CLOEXEC), "create a signalfd") {}

bool SignalDescriptor::wait_for_signal(Duration timeout) const {
  pollfd request{.fd = descriptor_.get(), .events = POLLIN};
  const timespec time{timeout / 1s, (timeout % 1s).count()};
  return ppoll(&request, 1, &time, nullptr) > 0;
}

std::optional<int> SignalDescriptor::read_signal() {
  signalfd_siginfo signal{};
  if (read(descriptor_.get(), &signal, sizeof signal) < 0) return std::nullopt;
  return signal.ssi_signo;
}

void SignalDescriptor::unblock_signals() { pthread_sigmask(SIG_UNBLOCK, &signals_, nullptr); }

}  // namespace obt
