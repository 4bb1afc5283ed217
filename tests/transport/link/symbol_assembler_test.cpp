#include "transport/link/compact/symbol_assembler.h"

#include <gtest/gtest.h>

#include "base/simulation/seeded_random.h"
#include "format/bundle/transfer_bundle.h"
#include "transport/link/compact/symbol_stream.h"

namespace obt {
namespace {

constexpr std::size_t kSymbolBytes = 200;

// Connects a SymbolStream to the SymbolAssembler of a ground contact.
class SymbolChannel final : private ConvergenceHost {
 public:
  explicit SymbolChannel(const std::vector<Bytes>& bundles) : bundles_(bundles) {
    for (Bytes payload(kSymbolBytes); stream_.write_new_symbol(payload);) ++symbol_count;
  }

  void deliver_symbol(std::uint64_t index) {
    Bytes payload(stream_.get_symbol_size(index));
    stream_.rewrite_symbol(index, payload);
    assembler_.add_symbol({}, assembler_.expand_index(index), stream_.get_symbol_kind(index), payload);
    stream_.acknowledge_symbol(index);
  }

  void announce_floor() { assembler_.advance_floor(assembler_.expand_index(stream_.get_floor())); }

  ByteView find_payload(std::uint64_t index) {
    return assembler_.find_payload(assembler_.expand_index(index));
  }

  std::uint64_t symbol_count = 0;
  Buffer last_bundle;
  std::vector<Bytes> received_bundles;

 private:
  const PathEstimate& get_path_estimate() const override { return path_; }
  std::optional<OutboundBundle> take_bundle() override {
    if (taken_count_ == bundles_.size()) return std::nullopt;
    return OutboundBundle{{.payload = Buffer::copy_from(bundles_[taken_count_++])}};
  }
  void handle_bundle_outcome(std::uint64_t, BundleOutcome) override {}
  void handle_bundle(const Buffer& bundle) override {
    last_bundle = bundle;
    received_bundles.emplace_back(bundle.data(), bundle.data() + bundle.size());
  }

  const std::vector<Bytes>& bundles_;
  std::size_t taken_count_ = 0;
  PathEstimate path_;
  SymbolStream stream_{*this};
  SymbolAssembler assembler_{*this, /*retains_symbols=*/false};
};

Bytes draw_document_bundle(SeededRandom& random, std::size_t payload_bytes) {
  const Document document{.data = Buffer::copy_from(random.draw_bytes(payload_bytes))};
  const Buffer bundle = encode_document_bundle({1, 2}, document).to_buffer();
  return {bundle.data(), bundle.data() + bundle.size()};
}

void deliver_with_losses(SymbolChannel& channel, SeededRandom& random, double delivery_probability) {
  const auto indexes = std::views::iota(std::uint64_t{0}, channel.symbol_count);
  for (std::deque<std::uint64_t> queue(indexes.begin(), indexes.end()); !queue.empty(); queue.pop_front()) {
    if (random.draw_bool(delivery_probability)) {
      channel.deliver_symbol(queue.front());
      if (random.draw_bool(0.1)) channel.announce_floor();
    } else {
      queue.push_back(queue.front());
    }
  }
}

TEST(SymbolAssemblerTest, StoresSymbolsInTheBufferThatItDelivers) {
  SeededRandom random(1);
  const std::vector<Bytes> bundles{draw_document_bundle(random, 300 * kSymbolBytes)};
  SymbolChannel channel(bundles);
  for (std::uint64_t index = 0; index < channel.symbol_count; ++index) {
    if (index != 100) channel.deliver_symbol(index);
  }
  const ByteView payload = channel.find_payload(101);
  channel.deliver_symbol(100);
  ASSERT_TRUE(channel.received_bundles == bundles);
  EXPECT_EQ(payload.data(),
            channel.last_bundle.data() + 101 * kSymbolBytes - 2);  // Two prefixes of one byte.
}

TEST(SymbolAssemblerTest, DeliversLargeBundlesWhateverSizeTheirHeadsAnnounce) {
  SeededRandom random(1);
  for (int trial = 0; trial < 200; ++trial) {
    std::vector<Bytes> bundles(8);
    for (Bytes& bundle : bundles) {
      bundle = draw_document_bundle(random, random.draw_integer(1, 200 * kSymbolBytes));
      if (random.draw_bool(0.3)) bundle.resize(random.draw_integer(1, 2 * bundle.size()));
    }
    SymbolChannel channel(bundles);
    deliver_with_losses(channel, random, 1 - trial % 10 * 0.05);
    ASSERT_TRUE(std::ranges::is_permutation(channel.received_bundles, bundles)) << "trial=" << trial;
  }
}

TEST(SymbolAssemblerTest, KeepsTheFirstSymbolsOfAContactAcrossALossBurst) {
  const std::vector<Bytes> bundles{SeededRandom(1).draw_bytes(100 * kSymbolBytes)};
  SymbolChannel channel(bundles);
  for (const Range range : {Range{0, 6}, Range{40, channel.symbol_count}, Range{6, 40}}) {
    for (std::uint64_t index = range.begin; index < range.end; ++index) channel.deliver_symbol(index);
  }
  EXPECT_TRUE(channel.received_bundles == bundles);
}

TEST(SymbolAssemblerTest, DeliversEachBundleOnceUnderRandomLossAndFloorAnnouncements) {
  SeededRandom random(1);
  for (int trial = 0; trial < 300; ++trial) {
    std::vector<Bytes> bundles(40);
    for (Bytes& bundle : bundles) bundle = random.draw_bytes(random.draw_integer(1, 8 * kSymbolBytes));
    SymbolChannel channel(bundles);
    deliver_with_losses(channel, random, 1.0 / (1 + trial % 30));
    ASSERT_TRUE(std::ranges::is_permutation(channel.received_bundles, bundles)) << "trial=" << trial;
  }
}

}  // namespace
}  // namespace obt
