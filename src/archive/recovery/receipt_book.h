// The receipts that one node holds. No I/O.
//
// A gateway process verifies a log's previous record before it reads or appends the next, so its higher
// receipt implies its lower ones. Another process may have found a restored store, so a receipt from it
// replaces an earlier one only after a gateway has verified both.
#pragma once

#include "format/manifest/receipt.h"

namespace obt {

inline constexpr std::size_t kMaximumReceiptCount = 64;

class ReceiptBook {
 public:
  // Both return whether the book has changed. Beyond kMaximumReceiptCount, the oldest receipt is dropped.
  bool add_receipt(const Receipt& receipt, const BootId& issuer);
  bool drop_superseded_receipts(std::span<const Receipt> verified_receipts);

  std::vector<Receipt> list_receipts() const;
  std::uint64_t get_epoch() const { return entries_.empty() ? 0 : entries_.front().receipt.position.epoch; }

 private:
  struct Entry {
    Receipt receipt;
    BootId issuer{};

    OBT_FIELDS(receipt, issuer)
  };

  std::vector<Entry> entries_;  // Of one epoch, the most recently added last.

 public:
  OBT_FIELDS(entries_)
};

// Whether one of `receipts` is of the same log as another, and newer.
bool has_superseded_receipt(std::span<const Receipt> receipts);

}  // namespace obt
