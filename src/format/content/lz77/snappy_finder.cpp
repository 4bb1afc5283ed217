#include "format/content/lz77/match_finder.h"

namespace obt {
namespace {

enum class SnappyHash { kMaskedProduct, kShiftedProduct, kCrc };

struct SnappyPreset {
  SnappyHash hash;
  int maximum_index_bits;
};

// Snappy 1.2; 1.1.9 and 1.1.10; earlier versions and their ports; two builds for processors with CRC-32C.
constexpr std::array<SnappyPreset, kSnappyPresetCount> kSnappyPresets = {{{SnappyHash::kMaskedProduct, 15},
                                                                          {SnappyHash::kMaskedProduct, 14},
                                                                          {SnappyHash::kShiftedProduct, 14},
                                                                          {SnappyHash::kCrc, 15},
                                                                          {SnappyHash::kCrc, 14}}};
constexpr std::uint32_t kSnappyMultiplier = 0x1e35a7bd;
constexpr std::uint32_t kSnappyMarginBytes = 15;  // No match is sought this close to the end of a fragment.
constexpr std::uint32_t kSkipScale = 32;

class SnappyFinder final : public MatchFinder {
 public:
  SnappyFinder(ByteView text, SnappyPreset preset, bool can_undo)
      : MatchFinder(text), preset_(preset), table_(can_undo) {}

  void begin_block(const FinderBlock& block) override {
    block_ = block;
    const std::uint32_t size = std::max(block.end - block.begin, 256U);
    index_bits_ = std::min(static_cast<int>(std::bit_width(size - 1)), preset_.maximum_index_bits);
    search_end_ = block.end - std::min(block.end - block.begin, kSnappyMarginBytes);
    table_.reset_entries(index_bits_, block.begin);
  }

  std::optional<LzMatch> find_match(std::uint32_t anchor, std::uint32_t limit) override {
    std::optional<LzMatch> match;
    visit_probes(anchor, limit, [&](std::uint32_t position) {
      const std::uint32_t source = table_.exchange_entry(compute_index(position), position);
      if (load_word<std::uint32_t>(source) != load_word<std::uint32_t>(position)) return false;
      match = {position, position - source, measure_match(position, position - source)};
      return true;
    });
    return match;
  }

  void accept_prediction(std::uint32_t /*anchor*/, const LzMatch& match) override {
    table_.keep_changes();
    if (match.get_end() < search_end_)
      table_.set_entry(compute_index(match.get_end() - 1), match.get_end() - 1);
  }

  void undo_search() override { table_.undo_changes(); }

  void accept_correction(std::uint32_t anchor, const LzMatch& match) override {
    visit_probes(anchor, match.position + 1, [&](std::uint32_t position) {
      table_.set_entry(compute_index(position), position);
      return false;
    });
    accept_prediction(anchor, match);
  }

 private:
  // The step grows with the distance from the last match. Stops when `probe` returns true.
  void visit_probes(std::uint32_t anchor, std::uint32_t limit, const auto& probe) {
    if (anchor >= search_end_ || (anchor > block_.begin && probe(anchor))) return;
    for (std::uint32_t position = anchor + 1, skip = kSkipScale; position < limit;) {
      const std::uint32_t step = skip / kSkipScale;
      if (position + step > search_end_ || probe(position)) return;
      position += step;
      skip += step;
    }
  }

  std::uint32_t compute_index(std::uint32_t position) const {
    const auto word = load_word<std::uint32_t>(position);
    const std::uint32_t mask = (1U << index_bits_) - 1;
    if (preset_.hash == SnappyHash::kShiftedProduct) return word * kSnappyMultiplier >> (32 - index_bits_);
    if (preset_.hash == SnappyHash::kMaskedProduct)
      return word * kSnappyMultiplier >> (32 - preset_.maximum_index_bits) & mask;
    // The processors' instruction omits the two inversions of the checksum.
    return ~compute_crc32c(std::bit_cast<std::array<std::uint8_t, sizeof mask>>(2 * mask), ~word) >> 1 & mask;
  }

  const SnappyPreset preset_;
  PositionTable table_;
  int index_bits_ = 0;
  std::uint32_t search_end_ = 0;
};

}  // namespace

std::unique_ptr<MatchFinder> create_snappy_finder(ByteView text, std::uint32_t preset, bool can_undo) {
  return std::make_unique<SnappyFinder>(text, kSnappyPresets.at(preset), can_undo);
}

}  // namespace obt
