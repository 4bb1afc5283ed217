// Checked and self-repairing reads of one payload, over either of its disk layouts.
#pragma once

#include <atomic>

#include "base/core/block_io.h"
#include "custody/store/custody_store.h"
#include "custody/store/payload/parity.h"
#include "custody/store/payload/segment_record.h"

namespace obt {

// Methods block and are thread-safe.
class PayloadStorage : public PayloadReader {
 public:
  struct CheckedFragment {
    Fragment fragment;
    IntervalSet
        corrupt_ranges;  // Segments that are unreadable or fail their checksum, and were not repaired.
    std::string cause;   // Of corrupt_ranges.
  };

  PayloadStorage(const PayloadDescriptor& descriptor, bool has_parity)
      : descriptor_(descriptor), has_parity_(has_parity) {}

  const PayloadDescriptor& get_descriptor() const { return descriptor_; }
  bool has_parity() const { return has_parity_; }
  Range get_stripe(std::uint64_t offset) const;  // The one that contains `offset`.
  // `transform` is applied to an intact fragment. See CustodyStore::read_fragment().
  CheckedFragment read_checked_fragment(Range range, const FragmentTransform& transform = nullptr);
  Fragment read_fragment(Range range) final;
  bool take_repair_flag() {
    return has_repaired_.exchange(false);
  }  // True once after parity has repaired data.

 protected:
  struct RawSegments {
    Buffer data;
    std::vector<SegmentRecord> records;
    UnreadableBlocks unreadable;  // Of the data, in payload offsets.

    bool is_readable(Range range) const { return unreadable.ranges.find_first_overlap(range).empty(); }
  };

  std::uint64_t get_stripe_index(std::uint64_t offset) const {
    return offset / descriptor_.segment_bytes / kStripeSegments;
  }

  virtual RawSegments read_segments(Range range) = 0;  // What is missing or unreadable is zero.
  // The same, corrected from the redundancy that the layout has besides stripe parity.
  virtual RawSegments recover_segments(Range range) = 0;
  virtual void read_parity(std::uint64_t stripe_index, MutableByteView symbols) = 0;
  virtual void overwrite_segment(std::uint64_t offset, ByteView segment) = 0;

 private:
  CheckedFragment check_segments(Range range, RawSegments raw, bool checks_data = true) const;
  std::optional<CheckedFragment> try_transform_range(Range range, const FragmentTransform& transform);
  // Returns the stripe's corrupt segments, repaired, by offset; none if they cannot all be repaired.
  std::map<std::uint64_t, Bytes> repair_stripe(Range stripe);
  std::vector<StripeParity::Erasure> subtract_intact_segments(Range stripe, StripeParity& parity);
  void repair_fragment(CheckedFragment& checked);

  const PayloadDescriptor descriptor_;
  const bool has_parity_;
  std::atomic<bool> has_repaired_ = false;
};

}  // namespace obt
