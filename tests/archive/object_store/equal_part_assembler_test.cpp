#include "archive/object_store/s3/equal_part_assembler.h"

#include <gtest/gtest.h>

#include "base/core/error.h"
#include "base/simulation/seeded_random.h"

namespace obt {
namespace {

TEST(EqualPartAssemblerTest, EmitsEachPartOnceForWritesOfAnySizeAndOrderThatAreRepeatedAfterFailures) {
  constexpr std::size_t kPartBytes = 16;
  for (std::uint64_t seed = 1; seed <= 500; ++seed) {
    SCOPED_TRACE(seed);
    SeededRandom random(seed);
    const Bytes content = random.draw_bytes(1 + seed % 100);
    std::multimap<std::uint64_t, Range> ranges;  // By a random rank.
    for (std::uint64_t offset = 0; offset < content.size();) {
      const std::uint64_t end =
          std::min<std::uint64_t>(offset + 1 + random.draw_value<std::uint64_t>() % 40, content.size());
      ranges.emplace(random.draw_value<std::uint64_t>(), Range{std::exchange(offset, end), end});
    }
    std::map<std::size_t, Bytes> parts;
    bool may_fail = true;
    EqualPartAssembler assembler(kPartBytes, [&](std::size_t index, ByteView bytes) {
      if (may_fail && random.draw_value<std::uint8_t>() % 4 == 0)
        throw Error(ErrorCode::kUnavailable, "timeout");
      EXPECT_TRUE(parts.try_emplace(index, bytes.begin(), bytes.end()).second);
    });
    while (!ranges.empty()) {
      const Range range = ranges.extract(ranges.begin()).mapped();
      try {
        assembler.write_range(range.begin, ByteView(content).subspan(range.begin, range.size()));
      } catch (const Error&) {
        ranges.emplace(random.draw_value<std::uint64_t>(), range);
      }
    }
    may_fail = false;
    EXPECT_EQ(parts.size(), content.size() / kPartBytes);
    assembler.flush_last_part();
    Bytes joined_parts;
    for (const auto& [index, bytes] : parts) {
      EXPECT_EQ(joined_parts.size(), index * kPartBytes);
      joined_parts.insert(joined_parts.end(), bytes.begin(), bytes.end());
    }
    EXPECT_EQ(joined_parts, content);
  }
}

}  // namespace
}  // namespace obt
