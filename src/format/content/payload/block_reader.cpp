#include "format/content/payload/block_reader.h"

#include <isa-l/crc64.h>

#include <numeric>

#include "base/core/rounding.h"
#include "base/core/split_mix.h"
#include "format/content/floats/float_codec.h"
#include "format/content/floats/master_codec.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumColumnCount = 32768;
constexpr std::size_t kFlatColumnCount = 1024;
// Floats are sought in steps that double from this size, because one tensor soon follows another.
constexpr std::size_t kMinimumSearchBytes = 16 * kKibibyte;
constexpr std::int64_t kCreditBytesPerRun = 32 * kKibibyte;
constexpr std::int64_t kMaximumCreditBytes = 4 * kMebibyte;

std::uint64_t hash_bytes(ByteView bytes, std::uint64_t seed) {
  return crc64_ecma_refl(seed, bytes.data(), bytes.size());
}

std::size_t get_element_bytes(const Tensor& tensor) {
  return tensor.type ? get_element_bytes(*tensor.type) : 1;
}

// A convolution kernel has one row for each output channel, and a stack of matrices has their rows.
std::size_t select_column_count(const std::vector<std::uint64_t>& shape) {
  for (std::size_t first = 1; first < shape.size(); ++first) {
    const auto count = std::reduce(shape.begin() + first, shape.end(), std::uint64_t{1}, std::multiplies());
    if (count > 1 && count <= kMaximumColumnCount) return count;
    if (first > 1) break;
  }
  return kFlatColumnCount;
}

// A master shares a fingerprint with each of its roundings.
std::vector<std::uint64_t> compute_fingerprints(FloatType type, ByteView first_elements) {
  std::vector fingerprints{hash_bytes(first_elements, static_cast<std::uint64_t>(type))};
  if (type != FloatType::kFp32) return fingerprints;
  for (const FloatType weight_type : {FloatType::kBf16, FloatType::kFp16})
    fingerprints.push_back(
        hash_bytes(round_master(weight_type, first_elements), static_cast<std::uint64_t>(weight_type)));
  return fingerprints;
}

}  // namespace

IndexedBlock create_index_entry(const InputBlock& block, std::uint32_t crc) {
  IndexedBlock entry{block.key, block.offset, static_cast<std::uint32_t>(block.bytes.size()), crc};
  if (block.matched_base)
    entry.anchors = compute_anchors({block.bytes.get_view(), get_element_bytes(*block.type)}, block.offset);
  return entry;
}

InputBlock BlockReader::read_block() {
  while (true) {
    start_region_if_due();
    if (region_.tensor) return read_tensor_block();
    if (std::optional<FoundMatrix> matrix = cutter_.cut_matrix(input_, unread_bytes_))
      return read_found_block(*std::move(matrix));
    if (InputBlock block = read_other_block(); !block.bytes.empty()) return block;
  }
}

void BlockReader::start_region_if_due() {
  if (unread_bytes_ > 0) return;
  cutter_.end_run();
  region_ = parser_.parse_region();
  unread_bytes_ = region_.size_bytes;
  if (region_.tensor && unread_bytes_ < kMinimumFloatCount * get_element_bytes(*region_.tensor))
    region_.tensor.reset();
  if (!region_.tensor) return;
  // Names repeat across the files of a directory, and within a DCP file.
  const std::uint64_t name_hash =
      hash_bytes(as_bytes(region_.tensor->name), compute_split_mix(unread_bytes_, 0));
  if (occurrence_counts_.size() == kMaximumIndexedBlockCount) occurrence_counts_.clear();
  tensor_key_ = compute_split_mix(name_hash, occurrence_counts_[name_hash]++);
}

InputBlock BlockReader::read_other_block() {
  InputBlock block{.offset = input_.get_offset(), .key = input_.get_offset()};
  const Buffer buffer = Buffer::allocate(other_block_bytes_);
  std::size_t size = 0;
  std::size_t region_start = 0;  // Within the buffer.
  for (bool has_found_floats = false; !has_found_floats && size < buffer.size() && !input_.is_at_end();) {
    if (unread_bytes_ == 0) region_start = size;
    start_region_if_due();
    if (region_.tensor) break;
    const std::size_t step_bytes =
        std::clamp<std::uint64_t>(input_.get_offset() - search_start_, kMinimumSearchBytes, kByteBlockBytes);
    const std::size_t count = input_.read_bytes(
        buffer.get_view().subspan(size, std::min({unread_bytes_, buffer.size() - size, step_bytes})));
    unread_bytes_ -= count;
    const std::size_t begin = std::max(region_start, subtract_saturating(size, kMinimumSearchBytes));
    has_found_floats =
        region_.is_unknown && return_float_run(buffer.get_view().subspan(begin, size + count - begin));
    size = input_.get_offset() - block.offset;
  }
  if (size == buffer.size()) search_credit_bytes_ = std::max<std::int64_t>(search_credit_bytes_, 1);
  // A short slice would keep the whole buffer allocated.
  block.bytes =
      size < buffer.size() / 2 ? Buffer::copy_from(buffer.get_view().first(size)) : buffer.get_slice(0, size);
  return block;
}

// `bytes` were read last. If a run of floats starts in them, it goes back to the stream.
bool BlockReader::return_float_run(ByteView bytes) {
  const std::optional<FloatRun> run = search_credit_bytes_ > 0 ? find_float_run(bytes) : std::nullopt;
  if (!run) return false;
  search_credit_bytes_ -= kCreditBytesPerRun;
  input_.unread_bytes(bytes.subspan(run->offset));
  unread_bytes_ += bytes.size() - run->offset;
  cutter_.begin_run(run->type);
  return true;
}

InputBlock BlockReader::read_found_block(FoundMatrix matrix) {
  InputBlock block{.offset = input_.get_offset(),
                   .bytes = Buffer::allocate_aligned(matrix.element_count * get_element_bytes(matrix.type)),
                   .key = input_.get_offset(),
                   .is_tensor = true,
                   .type = matrix.type,
                   .column_count = matrix.column_count > 0 ? matrix.column_count : kFlatColumnCount,
                   .matched_base = std::move(matrix.base)};
  if (matrix.element_count >= kMinimumFloatCount) {
    match_twin(block, matrix.element_count);
  } else {
    block = {block.offset, block.bytes, block.key};
  }
  unread_bytes_ -= input_.read_bytes(block.bytes.get_view());
  search_start_ = input_.get_offset();
  search_credit_bytes_ = std::min(search_credit_bytes_ + std::ssize(block.bytes), kMaximumCreditBytes);
  return block;
}

InputBlock BlockReader::read_tensor_block() {
  const std::size_t element_bytes = get_element_bytes(*region_.tensor);
  InputBlock block{.offset = input_.get_offset(),
                   .key = compute_split_mix(tensor_key_, unread_bytes_),
                   .is_tensor = true,
                   .type = region_.tensor->type,
                   .column_count = select_column_count(region_.tensor->shape)};
  const std::size_t maximum_count = kMaximumFloatBlockElements / block.column_count * block.column_count;
  std::size_t size = std::min(unread_bytes_, maximum_count * element_bytes);
  if (block.type && size >= kMinimumFloatCount * element_bytes)
    size = match_twin(block, size / element_bytes) * element_bytes;
  block.bytes = Buffer::allocate_aligned(size);
  size = input_.read_bytes(block.bytes.get_view());
  block.bytes = block.bytes.get_slice(0, size);
  unread_bytes_ -= size;
  if (size < kMinimumFloatCount * element_bytes || size % element_bytes != 0) block.type.reset();
  return block;
}

// Returns the block's element count. A flat tensor that concatenates others is cut where its twins end.
std::size_t BlockReader::match_twin(InputBlock& block, std::size_t element_count) {
  const std::size_t element_bytes = get_element_bytes(*block.type);
  const auto fingerprints =
      compute_fingerprints(*block.type, input_.peek_bytes(kMinimumFloatCount * element_bytes));
  for (const std::uint64_t fingerprint : fingerprints) {
    if (!twins_.contains(fingerprint)) continue;
    const Twin& twin = twins_.at(fingerprint);
    const bool can_cut = region_.tensor && region_.tensor->shape.size() == 1 &&
                         twin.offset != last_twin_offset_ &&
                         twin.element_count * element_bytes <= unread_bytes_;
    if (twin.element_count != element_count && !can_cut) continue;
    block.twin_offset = last_twin_offset_ = twin.offset;
    block.twin_type = twin.type;
    return twin.element_count;
  }
  for (const std::uint64_t fingerprint : fingerprints) {
    if (twins_.size() < 3 * kMaximumIndexedBlockCount)
      twins_[fingerprint] = {block.offset, *block.type, static_cast<std::uint32_t>(element_count)};
  }
  return element_count;
}

}  // namespace obt
