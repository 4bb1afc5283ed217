#include "format/content/payload/block_codec.h"

#include <cstring>

#include "format/content/floats/float_codec.h"
#include "format/content/floats/master_codec.h"
#include "format/content/payload/byte_codecs.h"
#include "format/content/unwrapping/unwrapped_block.h"

namespace obt {
namespace {

constexpr std::size_t kSampleCount = 509;  // Prime, so that the samples fall in different columns.
constexpr std::size_t kTrialElementCount = 16384;
// Differences are smaller than normally distributed values from a correlation of 0.5, which flips this share
// of the signs.
constexpr double kMaximumSignChangeFraction = 1.0 / 3;
constexpr double kMaximumTrialSignChangeFraction = 0.42;  // The first rows may change more than the others.
constexpr double kMaximumUnsignedFraction = 0.02;
constexpr std::int64_t kSmallMasterChange = 1 << 14;  // In units of the last place.

struct Candidate {
  BlockMethod method = BlockMethod::kRaw;
  Bytes body;
};

// Fractions of the sampled elements.
struct ChangeSample {
  double nonzero = 0;
  double negative = 0;
  double sign_changes = 0;
  double small_changes = 0;
};

ChangeSample sample_changes(const FloatMatrix& matrix, ByteView base) {
  const std::size_t element_bytes = get_element_bytes(matrix.type);
  const std::int64_t sign_bit = std::int64_t{1} << (8 * element_bytes - 1);
  constexpr double kShare = 1.0 / kSampleCount;
  ChangeSample sample;
  for (std::size_t index = 0; index < kSampleCount; ++index) {
    const std::size_t offset = base.size() / element_bytes * index / kSampleCount * element_bytes;
    std::int64_t element = 0;
    std::int64_t base_element = 0;
    std::memcpy(&element, &matrix.elements[offset], element_bytes);
    std::memcpy(&base_element, &base[offset], element_bytes);
    sample.nonzero += kShare * (element != 0);
    sample.negative += kShare * (element >= sign_bit);
    sample.sign_changes += kShare * ((element ^ base_element) >= sign_bit);
    sample.small_changes += kShare * (std::abs(element - base_element) < kSmallMasterChange);
  }
  return sample;
}

bool is_base_useful(FloatMatrix matrix, ByteView base, double maximum_sign_change_fraction) {
  if (base.empty()) return false;
  const ChangeSample sample = sample_changes(matrix, base);
  if (sample.negative > kMaximumUnsignedFraction * sample.nonzero)
    return sample.sign_changes < maximum_sign_change_fraction * sample.nonzero;
  base = base.first(std::min(base.size(), kTrialElementCount * get_element_bytes(matrix.type)));
  matrix.elements = matrix.elements.first(base.size());
  return encode_floats(matrix, base).size() < encode_floats(matrix, {}).size();
}

std::optional<Candidate> encode_from_twin(const InputBlock& block, ByteView twin) {
  const ByteView bytes = block.bytes.get_view();
  if (block.type == FloatType::kFp32 && bytes.size() == 2 * twin.size() &&
      get_element_bytes(block.twin_type) == 2) {
    if (std::optional<Bytes> body = encode_master(block.twin_type, bytes, twin))
      return Candidate{BlockMethod::kMasterFromTwin, *std::move(body)};
  } else if (get_element_bytes(*block.type) == 2 && 2 * bytes.size() == twin.size()) {
    if (std::optional<Bytes> body = encode_weights(*block.type, bytes, twin))
      return Candidate{BlockMethod::kWeightsFromTwin, *std::move(body)};
  }
  return std::nullopt;
}

Candidate select_smaller(Candidate first, Candidate second) {
  return first.body.size() <= second.body.size() ? std::move(first) : std::move(second);
}

Candidate encode_float_block(const InputBlock& block, ByteView base, ByteView twin) {
  const FloatMatrix matrix{*block.type, block.column_count, block.bytes.get_view()};
  if (std::optional<Candidate> candidate = encode_from_twin(block, twin)) {
    const bool is_base_closer = candidate->method == BlockMethod::kMasterFromTwin && !base.empty() &&
                                sample_changes(matrix, base).small_changes > 0.5;
    if (!is_base_closer) return *std::move(candidate);
    return select_smaller(*std::move(candidate), {BlockMethod::kBaseDifference, encode_floats(matrix, base)});
  }
  if (is_base_useful(matrix, base, kMaximumSignChangeFraction))
    return {BlockMethod::kBaseDifference, encode_floats(matrix, base)};
  return {BlockMethod::kFloats, encode_floats(matrix, {})};
}

// Returns nullopt for incompressible bytes.
std::optional<Candidate> select_candidate(const InputBlock& block, const BlockReferences& references,
                                          BlockMethod other_method) {
  const ByteView bytes = block.bytes.get_view();
  if (as_text(bytes) == as_text(references.base.get_view())) return Candidate{BlockMethod::kBaseCopy};
  if (as_text(bytes) == as_text(references.twin.get_view())) return Candidate{BlockMethod::kTwinCopy};
  if (block.type) {
    Candidate candidate = encode_float_block(block, references.base.get_view(), references.twin.get_view());
    // The float models do not see repetition, as in masks, position tables and dequantized weights.
    if (candidate.body.size() < estimate_compressed_fraction(bytes) * bytes.size()) return candidate;
    return select_smaller(std::move(candidate), {BlockMethod::kZstd, compress_zstd(bytes)});
  }
  if (!is_compressible(bytes)) return std::nullopt;
  if (other_method == BlockMethod::kBzip3 && !block.is_tensor) {
    if (std::optional<Bytes> body = compress_bzip3(bytes))
      return Candidate{BlockMethod::kBzip3, *std::move(body)};
    if (bytes.size() > kMaximumBlockBytes) return std::nullopt;
  }
  return Candidate{BlockMethod::kZstd, compress_zstd(bytes)};
}

void copy_whole_block(ByteView source, DecodingOutput& output) {
  if (source.size() != output.get_block().size())
    throw Error(ErrorCode::kMalformedData, "a block of {} bytes cannot copy {}", output.get_block().size(),
                source.size());
  output.append_bytes(source);
}

// These methods decode a whole block at once. The others work in tiles.
bool is_byte_method(BlockMethod method) {
  return method == BlockMethod::kZstd || method == BlockMethod::kBzip3 || method == BlockMethod::kUnwrapped;
}

void decompress_bytes(BlockMethod method, ByteView body, const BlockReferences& references,
                      MutableByteView output) {
  if (method == BlockMethod::kUnwrapped) return decode_unwrapped_body(body, references.read_base, output);
  method == BlockMethod::kZstd ? decompress_zstd(body, output) : decompress_bzip3(body, output);
}

void decode_body(BlockMethod method, ByteView body, const BlockReferences& references,
                 DecodingOutput& output) {
  const ByteView base = references.base.get_view();
  const ByteView twin = references.twin.get_view();
  switch (method) {
    case BlockMethod::kRaw:
      return copy_whole_block(body, output);
    case BlockMethod::kZstd:
    case BlockMethod::kBzip3:
    case BlockMethod::kUnwrapped: {
      const Buffer decoded = Buffer::allocate(output.get_block().size());
      decompress_bytes(method, body, references, decoded.get_view());
      return copy_whole_block(decoded.get_view(), output);
    }
    case BlockMethod::kFloats:
      return decode_floats(body, {}, output);
    case BlockMethod::kBaseCopy:
      return copy_whole_block(base, output);
    case BlockMethod::kBaseDifference:
      return decode_floats(body, base, output);
    case BlockMethod::kTwinCopy:
      return copy_whole_block(twin, output);
    case BlockMethod::kWeightsFromTwin:
      return decode_weights(body, twin, output);
    case BlockMethod::kMasterFromTwin:
      return decode_master(body, twin, output);
  }
}

}  // namespace

std::size_t count_trial_bytes(const InputBlock& block) {
  return std::min(block.bytes.size(), kTrialElementCount * get_element_bytes(*block.type));
}

bool may_gain_from_base(const InputBlock& block, ByteView base_start) {
  const FloatMatrix start{*block.type, block.column_count, block.bytes.get_view().first(base_start.size())};
  if (as_text(start.elements) == as_text(base_start)) return true;
  if (block.twin_offset && block.type == FloatType::kFp32 && block.twin_type != FloatType::kFp32)
    return sample_changes(start, base_start).small_changes > 0.25;
  return is_base_useful(start, base_start, kMaximumTrialSignChangeFraction);
}

EncodedBlock encode_block(const InputBlock& block, const BlockReferences& references,
                          BlockMethod other_method) {
  const ByteView bytes = block.bytes.get_view();
  std::optional<Candidate> candidate = select_candidate(block, references, other_method);
  if (!candidate || candidate->body.size() >= bytes.size())
    candidate = {BlockMethod::kRaw, Bytes(bytes.begin(), bytes.end())};
  const BlockHeader header{.method = candidate->method,
                           .size_bytes = static_cast<std::uint32_t>(bytes.size()),
                           .body_bytes = static_cast<std::uint32_t>(candidate->body.size())};
  return {header, std::move(candidate->body)};
}

std::uint32_t verify_block(const EncodedBlock& block, const BlockReferences& references, ByteView expected) {
  const BlockHeader header = decode_block_header(encode_value(block.header));
  if (header.size_bytes != expected.size() || header.body_bytes != block.body.size())
    throw Error(ErrorCode::kMalformedData, "the header of a block of {} bytes has wrong sizes",
                expected.size());
  auto output = DecodingOutput::compare_with(expected);
  decode_body(header.method, block.body, references, output);
  return output.get_compared_crc();
}

Buffer decode_block(const EncodedBlock& block, const BlockReferences& references) {
  Buffer output = Buffer::allocate(block.header.size_bytes);
  decode_block(block.header, block.body, references, output.get_view());
  return output;
}

void decode_block(const BlockHeader& header, ByteView body, const BlockReferences& references,
                  MutableByteView output) {
  if (is_byte_method(header.method)) {
    decompress_bytes(header.method, body, references, output);
  } else {
    auto tiles = DecodingOutput::store_in(output);
    decode_body(header.method, body, references, tiles);
  }
  if (const std::uint32_t crc = compute_crc32c(output); crc != header.crc)
    throw Error(ErrorCode::kMalformedData, "a block decodes to crc={:08x}; expected {:08x}", crc, header.crc);
}

}  // namespace obt
