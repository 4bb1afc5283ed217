// Which packets arrived, as Golomb-Rice coded lengths of alternating received and lost runs.
#pragma once

#include "transport/link/compact/reordering_window.h"
#include "transport/link/compact/segment_format.h"
#include "transport/link/convergence_layer.h"
#include "transport/link/session/replay_window.h"

namespace obt {

struct ReceptionReport {
  std::uint64_t first_packet_number = 0;
  std::uint16_t run_count = 0;  // The first run is of received packets, and only it may be empty.
  // Of received runs, plus kRiceParameterModulus times that of lost runs.
  std::uint16_t rice_parameters = 0;
  Bytes coded_runs;

  OBT_FIELDS(first_packet_number, run_count, rice_parameters, coded_runs)
};

ReceptionReport encode_reception_report(std::uint64_t first_packet_number,
                                        std::span<const std::uint64_t> run_lengths);
// The runs. Throws kMalformedData.
std::vector<Range> decode_reception_report(const ReceptionReport& report);

// Reports each packet number once, and again if the sender asks or if a repetition takes only a few bytes.
class ReceptionReporter {
 public:
  explicit ReceptionReporter(const ReplayWindow& packets) : packets_(packets) {}

  void queue_new_packets(MonotonicTime now, const PathEstimate& path);
  void queue_requested_packets(MonotonicTime now, const PathEstimate& path,
                               const IntervalSet& packet_numbers);
  void defer_reports_from(std::uint64_t packet_number) {
    deferred_begin_ = packet_number;
  }                                                  // For one report.
  void add_recovered_packets(Range packet_numbers);  // They count as received.
  void append_reports(MutableByteView segment, std::size_t& size);

 private:
  std::uint64_t find_run_end(Range packet_numbers, bool is_received) const;
  std::vector<std::uint64_t> list_run_lengths(Range packet_numbers, std::size_t maximum_count) const;

  const ReplayWindow& packets_;
  IntervalSet queued_;
  IntervalSet recovered_;
  std::optional<std::uint64_t> deferred_begin_;
  std::multimap<MonotonicTime, IntervalSet> long_answers_;  // By the time until which they are not repeated.
  std::array<std::uint64_t, 3> recent_ends_{};              // Of the last reports, oldest first.
  ReorderingWindow reordering_;
};

}  // namespace obt
