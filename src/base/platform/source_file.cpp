#include "base/platform/source_file.h"

#include <isa-l/crc64.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>

namespace obt {

std::uint32_t read_file_system_type(int descriptor) {
  struct statfs status {};
  fstatfs(descriptor, &status);
  return status.f_type;
}

bool is_on_local_file_system(int descriptor) {
  constexpr std::uint32_t kZfsMagic = 0x2fc12fc1;
  constexpr std::array<std::uint32_t, 7> kLocalTypes = {
      EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC,       BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC,
      TMPFS_MAGIC,      OVERLAYFS_SUPER_MAGIC, kZfsMagic};
  return std::ranges::count(kLocalTypes, read_file_system_type(descriptor)) > 0;
}

bool is_local_regular_file(int descriptor) {
  struct stat status {};
  return is_on_local_file_system(descriptor) && fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode);
}

std::uint64_t compute_crc64(ByteView bytes, std::uint64_t previous_crc) {
  return crc64_ecma_refl(previous_crc, bytes.data(), bytes.size());
}

}  // namespace obt
