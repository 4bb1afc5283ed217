#include "format/content/member_checksums.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/core/units.h"
#include "base/platform/source_file.h"

namespace obt {
namespace {

void append_tar_entry(Bytes& archive, std::size_t size_bytes, char type_flag = '0') {
  const std::size_t offset = archive.size();
  archive.resize(offset + kTarBlockBytes);
  fmt::format_to(&archive[offset + 124], "{:011o}", size_bytes);
  archive[offset + 156] = type_flag;
  std::ranges::copy(std::string_view("ustar"), &archive[offset + 257]);
  archive.resize(archive.size() + size_bytes, static_cast<std::uint8_t>(offset / kTarBlockBytes));
  archive.resize(archive.size() + -size_bytes % kTarBlockBytes);
}

Bytes build_member_checksums(Bytes archive, std::size_t chunk_bytes) {
  archive.resize(archive.size() + 2 * kTarBlockBytes);
  MemberChecksumBuilder builder;
  for (std::size_t offset = 0; offset < archive.size(); offset += chunk_bytes)
    builder.append_bytes(ByteView(archive).subspan(offset, std::min(chunk_bytes, archive.size() - offset)));
  return builder.encode_checksums();
}

std::vector<Range> list_verified_spans(const Bytes& archive, ByteView checksums) {
  std::vector<Range> ranges;
  for (const MemberSpan& span : decode_member_spans(checksums, archive.size())) {
    EXPECT_EQ(compute_crc64(ByteView(archive).subspan(span.range.begin, span.range.size()), span.begin_crc),
              span.end_crc);
    ranges.push_back(span.range);
  }
  return ranges;
}

TEST(MemberChecksumsTest, GivesEachEntryASpanWithItsLongName) {
  Bytes archive;
  append_tar_entry(archive, 0);
  append_tar_entry(archive, 200, 'L');
  append_tar_entry(archive, 513);
  append_tar_entry(archive, 512);
  for (const std::size_t chunk_bytes : {1, 511, 512, 100'000}) {
    EXPECT_EQ(list_verified_spans(archive, build_member_checksums(archive, chunk_bytes)),
              (std::vector<Range>{{0, 512}, {512, 3072}, {3072, 4096}}));
  }
}

TEST(MemberChecksumsTest, MergesOnlySmallEntriesAboveTheLimit) {
  std::minstd_rand random(1);
  Bytes archive;
  std::vector<Range> large_entries;
  for (int index = 0; index < 5000; ++index) {
    const std::uint64_t offset = archive.size();
    append_tar_entry(archive, index % 500 == 7 ? 300'000 : random() % 2000);
    if (index % 500 == 7) large_entries.push_back({offset, archive.size()});
  }
  const Bytes checksums = build_member_checksums(archive, 65'536);
  const std::vector<Range> ranges = list_verified_spans(archive, checksums);
  EXPECT_LE(checksums.size(), 4 * kKibibyte);
  EXPECT_GT(ranges.size(), kMaximumMemberSpanCount / 2);
  EXPECT_EQ(ranges.back().end, archive.size());
  for (const Range entry : large_entries) EXPECT_EQ(std::ranges::count(ranges, entry), 1);
}

TEST(MemberChecksumsTest, HasNoSpansForAnUnknownHeaderOrInvalidChecksums) {
  Bytes archive;
  append_tar_entry(archive, 1000);
  const Bytes checksums = build_member_checksums(archive, 512);
  EXPECT_TRUE(decode_member_spans(checksums, archive.size() - 1).empty());
  EXPECT_TRUE(decode_member_spans(ByteView(checksums).first(checksums.size() - 1), archive.size()).empty());
  archive.resize(archive.size() + kTarBlockBytes, 1);
  EXPECT_TRUE(build_member_checksums(archive, 512).empty());
}

}  // namespace
}  // namespace obt
