// One checked read of a payload on a worker thread, and its consequences for the index.
#pragma once

#include "custody/store/payload/payload_index.h"

namespace obt {

class PayloadRead {
 public:
  PayloadRead(SharedPayload payload, Range range)
      : payload_(std::move(payload)), range_(range), release_count_(payload_->release_count) {}

  // On a worker thread. A missing file counts as damage; other errors are thrown.
  void read_segments(const FragmentTransform& transform = nullptr);
  void repair_redundancy();  // Does nothing unless the range is an intact stripe that has a parity file.

  // Afterwards, on the loop's thread.
  IntervalSet drop_damaged_ranges(PayloadIndex& index);  // Returns them.
  std::optional<Fragment> take_fragment();  // Nullopt unless the range is intact and still durable.

 private:
  const SharedPayload payload_;
  const Range range_;
  const std::uint64_t release_count_;
  std::optional<Fragment> fragment_;
  PayloadDamage damage_;
};

}  // namespace obt
