// Proves that the stored bytes of a payload have its manifest's SHA-256, from parts read in any order.
#pragma once

#include <mutex>

#include "custody/store/custody_store.h"
#include "format/content/bulk_file.h"
#include "format/manifest/manifest.h"

namespace obt {

// A range of a payload whose bytes lead from one state to the other.
struct VerifiedRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
  HashState begin_state{};
  HashState end_state{};

  OBT_FIELDS(begin, end, begin_state, end_state)
};

// Thread-safe. The proof holds once the reads have covered the payload and no range is corrupt.
class HashChainVerifier {
 public:
  explicit HashChainVerifier(const Content& content);

  // Blocks. Passes the part's bytes to `sink` in order, and returns true, unless it finds corruption.
  bool verify_part(PayloadReader& reader, Range part, const ByteSink& sink);
  // The same with a single read. Returns nullopt if it finds corruption.
  std::optional<Fragment> read_verified_part(PayloadReader& reader, Range part);
  bool add_verified_range(const VerifiedRange& range);  // Returns false if it breaks the hash chain.
  IntervalSet get_corrupt_ranges() const;

 private:
  // The state that one side of a boundary has for it.
  struct BoundaryState {
    HashState state;
    Range range;
  };

  std::optional<Fragment> read_valid_fragment(PayloadReader& reader, Range range) const;
  void record_corrupt_segments(PayloadReader& reader, Range range);
  bool match_boundaries(const Fragment& fragment);
  bool match_boundary_state(std::uint64_t boundary, const BoundaryState& boundary_state);

  std::uint64_t payload_bytes_;
  mutable std::mutex mutex_;
  std::map<std::uint64_t, BoundaryState> unmatched_states_;
  IntervalSet corrupt_ranges_;
};

}  // namespace obt
