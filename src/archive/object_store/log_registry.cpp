#include "archive/object_store/log_registry.h"

namespace obt {

std::shared_ptr<const Epoch> LogRegistry::get_epoch() const {
  const std::scoped_lock lock(mutex_);
  return epoch_;
}

void LogRegistry::set_epoch(Epoch epoch) {
  const std::scoped_lock lock(mutex_);
  epoch_ = std::make_shared<Epoch>(std::move(epoch));
}

void LogRegistry::raise_receipt(const Receipt& receipt) {
  if (receipt.position.next_index == 0) return;
  const std::scoped_lock lock(mutex_);
  const auto [entry, is_first] = receipts_.try_emplace(receipt.log, receipt);
  if (!is_first && !receipt.is_newer_than(entry->second)) return;
  if (!is_first) unverified_receipts_.insert(std::exchange(entry->second, receipt));
  raised_logs_.insert(newest_log_ = receipt.log);
}

void LogRegistry::extend_receipt(const LogPosition& start, const Receipt& receipt) {
  const std::scoped_lock lock(mutex_);
  const auto [entry, is_first] = receipts_.try_emplace(receipt.log, receipt);
  newest_log_ = receipt.log;
  if (is_first || entry->second == receipt) return;
  if (entry->second.position != start) unverified_receipts_.insert(entry->second);
  if (receipt.is_newer_than(entry->second)) entry->second = receipt;
}

std::optional<Receipt> LogRegistry::find_receipt(const std::string& log) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = receipts_.find(log);
  return entry == receipts_.end() ? std::nullopt : std::optional(entry->second);
}

std::vector<Receipt> LogRegistry::take_raised_receipts() {
  const std::scoped_lock lock(mutex_);
  std::vector<Receipt> receipts;
  for (const std::string& log : std::exchange(raised_logs_, {})) receipts.push_back(receipts_.at(log));
  return receipts;
}

void LogRegistry::request_verification(const Receipt& receipt) {
  const std::scoped_lock lock(mutex_);
  unverified_receipts_.insert(receipt);
}

void LogRegistry::request_routine_verification() {
  const std::scoped_lock lock(mutex_);
  if (receipts_.empty()) return;
  const auto next = receipts_.upper_bound(last_verified_log_);
  last_verified_log_ = (next == receipts_.end() ? receipts_.begin() : next)->first;
  unverified_receipts_.insert({receipts_.at(newest_log_), receipts_.at(last_verified_log_)});
}

std::vector<Receipt> LogRegistry::list_unverified_receipts(const std::string& log) const {
  const std::scoped_lock lock(mutex_);
  return {unverified_receipts_.lower_bound({log}),
          log.empty() ? unverified_receipts_.end() : unverified_receipts_.lower_bound({log + '\0'})};
}

void LogRegistry::mark_verified(const Receipt& receipt) {
  const std::scoped_lock lock(mutex_);
  unverified_receipts_.erase(receipt);
  if (receipt.position.epoch != epoch_->number || receipt.position.next_index == 0) return;
  Receipt& newest = verified_receipts_.try_emplace(receipt.log, receipt).first->second;
  if (receipt.is_newer_than(newest)) newest = receipt;
}

std::uint64_t LogRegistry::get_verified_end(const std::string& log, std::uint64_t epoch) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = verified_receipts_.find(log);
  if (entry == verified_receipts_.end() || entry->second.position.epoch != epoch) return 0;
  return entry->second.position.next_index;
}

}  // namespace obt
