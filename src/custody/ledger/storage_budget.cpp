#include "custody/ledger/storage_budget.h"

#include "custody/ledger/custody_policy.h"
#include "custody/store/disk_space.h"

namespace obt {
namespace {

// Each eviction punches a hole and writes a record, so it frees up to this much more than is required.
constexpr std::uint64_t kEvictionBatchBytes = 16 * kMebibyte;
constexpr std::uint64_t kEvictionBatchesPerStore = 32;

}  // namespace

StorageBudget::StorageBudget(NodeContext& context, Ledger& ledger)
    : context_(context),
      ledger_(ledger),
      configured_bytes_(context.cluster.get_node(context.self).storage_bytes.value_or(UINT64_MAX)) {
  ledger_.subscribe(kHoldingEvents, std::bind_front(&StorageBudget::update_evictable_bytes, this));
  ledger_.release_observers.add_observer([this](const CustodyEntry& entry) {
    get_evictable_total(entry.direction).set_bytes(entry.id, 0);
    reserved_.set_bytes(entry.id, 0);
  });
}

void StorageBudget::update_evictable_bytes(const CustodyEntry& entry) {
  if (ledger_.has_external_payload(entry)) return;
  get_evictable_total(entry.direction)
      .set_bytes(entry.id, context_.policy->select_evictable_ranges(entry).count_bytes());
}

void StorageBudget::set_upload_bytes(const TransferId& id, std::uint64_t size_bytes) {
  disk_capacity_before_uploads_ = get_disk_capacity_bytes();
  uploads_.set_bytes(id, size_bytes);
}

// Uploads have written an unknown part of their reservations, which must not count twice.
std::uint64_t StorageBudget::get_disk_capacity_bytes() const {
  const CustodyStore& store = context_.store;
  const std::uint64_t measured_bytes = store.get_used_bytes() + external_file_bytes_ +
                                       store.get_available_disk_bytes() + get_releasing_bytes() +
                                       (cache_ ? cache_->get_stored_bytes() : 0);
  return std::clamp(disk_capacity_before_uploads_, measured_bytes,
                    measured_bytes + uploads_.get_total() + preempted_bytes_);
}

std::uint64_t StorageBudget::get_capacity_bytes() const {
  const std::uint64_t disk_bytes = get_disk_capacity_bytes();
  const std::uint64_t limit_bytes =
      std::min(configured_bytes_, is_station_ ? subtract_disk_margin(disk_bytes) : disk_bytes);
  if (pinned_bytes_ == 0 || pinned_bytes_ + kMaximumSegmentBytes <= limit_bytes) return limit_bytes;
  // Pins end only when their file is final, which needs transit storage. So if the limit has fallen to what
  // they occupy, that storage comes on top of them.
  return std::min(pinned_bytes_ + std::max(limit_bytes / 8, kMinimumTransitBytes), disk_bytes);
}

std::uint64_t StorageBudget::get_usable_bytes() const {
  return std::min(get_capacity_bytes(), subtract_saturating(get_disk_capacity_bytes(), unbudgeted_bytes_));
}

std::uint64_t StorageBudget::get_used_bytes() const {
  return context_.store.get_used_bytes() + external_file_bytes_ + reserved_.get_total() +
         uploads_.get_total() + (cache_ ? cache_->get_required_bytes() : 0);
}

std::uint64_t StorageBudget::get_free_bytes() const {
  return subtract_saturating(get_usable_bytes(), get_used_bytes());
}

std::uint64_t StorageBudget::get_obtainable_bytes() const {
  return subtract_saturating(get_usable_bytes() + get_evictable_bytes(), get_used_bytes());
}

bool StorageBudget::evict_until_free(std::uint64_t size_bytes) {
  if (size_bytes > get_free_bytes() &&
      (size_bytes > get_obtainable_bytes() ||
       !evict_ranges(subtract_saturating(get_used_bytes() + size_bytes, get_usable_bytes()))))
    return false;
  if (cache_) cache_->limit_disposable_bytes(subtract_saturating(get_free_bytes(), size_bytes));
  return true;
}

void StorageBudget::evict_for_unbudgeted_bytes(std::uint64_t size_bytes) {
  const std::uint64_t capacity_bytes = subtract_saturating(get_disk_capacity_bytes(), size_bytes);
  if (get_used_bytes() > capacity_bytes) evict_ranges(get_used_bytes() - capacity_bytes);
  if (cache_) cache_->limit_disposable_bytes(subtract_saturating(capacity_bytes, get_used_bytes()));
}

std::uint64_t StorageBudget::get_releasing_bytes() const {
  return context_.store.get_integrity().get_releasing_bytes() + (cache_ ? cache_->get_releasing_bytes() : 0);
}

bool StorageBudget::reclaim_disk_space(std::uint64_t size_bytes) {
  const std::uint64_t missing_bytes =
      subtract_saturating(size_bytes, context_.store.get_available_disk_bytes());
  if (missing_bytes <= get_releasing_bytes()) return missing_bytes == 0;
  const std::uint64_t disposable_bytes =
      cache_ ? cache_->get_stored_bytes() - cache_->get_required_bytes() : 0;
  if (disposable_bytes > 0) {
    cache_->limit_disposable_bytes(subtract_saturating(disposable_bytes, missing_bytes));
  } else {
    evict_ranges(missing_bytes);
  }
  return false;
}

bool StorageBudget::evict_ranges(std::uint64_t required_bytes) {
  const std::uint64_t target_bytes =
      required_bytes + std::min(kEvictionBatchBytes, get_capacity_bytes() / kEvictionBatchesPerStore);
  std::uint64_t evicted_bytes = 0;
  // Shard copies go first: the archive can always supply them again.
  for (const Direction direction : {Direction::kPull, Direction::kPush}) {
    const auto& parts = get_evictable_total(direction).get_parts();
    for (auto part = parts.begin(); part != parts.end() && evicted_bytes < target_bytes;) {
      CustodyEntry& entry = *ledger_.find_entry((part++)->first);
      const IntervalSet evictable = context_.policy->select_evictable_ranges(entry);
      OBT_CHECK((evictable - ledger_.get_held_ranges(entry)).empty());
      const IntervalSet ranges = evictable.get_prefix(round_up_to_segments(target_bytes - evicted_bytes));
      ledger_.release_ranges(entry, ranges, TraceEventType::kEvicted);
      get_evictable_total(entry.direction)
          .set_bytes(entry.id, evictable.count_bytes() - ranges.count_bytes());
      evicted_bytes += ranges.count_bytes();
    }
  }
  return evicted_bytes >= required_bytes;
}

}  // namespace obt
