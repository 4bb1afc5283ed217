// For LD_PRELOAD: if OBT_TEST_MISSING_FLOCK is set, flock() fails as on a file system without it.
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>

extern "C" int flock(int descriptor, int operation) noexcept {
  if (std::getenv("OBT_TEST_MISSING_FLOCK") == nullptr)
    return static_cast<int>(syscall(SYS_flock, descriptor, operation));
  errno = ENOSYS;
  return -1;
}
