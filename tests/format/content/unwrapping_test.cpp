#include <gmock/gmock.h>

#include "format/content/lz77/match_coder.h"
#include "format/content/payload/part_index.h"
#include "format/content/unwrapping/jpeg_codec.h"
#include "format/content/unwrapping/stream_signatures.h"
#include "format/content/unwrapping_support.h"

namespace obt {
namespace {

const auto kTextShardNames = testing::Values(
    "snappy.parquet", "snappy-v2.parquet", "zstd.parquet", "gzip.parquet", "zlib.gz", "zlib-levels.gz",
    "zlib-ng.gz", "zlib-ng-levels.gz", "gnu.gz", "pigz.gz", "stream.zst", "levels.zst");

Bytes read_shard(const std::string& name) { return read_fixture("shards/" + name); }

// Returns the size of the payload over that of the file.
double check_round_trip(const Bytes& file, const UnwrappingOptions& options = {}) {
  const MemoryPayload payload = unwrap_in_memory(file, options);
  EXPECT_EQ(payload.file.sha256, compute_sha256(file));
  EXPECT_TRUE(decode_in_memory(payload) == file);
  return static_cast<double>(payload.bytes.size()) / file.size();
}

std::vector<LzRun> scan_runs(ByteView file) {
  std::vector<LzRun> runs;
  for (StreamScanner scanner(create_memory_source(file)); !scanner.is_at_end();) {
    for (ScannedSegment& segment : scanner.read_block().segments) {
      if (segment.run) runs.push_back(*std::move(segment.run));
    }
  }
  return runs;
}

std::size_t count_correction_bytes(const LzRun& run) {
  std::size_t smallest = SIZE_MAX;
  for (std::uint32_t preset = 0; preset < count_presets(run.layout.format); ++preset)
    smallest = std::min(smallest, encode_matches(run, preset).value().corrections.size());
  return smallest;
}

using UnwrappedShardTest = testing::TestWithParam<const char*>;
INSTANTIATE_TEST_SUITE_P(Writers, UnwrappedShardTest, kTextShardNames);

TEST_P(UnwrappedShardTest, RestoresTheFileFromItsText) {
  const Bytes file = read_shard(GetParam());
  EXPECT_TRUE(has_compressed_stream(file));
  EXPECT_LT(check_round_trip(file), 0.8);
}

TEST_P(UnwrappedShardTest, PredictsTheWritersMatches) {
  const std::vector<LzRun> runs = scan_runs(read_shard(GetParam()));
  ASSERT_FALSE(runs.empty());
  const bool is_approximated = GetParam() == std::string("zlib-ng-levels.gz");
  for (const LzRun& run : runs)
    EXPECT_LE(count_correction_bytes(run),
              is_approximated ? run.text.size() / 20 : 16 + run.text.size() / 2000);
}

TEST_P(UnwrappedShardTest, CutsAStreamIntoIndependentBlocks) {
  const Bytes file = read_shard(GetParam());
  const MemoryPayload payload = unwrap_in_memory(file, {.thread_count = 3, .block_text_bytes = 10'000});
  EXPECT_EQ(payload.bytes, unwrap_in_memory(file, {.block_text_bytes = 10'000}).bytes);
  const std::vector<EncodedBlock> blocks = BlockSplitter(0).append_bytes(payload.bytes);
  EXPECT_GT(blocks.size(), 1);
  ByteView remaining = file;
  for (std::size_t index = blocks.size(); index-- > 0;) {
    const Buffer bytes = decode_blocks({&blocks[index], 1}, {}).front();
    ASSERT_TRUE(std::ranges::equal(bytes.get_view(), remaining.last(bytes.size())));
    remaining = remaining.first(remaining.size() - bytes.size());
  }
  EXPECT_TRUE(remaining.empty());
}

TEST_P(UnwrappedShardTest, RestoresCorruptAndTruncatedFiles) {
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    Bytes file = read_shard(GetParam());
    file[compute_split_mix(seed, 0) % (seed % 2 == 0 ? 80 : file.size())] ^= 1 << seed;
    if (seed > 1) file.resize(1 + compute_split_mix(seed, 1) % file.size());
    check_round_trip(file);
  }
}

TEST_P(UnwrappedShardTest, ServesAsTheBaseOfAnotherFormat) {
  const Bytes base = read_shard(GetParam());
  const Bytes file = read_shard("zlib-ng.gz");
  for (const std::size_t block_text_bytes : {kUnwrappedTextBytes, std::size_t{20'000}}) {
    const MemoryPayload delta = encode_delta_in_memory(file, base, block_text_bytes);
    EXPECT_TRUE(delta.file.uses_base);
    EXPECT_LT(delta.bytes.size(), unwrap_in_memory(file).bytes.size());
    EXPECT_TRUE(decode_in_memory(delta, base) == file);
  }
}

TEST(UnwrappingTest, CodesARevisionAgainstBlocksWithinTheBasesStream) {
  constexpr std::size_t kTextBytes = 1200 * kKibibyte;
  const std::map<ZSTD_cParameter, int> parameters = {{ZSTD_c_windowLog, 19}};
  const Bytes base = write_zstd_stream(create_documents(kTextBytes), parameters);
  // The revision lacks its beginning, so no block is aligned with one of the base.
  const Bytes file = write_zstd_stream(revise_documents(kTextBytes).substr(600 * kKibibyte), parameters);
  const MemoryPayload delta = encode_delta_in_memory(file, base, 384 * kKibibyte);
  EXPECT_TRUE(decode_in_memory(delta, base) == file);
  EXPECT_THROW(decode_in_memory(delta), Error);
  EXPECT_LT(encode_delta_in_memory(file, base).bytes.size(), file.size() / 10);
}

std::string replace_middle_document(std::string text) {
  return text.replace(text.size() / 2, 700, create_document(0));
}

TEST(UnwrappingTest, TakesMatchesFromTheBaseWhereTheirWindowIsUnchanged) {
  const std::string text = create_documents(300 * kKibibyte);
  const LzRun run = create_deflate_run(replace_middle_document(text), /*preset=*/0);
  const Bytes base = write_gzip_file(create_deflate_run(text, /*preset=*/0));
  const BaseBlocks bases = {
      std::make_shared<BaseBlock>(StreamScanner(create_memory_source(base)).read_block(), ByteView())};
  const std::vector<LzMatch> hints =
      decode_text_delta(encode_text_delta(run.text, bases), create_base_block_reader(bases)).copied_matches;
  EXPECT_GT(hints.size(), 0.7 * run.matches.size());
  const auto get_key = [](const LzMatch& match) {
    return std::tuple(match.position, match.distance, match.get_end());
  };
  EXPECT_TRUE(std::ranges::includes(run.matches, hints, {}, get_key, get_key));

  // Preset 2 mispredicts most matches, so the corrections show where the search has run.
  const CodedMatches coded = encode_matches(run, /*preset=*/2, SIZE_MAX, {hints}).value();
  EXPECT_LT(coded.corrections.size(), encode_matches(run, /*preset=*/2).value().corrections.size() / 3);
  EXPECT_TRUE(decode_matches(run.layout, run.text, coded, {hints}) == run.matches);
}

TEST(UnwrappingTest, CodesAGzipRevisionWhateverTheLevelOfItsBase) {
  const std::string text = create_documents(200 * kKibibyte);
  for (const std::uint32_t preset : {0, 2, 11}) {
    // The second member's hints have an offset.
    Bytes file = write_gzip_file(create_deflate_run(text.substr(0, 50'000), preset));
    std::ranges::copy(write_gzip_file(create_deflate_run(replace_middle_document(text), preset)),
                      std::back_inserter(file));
    for (const std::uint32_t base_preset : {preset, 3U}) {
      const Bytes base = write_gzip_file(create_deflate_run(text, base_preset));
      const MemoryPayload delta = encode_delta_in_memory(file, base);
      EXPECT_TRUE(decode_in_memory(delta, base) == file) << preset << " " << base_preset;
      EXPECT_LT(delta.bytes.size(), file.size() / 40) << preset << " " << base_preset;
    }
  }
}

TEST(UnwrappingTest, CopiesImagesFromTheBase) {
  const Bytes base = read_shard("images.tar");
  const Bytes file(base.begin() + 100, base.end());
  const MemoryPayload delta = encode_delta_in_memory(file, base);
  EXPECT_LT(delta.bytes.size(), 500);
  EXPECT_TRUE(decode_in_memory(delta, base) == file);
}

TEST(UnwrappingTest, ReportsAChangedBaseAsMissing) {
  Bytes base = read_shard("zlib.gz");
  const MemoryPayload delta = encode_delta_in_memory(read_shard("gnu.gz"), base);
  base[5000] ^= 1;
  EXPECT_THAT([&] { decode_in_memory(delta, base); },
              testing::Throws<Error>(testing::Property(&Error::get_code, ErrorCode::kNotFound)));
}

TEST(UnwrappingTest, FallsBackOnlyForTheCorruptMember) {
  const Bytes member = read_shard("zlib.gz");
  Bytes file = member;
  file[12] ^= 0x55;
  file.insert(file.end(), member.begin(), member.end());
  EXPECT_LT(check_round_trip(file), 0.9);
}

TEST(UnwrappingTest, FollowsZstdAcrossItsBufferAndItsJobs) {
  const std::string text = create_documents(2500 * kKibibyte);
  for (const int level : {1, 3}) {
    for (const int thread_count : {0, 2}) {
      SCOPED_TRACE(fmt::format("level={} thread_count={}", level, thread_count));
      const Bytes file = write_zstd_stream(text, {{ZSTD_c_compressionLevel, level},
                                                  {ZSTD_c_windowLog, 19},
                                                  {ZSTD_c_nbWorkers, thread_count},
                                                  {ZSTD_c_jobSize, thread_count * 512 * 1024}});
      const LzRun run = scan_runs(file).at(0);
      EXPECT_TRUE(as_text(run.text) == text);
      const CodedMatches coded = encode_matches(run, level - 1).value();
      EXPECT_LT(coded.corrections.size(), file.size() / 500);
      EXPECT_TRUE(decode_matches(run.layout, run.text, coded) == run.matches);
    }
  }
}

TEST(UnwrappingTest, RewritesEveryKindOfZstdBlock) {
  std::string text = create_documents(150 * kKibibyte) + std::string(300 * kKibibyte, 'a');
  for (std::uint64_t index = 0; index < 300 * kKibibyte; ++index)
    text += static_cast<char>(compute_split_mix(1, index));
  text += create_documents(kKibibyte);
  for (const int level : {-3, 3, 9, 16}) {
    const Bytes file = write_zstd_stream(text, {{ZSTD_c_compressionLevel, level}});
    for (StreamScanner scanner(create_memory_source(file), /*text_bytes=*/1); !scanner.is_at_end();) {
      const ScannedBlock block = scanner.read_block();
      const ScannedSegment& segment = block.segments.back();
      EXPECT_TRUE(block.offset < 6 || segment.run);
      EXPECT_TRUE(!segment.run || std::ranges::equal(write_run(*segment.run), segment.bytes)) << level;
    }
    EXPECT_LT(check_round_trip(file), 1.001);
  }
}

TEST(UnwrappingTest, StopsDecompressingABomb) {
  // 100 GiB of zeros, in blocks of one repeated byte.
  Bytes file = {0x28, 0xb5, 0x2f, 0xfd, 0x00, 0x58};
  for (int index = 0; index < 800'000; ++index) {
    for (const std::uint8_t byte : {0x02, 0x00, 0x10, 0x00}) file.push_back(byte);
  }
  std::size_t text_bytes = 0;
  for (const LzRun& run : scan_runs(file)) text_bytes += run.text.size();
  EXPECT_LT(text_bytes, 10 * kMebibyte);
  EXPECT_LT(check_round_trip(file), 0.01);
}

TEST(UnwrappingTest, BoundsTheWorkForFalseSignatures) {
  // Each is a JPEG file without an end, or the header of a gzip member whose name has none.
  for (const Bytes& pattern :
       {Bytes{0xff, 0xd8, 0xff, 0xe1, 0x00, 0x04}, Bytes{0x1f, 0x8b, 8, 8, 1, 1, 1, 1, 2, 3}}) {
    Bytes file;
    while (file.size() < 4 * kMebibyte) file.insert(file.end(), pattern.begin(), pattern.end());
    EXPECT_LT(check_round_trip(file), 0.01);
  }
}

TEST(UnwrappingTest, RecodesEachSupportedJpeg) {
  const Bytes file = read_shard("images.tar");
  const ScannedBlock block = StreamScanner(create_memory_source(file)).read_block();
  std::size_t image_count = 0;
  for (const ScannedSegment& segment : block.segments) {
    if (!segment.is_jpeg) continue;
    ++image_count;
    Bytes decoded(segment.bytes.size());
    decode_jpeg(encode_jpeg(segment.bytes).value(), decoded);
    EXPECT_TRUE(std::ranges::equal(decoded, segment.bytes));
  }
  EXPECT_EQ(image_count, 4);  // The fifth is CMYK.
  check_round_trip(file);
}

TEST(UnwrappingTest, RefusesAJpegThatDeclaresAHugeImage) {
  Bytes file = read_shard("images.tar");
  file.erase(file.begin(), file.begin() + find_signature(file));
  ASSERT_TRUE(measure_jpeg(file).is_supported);
  const auto frame = std::ranges::search(file, Bytes{0xff, 0xc0}).begin();
  frame[5] = frame[7] = 0x10;
  EXPECT_FALSE(measure_jpeg(file).is_supported);
}

TEST(UnwrappingTest, IndexesThePartsOfALargeFile) {
  Bytes file = read_shard("zlib.gz");
  while (file.size() < 13 * kMebibyte) file.push_back(compute_split_mix(1, file.size()));
  const MemoryPayload payload = unwrap_in_memory(file, {.block_text_bytes = 4 * kMebibyte});
  Content content;
  describe_payload(content, payload.file, payload.bytes.size(), compute_sha256(payload.bytes));
  EXPECT_EQ(decode_part_index(payload.bytes, content).value().parts.size(), 2);
  EXPECT_LT(payload.bytes.size(), file.size());
}

// A node predicts the matches again, so no prediction may ever change, or differ between processors.
TEST(UnwrappingTest, KeepsThePredictionsOfEveryPreset) {
  Sha256Hasher hasher;
  for (const char* name : {"snappy-v2.parquet", "zstd.parquet", "levels.zst", "stream.zst", "pigz.gz"}) {
    for (const LzRun& run : scan_runs(read_shard(name))) {
      for (std::uint32_t preset = 0; preset < count_presets(run.layout.format); ++preset) {
        const CodedMatches coded = encode_matches(run, preset).value();
        EXPECT_TRUE(decode_matches(run.layout, run.text, coded) == run.matches) << name << " " << preset;
        hasher.append_bytes(coded.corrections);
      }
    }
  }
  EXPECT_EQ(format_hex(hasher.get_digest()),
            "30e6477481e6fc3d2b4adde86281fd219bcfe1d9ee9f9de105e0760758b88561");
}

// The digest is from a search that followed only the writer's own chain.
TEST(UnwrappingTest, PredictsDeflateMatchesAsTheWritersChainDoes) {
  const std::string text = create_documents(100 * kKibibyte) + create_documents(3000) +
                           std::string(2000, 'a') + create_document(2) + revise_documents(100 * kKibibyte);
  Sha256Hasher hasher;
  for (std::uint32_t preset = 0; preset < count_presets(LzFormat::kDeflate); ++preset)
    hasher.append_bytes(write_run(create_deflate_run(text, preset)));
  EXPECT_EQ(format_hex(hasher.get_digest()),
            "5efdfc89ddaea60ec065a1f74852e92cdd92e80e1a1e43e3203b1d4db0c05712");
}

}  // namespace
}  // namespace obt
