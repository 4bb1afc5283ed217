#include "base/platform/process_settings.h"

#include <malloc.h>
#include <sys/resource.h>

#include <csignal>

#include "base/core/units.h"

namespace obt {

void retain_freed_memory() {
  // By default glibc returns a freed fragment buffer to the kernel, and the next one faults in each page.
  mallopt(M_MMAP_THRESHOLD, 16 * kMebibyte);
  mallopt(M_TRIM_THRESHOLD, -1);       // The event loop trims the heap when the node becomes idle.
  mallopt(M_TOP_PAD, 16 * kMebibyte);  // A huge page is used only if the heap already spans all of it.
  // Buffers are freed by another thread than allocates them, so each further arena retains its own peak.
  mallopt(M_ARENA_MAX, 1);
}

void apply_process_settings() {
  retain_freed_memory();

  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);

  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
}

void allow_multiple_arenas() {
  constexpr int kArenaCount = 32;
  mallopt(M_ARENA_MAX, kArenaCount);
}

}  // namespace obt
