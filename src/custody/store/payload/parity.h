// Reed-Solomon parity over stripes of segments, which repairs corruption at rest.
#pragma once

#include "format/manifest/fragment.h"

namespace obt {

inline constexpr std::size_t kStripeSegments = 250;
inline constexpr std::size_t kParitySymbols = 3;  // Per stripe: 1.2%.

// The parity symbols of one stripe. A payload of fewer than kParitySymbols segments has fewer symbols, and
// one shorter than a segment has a shorter symbol.
class StripeParity {
 public:
  struct Erasure {
    std::size_t index = 0;  // Within the stripe.
    std::size_t size_bytes = 0;
    std::optional<std::uint32_t> expected_crc;
  };

  // The parity of a stripe of zeros.
  StripeParity(std::uint64_t payload_bytes, std::uint32_t segment_bytes);

  MutableByteView get_bytes() const { return symbols_.get_view(); }  // Aligned for direct I/O.
  // Adding a segment a second time subtracts it.
  void add_segment(std::size_t index, ByteView segment);
  // Requires that every segment but the erased ones was subtracted. Returns those segments, or nullopt if
  // there are too many or no choice of symbols yields their checksums.
  std::optional<std::vector<Bytes>> recover_segments(const std::vector<Erasure>& erasures) const;

 private:
  std::vector<Bytes> solve_erasures(const std::vector<Erasure>& erasures, unsigned symbol_mask) const;

  std::size_t symbol_count_;
  std::size_t symbol_bytes_;
  Buffer symbols_;
};

StripeParity compute_stripe_parity(std::uint64_t payload_bytes, const Fragment& stripe);

}  // namespace obt
