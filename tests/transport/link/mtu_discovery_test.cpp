// The search for the largest datagram of a path.
#include "transport/link/session/mtu_discovery.h"

#include <gtest/gtest.h>

namespace obt {
namespace {

constexpr std::size_t kEthernetDatagramBytes = 1500 - kIpv4UdpHeaderBytes;

struct SearchResult {
  std::size_t datagram_bytes = 0;
  std::size_t probe_count = 0;
};

// Sends 100,000 packets, each followed by a report. Congestion drops the first lost_probe_count probes.
SearchResult run_search(std::size_t path_datagram_bytes, std::size_t lost_probe_count) {
  MtuDiscovery discovery(kEthernetDatagramBytes);
  std::size_t probe_count = 0;
  std::size_t largest_bytes = kEthernetDatagramBytes;
  for (std::uint64_t number = 0; number < 100'000; ++number) {
    if (const std::optional<std::size_t> size = discovery.take_probe(number); !size) {
      discovery.record_sent_packet(number, discovery.get_datagram_bytes());
    } else if (++probe_count > lost_probe_count && *size <= path_datagram_bytes) {
      largest_bytes = std::max(largest_bytes, *size);
    }
    discovery.handle_report(
        {.packet_number = number, .largest_datagram_bytes = static_cast<std::uint16_t>(largest_bytes)});
  }
  return {discovery.get_datagram_bytes(), probe_count};
}

TEST(MtuDiscoveryTest, FindsJumboFramesAlthoughTheFirstRoundIsLost) {
  EXPECT_EQ(run_search(kMaximumDatagramBytes, 6).datagram_bytes, kMaximumDatagramBytes);
}

TEST(MtuDiscoveryTest, SearchesOnlyOnceIfThePathTakesNothingLarger) {
  const SearchResult result = run_search(kEthernetDatagramBytes, 0);
  EXPECT_EQ(result.datagram_bytes, kEthernetDatagramBytes);
  EXPECT_LT(result.probe_count, 40U);
}

}  // namespace
}  // namespace obt
