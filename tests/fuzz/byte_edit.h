// A replacement of a range of bytes, with which a fuzz input alters a message of a running protocol.
#pragma once

#include "base/wire/serialization.h"

namespace obt {

struct ByteEdit {
  std::uint8_t offset = 0;
  std::uint16_t removed_bytes = 0;
  Bytes inserted;

  void apply_to(Bytes& bytes) const {
    const auto begin = bytes.begin() + std::min<std::size_t>(offset, bytes.size());
    const auto end = begin + std::min<std::size_t>(removed_bytes, bytes.end() - begin);
    bytes.insert(bytes.erase(begin, end), inserted.begin(), inserted.end());
  }
  OBT_FIELDS(offset, removed_bytes, inserted)
};

}  // namespace obt
