#include "transport/link/compact/reception_report.h"

#include <bit>
#include <numeric>

#include "transport/link/session/packet_format.h"

namespace obt {
namespace {

constexpr unsigned kRiceParameterModulus = 32;
constexpr std::size_t kRepeatedRunCount = 24;
constexpr double kRepeatedRunsPerSavedSecond = 4000;
constexpr std::size_t kRunsPerByte = 4;  // At most.
constexpr Duration kLongAnswerDuration = 1ms;
constexpr std::size_t kMaximumQueuedRanges = 256;
constexpr std::size_t kMaximumRecoveredRanges = 256;

class BitWriter {
 public:
  void write_rice_code(std::uint64_t value, unsigned parameter) {
    for (std::uint64_t quotient = value >> parameter; quotient > 0; --quotient) write_bit(true);
    write_bit(false);
    for (unsigned index = 0; index < parameter; ++index) write_bit(value >> index & 1);
  }
  Bytes take_bytes() { return std::move(bytes_); }

 private:
  void write_bit(bool bit) {
    if (bit_count_ % 8 == 0) bytes_.push_back(0);
    bytes_.back() |= bit << (bit_count_++ % 8);
  }

  Bytes bytes_;
  std::size_t bit_count_ = 0;
};

class BitReader {
 public:
  explicit BitReader(ByteView bytes) : bytes_(bytes) {}

  std::uint64_t read_rice_code(unsigned parameter) {
    std::uint64_t value = 0;
    while (read_bit()) value += std::uint64_t{1} << parameter;
    for (unsigned index = 0; index < parameter; ++index) value |= std::uint64_t{read_bit()} << index;
    return value;
  }

 private:
  bool read_bit() {
    if (bit_count_ == bytes_.size() * 8) {
      throw Error(ErrorCode::kMalformedData, "reception report ends after {} bits", bit_count_);
    }
    const std::size_t index = bit_count_++;
    return bytes_[index / 8] >> (index % 8) & 1;
  }

  ByteView bytes_;
  std::size_t bit_count_ = 0;
};

std::uint64_t get_minimum_length(std::size_t run_index) { return run_index == 0 ? 0 : 1; }

// For the runs at first_index, first_index + 2, and so on.
unsigned choose_rice_parameter(std::span<const std::uint64_t> run_lengths, std::size_t first_index) {
  std::uint64_t sum = 0;
  std::uint64_t count = 0;
  for (std::size_t index = first_index; index < run_lengths.size(); index += 2, ++count) {
    sum += run_lengths[index] - get_minimum_length(index);
  }
  return count == 0 ? 0 : std::min<unsigned>(std::bit_width(sum / count / 2), kRiceParameterModulus - 1);
}

}  // namespace

ReceptionReport encode_reception_report(std::uint64_t first_packet_number,
                                        std::span<const std::uint64_t> run_lengths) {
  const std::array parameters{choose_rice_parameter(run_lengths, 0), choose_rice_parameter(run_lengths, 1)};
  BitWriter writer;
  for (std::size_t index = 0; index < run_lengths.size(); ++index) {
    writer.write_rice_code(run_lengths[index] - get_minimum_length(index), parameters[index % 2]);
  }
  return {first_packet_number, static_cast<std::uint16_t>(run_lengths.size()),
          static_cast<std::uint16_t>(parameters[0] + parameters[1] * kRiceParameterModulus),
          writer.take_bytes()};
}

std::vector<Range> decode_reception_report(const ReceptionReport& report) {
  const std::array parameters{report.rice_parameters % kRiceParameterModulus,
                              report.rice_parameters / kRiceParameterModulus};
  if (parameters[1] >= kRiceParameterModulus || report.first_packet_number > kMaximumPacketNumber) {
    throw Error(ErrorCode::kMalformedData,
                "reception report has rice_parameters={} and first_packet_number={}", report.rice_parameters,
                report.first_packet_number);
  }
  BitReader reader(report.coded_runs);
  std::vector<Range> runs;
  std::uint64_t begin = report.first_packet_number;
  for (std::size_t index = 0; index < report.run_count; ++index) {
    runs.push_back({begin, begin + get_minimum_length(index) + reader.read_rice_code(parameters[index % 2])});
    begin = runs.back().end;
  }
  return runs;
}

void ReceptionReporter::queue_new_packets(MonotonicTime now, const PathEstimate& path) {
  const std::uint64_t loss_end = reordering_.update_loss_end(now, packets_, recent_ends_.back());
  const std::uint64_t deferred_begin = std::exchange(deferred_begin_, std::nullopt).value_or(UINT64_MAX);
  const std::uint64_t end = std::max(recent_ends_.back(), std::min(deferred_begin, loss_end));

  // A repetition saves the round trip of a request whenever the first report is lost.
  const double saved_seconds = path.loss_fraction * to_seconds(path.round_trip_time);
  const auto run_limit =
      kRepeatedRunCount + static_cast<std::size_t>(saved_seconds * kRepeatedRunsPerSavedSecond);
  const auto begin = std::find_if(recent_ends_.begin(), recent_ends_.end() - 1, [&](std::uint64_t candidate) {
    return list_run_lengths({candidate, end}, run_limit).size() < run_limit;
  });
  queued_.add_range({*begin, end});
  std::shift_left(recent_ends_.begin(), recent_ends_.end(), 1);
  recent_ends_.back() = end;
}

// A request is repeated twice in a round trip, and a slow link cannot carry a long answer to each.
void ReceptionReporter::queue_requested_packets(MonotonicTime now, const PathEstimate& path,
                                                const IntervalSet& packet_numbers) {
  long_answers_.erase(long_answers_.begin(), long_answers_.upper_bound(now));
  if (std::max(queued_.size(), long_answers_.size()) >= kMaximumQueuedRanges) return;
  IntervalSet unanswered = packet_numbers & Range{0, recent_ends_.back()};
  for (const auto& [time, answered] : long_answers_) unanswered -= answered;
  queued_ |= unanswered;
  const std::size_t run_limit =
      kRepeatedRunCount + kRunsPerByte * compute_capacity_bytes(path.send_rate, kLongAnswerDuration);
  for (const Range& range : unanswered) {
    if (list_run_lengths(range, run_limit).size() == run_limit)
      long_answers_.emplace(now + path.round_trip_time * 3 / 4, range);
  }
}

void ReceptionReporter::append_reports(MutableByteView segment, std::size_t& size) {
  while (!queued_.empty()) {
    const std::uint64_t begin = queued_.front().begin;
    std::vector<std::uint64_t> lengths =
        list_run_lengths(queued_.front(), 2 + kRunsPerByte * (segment.size() - size));
    while (!append_record(RecordType::kReceptionReport, encode_reception_report(begin, lengths), segment,
                          size)) {
      if (lengths.size() <= kRepeatedRunCount) return;
      lengths.resize(lengths.size() * 3 / 4);
    }
    queued_.remove_range({begin, std::accumulate(lengths.begin(), lengths.end(), begin)});
  }
}

void ReceptionReporter::add_recovered_packets(Range packet_numbers) {
  recovered_.add_range(packet_numbers);
  if (recovered_.size() > kMaximumRecoveredRanges) recovered_.remove_range(recovered_.front());
}

std::uint64_t ReceptionReporter::find_run_end(Range packet_numbers, bool is_received) const {
  while (true) {
    const Range recovered = recovered_.find_first_overlap(packet_numbers);
    const std::uint64_t limit = recovered.empty() ? packet_numbers.end : recovered.begin;
    const std::uint64_t end = packets_.find_run_end(packet_numbers.begin, limit, is_received);
    if (!is_received || recovered.empty() || end < limit) return end;
    packet_numbers.begin = recovered.end;
  }
}

std::vector<std::uint64_t> ReceptionReporter::list_run_lengths(Range packet_numbers,
                                                               std::size_t maximum_count) const {
  std::vector<std::uint64_t> lengths;
  while (!packet_numbers.empty() && lengths.size() < maximum_count) {
    const std::uint64_t end = find_run_end(packet_numbers, lengths.size() % 2 == 0);
    lengths.push_back(end - std::exchange(packet_numbers.begin, end));
  }
  return lengths;
}

}  // namespace obt
