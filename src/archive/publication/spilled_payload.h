// A payload that a gateway keeps in the object store, as one record for each run of fragments.
#pragma once

#include <mutex>

#include "archive/object_store/object_store.h"
#include "custody/store/custody_store.h"

namespace obt {

inline constexpr const char* kSpillKey = "spill";  // Its children are named after the gateways.

// Its hexadecimal encoding is the name of the record, so a listing restores the index.
struct SpillChunk {
  PayloadDescriptor descriptor;
  std::uint64_t offset = 0;
  std::uint64_t size_bytes = 0;
  std::uint64_t serial_number = 0;  // Where chunks overlap, the highest counts: it may replace corrupt data.

  Range get_range() const { return {offset, offset + size_bytes}; }
  std::string format_key(const std::string& parent_key) const;
  OBT_FIELDS(descriptor, offset, size_bytes, serial_number)
};

std::optional<SpillChunk> parse_chunk_name(const std::string& name);

// Thread-safe.
class SpilledPayload final : public PayloadReader {
 public:
  SpilledPayload(ObjectStore& store, std::string parent_key, const PayloadDescriptor& descriptor)
      : store_(store), parent_key_(std::move(parent_key)), descriptor_(descriptor) {}

  const PayloadDescriptor& get_descriptor() const { return descriptor_; }
  // Blocks. Each fragment continues the previous one. Returns false, and writes nothing, if one is corrupt.
  bool write_chunk(const SpillChunk& chunk, std::span<Fragment> fragments) const;
  void add_chunk(const SpillChunk& chunk);                 // Makes a written chunk readable.
  std::vector<SpillChunk> list_chunks(Range range) const;  // Those that overlap `range`, latest first.

  Fragment read_fragment(Range range) override;
  std::optional<Path> get_file_path() const override { return std::nullopt; }
  // A restore can remove any of the chunks, and a chunk can be as short as one segment.
  std::uint64_t get_discard_unit_bytes() const override { return descriptor_.segment_bytes; }

 private:
  Fragment read_chunk(const SpillChunk& chunk) const;
  std::map<std::uint64_t, Fragment> read_slices(Range range) const;  // By offset. They cover `range`.

  ObjectStore& store_;
  const std::string parent_key_;
  const PayloadDescriptor descriptor_;
  mutable std::mutex mutex_;
  std::multimap<std::uint64_t, SpillChunk> chunks_;  // By offset.
  std::uint64_t largest_chunk_bytes_ = 0;
};

}  // namespace obt
