#include "format/content/floats/matrix_inference.h"

#include <cmath>
#include <limits>
#include <optional>

namespace obt {
namespace {

constexpr std::size_t kGroupSize = 32;  // Column counts and row starts are multiples of this.
constexpr std::size_t kSampledGroupCount = 2048;
// Lags are in groups. Beyond kMaximumDenseLag, only multiples of kSparseLagStep are tried.
constexpr std::size_t kMaximumDenseLag = 128;
constexpr std::size_t kSparseLagStep = 4;
constexpr std::size_t kPairsPerLag = 128;
constexpr std::size_t kMinimumMatrixElementCount = 4096;
constexpr std::size_t kMinimumCutElementCount = 16384;
constexpr std::size_t kMinimumCutRowCount = 64;
constexpr double kMinimumSignificance = 4.5;  // In standard deviations.
// With less excess similarity, the end of a matrix and the start of its rows neither show nor matter.
constexpr double kMinimumUsefulExcess = 0.3;

// Compares as many floats as Element has bits. The form of the loop lets the compiler vectorize it.
template <typename Element>
std::make_unsigned_t<Element> compare_floats(ByteView elements, ByteView references,
                                             std::size_t first_index) {
  using Mask = std::make_unsigned_t<Element>;
  constexpr std::size_t kBitCount = 8 * sizeof(Element);
  static constexpr auto kBits = [] {
    std::array<Mask, kBitCount> bits{};
    for (std::size_t index = 0; index < kBitCount; ++index) bits[index] = Mask{1} << index;
    return bits;
  }();
  const auto load_ordered = [](ByteView bytes, std::size_t index) -> Element {
    const auto bits = load_element<Element>(bytes, index);
    return bits ^ (bits >> (kBitCount - 1) & std::numeric_limits<Element>::max());
  };
  Mask mask = 0;
#pragma GCC unroll 4
  for (std::size_t index = 0; index < kBitCount; ++index)
    mask |= kBits[index] & -Mask{load_ordered(elements, first_index + index) >
                                 load_ordered(references, first_index + index)};
  return mask;
}

// One bit for each element: whether it exceeds its reference, which is its base or its successor.
struct Comparison {
  FloatArray elements;
  FloatArray references;

  std::size_t count_groups() const { return references.size() / kGroupSize; }
  std::uint32_t compute_group(std::size_t group_index) const {
    const std::size_t index = group_index * kGroupSize;
    if (elements.element_bytes == 4)
      return compare_floats<std::int32_t>(elements.bytes, references.bytes, index);
    return compare_floats<std::int16_t>(elements.bytes, references.bytes, index) |
           std::uint32_t{compare_floats<std::int16_t>(elements.bytes, references.bytes, index + 16)} << 16;
  }
};

using Groups = std::vector<std::uint32_t>;

std::uint64_t load_word(const std::uint32_t* groups) {
  std::uint64_t word = 0;
  std::memcpy(&word, groups, sizeof word);
  return word;
}

// The square of the number of equal bits less that of different bits, because two rows may share a direction
// with either sign. Random words give kElementsPerWord. std::popcount() is a library call on baseline x86-64.
inline int square_agreement(std::uint64_t first, std::uint64_t second) {
  if (first == 0 || second == 0) return kElementsPerWord;  // The elements are unchanged.
  constexpr std::uint64_t kEachByte = UINT64_MAX / UINT8_MAX;
  std::uint64_t counts = first ^ second;
  counts -= counts >> 1 & 0x55 * kEachByte;
  counts = (counts & 0x33 * kEachByte) + (counts >> 2 & 0x33 * kEachByte);
  const int agreement = int{kElementsPerWord} -
                        2 * static_cast<int>(((counts + (counts >> 4)) & 0x0f * kEachByte) * kEachByte >> 56);
  return agreement * agreement;
}

// A similarity is a mean of square_agreement(), relative to that of random words.
double measure_similarity(const Groups& groups, std::size_t lag) {
  const std::size_t end = groups.size() - lag - 1;
  const std::size_t step = std::max<std::size_t>(2, end / kPairsPerLag);
  int sum = 0;
  std::size_t pair_count = 0;
  for (std::size_t index = 0; index < end; index += step, ++pair_count)
    sum += square_agreement(load_word(&groups[index]), load_word(&groups[index + lag]));
  return static_cast<double>(sum) / (pair_count * kElementsPerWord);
}

struct RowPeriod {
  std::size_t lag = 0;
  double baseline = 0;  // The similarity of different columns.
  double excess = 0;    // Of equal columns over that.
};

// Every multiple of the period has an excess, so the period is the lag whose multiples are most significant.
std::optional<RowPeriod> find_row_period(const Groups& groups) {
  std::vector<std::optional<double>> similarities(groups.size() / 2 + 1);  // By lag.
  std::vector<double> odd_similarities;
  for (std::size_t lag = 2; lag < similarities.size(); lag += lag < kMaximumDenseLag ? 1 : kSparseLagStep) {
    similarities[lag] = measure_similarity(groups, lag);
    if (lag % 2 == 1) odd_similarities.push_back(*similarities[lag]);
  }
  std::ranges::sort(odd_similarities);
  const double baseline = odd_similarities[odd_similarities.size() / 2];
  double best_score =
      kMinimumSignificance * baseline * std::sqrt(2.0 / std::min(kPairsPerLag, groups.size() / 4));
  std::optional<RowPeriod> period;
  for (std::size_t lag = 2; lag < similarities.size(); ++lag) {
    if (!similarities[lag]) continue;
    double excess_sum = 0;
    int count = 0;
    for (std::size_t multiple = lag; multiple < similarities.size(); multiple += lag) {
      excess_sum += similarities[multiple].value_or(baseline) - baseline;
      count += similarities[multiple] ? 1 : 0;
    }
    if (excess_sum / std::sqrt(count) <= best_score) continue;
    best_score = excess_sum / std::sqrt(count);
    period = {lag, baseline, excess_sum / count};
  }
  return period;
}

// The correlation of two successive rows is constant along them, so it is strongest within true rows.
std::size_t find_first_row_group(const Groups& groups, std::size_t lag) {
  constexpr double kRequiredGain = 1.1;
  std::vector<int> agreement_sums{0};
  for (std::size_t index = 0; index + lag < groups.size(); ++index)
    agreement_sums.push_back(agreement_sums.back() + int{kGroupSize} -
                             2 * std::popcount(groups[index] ^ groups[index + lag]));
  std::vector<double> scores(lag);
  for (std::size_t index = 0; index < (agreement_sums.size() - lag) / lag * lag; ++index)
    scores[index % lag] += std::pow(agreement_sums[index + lag] - agreement_sums[index], 2);
  scores[0] *= kRequiredGain;
  return std::ranges::max_element(scores) - scores.begin();
}

// Returns the group from which rows no longer resemble the first ones, by a cumulative sum test.
std::optional<std::size_t> find_end_group(const Comparison& comparison, const Groups& groups,
                                          const RowPeriod& period) {
  constexpr std::size_t kStep = 15;
  constexpr std::size_t kRowCountUnit = 16;
  constexpr double kMaximumSimilarity = 12;
  constexpr double kMaximumDrawdown = 60;
  const std::size_t reference_count = std::max<std::size_t>(1, groups.size() / 4 / period.lag) * period.lag;
  const double threshold = period.baseline + std::min(period.excess, 3.0) / 4;
  std::size_t end = std::max(kMinimumCutElementCount / kGroupSize, kMinimumCutRowCount * period.lag);
  double drawdown = 0;
  for (std::size_t index = end; index + 2 <= comparison.count_groups(); index += kStep) {
    const std::array pair{comparison.compute_group(index), comparison.compute_group(index + 1)};
    const double similarity =
        square_agreement(load_word(pair.data()), load_word(&groups[index % reference_count])) /
        double{kElementsPerWord};
    drawdown = std::max(0.0, drawdown + threshold - std::min(similarity, kMaximumSimilarity));
    if (drawdown == 0) end = index;
    const std::size_t unit = kRowCountUnit * period.lag;
    if (drawdown > kMaximumDrawdown) return (end + unit / 2) / unit * unit;
  }
  return std::nullopt;
}

std::optional<InferredMatrix> infer_from_comparison(const Comparison& comparison) {
  Groups groups(std::min(kSampledGroupCount, comparison.count_groups()));
  for (std::size_t index = 0; index < groups.size(); ++index) groups[index] = comparison.compute_group(index);
  const std::optional<RowPeriod> period = find_row_period(groups);
  if (!period) return std::nullopt;
  InferredMatrix matrix{comparison.elements.size(), period->lag * kGroupSize};
  if (period->excess < kMinimumUsefulExcess) return matrix;
  matrix.first_row_start = find_first_row_group(groups, period->lag) * kGroupSize;
  if (const std::optional<std::size_t> end = find_end_group(comparison, groups, *period))
    matrix.element_count = std::min(matrix.element_count, *end * kGroupSize);
  return matrix;
}

std::size_t count_unchanged_elements(FloatArray elements, FloatArray base) {
  const std::size_t word_bytes = kElementsPerWord * elements.element_bytes;
  for (std::size_t offset = 0; offset < base.bytes.size(); offset += word_bytes) {
    if (as_text(elements.bytes).substr(offset, word_bytes) != as_text(base.bytes).substr(offset, word_bytes))
      return offset / elements.element_bytes;
  }
  return base.size();
}

}  // namespace

InferredMatrix infer_matrix(FloatArray elements, FloatArray base) {
  if (elements.size() < kMinimumMatrixElementCount) return {elements.size()};
  if (const std::size_t count = count_unchanged_elements(elements, base); count >= kMinimumCutElementCount)
    return {count};
  std::optional<InferredMatrix> matrix;
  if (!base.bytes.empty()) matrix = infer_from_comparison({elements, base});
  if (!matrix)
    matrix = infer_from_comparison(
        {elements, {elements.bytes.subspan(elements.element_bytes), elements.element_bytes}});
  return matrix.value_or(InferredMatrix{elements.size()});
}

}  // namespace obt
