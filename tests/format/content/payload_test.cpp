#include <gmock/gmock.h>

#include "format/content/fixture_files.h"
#include "format/content/floats/master_codec.h"
#include "format/content/memory_codec.h"
#include "format/content/payload/block_codec.h"
#include "format/content/synthetic_tensors.h"

namespace obt {
namespace {

constexpr std::size_t kRowCount = 1100;  // A tensor has two blocks.
constexpr std::size_t kColumnCount = 500;
constexpr std::size_t kElementCount = kRowCount * kColumnCount;

NamedTensor describe_master(const std::string& name, const Bytes& master) {
  return {name, "F32", {kRowCount, kColumnCount}, master};
}

NamedTensor describe_weights(const std::string& name, const Bytes& master) {
  return {name, "BF16", {kRowCount, kColumnCount}, round_master(FloatType::kBf16, master)};
}

MemoryPayload encode_and_check(const Bytes& file, const Bytes& base = {}, EncoderOptions options = {}) {
  if (!base.empty()) options.base = create_memory_base(base);
  MemoryPayload payload = encode_in_memory(file, options);
  EXPECT_TRUE(decode_in_memory(payload, base) == file);
  EXPECT_EQ(payload.file.sha256.value_or(compute_sha256(payload.bytes)), compute_sha256(file));
  return payload;
}

double measure_bits_per_element(const Bytes& file, const Bytes& base = {}) {
  return 8.0 * encode_and_check(file, base, {.thread_count = 3}).bytes.size() / kElementCount;
}

Bytes create_text(std::size_t size) {
  std::string text;
  while (text.size() < size) text += fmt::format("step={} loss=3.{}\n", text.size(), text.size() % 97);
  return {text.begin(), text.begin() + size};
}

ErrorCode get_decoding_error(const MemoryPayload& payload, const Bytes& base) {
  try {
    decode_in_memory(payload, base);
  } catch (const Error& error) {
    return error.get_code();
  }
  throw std::logic_error("the payload decodes");
}

TEST(PayloadTest, IncompressibleFileIsItsOwnPayload) {
  for (const std::size_t size : {0UL, 1UL, 5000UL, kMebibyte, 3 * kMebibyte + 1}) {
    const Bytes file = draw_bytes(size, 1);
    EXPECT_FALSE(encode_and_check(file).file.sha256) << "size=" << size;
  }
  EXPECT_FALSE(
      encode_and_check(pack_files({{"a", draw_bytes(kMebibyte, 1)}, {"b", draw_bytes(99, 2)}})).file.sha256);
}

TEST(PayloadTest, CompressesTextBetweenIncompressibleParts) {
  Bytes file = draw_bytes(5 * kMebibyte, 1);
  std::ranges::copy(create_text(2 * kMebibyte), file.begin() + 2 * kMebibyte);
  const MemoryPayload payload = encode_and_check(file);
  EXPECT_EQ(payload.file.verbatim_bytes, 2 * kMebibyte);
  EXPECT_LT(payload.bytes.size(), 3.5 * kMebibyte);
  EXPECT_TRUE(payload.file.index.empty());
}

TEST(PayloadTest, CodesMasterAndWeightsOnceInEitherOrderAndAcrossFiles) {
  const Bytes master = draw_master(kElementCount, 1);
  const Bytes master_file = create_safetensors_file({describe_master("master", master)});
  const Bytes weights_file =
      create_safetensors_file({describe_weights("input", master), describe_weights("tied", master)});
  EXPECT_LT(measure_bits_per_element(pack_files({{"a", master_file}, {"b", weights_file}})), 26.6);
  EXPECT_LT(measure_bits_per_element(pack_files({{"a", weights_file}, {"b", master_file}})), 26.6);
}

TEST(PayloadTest, FindsWeightsInAFlattenedMaster) {
  Bytes master = draw_master(kElementCount, 1);
  const Bytes second = draw_master(kElementCount, 2);
  std::vector tensors{describe_weights("first", master), describe_weights("second", second)};
  master.insert(master.end(), second.begin(), second.end());
  tensors.push_back({"flat", "F32", {2 * kElementCount}, master});
  EXPECT_LT(measure_bits_per_element(create_safetensors_file(tensors)), 2 * 26.6);
}

TEST(PayloadTest, WrongTwinCostsOnlyRatio) {
  const Bytes master = draw_master(kElementCount, 1);
  Bytes other = draw_master(kElementCount, 2);
  std::copy_n(master.begin(), 1024, other.begin());
  EXPECT_LT(measure_bits_per_element(
                create_safetensors_file({describe_weights("a", master), describe_master("b", other)})),
            37.1);
}

class DeltaTest : public testing::Test {
 protected:
  const Bytes frozen = draw_master(kElementCount, 1);
  const Bytes trained = draw_master(kElementCount, 2);
  Bytes base =
      create_safetensors_file({describe_weights("frozen", frozen), describe_weights("trained", trained)});
  // The tensors have moved.
  const Bytes file = create_safetensors_file({{"step", "U8", {3}, {1, 2, 3}},
                                              describe_weights("trained", add_noise(trained, 0.02F / 16, 3)),
                                              describe_weights("frozen", frozen)});
};

TEST_F(DeltaTest, CopiesFrozenTensorsAndSubtractsTrainedOnes) {
  EXPECT_LT(measure_bits_per_element(file, base), 6.55);
}

TEST_F(DeltaTest, DoesNotNameAnUnrelatedBase) {
  EXPECT_FALSE(
      encode_and_check(create_safetensors_file({describe_weights("frozen", trained)}), base).file.uses_base);
}

TEST_F(DeltaTest, EncoderSkipsACorruptBlockOfItsBase) {
  const Bytes intact_base = base;
  const EncoderOptions options{.base = create_memory_base(base)};
  base.back() ^= 1;
  const MemoryPayload payload = encode_in_memory(file, options);
  EXPECT_TRUE(payload.file.uses_base);
  EXPECT_TRUE(decode_in_memory(payload, intact_base) == file);
}

TEST_F(DeltaTest, DecoderDistinguishesACorruptBaseFromAnInvalidPayload) {
  MemoryPayload payload = encode_and_check(file, base);
  base.back() ^= 1;
  EXPECT_EQ(get_decoding_error(payload, base), ErrorCode::kNotFound);
  base.back() ^= 1;
  payload.bytes[payload.bytes.size() / 2] ^= 1;
  EXPECT_EQ(get_decoding_error(payload, base), ErrorCode::kInvalidArgument);
}

TEST_F(DeltaTest, IncompressibleFirstFileDoesNotPreventDeltas) {
  const Bytes noise = draw_bytes(5 * kMebibyte / 2, 1);
  const Bytes directory = pack_files({{"code.tar.gz", noise}, {"model", base}});
  Bytes copy(directory.size());
  const FileCopy file_copy{
      [&](std::uint64_t offset, ByteView bytes) { std::ranges::copy(bytes, &copy[offset]); },
      create_memory_reader(copy)};
  const EncodedFile first = encode_and_check(directory, {}, {.copy = file_copy}).file;
  EXPECT_EQ(first.verbatim_bytes, 2 * kMebibyte);
  EXPECT_TRUE(copy == directory);
  const MemoryPayload second =
      encode_in_memory(directory, {.base = EncodingBase{first.index, create_memory_reader(copy)}});
  EXPECT_LT(second.bytes.size(), 2000);
  EXPECT_TRUE(decode_in_memory(second, directory) == directory);
}

TEST_F(DeltaTest, ReadsOnlyTheTensorsOfTheBaseThatGain) {
  const auto create_state = [](const Bytes& master, std::uint64_t step) {
    return create_safetensors_file({describe_weights("weights", master), describe_master("master", master),
                                    describe_master("moment", draw_master(kElementCount, 10 + step))});
  };
  const Bytes first = create_state(trained, 1);
  const Bytes second = create_state(add_noise(trained, 0.005F, 3), 2);
  EncoderOptions options{.base = create_memory_base(first)};
  std::size_t read_bytes = 0;
  options.base->read_range = [&](std::uint64_t offset, MutableByteView bytes) {
    read_bytes += bytes.size();
    create_memory_reader(first)(offset, bytes);
  };
  options.copy = {[](std::uint64_t, ByteView) {}, create_memory_reader(second)};
  const MemoryPayload delta = encode_in_memory(second, options);
  EXPECT_LT(read_bytes, 0.3 * first.size());  // The weights are 0.2.
  const double saved_bytes = encode_in_memory(second).bytes.size() - delta.bytes.size();
  EXPECT_NEAR(delta.file.saved_bytes, saved_bytes, 0.1 * saved_bytes);
}

TEST_F(DeltaTest, VerificationRejectsABlockThatDecodesToOtherBytes) {
  const InputBlock block{.bytes = Buffer::copy_from(ByteView(trained).first(40004)),
                         .type = FloatType::kFp32,
                         .column_count = kColumnCount};
  const EncodedBlock encoded = encode_block(block, {}, BlockMethod::kZstd);
  const MutableByteView bytes = block.bytes.get_view();
  EXPECT_EQ(verify_block(encoded, {}, bytes), compute_crc32c(bytes));
  for (const std::size_t offset : {0, 20000, 40003}) {
    bytes[offset] ^= 1;
    EXPECT_THROW(verify_block(encoded, {}, bytes), Error) << "offset=" << offset;
    bytes[offset] ^= 1;
  }
}

TEST(PayloadTest, PreservesTruncatedAndDamagedContainers) {
  const Bytes base = pack_fixture("step-1");
  const Bytes directory = pack_fixture("step-2");
  for (std::size_t offset = 1; offset < directory.size(); offset += 997) {
    encode_and_check({directory.begin(), directory.begin() + offset}, base);
    Bytes damaged = directory;
    damaged[offset] ^= 0x41;
    encode_and_check(damaged, base);
  }
}

TEST(PayloadTest, RethrowsTheErrorOfItsSourceWhileBlocksArePending) {
  const Bytes text = create_text(8 * kMebibyte);
  const ByteSource failing_source = [source = create_memory_source(text)](MutableByteView bytes) {
    if (const std::size_t count = source(bytes); count > 0) return count;
    throw Error(ErrorCode::kUnavailable, "the client disconnected");
  };
  EXPECT_THROW(encode_file(failing_source, {[](ByteView) {}}, {.thread_count = 2}), Error);
}

}  // namespace
}  // namespace obt
