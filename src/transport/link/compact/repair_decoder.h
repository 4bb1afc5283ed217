// Collects repair symbols, and recovers the missing symbols of a block as soon as they suffice.
#pragma once

#include <map>

#include "transport/link/compact/reception_report.h"
#include "transport/link/compact/symbol_assembler.h"

namespace obt {

class RepairDecoder {
 public:
  RepairDecoder(SymbolAssembler& assembler, ReceptionReporter& reporter)
      : assembler_(assembler), reporter_(reporter) {}

  // Both throw kMalformedData.
  void handle_description(MonotonicTime now, const RepairBlock& description);
  void handle_repair_symbol(MonotonicTime now, std::uint16_t block_id, std::size_t row, ByteView payload);

 private:
  struct SourceSymbol {
    std::uint64_t index = 0;
    std::size_t size = 0;
    SegmentKind kind = SegmentKind::kInteriorSymbol;
  };
  struct Block {
    std::uint16_t id = 0;
    std::vector<SourceSymbol> sources;  // Empty until the description arrives.
    IntervalSet packet_numbers;
    std::map<std::size_t, Bytes> repairs;
    std::size_t required_repair_count = 0;  // As of the last attempt to decode.
    bool is_finished = false;
  };

  Block& find_or_create_block(std::uint16_t id);
  void decode_block_if_possible(MonotonicTime now, Block& block);
  void recover_symbols(MonotonicTime now, const Block& block,
                       const std::vector<std::size_t>& missing_positions);

  SymbolAssembler& assembler_;
  ReceptionReporter& reporter_;
  std::deque<Block> blocks_;  // The most recent.
  Bytes sources_;
};

}  // namespace obt
