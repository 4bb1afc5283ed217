// Interleaved rANS (J. Duda, "Asymmetric numeral systems"), one state in each lane. The writer appends 16-bit
// words in lane order and the reader removes them from the end, so the stream is the same at any vector
// width.
#if defined(OBT_RANS_CODER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef OBT_RANS_CODER_INL_H
#undef OBT_RANS_CODER_INL_H
#else
#define OBT_RANS_CODER_INL_H
#endif

#include "format/content/floats/float_models-inl.h"

HWY_BEFORE_NAMESPACE();
namespace obt::HWY_NAMESPACE {

inline constexpr int kWordBits = 16;
inline constexpr int kStateBits = 31;
inline constexpr int kMaximumStepBits = kStateBits - kWordBits;
inline constexpr int kMinimumState = 1 << kMaximumStepBits;

// Entry [mask] lists the lanes that a mask of up to 8 lanes selects.
inline constexpr auto kSelectedLanes = [] {
  std::array<std::array<std::uint8_t, 8>, 256> lanes{};
  for (unsigned mask = 0; mask < lanes.size(); ++mask) {
    for (unsigned bits = mask, index = 0; bits != 0; bits &= bits - 1)
      lanes[mask][index++] = std::countr_zero(bits);
  }
  return lanes;
}();

// Without AVX-512, Highway 1.0.3's Compress() copies its lookup table to the stack in every call.
HWY_INLINE Ints compress_lanes(Ints values, IntMask is_selected) {
  if constexpr (kLaneCount > 8) return hn::Compress(values, is_selected);
  std::array<std::uint8_t, 8> mask{};
  hn::StoreMaskBits(kInts, is_selected, mask.data());
  return hn::TableLookupLanes(
      values, hn::IndicesFromVec(kInts, load_ints<std::uint8_t>(kSelectedLanes[mask[0]].data(), 0)));
}

class RansWriter {
 public:
  explicit RansWriter(std::uint16_t* words) : end_(words) {}  // It may write kLaneCount words past the end.

  HWY_INLINE Ints write_raw_bits(Ints states, Ints bits, Ints bit_counts) {
    states = spill_words(states, (states >> (broadcast_int(kStateBits) - bit_counts)) > hn::Zero(kInts));
    return (states << bit_counts) | bits;
  }

  HWY_INLINE Ints write_symbols(Ints states, Ints entries) {
    const Ints last_slots = keep_low_bits(entries, kSlotBits);
    const Ints frequencies = last_slots + broadcast_int(1);
    states = spill_words(states, hn::ShiftRight<kStateBits - kSlotBits>(states) > last_slots);
    // A quotient is below 2^19, so the nearest integer to its float estimate is exact or 1 too high.
    const Ints quotients =
        hn::NearestInt(hn::ConvertTo(kFloats, states) / hn::ConvertTo(kFloats, frequencies));
    const Ints remainders = states - quotients * frequencies;
    const Ints corrections = hn::BroadcastSignBit(remainders) & (frequencies - broadcast_int(kSlotCount));
    return hn::ShiftLeft<kSlotBits>(quotients) + remainders + corrections +
           keep_low_bits(hn::ShiftRight<kSlotBits>(entries), kSlotBits);
  }

  std::uint16_t* get_end() const { return end_; }

 private:
  HWY_INLINE Ints spill_words(Ints states, IntMask is_full) {
    store_ints<std::uint16_t>(compress_lanes(keep_low_bits(states, kWordBits), is_full), end_, 0);
    end_ += hn::CountTrue(kInts, is_full);
    return hn::IfThenElse(is_full, hn::ShiftRight<kWordBits>(states), states);
  }

  std::uint16_t* end_;
};

// Entry [byte_index][byte][lane] counts the lanes below `lane` that this byte of a mask selects.
inline constexpr auto kLowerLaneCounts = [] {
  std::array<std::array<std::array<std::uint8_t, 16>, 256>, 2> counts{};
  for (unsigned index = 0; index < 2 * 256; ++index) {
    std::uint8_t* row = counts[index / 256][index % 256].data();
    const unsigned mask = (index % 256) << (index / 256 * 8);
    for (unsigned lane = 1; lane < 16; ++lane) row[lane] = row[lane - 1] + (mask >> (lane - 1) & 1);
  }
  return counts;
}();

class RansReader {
 public:
  // The words may have any alignment. It may read kLaneCount of them past the end.
  explicit RansReader(const std::uint8_t* end) : end_(end) {}

  HWY_INLINE Ints remove_raw_bits(Ints states, Ints bit_counts) {
    return refill_states(states >> bit_counts);
  }

  HWY_INLINE Ints remove_symbols(Ints states, Ints entries) {
    const Ints frequencies = keep_low_bits(entries, kSlotBits) + broadcast_int(1);
    return refill_states(hn::ShiftRight<kSlotBits>(states) * frequencies +
                         keep_low_bits(hn::ShiftRight<kSlotBits>(entries), kSlotBits));
  }

  const std::uint8_t* get_end() const { return end_; }

 private:
  HWY_INLINE Ints refill_states(Ints states) {
    const IntMask is_low = states < broadcast_int(kMinimumState);
    end_ -= sizeof(std::uint16_t) * hn::CountTrue(kInts, is_low);
    std::array<std::uint8_t, 8> mask{};
    hn::StoreMaskBits(kInts, is_low, mask.data());
    const hn::Rebind<std::uint8_t, IntTag> byte_tag;
    const Ints word_indexes =
        hn::PromoteTo(kInts, hn::LoadU(byte_tag, kLowerLaneCounts[0][mask[0]].data()) +
                                 hn::LoadU(byte_tag, kLowerLaneCounts[1][mask[1]].data()));
    hn::Vec<hn::Rebind<std::uint16_t, IntTag>> next_words;
    hwy::CopyBytes<kLaneCount * sizeof(std::uint16_t)>(end_, &next_words);
    const Ints words =
        hn::TableLookupLanes(hn::PromoteTo(kInts, next_words), hn::IndicesFromVec(kInts, word_indexes));
    return hn::IfThenElse(is_low, hn::ShiftLeft<kWordBits>(states) | words, states);
  }

  const std::uint8_t* end_;
};

}  // namespace obt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
