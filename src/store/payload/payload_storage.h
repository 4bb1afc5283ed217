// Checked and self-repairing reads of one payload, over either of its disk layouts.
#pragma once

#include "store/custody_store.h"
#include "store/payload/parity.h"
#include "store/payload/segment_record.h"

namespace obt {

// Methods block and are thread-safe.
class PayloadStorage : public PayloadReader {
 public:
  struct CheckedFragment {
    Fragment fragment;
    IntervalSet corrupt_ranges;  // Segments that fail their checksum and that parity did not repair.
  };

  PayloadStorage(const PayloadDescriptor& descriptor, bool has_parity)
      : descriptor_(descriptor), has_parity_(has_parity) {}

  const PayloadDescriptor& get_descriptor() const { return descriptor_; }
  bool has_parity() const { return has_parity_; }
  CheckedFragment read_checked_fragment(Range range);
  Fragment read_fragment(Range range) final;

 protected:
  struct RawSegments {
    Buffer data;
    std::vector<SegmentRecord> records;
  };

  virtual RawSegments read_segments(Range range) = 0;  // What is missing on disk is zero.
  virtual void read_parity(std::uint64_t stripe_index, MutableByteView symbols) = 0;
  virtual void overwrite_segment(std::uint64_t offset, ByteView segment) = 0;

 private:
  // Returns the stripe's corrupt segments, repaired, by offset; none if they cannot all be repaired.
  std::map<std::uint64_t, Bytes> repair_stripe(std::uint64_t stripe_index);
  std::vector<StripeParity::Erasure> subtract_intact_segments(Range stripe, StripeParity& parity);
  void repair_fragment(CheckedFragment& checked);

  const PayloadDescriptor descriptor_;
  const bool has_parity_;
};

}  // namespace obt
