#include "format/manifest/file_slices.h"

#include <bit>

#include "base/core/rounding.h"

namespace obt {

std::uint64_t compute_slice_bytes(std::uint64_t file_bytes) {
  constexpr std::uint64_t kMaximumSliceCount = 8;
  return std::max(kMinimumSliceBytes, std::bit_ceil(divide_rounding_up(file_bytes, kMaximumSliceCount)));
}

void SliceStates::add_state(std::uint64_t offset, const HashState& state) {
  if (offset == 0 || offset % kMinimumSliceBytes != 0) return;
  states_[offset] = state;
  const std::uint64_t slice_bytes = compute_slice_bytes(states_.rbegin()->first);
  std::erase_if(states_, [&](const auto& item) { return item.first % slice_bytes != 0; });
}

void SliceStates::add_prefix(const SliceStates& other, std::uint64_t prefix_bytes) {
  for (const auto& [offset, state] : other.states_) {
    if (offset <= prefix_bytes) add_state(offset, state);
  }
}

std::vector<HashState> SliceStates::list_states(std::uint64_t file_bytes) const {
  std::vector<HashState> states;
  const std::uint64_t slice_bytes = compute_slice_bytes(file_bytes);
  for (std::uint64_t offset = slice_bytes; offset < file_bytes; offset += slice_bytes) {
    if (!states_.contains(offset)) return {};
    states.push_back(states_.at(offset));
  }
  return states;
}

}  // namespace obt
