// Finds the largest datagram that reaches the peer, in the manner of RFC 8899.
//
// Data starts at the assumed size, and the peer's reports confirm it at no cost. Padded probes are sent only
// if large packets do not arrive, or once the contact has carried enough to pay for a search above that size.
#pragma once

#include "transport/link/session/packet_format.h"

namespace obt {

class MtuDiscovery {
 public:
  explicit MtuDiscovery(std::size_t assumed_datagram_bytes, std::size_t header_bytes = kIpv4UdpHeaderBytes,
                        std::size_t maximum_mtu = kJumboMtu)
      : header_bytes_(header_bytes),
        maximum_bytes_(maximum_mtu - header_bytes),
        datagram_bytes_(assumed_datagram_bytes) {}

  std::size_t get_datagram_bytes() const { return datagram_bytes_; }
  void record_sent_packet(std::uint64_t packet_number, std::size_t datagram_bytes);  // Not for probes.
  void handle_report(const PathReport& report);
  // The size of the probe to send as packet_number, if one is due.
  std::optional<std::size_t> take_probe(std::uint64_t packet_number);

 private:
  struct Search {
    std::vector<std::size_t> probe_sizes;  // Ascending.
    std::size_t sent_probe_count = 0;
    std::uint64_t last_packet_number = 0;
    int remaining_round_count = 0;
  };

  std::vector<std::size_t> list_common_sizes(std::size_t minimum_bytes, std::size_t maximum_bytes) const;
  void start_search(std::vector<std::size_t> probe_sizes, int round_count);
  void finish_round();

  std::size_t header_bytes_;
  std::size_t maximum_bytes_;
  std::size_t datagram_bytes_;
  std::size_t confirmed_bytes_ = kMinimumDatagramBytes;
  std::uint64_t sent_packet_count_ = 0;
  bool has_searched_upward_ = false;
  // The first packets that were larger than confirmed_bytes_: their numbers and sizes.
  std::vector<std::pair<std::uint64_t, std::size_t>> unconfirmed_packets_;
  std::optional<Search> search_;
};

// The receiver's side: the largest datagram of the last one to two periods.
class LargestDatagramFilter {
 public:
  void add_datagram(MonotonicTime now, std::size_t size_bytes) {
    if (now >= period_end_) {
      previous_bytes_ = std::exchange(current_bytes_, 0);
      period_end_ = now + kPeriod;
    }
    current_bytes_ = std::max(current_bytes_, size_bytes);
  }
  std::size_t get_largest_bytes() const { return std::max(current_bytes_, previous_bytes_); }

 private:
  static constexpr Duration kPeriod = 1s;

  MonotonicTime period_end_;
  std::size_t current_bytes_ = 0;
  std::size_t previous_bytes_ = 0;
};

}  // namespace obt
