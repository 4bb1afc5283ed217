// Stored payloads must decode in every later version and on every CPU. OBT_WRITE_FIXTURES=1 writes missing
// ones.
#include <gmock/gmock.h>

#include "format/content/fixture_files.h"
#include "format/content/memory_codec.h"
#include "format/content/synthetic_tensors.h"
#include "format/content/unwrapping_support.h"

namespace obt {
namespace {

// Large enough for 64 rANS states. Its change has rank 1, and its second tensor is unsigned with unused bits.
Bytes create_large_checkpoint(int step) {
  constexpr std::size_t kColumnCount = 257;
  Bytes weights(2 * kColumnCount * kColumnCount);
  for (std::size_t index = 0; index < weights.size() / 2; ++index) {
    const std::uint64_t change =
        compute_split_mix(1, index / kColumnCount) % 8 * (compute_split_mix(2, index % kColumnCount) % 8);
    const bool has_noise = compute_split_mix(3, index) % 8 == 0;
    store_element<std::uint16_t>(weights, index,
                                 0x3c00 + compute_split_mix(4, index) % 64 + step * (change + has_noise));
  }
  Bytes moments(4 * kColumnCount);
  for (std::size_t index = 0; index < kColumnCount; ++index)
    store_element<std::uint32_t>(moments, index, 0x30000000 + (compute_split_mix(5, index) % 4096 << 12));
  return create_safetensors_file({{"weights", "BF16", {kColumnCount, kColumnCount}, weights},
                                  {fmt::format("moments-{}", step), "F32", {kColumnCount}, moments}});
}

// Returns the methods that the stored payload uses.
std::set<BlockMethod> check_stored_payload(const Path& name, const Bytes& file, const Bytes& base,
                                           EncoderOptions options = {}) {
  if (std::getenv("OBT_WRITE_FIXTURES") && !std::filesystem::exists(kFixtureDirectory / name)) {
    const bool is_unwrapped = options.other_method == BlockMethod::kUnwrapped;
    if (!base.empty() && !is_unwrapped) options.base = create_memory_base(base);
    std::ofstream(kFixtureDirectory / name) << as_text(
        (is_unwrapped ? encode_delta_in_memory(file, base) : encode_in_memory(file, options)).bytes);
  }
  const Bytes payload = read_fixture(name);
  EXPECT_TRUE(decode_in_memory({payload, {file.size()}}, base) == file) << name;
  std::set<BlockMethod> methods;
  for (const EncodedBlock& block : BlockSplitter(0).append_bytes(payload))
    methods.insert(block.header.method);
  return methods;
}

TEST(PayloadFormatTest, DecodesStoredPayloadsOfEveryMethod) {
  const Bytes directory = pack_fixture("step-2");
  std::set<BlockMethod> methods =
      check_stored_payload("standalone.payload", directory, {}, {BlockMethod::kBzip3});
  methods.merge(check_stored_payload("delta.payload", directory, pack_fixture("step-1")));
  methods.merge(check_stored_payload("master-first.payload", read_fixture("step-2/model.safetensors"),
                                     read_fixture("step-1/model.safetensors")));
  methods.merge(
      check_stored_payload("low-rank.payload", create_large_checkpoint(1), create_large_checkpoint(0)));
  methods.merge(
      check_stored_payload("unwrapped.payload", pack_fixture("shards"), {}, {BlockMethod::kUnwrapped}));
  check_stored_payload("hinted-delta.payload", read_fixture("shards/gnu.gz"), read_fixture("shards/gnu.gz"),
                       {.other_method = BlockMethod::kUnwrapped});
  check_stored_payload("unwrapped-delta.payload", read_fixture("shards/snappy.parquet"),
                       read_fixture("shards/zstd.parquet"), {BlockMethod::kUnwrapped});
  EXPECT_THAT(methods, testing::SizeIs(static_cast<int>(BlockMethod::kMaximum) + 1));
}

}  // namespace
}  // namespace obt
