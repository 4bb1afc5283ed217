// An LD_PRELOAD library that makes disk blocks unreadable, as bad sectors are. A read fails with EIO if it
// touches a 4 KiB block that starts with kMarker, so overwriting the block heals it.
#include <dlfcn.h>
#include <sys/types.h>

#include <array>
#include <cerrno>
#include <string_view>

namespace {

constexpr std::string_view kMarker = "UNREADABLE BLOCK";
constexpr off_t kBlockBytes = 4096;

}  // namespace

extern "C" ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  static const auto next_pread = reinterpret_cast<decltype(&pread)>(dlsym(RTLD_NEXT, "pread"));
  alignas(kBlockBytes) std::array<char, kBlockBytes> block{};
  for (off_t begin = offset - offset % kBlockBytes; begin < offset + static_cast<off_t>(size);
       begin += kBlockBytes) {
    const ssize_t count = next_pread(descriptor, block.data(), block.size(), begin);
    if (count <= 0) break;
    if (std::string_view(block.data(), count).starts_with(kMarker.substr(0, count))) {
      errno = EIO;
      return -1;
    }
  }
  return next_pread(descriptor, buffer, size, offset);
}
