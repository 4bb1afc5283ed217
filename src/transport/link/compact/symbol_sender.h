// Chooses the next segment to send: a retransmission, a new symbol or a repair symbol.
//
// Selective repeat wastes no capacity, so erasure coding is added only where a round trip is unavailable,
// reports do not fit, or capacity is free. See journal/loss-repair.md.
#pragma once

#include <queue>

#include "transport/link/compact/reception_report.h"
#include "transport/link/compact/repair_encoder.h"

namespace obt {

bool can_peer_report_losses(const PathEstimate& path);  // Whether the reverse link has the capacity.

class SymbolSender {
 public:
  SymbolSender(ConvergenceHost& host, bool uses_erasure_coding)
      : path_(host.get_path_estimate()),
        uses_erasure_coding_(uses_erasure_coding),
        stream_(host),
        repairs_(stream_) {}

  std::size_t write_segment(MonotonicTime now, std::uint64_t packet_number, MutableByteView segment);
  void append_records(MonotonicTime now, bool is_packet_shared, MutableByteView segment, std::size_t& size);
  void handle_report(MonotonicTime now, const ReceptionReport& report);
  std::optional<MonotonicTime> get_deadline() const;
  void handle_timeout(MonotonicTime now);
  void report_partial_deliveries() { stream_.report_partial_deliveries(); }

 private:
  struct Transmission {
    std::uint64_t packet_number = 0;
    std::uint64_t symbol_index = 0;
    MonotonicTime time;
    bool is_reported = false;
  };
  struct CodingPolicy {
    RepairStrength strength;
    std::size_t group_block_count = 1;
    Duration maximum_group_duration{};
    bool shortens_reports = false;  // The receiver does not report the losses that it has repaired.
  };

  std::size_t write_source_symbol(MonotonicTime now, std::uint64_t packet_number, MutableByteView segment);
  std::optional<CodingPolicy> update_continuous_coding(MonotonicTime now);
  bool is_backlog_ending(Duration repair_delay) const;
  void encode_due_group(MonotonicTime now, const CodingPolicy& policy);
  RepairStrength select_idle_strength() const;
  std::size_t write_idle_repair(MonotonicTime now, MutableByteView segment);
  void queue_retransmission(std::uint64_t index, std::uint64_t lost_run_length);
  void abandon_old_blind_bundles(MonotonicTime now);

  const PathEstimate& path_;
  bool uses_erasure_coding_;
  SymbolStream stream_;
  RepairEncoder repairs_;
  std::size_t segment_bytes_ = 0;
  PacketQueue<Transmission> transmissions_;  // From the oldest that is not reported.
  std::size_t uncoded_count_ = 0;            // The newest transmissions, which no repair block covers.
  bool is_coding_ = false;                   // Continuously, although there are reports.
  // The lowest index goes first, so that bundles complete one by one after a long run of losses.
  std::priority_queue<std::uint64_t, std::vector<std::uint64_t>, std::greater<>> lost_symbols_;
  std::uint64_t reported_end_ = 0;
  IntervalSet unreported_packets_;             // Below reported_end_: their reports were lost.
  std::optional<MonotonicTime> request_time_;  // For unreported_packets_.
  std::optional<MonotonicTime> poll_time_;     // For work that is due although nothing can be sent now.
  MonotonicTime new_symbol_time_;
  std::uint64_t announced_floor_ = 0;
  int floor_announcement_count_ = 0;
};

}  // namespace obt
