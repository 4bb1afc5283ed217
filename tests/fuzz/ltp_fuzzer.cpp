// An LTP engine with open sessions. The input is a series of a delay, a size and a datagram of that size.
#include "base/simulation/seeded_random.h"
#include "fuzz/fuzz_target.h"
#include "transport/link/ltp/ltp_layer.h"

namespace obt {
namespace {

constexpr std::uint64_t kEngineId = 1;
constexpr std::uint64_t kPeerEngineId = 2;
constexpr std::size_t kSegmentBytes = 200;

struct CheckingHost final : ConvergenceHost {
  const PathEstimate& get_path_estimate() const override { return path; }
  std::optional<OutboundBundle> take_bundle() override {
    if (taken_count == 3) return std::nullopt;
    return OutboundBundle{{.head = Bytes(1000)}, taken_count++};
  }
  void handle_bundle_outcome(std::uint64_t token, BundleOutcome) override {
    OBT_CHECK(token < taken_count && finished_tokens.insert(token).second);
  }
  void handle_bundle(const Buffer& bundle) override { OBT_CHECK(!bundle.empty()); }

  PathEstimate path{true, BitRate::from_mbps(10), 50ms, 0, kSegmentBytes};
  std::uint64_t taken_count = 0;
  std::set<std::uint64_t> finished_tokens;
};

}  // namespace

std::vector<Bytes> create_seed_inputs() {
  using enum ltp::SegmentType;
  Encoder encoder;
  for (const ltp::Segment& segment : std::initializer_list<ltp::Segment>{
           {kEndOfRedBlock, kPeerEngineId, 1, 1, 5, 0, {20, 30}},
           {kRedData, kPeerEngineId, 1, 1, 0, 0, {0, 10}},
           {kCheckpoint, kPeerEngineId, 1, 1, 6, 7, {10, 20}},
           {kReport, kEngineId, 1, 1, 5, 9, {0, 1000}, {}, {{0, 100}, {300, 1000}}},
           {kCancelFromReceiver, kEngineId, 2}}) {
    Bytes datagram(get_header_size(segment) + (is_data(segment.type) ? segment.range.size() : 0));
    write_header(segment, datagram);
    encoder.write(10U);
    encoder.write(datagram);
  }
  return {encoder.take_bytes()};
}

void run_fuzz_input(ByteView input) {
  SeededRandom random(1);
  CheckingHost host;
  LtpLayer layer({kEngineId, kPeerEngineId}, random, host);
  MonotonicTime now(1s);
  Bytes output(kSegmentBytes);
  for (Decoder decoder(input); !decoder.get_remaining().empty();) {
    now += decoder.read_value<std::uint16_t>() * 1ms;
    layer.handle_timeout(now);
    while (layer.write_feedback_segment(now, output, false) + layer.write_data_segment(now, output) > 0)
      continue;
    OBT_CHECK(layer.get_deadline().value_or(MonotonicTime::max()) > now);
    layer.handle_segment(now, decoder.read_value<Bytes>());
  }
}

}  // namespace obt
