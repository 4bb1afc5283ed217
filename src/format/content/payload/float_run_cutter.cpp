#include "format/content/payload/float_run_cutter.h"

#include "base/core/rounding.h"
#include "format/content/floats/matrix_inference.h"

namespace obt {
namespace {

constexpr std::size_t kStartFilterSize = 1 << 20;

}  // namespace

void MatrixStarts::add_matrix(FloatArray elements) {
  constexpr int kMinimumCountOfEachSign = 16;
  if (elements.size() < kElementsPerWord || starts_.size() == kStartFilterSize / 8) return;
  const std::uint64_t signs = elements.get_sign_word(0);
  if (std::min(std::popcount(signs), std::popcount(~signs)) < kMinimumCountOfEachSign) return;
  filter_.resize(kStartFilterSize);
  filter_[signs % kStartFilterSize] = true;
  starts_.emplace(signs, Start{elements.size()});
}

std::optional<MatrixStarts::Hit> MatrixStarts::find_first(FloatArray elements) {
  std::uint64_t signs = 0;
  for (std::size_t end = 1, count = filter_.empty() ? 0 : elements.size(); end <= count; ++end) {
    signs = 2 * signs + (elements.bytes[end * elements.element_bytes - 1] >> 7);
    if (!filter_[signs % kStartFilterSize] || end < kElementsPerWord) continue;
    const auto start = starts_.find(signs);
    if (start == starts_.end() || start->second.remaining_hit_count == 0) continue;
    --start->second.remaining_hit_count;
    return Hit{end - kElementsPerWord, start->second.element_count};
  }
  return std::nullopt;
}

void FloatRunCutter::begin_run(FloatType type) {
  type_ = type;
  measured_bytes_ = kMinimumFloatRunBytes;
  is_at_row_start_ = false;
  if (base_ != nullptr && !matcher_) matcher_.emplace(*base_);
}

std::optional<FoundMatrix> FloatRunCutter::cut_matrix(InputStream& input, std::uint64_t limit_bytes) {
  if (!type_) return std::nullopt;
  const std::size_t element_bytes = get_element_bytes(*type_);
  const ByteView window = input.peek_bytes(std::min(limit_bytes, kMaximumFloatBlockElements * element_bytes));
  measured_bytes_ += measure_float_run(*type_, window.subspan(measured_bytes_));
  const FloatArray run{window.first(measured_bytes_), element_bytes};
  if (run.size() < kElementsPerWord) {
    end_run();
    return std::nullopt;
  }
  std::optional<FoundMatrix> matrix = cut_twin(input.get_offset(), {window, element_bytes});
  if (!matrix) {
    matrix = cut_inferred_matrix(input.get_offset(), run);
    (type_ == FloatType::kFp32 ? master_starts_ : weight_starts_)
        .add_matrix(run.get_prefix(matrix->element_count));
  }
  measured_bytes_ = subtract_saturating(measured_bytes_, matrix->element_count * element_bytes);
  return matrix;
}

// A twin may extend beyond the run, because it may end with bytes of its container.
std::optional<FoundMatrix> FloatRunCutter::cut_twin(std::uint64_t file_offset, FloatArray window) {
  const auto twin = get_twin_starts().find_first(window.get_prefix(kElementsPerWord));
  if (!twin || twin->element_count >
                   std::min(window.size(), measured_bytes_ / window.element_bytes + twin->element_count / 64))
    return std::nullopt;
  FloatArray elements = window.get_prefix(twin->element_count);
  const BaseRange base = match_base(file_offset, elements);
  return FoundMatrix{*type_, twin->element_count, 0,
                     elements.size() == twin->element_count ? base : BaseRange()};
}

FoundMatrix FloatRunCutter::cut_inferred_matrix(std::uint64_t file_offset, FloatArray run) {
  const std::size_t element_bytes = run.element_bytes;
  FloatArray elements = run;
  BaseRange base = match_base(file_offset, elements);
  auto [count, column_count, first_row_start] =
      infer_matrix(elements, {base.bytes.get_view(), element_bytes});
  is_at_row_start_ = first_row_start > 0 && !is_at_row_start_;
  if (is_at_row_start_) {  // The partial row is a block of its own.
    count = first_row_start + (first_row_start < kElementsPerWord ? column_count : 0);
  } else if (count == kMaximumFloatBlockElements && column_count > 0) {
    count -= count % column_count;
  }
  const FloatArray later_starts{
      run.get_prefix(std::min(run.size(), count + kElementsPerWord)).bytes.subspan(element_bytes),
      element_bytes};
  if (const auto twin = get_twin_starts().find_first(later_starts)) count = 1 + twin->index;
  const std::size_t size_bytes = count * element_bytes;
  // A short slice would keep the whole buffer allocated.
  if (base.bytes.size() > size_bytes) base.bytes = Buffer::copy_from(base.bytes.get_view().first(size_bytes));
  return FoundMatrix{*type_, count, column_count, std::move(base)};
}

// Shortens `elements` to those that the base has contiguously, or lacks.
BaseRange FloatRunCutter::match_base(std::uint64_t file_offset, FloatArray& elements) {
  if (!matcher_) return {};
  const BaseMatch match = matcher_->match_prefix(file_offset, elements);
  elements = elements.get_prefix(match.element_count);
  if (!match.base_offset) return {};
  const BaseRange base{*match.base_offset, Buffer::allocate_aligned(elements.bytes.size())};
  return matcher_->read_range(base.offset, base.bytes.get_view()) ? base : BaseRange();
}

}  // namespace obt
