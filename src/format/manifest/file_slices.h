// Divides a large file into slices whose SHA-256 states are known, so that they are verified in parallel.
#pragma once

#include <map>

#include "format/manifest/fragment.h"

namespace obt {

inline constexpr std::uint64_t kMinimumSliceBytes = 32 * kMebibyte;

// A power of two that divides the file into at most 8 slices.
std::uint64_t compute_slice_bytes(std::uint64_t file_bytes);

// Collects the states between the slices of a file whose size is not known yet.
class SliceStates {
 public:
  void add_state(std::uint64_t offset, const HashState& state);  // Ignores an offset within a slice.
  void add_prefix(const SliceStates& other, std::uint64_t prefix_bytes);
  // The value of Content::slice_states. Empty if the file has one slice, or a state is missing.
  std::vector<HashState> list_states(std::uint64_t file_bytes) const;

 private:
  std::map<std::uint64_t, HashState> states_;  // By offset.
};

}  // namespace obt
