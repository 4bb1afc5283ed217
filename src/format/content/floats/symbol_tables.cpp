#include "format/content/floats/symbol_tables.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

namespace obt {
namespace {

// A weight is the square root of a count, whose sampling error is then the same at every magnitude.
constexpr int kMaximumWeight = 128;
using Weights = std::array<int, kSymbolCount>;
using Frequencies = std::array<int, kSymbolCount>;

Weights compute_weights(std::span<const std::uint32_t> counts) {
  const double total = std::accumulate(counts.begin(), counts.end(), 1U);
  const double factor = std::min(1.0, kMaximumWeight * kMaximumWeight / total);
  Weights weights{};
  for (int symbol = 0; symbol < kSymbolCount; ++symbol) {
    if (counts[symbol] > 0) weights[symbol] = std::max(1L, std::lround(std::sqrt(counts[symbol] * factor)));
  }
  return weights;
}

// Each weight is coded as a difference. A zero weight is followed by the number of further zeros.
void write_weights(BitWriter& writer, const Weights& weights) {
  int previous = 0;
  for (auto weight = weights.begin(); weight != weights.end();) {
    writer.write_golomb(encode_zigzag(*weight - previous));
    previous = *weight++;
    if (previous != 0) continue;
    const auto run_end = std::find_if(weight, weights.end(), std::identity());
    writer.write_golomb(run_end - weight);
    weight = run_end;
  }
}

Weights read_weights(BitReader& reader) {
  Weights weights{};
  int weight = 0;
  for (int symbol = 0; symbol < kSymbolCount;) {
    weight = std::clamp(weight + decode_zigzag(reader.read_golomb(2 * kMaximumWeight)), 0, kMaximumWeight);
    weights[symbol++] = weight;
    if (weight == 0) symbol += reader.read_golomb(kSymbolCount - symbol);
  }
  return weights;
}

Frequencies compute_frequencies(const Weights& weights) {
  const int total = std::inner_product(weights.begin(), weights.end(), weights.begin(), 0);
  if (total == 0) return {kSlotCount};
  const int shared_slot_count = kSlotCount - std::ranges::count_if(weights, std::identity());
  Frequencies frequencies{};
  std::ranges::transform(weights, frequencies.begin(), [&](int weight) {
    return weight == 0 ? 0 : 1 + weight * weight * shared_slot_count / total;
  });
  const int unused_slot_count = kSlotCount - std::reduce(frequencies.begin(), frequencies.end());
  *std::ranges::max_element(frequencies) += unused_slot_count;
  return frequencies;
}

std::int32_t pack_entry(int frequency, int slot, int symbol) {
  return (frequency - 1) | slot << kSlotBits | symbol << 2 * kSlotBits;
}

}  // namespace

void TokenCounter::add_tokens(std::span<const std::uint16_t> tokens) {
  OBT_CHECK(tokens.size() % kCounterCount == 0);
  for (std::size_t index = 0; index < tokens.size(); index += kCounterCount) {
    for (std::size_t counter = 0; counter < kCounterCount; ++counter)
      ++counts_[tokens[index + counter]][counter];
  }
}

std::vector<std::uint32_t> TokenCounter::compute_totals() const {
  std::vector<std::uint32_t> totals(counts_.size());
  std::ranges::transform(counts_, totals.begin(),
                         [](const auto& counts) { return std::reduce(counts.begin(), counts.end()); });
  return totals;
}

SymbolTable write_symbol_tables(BitWriter& writer, const std::vector<std::uint32_t>& counts) {
  const int context_count = counts.size() / kSymbolCount;
  SymbolTable table(counts.size());
  for (int context = 0; context < context_count; ++context) {
    const Weights weights = compute_weights(std::span(counts).subspan(context * kSymbolCount, kSymbolCount));
    write_weights(writer, weights);
    const Frequencies frequencies = compute_frequencies(weights);
    for (int symbol = 0, slot = 0; symbol < kSymbolCount; slot += frequencies[symbol++])
      table[context * kSymbolCount + symbol] = pack_entry(frequencies[symbol], slot, symbol);
  }
  return table;
}

SymbolTable read_symbol_tables(BitReader& reader, int context_count) {
  SymbolTable table(context_count * kSlotCount);
  std::int32_t* entry = table.data();
  for (int context = 0; context < context_count; ++context) {
    const Frequencies frequencies = compute_frequencies(read_weights(reader));
    for (int symbol = 0; symbol < kSymbolCount; ++symbol) {
      const int frequency = frequencies[symbol];
      for (int slot = 0; slot < frequency; ++slot) *entry++ = pack_entry(frequency, slot, symbol);
    }
  }
  return table;
}

}  // namespace obt
