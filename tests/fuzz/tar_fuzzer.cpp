// Unpacking a tar archive, which must write nothing outside its destination.
#include <algorithm>
#include <numeric>

#include "base/core/file_operations.h"
#include "base/simulation/simulated_file_system.h"
#include "format/content/tar_packer.h"
#include "format/content/tar_unpacker.h"
#include "fuzz/fuzz_target.h"

namespace obt {
namespace {

// Mutated headers would otherwise fail their checksums before their paths are examined.
void correct_header_checksums(MutableByteView archive) {
  constexpr std::size_t kBlockBytes = 512, kChecksumOffset = 148, kMagicOffset = 257;
  for (; archive.size() >= kBlockBytes; archive = archive.subspan(kBlockBytes)) {
    if (!as_text(archive.subspan(kMagicOffset)).starts_with("ustar")) continue;
    std::fill_n(&archive[kChecksumOffset], 8, ' ');
    const int checksum = std::accumulate(archive.begin(), archive.begin() + kBlockBytes, 0);
    std::ranges::copy(fmt::format("{:06o}", checksum), &archive[kChecksumOffset]);
  }
}

}  // namespace

std::vector<Bytes> create_seed_inputs() {
  SimulatedFileSystem disk(1);
  create_directories_durably(disk, "/source/shards");
  replace_file_durably(disk, "/source/shards/é", as_bytes("weights"));
  replace_file_durably(disk, "/source/.index", as_bytes("{}"));
  Bytes archive;
  TarPacker(disk, "/source").write_archive([&](ByteView bytes) {
    archive.insert(archive.end(), bytes.begin(), bytes.end());
  });
  return {archive};
}

void run_fuzz_input(ByteView input) {
  Bytes archive(input.begin(), input.end());
  correct_header_checksums(archive);
  SimulatedFileSystem disk(1);
  replace_file_durably(disk, "/input.tar", archive);
  try {
    for (const BlockingJob& job : begin_unpacking(disk, "/input.tar", "/output")) job();
  } catch (const Error& error) {
    OBT_CHECK(error.get_code() == ErrorCode::kInvalidArgument);
  }
  disk.remove_path("/output");
  OBT_CHECK(disk.list_directory("/").size() == 1 && read_whole_file(disk, "/input.tar") == archive);
}

}  // namespace obt
