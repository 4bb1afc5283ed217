#include "programs/lab/simulator/holder_lies.h"

#include <spdlog/spdlog.h>

#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

enum class Lie { kSilence, kWrongData, kConsistentData, kWrongSize };

// Only a comparison with the adjacent ranges, or with the file's digest, then shows that the data is wrong.
void recompute_hash_states(Fragment& fragment) {
  Sha256Hasher hasher(fragment.begin_state, fragment.offset);
  hasher.append_bytes(fragment.data.get_view());
  fragment.inner_states.clear();
  fragment.end_state =
      fragment.get_range().end == fragment.descriptor.size_bytes ? hasher.get_digest() : hasher.get_state();
}

}  // namespace

FragmentFilter create_lying_filter(SeededRandom& random) {
  using enum Lie;
  const auto lie =
      random.draw_element<Lie>({kSilence, kWrongData, kConsistentData, kConsistentData, kWrongSize});
  return [&random, lie, probability = random.draw_element<double>({0.2, 1})](Fragment& fragment) {
    if (!random.draw_bool(probability)) return true;
    spdlog::info("FAULT lie={} about offset {}", static_cast<int>(lie), fragment.offset);
    fragment.data = Buffer::copy_from(fragment.data.get_view());
    fragment.data.get_view()[random.draw_integer(0, fragment.data.size() - 1)] ^= 1;
    if (lie == kConsistentData && fragment.descriptor.is_encrypted) {
      fragment.checksums = compute_segment_checksums(fragment);
    } else if (lie == kConsistentData) {
      recompute_hash_states(fragment);
    }
    if (lie == kWrongSize) fragment.data = fragment.data.get_slice(0, fragment.data.size() / 2);
    return lie != kSilence;
  };
}

}  // namespace obt
