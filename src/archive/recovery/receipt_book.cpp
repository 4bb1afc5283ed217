#include "archive/recovery/receipt_book.h"

namespace obt {
namespace {

bool is_superseded(const Receipt& receipt, std::span<const Receipt> others) {
  return std::ranges::any_of(
      others, [&](const Receipt& other) { return other.log == receipt.log && other.is_newer_than(receipt); });
}

}  // namespace

bool ReceiptBook::add_receipt(const Receipt& receipt, const BootId& issuer) {
  if (receipt.position.epoch < get_epoch() || std::ranges::count(entries_, receipt, &Entry::receipt) > 0)
    return false;
  if (receipt.position.epoch > get_epoch()) entries_.clear();
  const auto previous = std::ranges::find_if(entries_, [&](const Entry& entry) {
    return entry.issuer == issuer && entry.receipt.log == receipt.log;
  });
  if (previous != entries_.end()) {
    if (!receipt.is_newer_than(previous->receipt)) return false;
    entries_.erase(previous);
  }
  if (entries_.size() == kMaximumReceiptCount) entries_.erase(entries_.begin());
  entries_.push_back({receipt, issuer});
  return true;
}

bool ReceiptBook::drop_superseded_receipts(std::span<const Receipt> verified_receipts) {
  return std::erase_if(entries_, [&](const Entry& entry) {
           return std::ranges::count(verified_receipts, entry.receipt) > 0 &&
                  is_superseded(entry.receipt, verified_receipts);
         }) > 0;
}

std::vector<Receipt> ReceiptBook::list_receipts() const {
  std::vector<Receipt> receipts;
  std::ranges::transform(entries_, std::back_inserter(receipts), &Entry::receipt);
  return receipts;
}

bool has_superseded_receipt(std::span<const Receipt> receipts) {
  return std::ranges::any_of(receipts,
                             [&](const Receipt& receipt) { return is_superseded(receipt, receipts); });
}

}  // namespace obt
