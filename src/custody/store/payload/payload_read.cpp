#include "custody/store/payload/payload_read.h"

namespace obt {

void PayloadRead::read_segments(const FragmentTransform& transform) {
  try {
    PayloadStorage::CheckedFragment checked = payload_->storage->read_checked_fragment(range_, transform);
    if (checked.corrupt_ranges.empty()) fragment_ = std::move(checked.fragment);
    damage_ = {std::move(checked.corrupt_ranges), std::move(checked.cause)};
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) throw;
    damage_ = {range_, error.what()};
  }
}

void PayloadRead::repair_redundancy() {
  FileStorage* storage = payload_->get_file_storage();
  if (fragment_ && storage && storage->has_parity() && range_ == storage->get_stripe(range_.begin)) {
    storage->repair_redundancy(*fragment_);
  }
}

IntervalSet PayloadRead::drop_damaged_ranges(PayloadIndex& index) {
  // After a concurrent release the read may have seen a hole that has since been written again.
  if (payload_->release_count != release_count_) return {};
  index.drop_damaged_ranges(payload_, damage_);
  return damage_.ranges;
}

std::optional<Fragment> PayloadRead::take_fragment() {
  if (!payload_->durable_ranges.contains_range(range_)) return std::nullopt;
  return std::move(fragment_);
}

}  // namespace obt
