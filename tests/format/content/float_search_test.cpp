// Floats in containers that have no parser.
#include <gmock/gmock.h>

#include "format/content/fixture_files.h"
#include "format/content/floats/master_codec.h"
#include "format/content/memory_codec.h"
#include "format/content/synthetic_tensors.h"

namespace obt {
namespace {

// Each step changes a matrix by noise and by a larger term of rank 4, as fine-tuning does.
std::vector<NamedTensor> create_fine_tuned_tensors(FloatType type, int step) {
  constexpr std::size_t kRank = 4;
  std::vector<NamedTensor> tensors;
  for (const auto& [row_count, column_count] : std::vector<std::pair<std::size_t, std::size_t>>{
           {256, 704}, {768, 256}, {1, 256}, {1408, 512}, {256, 256}, {384, 1152}}) {
    const std::uint64_t seed = 100 * tensors.size();
    Bytes master = add_noise(draw_master(row_count * column_count, seed), 2e-4F, seed + step);
    const Bytes rows = draw_master(row_count * kRank, seed + 10);
    const Bytes columns = draw_master(column_count * kRank, seed + 20);
    for (std::size_t index = 0; index < row_count * column_count; ++index) {
      auto value = load_element<float>(master, index);
      for (std::size_t term = 0; term < kRank; ++term)
        value += step * load_element<float>(rows, index / column_count * kRank + term) *
                 load_element<float>(columns, index % column_count * kRank + term) / 2;
      store_element(master, index, value);
    }
    tensors.push_back({std::to_string(seed),
                       std::array{"BF16", "F16", "F32"}.at(static_cast<int>(type)),
                       {row_count, column_count},
                       type == FloatType::kFp32 ? master : round_master(type, master)});
  }
  return tensors;
}

Bytes join_tensors(const std::vector<NamedTensor>& tensors, std::string_view separator) {
  Bytes file;
  for (const NamedTensor& tensor : tensors) {
    file.insert(file.end(), separator.begin(), separator.end());
    file.insert(file.end(), tensor.elements.begin(), tensor.elements.end());
  }
  return file;
}

double measure_payload_bytes(const Bytes& file, const Bytes& base = {}) {
  const MemoryPayload payload = encode_in_memory(file, {.base = create_memory_base(base)});
  EXPECT_TRUE(decode_in_memory(payload, base) == file);
  return payload.bytes.size();
}

class FloatSearchTest : public testing::TestWithParam<FloatType> {
 protected:
  const std::vector<NamedTensor> first = create_fine_tuned_tensors(GetParam(), 1);
  std::vector<NamedTensor> second = create_fine_tuned_tensors(GetParam(), 2);
};

TEST_P(FloatSearchTest, NearlyMatchesSafetensorsInAnyOrderAndAlignment) {
  const double parsed_bytes =
      measure_payload_bytes(create_safetensors_file(second), create_safetensors_file(first));
  const std::string_view header = "{name of the tensor, with an odd length}.";
  EXPECT_GT(parsed_bytes / measure_payload_bytes(join_tensors(second, ""), join_tensors(first, "")), 0.95);
  EXPECT_GT(parsed_bytes / measure_payload_bytes(join_tensors(second, header), join_tensors(first, header)),
            0.95);
  std::ranges::reverse(second);
  EXPECT_GT(parsed_bytes / measure_payload_bytes(join_tensors(second, ""), join_tensors(first, "")), 0.95);
}

TEST_P(FloatSearchTest, CopiesUnchangedTensorsThatHaveMoved) {
  const Bytes file = join_tensors({first.rbegin(), first.rend()}, "");
  EXPECT_LT(measure_payload_bytes(file, join_tensors(first, "")), file.size() / 300);
}

TEST_P(FloatSearchTest, PreservesFragmentsOfTensorsAndSkipsACorruptBase) {
  Bytes base = join_tensors(first, "");
  const Bytes tensors = join_tensors(second, "");
  SplitMix64 random(1);
  Bytes file;
  while (file.size() < 2 * kMebibyte) {
    const std::size_t size = random.draw_integer() % (std::size_t{4} << random.draw_integer() % 17);
    const auto begin = tensors.begin() + random.draw_integer() % (tensors.size() - size);
    file.insert(file.end(), begin, begin + size);
    file.resize(file.size() + random.draw_integer() % 3 * 700, random.draw_integer() % 2 * 'x');
  }
  const Bytes intact_base = base;
  const EncoderOptions options{.base = create_memory_base(base)};
  base[base.size() / 2] ^= 1;
  const MemoryPayload payload = encode_in_memory(file, options);
  EXPECT_TRUE(payload.file.uses_base);
  EXPECT_TRUE(decode_in_memory(payload, intact_base) == file);
}

INSTANTIATE_TEST_SUITE_P(Types, FloatSearchTest,
                         testing::Values(FloatType::kBf16, FloatType::kFp16, FloatType::kFp32));

TEST(FloatRunTest, FollowsEveryChangeOfType) {
  using enum FloatType;
  std::vector<NamedTensor> tensors;
  for (const FloatType type : {kBf16, kFp16, kFp32, kBf16, kFp32, kFp16, kBf16}) {
    const Bytes master = draw_master(100'000, tensors.size());
    tensors.push_back({std::to_string(tensors.size()),
                       std::array{"BF16", "F16", "F32"}.at(static_cast<int>(type)),
                       {100'000},
                       type == kFp32 ? master : round_master(type, master)});
  }
  EXPECT_LT(measure_payload_bytes(join_tensors(tensors, "")),
            1.01 * measure_payload_bytes(create_safetensors_file(tensors)));
}

TEST(FloatRunTest, CodesMasterAndWeightsOnceInEitherOrder) {
  const std::vector<NamedTensor> weights = create_fine_tuned_tensors(FloatType::kBf16, 1);
  std::vector<NamedTensor> tensors = create_fine_tuned_tensors(FloatType::kFp32, 1);
  const double master_bytes = measure_payload_bytes(create_safetensors_file(tensors));
  tensors.insert(tensors.end(), weights.begin(), weights.end());
  for (int order = 0; order < 2; ++order) {
    for (const std::string_view separator : {"", "{name of the tensor}."})
      EXPECT_GT(master_bytes / measure_payload_bytes(join_tensors(tensors, separator)), 0.95)
          << order << separator;
    std::ranges::rotate(tensors, tensors.begin() + weights.size());
  }
}

TEST(FloatRunTest, FindsNoFloatsInTokensOrText) {
  SplitMix64 random(1);
  Bytes short_tokens(kMebibyte);
  Bytes long_tokens(2 * kMebibyte);
  std::string numbers;
  std::string cyrillic;
  for (std::size_t index = 0; index < kMebibyte / 2; ++index) {
    const auto token = static_cast<std::uint16_t>(std::pow(50257, random.draw_fraction()));
    store_element(short_tokens, index, token);
    store_element<std::uint32_t>(long_tokens, index, token);
    numbers += fmt::format("{},", token);
    cyrillic += {'\xd0', static_cast<char>(0x90 + token % 48)};
  }
  for (const ByteView file :
       {ByteView(short_tokens), ByteView(long_tokens), as_bytes(numbers), as_bytes(cyrillic)}) {
    for (const EncodedBlock& block : BlockSplitter(0).append_bytes(encode_in_memory(file).bytes))
      EXPECT_EQ(block.header.method, BlockMethod::kZstd);
  }
}

TEST(FloatRunTest, DoesNotCutRecordsWithShortArraysApart) {
  const std::vector<NamedTensor> records(1500, {.elements = draw_master(768, 1)});
  const Bytes file = join_tensors(records, "the text of a record, which is followed by its embedding");
  const MemoryPayload payload = encode_in_memory(file);
  EXPECT_LT(BlockSplitter(0).append_bytes(payload.bytes).size(), 100);
  EXPECT_TRUE(decode_in_memory(payload) == file);
}

TEST(HiddenTensorTest, NamesTheFormatsOwnCompression) {
  const auto get_notice = [](const std::string& name, std::string_view magic,
                             const std::string& other_name = "a") {
    Bytes file = draw_bytes(50'000, 1);
    std::ranges::copy(magic, file.begin());
    return encode_in_memory(pack_files({{other_name, {'{', '}'}}, {name, file}})).file.notice;
  };
  using namespace std::string_view_literals;
  using testing::HasSubstr;
  EXPECT_THAT(get_notice("model.npz", "PK\3\4\0\0\0\0\x08 weight.npy"sv), HasSubstr("savez_compressed"));
  EXPECT_THAT(get_notice("model.h5", "\x89HDF deflate\0"sv), HasSubstr("model.h5 is already compressed"));
  EXPECT_THAT(get_notice("f00d", "\x28\xb5\x2f\xfd", "_CHECKPOINT_METADATA"), HasSubstr("use_compression"));
  EXPECT_THAT(get_notice("model.pt.gz", "\x1f\x8b"), HasSubstr("uncompressed"));
  EXPECT_EQ(get_notice("code.tar.gz", "\x1f\x8b"), "");
  EXPECT_EQ(get_notice("log.zst", "\x28\xb5\x2f\xfd"), "");
}

}  // namespace
}  // namespace obt
