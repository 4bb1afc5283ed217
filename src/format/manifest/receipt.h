// The evidence that the archive's store has held a record. docs/backup.md describes its use.
#pragma once

#include "format/manifest/transfer_id.h"

namespace obt {

struct LogPosition {
  std::uint64_t next_index = 0;
  std::optional<std::uint32_t> checksum;  // Of record next_index - 1. Without it, any intact record matches.
  std::uint64_t epoch = 0;                // The archive's, when that record was read.

  auto operator<=>(const LogPosition&) const = default;
  OBT_FIELDS(next_index, checksum, kRetiredField<bool>, epoch)
  OBT_VERSION_1_FIELDS(next_index, kRetiredField<TransferId>)
};

struct Receipt {
  std::string log;  // Its key in the store.
  LogPosition position;

  bool is_newer_than(const Receipt& other) const {
    return std::pair(position.epoch, position.next_index) >
           std::pair(other.position.epoch, other.position.next_index);
  }
  auto operator<=>(const Receipt&) const = default;
  OBT_FIELDS(log, position)
};

}  // namespace obt
