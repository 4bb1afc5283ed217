// What a container says about one tensor. It is a hint: a wrong value costs ratio, never correctness.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "format/content/floats/float_format.h"

namespace obt {

inline constexpr std::size_t kMaximumContainerHeaderBytes = 16 << 20;

struct Tensor {
  std::string name;
  std::optional<FloatType> type;  // Absent for other element types.
  std::vector<std::uint64_t> shape;
  std::uint64_t size_bytes = 0;
};

}  // namespace obt
