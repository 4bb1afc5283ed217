#include "roles/orbital/bases/base_policy.h"

namespace obt {
namespace {

// Fractions of the file's size. The first takes 0.4 s/GB at 600 Mbit/s, about as long as the node's copy.
constexpr double kMinimumSavedFraction = 0.03;
constexpr double kMinimumRelatedFraction = 0.002;
// A stream then tries again, which takes two copies.
constexpr int kMaximumSuspendedCount = 30;
constexpr int kToleratedUnrelatedCount = 2;
constexpr std::size_t kMaximumHistoryCount = 1024;

bool has_similar_size(std::uint64_t first_bytes, std::uint64_t second_bytes) {
  return std::min(first_bytes, second_bytes) >= 0.99 * std::max(first_bytes, second_bytes);
}

}  // namespace

bool BasePolicy::is_suspended(const std::string& stream, std::uint64_t size_bytes) const {
  if (!histories_.contains(stream)) return false;
  const StreamHistory& history = histories_.at(stream);
  return history.suspended_count > 0 &&
         (size_bytes == 0 || history.size_bytes == 0 || has_similar_size(size_bytes, history.size_bytes));
}

bool BasePolicy::record_checkpoint(const std::string& stream, std::uint64_t size_bytes,
                                   const std::optional<BaseFile>& offered_base, std::uint64_t saved_bytes) {
  if (is_suspended(stream, size_bytes)) {
    --histories_.at(stream).suspended_count;
    return false;
  }
  if (histories_.size() == kMaximumHistoryCount && !histories_.contains(stream))
    histories_.erase(histories_.begin());
  StreamHistory& history = histories_[stream];
  if (history.suspended_count > 0) history = {};
  if (!std::exchange(history.is_base_deleted, false) && !offered_base) return true;
  if (saved_bytes >= kMinimumSavedFraction * size_bytes) {
    history = {.has_last_delta_paid = true};
    return true;
  }
  ++history.unprofitable_count;
  if (std::exchange(history.has_last_delta_paid, false))
    return true;  // Every second file may be a duplicate.
  // A checkpoint that is unrelated to its base may start a new series.
  const bool is_related = offered_base && saved_bytes >= kMinimumRelatedFraction * size_bytes &&
                          has_similar_size(size_bytes, offered_base->size_bytes);
  const int excess_count =
      std::clamp(history.unprofitable_count - kToleratedUnrelatedCount, 0, kMaximumSuspendedCount);
  history.size_bytes = is_related ? size_bytes : 0;
  history.suspended_count =
      is_related ? kMaximumSuspendedCount : std::min((1 << excess_count) - 1, kMaximumSuspendedCount);
  return history.suspended_count == 0;
}

void BasePolicy::record_deletion(const std::string& stream) {
  if (histories_.contains(stream)) histories_.at(stream).is_base_deleted = true;
}

}  // namespace obt
