// The codes that the compact layer is built from.
#include <gtest/gtest.h>

#include "base/simulation/seeded_random.h"
#include "transport/link/compact/erasure_code.h"
#include "transport/link/compact/reception_report.h"
#include "transport/link/session/packet_format.h"

namespace obt {
namespace {

TEST(TruncatedNumberTest, ExpandsToTheNearestValueAcrossAWrap) {
  EXPECT_EQ(expand_truncated_number(0x02, 8, 0x1FE), 0x202);
  EXPECT_EQ(expand_truncated_number(0xFE, 8, 0x202), 0x1FE);
  EXPECT_EQ(expand_truncated_number(0xFE, 8, 0), 0xFE);
}

TEST(ReplayWindowTest, RejectsDuplicatesAndExpiredNumbers) {
  ReplayWindow window(5);
  EXPECT_FALSE(window.add_packet(4));
  EXPECT_TRUE(window.add_packet(9));
  EXPECT_TRUE(window.add_packet(7));
  EXPECT_FALSE(window.add_packet(7));
  EXPECT_TRUE(window.add_packet(9 + ReplayWindow::kPacketCount));
  EXPECT_TRUE(window.add_packet(7 + ReplayWindow::kPacketCount));
  EXPECT_FALSE(window.add_packet(8));
  EXPECT_EQ(window.find_run_end(0, window.get_end(), false), 7 + ReplayWindow::kPacketCount);
}

TEST(ReplayWindowTest, RetainsPacketsWhileItGrows) {
  ReplayWindow window;
  for (std::uint64_t number = 0; number < ReplayWindow::kPacketCount; number += 100)
    ASSERT_TRUE(window.add_packet(number));
  for (std::uint64_t number = 0; number < ReplayWindow::kPacketCount; ++number)
    ASSERT_EQ(window.add_packet(number), number % 100 != 0) << "number=" << number;
}

TEST(ReceptionReportTest, DescribesEveryPacketInNearlyTheEntropy) {
  constexpr std::uint64_t kPacketCount = 20000;
  SeededRandom random(1);
  ReplayWindow window;
  IntervalSet expected;
  for (std::uint64_t number = 0; number < kPacketCount; ++number) {
    if (!random.draw_bool(0.05) && window.add_packet(number)) expected.add_range({number, number + 1});
  }
  ReceptionReporter reporter(window);
  reporter.queue_new_packets({}, {});
  Bytes segment(1400);
  std::size_t size = 0;
  reporter.append_reports(segment, size);

  const std::vector<Range> runs =
      decode_reception_report(decode_value<ReceptionReport>(ByteView(segment).subspan(1, size - 1)));
  IntervalSet received;
  for (std::size_t index = 0; index < runs.size(); index += 2) received.add_range(runs[index]);
  EXPECT_EQ(received, expected);
  constexpr double kEntropyBitsPerPacket = 0.2864;
  EXPECT_LT(size * 8, 1.2 * kEntropyBitsPerPacket * kPacketCount);
}

TEST(ReceptionReportTest, SlowLinkRepeatsOnlyShortAnswersWithinARoundTrip) {
  ReplayWindow window;
  for (std::uint64_t number = 0; number < 1000; number += 2) window.add_packet(number);
  ReceptionReporter reporter(window);
  PathEstimate path{.send_rate = BitRate::from_mbps(0.2), .round_trip_time = 600ms};
  reporter.queue_new_packets({}, path);
  const auto is_answered = [&](Duration time, Range packet_numbers) {
    reporter.queue_requested_packets(MonotonicTime(time), path, packet_numbers);
    Bytes segment(1400);
    std::size_t size = 0;
    reporter.append_reports(segment, size);
    return size > 0;
  };
  EXPECT_TRUE(is_answered(0ms, {0, 500}));
  EXPECT_TRUE(is_answered(0ms, {600, 610}));
  EXPECT_FALSE(is_answered(300ms, {0, 500}));
  EXPECT_TRUE(is_answered(300ms, {600, 610}));
  path.send_rate = BitRate::from_mbps(20);
  EXPECT_TRUE(is_answered(600ms, {0, 500}));
  EXPECT_TRUE(is_answered(900ms, {0, 500}));
}

TEST(ErasureCodeTest, RecoversAsManySymbolsAsRepairSymbolsArrive) {
  SeededRandom random(1);
  for (int trial = 0; trial < 200; ++trial) {
    const std::size_t source_count = random.draw_integer(1, 200);
    const std::size_t symbol_bytes = random.draw_integer(1, 200);
    const std::size_t repair_count = kMaximumBlockSymbols - source_count;
    const Bytes expected = random.draw_bytes(source_count * symbol_bytes);
    const Bytes repairs = ErasureCode(source_count, repair_count).encode_repair_symbols(expected);

    Bytes sources = expected;
    std::vector<std::size_t> missing_indexes;
    std::map<std::size_t, Bytes> received_repairs;
    for (std::size_t index = 0, row = 1; index < source_count && row < repair_count;
         index += random.draw_integer(1, 9), row += random.draw_integer(1, 3)) {
      std::fill_n(&sources[index * symbol_bytes], symbol_bytes, 0xFF);
      missing_indexes.push_back(index);
      std::copy_n(&repairs[row * symbol_bytes], symbol_bytes, std::back_inserter(received_repairs[row]));
    }
    recover_source_symbols(sources, symbol_bytes, missing_indexes, received_repairs);
    ASSERT_TRUE(sources == expected) << "trial=" << trial;
  }
}

}  // namespace
}  // namespace obt
