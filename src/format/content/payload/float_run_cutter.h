// Cuts a run of floats that no container describes into matrices, and finds each of them in the base.
#pragma once

#include <unordered_map>

#include "format/content/containers/float_runs.h"
#include "format/content/containers/input_stream.h"
#include "format/content/payload/base_matcher.h"

namespace obt {

// Intact bytes of the base.
struct BaseRange {
  std::uint64_t offset = 0;
  Buffer bytes;
};

// The starts of earlier matrices. A master has the signs of its weights, and must be cut like them to be
// their twin.
class MatrixStarts {
 public:
  struct Hit {
    std::size_t index = 0;
    std::size_t element_count = 0;
  };

  void add_matrix(FloatArray elements);
  // Each start is found only a few times, so that periodic signs do not fragment a run.
  std::optional<Hit> find_first(FloatArray elements);

 private:
  struct Start {
    std::size_t element_count = 0;
    int remaining_hit_count = 4;
  };

  std::unordered_map<std::uint64_t, Start> starts_;  // By the first sign word.
  std::vector<bool> filter_;                         // By the low bits of those words.
};

struct FoundMatrix {
  FloatType type = FloatType::kBf16;
  std::size_t element_count = 0;  // Positive.
  std::size_t column_count = 0;   // 0 if it is unknown.
  BaseRange base;                 // Empty if the base lacks the matrix.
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
  std::optional<FoundMatrix> cut_twin(std::uint64_t file_offset, FloatArray window);
  FoundMatrix cut_inferred_matrix(std::uint64_t file_offset, FloatArray run);
  MatrixStarts& get_twin_starts() { return type_ == FloatType::kFp32 ? weight_starts_ : master_starts_; }
  BaseRange match_base(std::uint64_t file_offset, FloatArray& elements);

  const EncodingBase* const base_;
  std::optional<BaseMatcher> matcher_;
  MatrixStarts weight_starts_;  // Of 16-bit floats.
  MatrixStarts master_starts_;
  std::optional<FloatType> type_;
  std::size_t measured_bytes_ = 0;  // The run continues at least this far.
  bool is_at_row_start_ = false;
};

}  // namespace obt
