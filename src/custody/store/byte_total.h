// The sum of one byte count for each transfer.
#pragma once

#include <map>

#include "format/manifest/transfer_id.h"

namespace obt {

class ByteTotal {
 public:
  void set_bytes(const TransferId& id, std::uint64_t size_bytes) {
    if (const auto part = parts_.extract(id)) total_ -= part.mapped();
    if (size_bytes > 0) parts_[id] = size_bytes;
    total_ += size_bytes;
  }
  std::uint64_t get_bytes(const TransferId& id) const {
    const auto part = parts_.find(id);
    return part == parts_.end() ? 0 : part->second;
  }
  std::uint64_t get_total() const { return total_; }
  const std::map<TransferId, std::uint64_t>& get_parts() const { return parts_; }  // The non-zero ones.

 private:
  std::map<TransferId, std::uint64_t> parts_;
  std::uint64_t total_ = 0;
};

}  // namespace obt
