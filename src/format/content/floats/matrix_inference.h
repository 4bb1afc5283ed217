// Infers the shape of the matrix at the start of a run of floats. Rows of a trained matrix, and even more
// their changes, share directions, so elements that are a whole number of rows apart correlate.
#pragma once

#include "format/content/floats/float_array.h"

namespace obt {

struct InferredMatrix {
  std::size_t element_count = 0;
  std::size_t column_count = 0;     // 0 if the elements show no rows.
  std::size_t first_row_start = 0;  // The number of elements before the first whole row.
};

// `base` is empty, or has the earlier values of `elements`.
InferredMatrix infer_matrix(FloatArray elements, FloatArray base);

}  // namespace obt
