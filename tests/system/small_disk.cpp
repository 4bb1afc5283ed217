// An LD_PRELOAD library that shrinks a data directory's disk. If the directory has the file payload_capacity,
// its free space is that number of bytes and the journal's headroom, less the size of its payloads.
#include <dlfcn.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <fstream>

extern "C" int statvfs(const char* path, struct statvfs* status) noexcept {
  constexpr std::uint64_t kJournalHeadroomBytes = 16 << 20;
  static const auto next_statvfs = reinterpret_cast<decltype(&statvfs)>(dlsym(RTLD_NEXT, "statvfs"));
  const std::filesystem::path directory(path);
  const int result = next_statvfs(path, status);
  std::uint64_t free_bytes = 0;
  if (result != 0 || !(std::ifstream(directory / "payload_capacity") >> free_bytes)) return result;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory / "payload", error)) {
    if (const std::uint64_t size_bytes = entry.file_size(error); !error)
      free_bytes -= std::min(free_bytes, size_bytes);
  }
  status->f_bavail = (free_bytes + kJournalHeadroomBytes) / status->f_frsize;
  return 0;
}
