#include "custody/store/payload/parity.h"

#include <isa-l/erasure_code.h>

#include <bit>

#include "custody/store/payload/segment_record.h"

namespace obt {
namespace {

constexpr std::size_t kTableBytesPerCoefficient = 32;

// An element of a Cauchy matrix, of which every square submatrix is invertible.
std::uint8_t get_coefficient(std::size_t symbol_index, std::size_t segment_index) {
  return gf_inv((kStripeSegments + symbol_index) ^ segment_index);
}

}  // namespace

StripeParity::StripeParity(std::uint64_t payload_bytes, std::uint32_t segment_bytes)
    : symbol_count_(std::min(kParitySymbols, count_segments(payload_bytes, segment_bytes))),
      symbol_bytes_(std::min<std::uint64_t>(payload_bytes, segment_bytes)),
      symbols_(Buffer::allocate_aligned(symbol_count_ * symbol_bytes_)) {
  std::fill_n(symbols_.data(), symbols_.size(), 0);
}

void StripeParity::add_segment(std::size_t index, ByteView segment) {
  std::array<std::uint8_t, kParitySymbols> coefficients{};
  std::array<std::uint8_t*, kParitySymbols> symbols{};
  for (std::size_t row = 0; row < symbol_count_; ++row) {
    coefficients[row] = get_coefficient(row, index);
    symbols[row] = symbols_.data() + row * symbol_bytes_;
  }
  std::array<std::uint8_t, kParitySymbols * kTableBytesPerCoefficient> tables{};
  ec_init_tables(1, symbol_count_, coefficients.data(), tables.data());
  ec_encode_data_update(segment.size(), 1, symbol_count_, 0, tables.data(),
                        const_cast<std::uint8_t*>(segment.data()), symbols.data());
}

std::optional<std::vector<Bytes>> StripeParity::recover_segments(const std::vector<Erasure>& erasures) const {
  const auto has_expected_crc = [](const Erasure& erasure, const Bytes& segment) {
    return !erasure.expected_crc || compute_crc32c(segment) == erasure.expected_crc;
  };
  // A symbol may itself be corrupt, so each subset of the required size is tried.
  for (unsigned symbol_mask = 1; symbol_mask < 1U << symbol_count_; ++symbol_mask) {
    if (std::cmp_not_equal(std::popcount(symbol_mask), erasures.size())) continue;
    std::vector<Bytes> segments = solve_erasures(erasures, symbol_mask);
    if (std::ranges::equal(erasures, segments, has_expected_crc)) return segments;
  }
  return std::nullopt;
}

std::vector<Bytes> StripeParity::solve_erasures(const std::vector<Erasure>& erasures,
                                                unsigned symbol_mask) const {
  const std::size_t count = erasures.size();
  Bytes matrix;
  std::vector<std::uint8_t*> inputs;
  for (std::size_t row = 0; row < symbol_count_; ++row) {
    if ((symbol_mask >> row & 1) == 0) continue;
    inputs.push_back(symbols_.data() + row * symbol_bytes_);
    for (const Erasure& erasure : erasures) matrix.push_back(get_coefficient(row, erasure.index));
  }
  Bytes inverse(matrix.size());
  OBT_CHECK(gf_invert_matrix(matrix.data(), inverse.data(), count) == 0);
  Bytes tables(inverse.size() * kTableBytesPerCoefficient);
  ec_init_tables(count, count, inverse.data(), tables.data());

  std::vector<Bytes> segments(count, Bytes(symbol_bytes_));
  std::vector<std::uint8_t*> outputs(count);
  std::ranges::transform(segments, outputs.begin(), [](Bytes& segment) { return segment.data(); });
  ec_encode_data(symbol_bytes_, count, count, tables.data(), inputs.data(), outputs.data());
  for (std::size_t index = 0; index < count; ++index) segments[index].resize(erasures[index].size_bytes);
  return segments;
}

StripeParity compute_stripe_parity(std::uint64_t payload_bytes, const Fragment& stripe) {
  const std::uint32_t segment_bytes = stripe.descriptor.segment_bytes;
  StripeParity parity(payload_bytes, segment_bytes);
  for (std::size_t index = 0; index < count_segments(stripe.data.size(), segment_bytes); ++index) {
    parity.add_segment(index, get_segment(stripe.data, index, segment_bytes));
  }
  return parity;
}

}  // namespace obt
