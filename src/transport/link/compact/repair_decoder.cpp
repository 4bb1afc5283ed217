#include "transport/link/compact/repair_decoder.h"

#include "transport/link/compact/erasure_code.h"

namespace obt {
namespace {

constexpr std::size_t kOpenBlockCount = 40;

}  // namespace

RepairDecoder::Block& RepairDecoder::find_or_create_block(std::uint16_t id) {
  if (const auto block = std::ranges::find(blocks_, id, &Block::id); block != blocks_.end()) return *block;
  if (blocks_.size() == kOpenBlockCount) blocks_.pop_front();
  return blocks_.emplace_back(Block{.id = id});
}

void RepairDecoder::handle_description(MonotonicTime now, const RepairBlock& description) {
  std::vector<SourceSymbol> sources;
  std::uint64_t truncated_index = 0;
  const std::size_t position_limit = std::min(kMaximumBlockSymbols, description.boundary_bitmap.size() * 8);
  for (const SymbolRun& run : description.runs) {
    if (sources.size() + run.count > position_limit) {
      throw Error(ErrorCode::kMalformedData, "repair block {} lists more than {} symbols", description.id,
                  position_limit);
    }
    for (std::size_t count = run.count; count > 0; --count) {
      const bool is_boundary = description.boundary_bitmap[sources.size() / 8] >> (sources.size() % 8) & 1;
      sources.push_back({assembler_.expand_index(truncated_index += run.index_step), run.size_bytes,
                         is_boundary ? SegmentKind::kBoundarySymbol : SegmentKind::kInteriorSymbol});
    }
  }
  Block& block = find_or_create_block(description.id);
  if (block.is_finished) return;
  block.sources = std::move(sources);
  block.packet_numbers = description.packet_numbers;
  if (!block.packet_numbers.empty()) reporter_.defer_reports_from(block.packet_numbers.front().begin);
  decode_block_if_possible(now, block);
}

void RepairDecoder::handle_repair_symbol(MonotonicTime now, std::uint16_t block_id, std::size_t row,
                                         ByteView payload) {
  Block& block = find_or_create_block(block_id);
  if (block.is_finished) return;
  block.repairs.try_emplace(row, payload.begin(), payload.end());
  if (!block.sources.empty() && block.repairs.size() >= block.required_repair_count)
    decode_block_if_possible(now, block);
}

void RepairDecoder::decode_block_if_possible(MonotonicTime now, Block& block) {
  std::vector<std::size_t> missing_positions;
  bool is_needed = false;
  for (std::size_t position = 0; position < block.sources.size(); ++position) {
    if (!assembler_.find_payload(block.sources[position].index).empty()) continue;
    missing_positions.push_back(position);
    is_needed |= assembler_.needs_symbol(block.sources[position].index);
  }
  block.required_repair_count = missing_positions.size();
  if (is_needed && block.repairs.size() < block.required_repair_count) return;
  const Block finished_block = std::exchange(block, {.id = block.id, .is_finished = true});
  if (is_needed) recover_symbols(now, finished_block, missing_positions);
  if (!finished_block.packet_numbers.empty())
    reporter_.add_recovered_packets(finished_block.packet_numbers.front());
}

void RepairDecoder::recover_symbols(MonotonicTime now, const Block& block,
                                    const std::vector<std::size_t>& missing_positions) {
  const std::size_t symbol_bytes = std::ranges::max(block.sources, {}, &SourceSymbol::size).size;
  for (const auto& [row, payload] : block.repairs) {
    if (payload.empty() || payload.size() != symbol_bytes ||
        block.sources.size() + row >= kMaximumBlockSymbols) {
      throw Error(ErrorCode::kMalformedData, "repair row {} of {} bytes does not match block {}", row,
                  payload.size(), block.id);
    }
  }
  sources_.assign(block.sources.size() * symbol_bytes, 0);
  for (std::size_t position = 0; position < block.sources.size(); ++position) {
    const ByteView payload = assembler_.find_payload(block.sources[position].index);
    std::copy_n(payload.data(), std::min(payload.size(), symbol_bytes), &sources_[position * symbol_bytes]);
  }
  recover_source_symbols(sources_, symbol_bytes, missing_positions, block.repairs);
  for (const std::size_t position : missing_positions) {
    const SourceSymbol& source = block.sources[position];
    assembler_.add_symbol(now, source.index, source.kind,
                          ByteView(sources_).subspan(position * symbol_bytes, source.size));
  }
}

}  // namespace obt
