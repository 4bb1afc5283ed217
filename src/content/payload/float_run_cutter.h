// Cuts a run of floats that no container describes into matrices, and finds each of them in the base.
#pragma once

#include "content/containers/float_runs.h"
#include "content/containers/input_stream.h"
#include "content/payload/base_matcher.h"

namespace obt {

// Intact bytes of the base.
struct BaseRange {
  std::uint64_t offset = 0;
  Buffer bytes;
};

struct FoundMatrix {
  FloatType type = FloatType::kBf16;
  std::size_t element_count = 0;
  std::size_t column_count = 0;  // 0 if it is unknown.
  BaseRange base;                // Empty if the base lacks the matrix.
};

class FloatRunCutter {
 public:
  explicit FloatRunCutter(const EncodingBase* base) : base_(base) {}  // `base` may be null.

  void begin_run(FloatType type);  // At the stream's position, as find_float_run() found it.
  void end_run() { type_.reset(); }
  // Returns the matrix at the stream's position, which the caller then reads, or nullopt after the run's end.
  // The run ends within limit_bytes.
  std::optional<FoundMatrix> cut_matrix(InputStream& input, std::uint64_t limit_bytes);

 private:
  BaseRange match_base(std::uint64_t file_offset, FloatArray& elements);

  const EncodingBase* const base_;
  std::optional<BaseMatcher> matcher_;
  std::optional<FloatType> type_;
  std::size_t measured_bytes_ = 0;  // The run continues at least this far.
  bool is_at_row_start_ = false;
};

}  // namespace obt
