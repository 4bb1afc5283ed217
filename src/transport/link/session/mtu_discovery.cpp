#include "transport/link/session/mtu_discovery.h"

#include "base/core/rounding.h"

namespace obt {
namespace {

constexpr std::size_t kBlackHolePacketCount = 4;
constexpr std::uint64_t kUpwardSearchPacketCount = 5000;
constexpr std::size_t kProbeRepeatCount = 2;
constexpr std::size_t kProbeSizesPerRound = 5;
constexpr int kRoundCount = 4;
constexpr std::array<std::size_t, 11> kCommonMtus{400,  576,  1000, 1200, 1280, 1400,
                                                  1450, 1500, 2000, 4000, 9000};

}  // namespace

std::vector<std::size_t> MtuDiscovery::list_common_sizes(std::size_t minimum_bytes,
                                                         std::size_t maximum_bytes) const {
  std::vector<std::size_t> sizes;
  for (const std::size_t mtu : kCommonMtus) {
    const std::size_t size = mtu - header_bytes_;
    if (size >= minimum_bytes && size < maximum_bytes) sizes.push_back(size);
  }
  sizes.push_back(maximum_bytes);
  return sizes;
}

void MtuDiscovery::record_sent_packet(std::uint64_t packet_number, std::size_t datagram_bytes) {
  if (datagram_bytes == datagram_bytes_) ++sent_packet_count_;
  if (!search_ && datagram_bytes > confirmed_bytes_ && unconfirmed_packets_.size() < kBlackHolePacketCount) {
    unconfirmed_packets_.emplace_back(packet_number, datagram_bytes);
  }
}

void MtuDiscovery::handle_report(const PathReport& report) {
  confirmed_bytes_ =
      std::clamp<std::size_t>(report.largest_datagram_bytes, kMinimumDatagramBytes, maximum_bytes_);
  datagram_bytes_ = std::max(datagram_bytes_, confirmed_bytes_);
  std::erase_if(unconfirmed_packets_, [&](const auto& packet) { return packet.second <= confirmed_bytes_; });
  if (search_) {
    const bool is_round_sent = search_->sent_probe_count == search_->probe_sizes.size() * kProbeRepeatCount;
    if (is_round_sent && report.packet_number >= search_->last_packet_number) finish_round();
  } else if (unconfirmed_packets_.size() == kBlackHolePacketCount &&
             unconfirmed_packets_.back().first < report.packet_number) {
    start_search(list_common_sizes(confirmed_bytes_ + 1, datagram_bytes_), kRoundCount);
    sent_packet_count_ = 0;
    has_searched_upward_ = false;
  } else if (!has_searched_upward_ && sent_packet_count_ >= kUpwardSearchPacketCount) {
    start_search(list_common_sizes(datagram_bytes_ + 1, maximum_bytes_), kRoundCount);
    has_searched_upward_ = true;
  }
}

std::optional<std::size_t> MtuDiscovery::take_probe(std::uint64_t packet_number) {
  if (!search_ || search_->sent_probe_count == search_->probe_sizes.size() * kProbeRepeatCount) {
    return std::nullopt;
  }
  search_->last_packet_number = packet_number;
  // Largest first, so that a full queue drops the least useful probes.
  return search_->probe_sizes.rbegin()[search_->sent_probe_count++ / kProbeRepeatCount];
}

void MtuDiscovery::start_search(std::vector<std::size_t> probe_sizes, int round_count) {
  search_ = Search{.probe_sizes = std::move(probe_sizes), .remaining_round_count = round_count - 1};
}

void MtuDiscovery::finish_round() {
  const Search search = *std::exchange(search_, std::nullopt);
  if (unconfirmed_packets_.size() == kBlackHolePacketCount) datagram_bytes_ = confirmed_bytes_;
  unconfirmed_packets_.clear();
  const auto smallest_failure = std::ranges::upper_bound(search.probe_sizes, datagram_bytes_);
  // The size that bounded the search has arrived, so its earlier probes were lost to congestion.
  if (smallest_failure == search.probe_sizes.end() && datagram_bytes_ < maximum_bytes_)
    has_searched_upward_ = false;
  if (search.remaining_round_count == 0 || smallest_failure == search.probe_sizes.end()) return;

  const std::size_t step = divide_rounding_up(*smallest_failure - datagram_bytes_, kProbeSizesPerRound);
  std::vector<std::size_t> sizes;
  for (std::size_t size = datagram_bytes_ + step; size < *smallest_failure; size += step)
    sizes.push_back(size);
  sizes.push_back(*smallest_failure);  // Its probes may have been lost at random.
  start_search(std::move(sizes), search.remaining_round_count);
}

}  // namespace obt
