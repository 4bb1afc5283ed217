// Erasure-codes groups of sent symbols, and queues the resulting segments.
#pragma once

#include "transport/link/compact/erasure_code.h"
#include "transport/link/compact/symbol_stream.h"

namespace obt {

// A block decodes unless its losses exceed their mean by more than `margin` standard deviations.
struct RepairStrength {
  double loss_fraction = 0;
  double margin = 0;

  std::size_t count_tolerated_losses(std::size_t block_symbol_count) const;
  std::size_t count_repair_symbols(std::size_t source_count) const;
  std::size_t get_maximum_source_count() const;
};

class RepairEncoder {
 public:
  explicit RepairEncoder(SymbolStream& stream) : stream_(stream) {}

  // symbol_indexes are outstanding and ascending. A group that exceeds one block is interleaved over several,
  // which spreads a loss burst. packet_numbers are as in RepairBlock.
  void encode_group(const std::vector<std::uint64_t>& symbol_indexes, const RepairStrength& strength,
                    std::size_t maximum_segment_bytes, Range packet_numbers);
  std::size_t write_segment(MutableByteView segment);  // Returns 0 if none is queued.
  bool has_segments() const { return !segments_.empty(); }
  void discard_segments() { segments_.clear(); }

 private:
  RepairBlock describe_block(std::span<const std::uint64_t> symbol_indexes) const;
  std::vector<Bytes> encode_block(std::span<const std::uint64_t> symbol_indexes,
                                  const RepairStrength& strength, std::size_t maximum_segment_bytes,
                                  Range packet_numbers = {});

  SymbolStream& stream_;
  std::uint16_t next_block_id_ = 0;
  std::optional<ErasureCode> code_;  // Of the last block.
  Bytes sources_;
  std::deque<Bytes> segments_;
};

}  // namespace obt
