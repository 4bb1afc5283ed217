#include "content/payload/float_run_cutter.h"

#include "content/floats/matrix_inference.h"

namespace obt {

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
  FloatArray elements{window.first(measured_bytes_), element_bytes};
  if (elements.size() < kElementsPerWord) {
    end_run();
    return std::nullopt;
  }
  BaseRange base = match_base(input.get_offset(), elements);
  auto [count, column_count, first_row_start] =
      infer_matrix(elements, {base.bytes.get_view(), element_bytes});
  is_at_row_start_ = first_row_start > 0 && !is_at_row_start_;
  if (is_at_row_start_) {  // The partial row is a block of its own.
    count = first_row_start + (first_row_start < kElementsPerWord ? column_count : 0);
  } else if (count == kMaximumFloatBlockElements && column_count > 0) {
    count -= count % column_count;
  }
  const std::size_t size_bytes = count * element_bytes;
  // A short slice would keep the whole buffer allocated.
  if (base.bytes.size() > size_bytes) base.bytes = Buffer::copy_from(base.bytes.get_view().first(size_bytes));
  measured_bytes_ -= size_bytes;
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
