#include "transport/link/compact/repair_encoder.h"

#include <cmath>

#include "base/core/rounding.h"

namespace obt {
namespace {

constexpr double kMaximumLossFraction = 0.6;

}  // namespace

std::size_t RepairStrength::count_tolerated_losses(std::size_t block_symbol_count) const {
  const double fraction = std::min(loss_fraction, kMaximumLossFraction);
  const double mean = fraction * block_symbol_count;
  return std::ceil(mean + margin * std::sqrt(mean * (1 - fraction)));
}

std::size_t RepairStrength::count_repair_symbols(std::size_t source_count) const {
  std::size_t repair_count = 1;
  while (repair_count < count_tolerated_losses(source_count + repair_count)) ++repair_count;
  return repair_count;
}

std::size_t RepairStrength::get_maximum_source_count() const {
  return kMaximumBlockSymbols - count_tolerated_losses(kMaximumBlockSymbols);
}

void RepairEncoder::encode_group(const std::vector<std::uint64_t>& symbol_indexes,
                                 const RepairStrength& strength, std::size_t maximum_segment_bytes,
                                 Range packet_numbers) {
  const std::size_t source_limit = strength.get_maximum_source_count();
  const std::size_t block_count = divide_rounding_up(symbol_indexes.size(), source_limit);
  std::multimap<std::size_t, Bytes> segments_by_position;
  for (std::size_t block_index = 0; block_index < block_count; ++block_index) {
    std::vector<std::uint64_t> block_symbols;
    for (std::size_t index = block_index; index < symbol_indexes.size(); index += block_count) {
      block_symbols.push_back(symbol_indexes[index]);
    }
    std::size_t position = 0;
    for (Bytes& segment : encode_block(block_symbols, strength, maximum_segment_bytes,
                                       block_count == 1 ? packet_numbers : Range{})) {
      segments_by_position.emplace(position++, std::move(segment));
    }
  }
  for (auto& [position, segment] : segments_by_position) segments_.push_back(std::move(segment));
}

RepairBlock RepairEncoder::describe_block(std::span<const std::uint64_t> symbol_indexes) const {
  RepairBlock block{.id = next_block_id_, .boundary_bitmap = Bytes((symbol_indexes.size() + 7) / 8)};
  for (std::size_t position = 0; position < symbol_indexes.size(); ++position) {
    const std::uint64_t index = symbol_indexes[position];
    const std::uint32_t step =
        position == 0 ? index % kSymbolIndexModulus : index - symbol_indexes[position - 1];
    const std::uint16_t size = stream_.get_symbol_size(index);
    if (block.runs.empty() || block.runs.back().index_step != step || block.runs.back().size_bytes != size) {
      block.runs.push_back({0, step, size});
    }
    ++block.runs.back().count;
    block.boundary_bitmap[position / 8] |= (stream_.get_symbol_kind(index) == SegmentKind::kBoundarySymbol)
                                           << (position % 8);
  }
  return block;
}

std::vector<Bytes> RepairEncoder::encode_block(std::span<const std::uint64_t> symbol_indexes,
                                               const RepairStrength& strength,
                                               std::size_t maximum_segment_bytes, Range packet_numbers) {
  RepairBlock block = describe_block(symbol_indexes);
  block.packet_numbers = packet_numbers;
  Bytes description(maximum_segment_bytes);
  std::size_t description_size = 0;
  if (!append_record(RecordType::kRepairBlock, block, description, description_size)) {
    const std::size_t half = symbol_indexes.size() / 2;
    std::vector<Bytes> segments = encode_block(symbol_indexes.first(half), strength, maximum_segment_bytes);
    std::ranges::move(encode_block(symbol_indexes.subspan(half), strength, maximum_segment_bytes),
                      std::back_inserter(segments));
    return segments;
  }
  description.resize(description_size);
  next_block_id_ = (next_block_id_ + 1) % kRepairBlockIdModulus;

  const std::size_t symbol_bytes = std::ranges::max(block.runs, {}, &SymbolRun::size_bytes).size_bytes;
  sources_.assign(symbol_indexes.size() * symbol_bytes, 0);
  for (std::size_t position = 0; position < symbol_indexes.size(); ++position) {
    stream_.rewrite_symbol(symbol_indexes[position],
                           MutableByteView(sources_).subspan(position * symbol_bytes));
  }
  const std::size_t repair_count = strength.count_repair_symbols(symbol_indexes.size());
  if (!code_ || !code_->has_shape(symbol_indexes.size(), repair_count))
    code_.emplace(symbol_indexes.size(), repair_count);
  const Bytes repairs = code_->encode_repair_symbols(sources_);

  // The repair symbols are useless without the description, so it goes before, amid and after them.
  std::vector<Bytes> segments;
  for (std::size_t row = 0; row < repair_count; ++row) {
    if (row == 0 || row == repair_count / 2) segments.push_back(description);
    Bytes& segment = segments.emplace_back(kSegmentHeaderBytes + symbol_bytes);
    write_segment_header(SegmentKind::kRepairSymbol, block.id * kRepairRowModulus + row, segment);
    std::copy_n(&repairs[row * symbol_bytes], symbol_bytes, &segment[kSegmentHeaderBytes]);
  }
  segments.push_back(description);
  return segments;
}

std::size_t RepairEncoder::write_segment(MutableByteView segment) {
  if (segments_.empty()) return 0;
  const Bytes next = std::move(segments_.front());
  segments_.pop_front();
  std::copy_n(next.data(), next.size(), segment.data());
  return next.size();
}

}  // namespace obt
