// Seeded payloads for tests and benchmarks.
#pragma once

#include "base/simulation/seeded_random.h"
#include "format/manifest/hash_chain.h"

namespace obt {

// Returns the whole payload as one fragment with inner_states. Its id and content follow from `seed`.
inline Fragment generate_payload(std::uint64_t seed, std::uint64_t size_bytes,
                                 std::uint32_t segment_bytes = kMinimumSegmentBytes) {
  Fragment payload{.descriptor = {{1, seed}, 1, Direction::kPush, size_bytes, segment_bytes},
                   .data = Buffer::allocate(size_bytes)};
  SeededRandom(seed).fill_bytes(payload.data.get_view());
  HashChainBuilder builder(segment_bytes);
  builder.append_bytes(payload.data.get_view());
  const std::vector<HashState> states = builder.take_begin_states();
  payload.begin_state = states.front();
  payload.inner_states.assign(states.begin() + 1, states.end());
  payload.end_state = builder.get_digest();
  return payload;
}

}  // namespace obt
