#include "archive/object_store/directory/partial_blocks.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/core/file_operations.h"
#include "base/simulation/simulated_file_system.h"

namespace obt {
namespace {

constexpr std::uint64_t kFileBytes = 9 * kDirectIoAlignment + 100;

// Adjacent parts of the file, in a random order. Some are within one block.
std::vector<Range> draw_parts(std::mt19937& random) {
  std::vector<Range> parts;
  for (std::uint64_t offset = 0; offset < kFileBytes; offset = parts.back().end) {
    const std::uint64_t size_bytes = 1 + random() % (random() % 2 == 0 ? 2000 : 3 * kDirectIoAlignment);
    parts.push_back({offset, std::min(offset + size_bytes, kFileBytes)});
  }
  std::ranges::shuffle(parts, random);
  return parts;
}

TEST(PartialBlocksTest, KeepsEveryWrittenByteAcrossRestartsAndRepeatedWrites) {
  for (int seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    Bytes content(kFileBytes);
    std::ranges::generate(content, [&] { return 1 + random() % 255; });
    SimulatedFileSystem disk;
    BulkWriter writer(disk, "/file");
    const auto file = disk.open_file("/file", OpenMode::kReadWrite, CacheMode::kBuffered);
    file->set_size(seed % 2 == 0 ? kFileBytes : random() % kFileBytes);
    IntervalSet written_ranges;
    const auto find_written_ranges = [&](Range range) { return written_ranges & range; };
    std::optional<PartialBlocks> blocks(find_written_ranges);

    std::vector<Range> parts = draw_parts(random);
    const std::vector<Range> overlapping_parts = draw_parts(random);
    for (const Range part : std::span(overlapping_parts).first(seed % 3))
      parts.insert(parts.begin() + random() % parts.size(), part);
    for (const Range part : parts) {
      if (random() % 10 == 0) blocks.emplace(find_written_ranges);
      blocks->write_at(writer, part.begin, ByteView(content).subspan(part.begin, part.size()),
                       file->get_size());
      written_ranges.add_range(part);
    }
    ASSERT_TRUE(read_whole_file(disk, "/file") == content) << "seed=" << seed;
  }
}

// Neither write has finished when the other begins, so find_written_ranges does not know them.
TEST(PartialBlocksTest, JoinsRunningWritesThatShareABlock) {
  for (const std::uint64_t first_file_bytes : {std::uint64_t{0}, kFileBytes}) {
    SimulatedFileSystem disk;
    BulkWriter writer(disk, "/file");
    PartialBlocks blocks([](Range) { return IntervalSet(); });
    blocks.write_at(writer, 5, as_bytes("second"), first_file_bytes);
    blocks.write_at(writer, 0, as_bytes("first"), kFileBytes);
    const Bytes content = read_whole_file(disk, "/file");
    EXPECT_EQ(as_text(content).substr(0, 11), "firstsecond");
    EXPECT_EQ(content.size(), first_file_bytes == 0 ? 11 : kDirectIoAlignment);
  }
}

}  // namespace
}  // namespace obt
