// Cuts the writes of an object into parts of one size, for a service that accepts no others.
#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "base/core/bytes.h"
#include "base/core/interval_set.h"

namespace obt {

// Each incomplete part takes part_bytes of memory, so writes should begin in the order of their offsets.
class EqualPartAssembler {
 public:
  using PartSink = std::function<void(std::size_t part_index, ByteView bytes)>;

  EqualPartAssembler(std::uint64_t part_bytes, PartSink sink)
      : part_bytes_(part_bytes), sink_(std::move(sink)) {}

  // Thread-safe. Emits the parts that it completes. If the sink throws, the call may be repeated.
  void write_range(std::uint64_t offset, ByteView bytes);
  void flush_last_part();  // Call it after every byte is written.

 private:
  struct IncompletePart {
    Buffer bytes;
    IntervalSet written_ranges;  // Of `bytes`.
  };

  void write_within_part(std::uint64_t offset, ByteView bytes);

  const std::uint64_t part_bytes_;
  const PartSink sink_;
  std::mutex mutex_;
  std::map<std::size_t, IncompletePart> incomplete_parts_;  // By index.
  IntervalSet emitted_indexes_;
};

}  // namespace obt
