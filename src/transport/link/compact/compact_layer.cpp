#include "transport/link/compact/compact_layer.h"

#include <cmath>

#include "transport/link/compact/repair_decoder.h"
#include "transport/link/compact/symbol_sender.h"

namespace obt {
namespace {

constexpr Duration kFragmentDuration = 50ms;
constexpr Duration kSharedFragmentDuration = 25ms;
constexpr std::uint64_t kEfficientFragmentBytes = 256 * kKibibyte;
constexpr int kFragmentsPerRemainingDuration = 250;

class CompactLayer final : public ConvergenceLayer {
 public:
  CompactLayer(const CompactLayerOptions& options, ConvergenceHost& host)
      : path_(host.get_path_estimate()),
        get_next_packet_number_(options.get_next_packet_number),
        sender_(host, options.uses_erasure_coding),
        reporter_(options.received_packets),
        assembler_(host, options.uses_erasure_coding),
        repair_decoder_(assembler_, reporter_) {}

  bool handle_segment(MonotonicTime now, ByteView segment) override {
    Decoder decoder(segment);
    if (segment.empty() || get_segment_kind(segment) == SegmentKind::kRecords) {
      while (!decoder.get_remaining().empty()) handle_record(now, decoder);
      return true;
    }
    const std::uint32_t value = read_segment_header(decoder);
    if (get_segment_kind(segment) == SegmentKind::kRepairSymbol) {
      repair_decoder_.handle_repair_symbol(now, value / kRepairRowModulus, value % kRepairRowModulus,
                                           decoder.get_remaining());
    } else {
      assembler_.add_symbol(now, assembler_.expand_index(value), get_segment_kind(segment),
                            decoder.get_remaining());
    }
    return false;
  }

  std::size_t write_feedback_segment(MonotonicTime now, MutableByteView segment,
                                     bool is_packet_shared) override {
    segment = segment.first(std::min(segment.size(), path_.preferred_segment_bytes));
    std::size_t size = 0;
    sender_.append_records(now, is_packet_shared, segment, size);
    if (is_packet_shared) reporter_.queue_new_packets(now, path_);
    reporter_.append_reports(segment, size);
    return size;
  }

  std::size_t write_data_segment(MonotonicTime now, MutableByteView segment) override {
    return sender_.write_segment(now, get_next_packet_number_(), segment);
  }

  std::optional<MonotonicTime> get_deadline() const override { return sender_.get_deadline(); }
  void handle_timeout(MonotonicTime now) override { sender_.handle_timeout(now); }

  void report_partial_bundles() override {
    sender_.report_partial_deliveries();
    assembler_.advance_floor(assembler_.get_end_index());
  }

 private:
  void handle_record(MonotonicTime now, Decoder& decoder) {
    const std::uint8_t type = decoder.read_raw(1)[0];
    switch (static_cast<RecordType>(type)) {
      case RecordType::kReceptionReport:
        return sender_.handle_report(now, decoder.read_value<ReceptionReport>());
      case RecordType::kReportRequest:
        return reporter_.queue_requested_packets(now, path_, decoder.read_value<IntervalSet>());
      case RecordType::kSymbolFloor:
        return assembler_.advance_floor(assembler_.expand_index(decoder.read_varint()));
      case RecordType::kRepairBlock:
        return repair_decoder_.handle_description(now, decoder.read_value<RepairBlock>());
    }
    throw Error(ErrorCode::kMalformedData, "unknown record type {:#x}", type);
  }

  const PathEstimate& path_;
  std::function<std::uint64_t()> get_next_packet_number_;
  SymbolSender sender_;
  ReceptionReporter reporter_;
  SymbolAssembler assembler_;
  RepairDecoder repair_decoder_;
};

}  // namespace

std::unique_ptr<ConvergenceLayer> create_compact_layer(const CompactLayerOptions& options,
                                                       ConvergenceHost& host) {
  return std::make_unique<CompactLayer>(options, host);
}

// Larger fragments take fewer headers and less CPU time, but more repair rounds, so that more data remains to
// be written when the last byte arrives.
std::uint64_t compute_compact_fragment_bytes(MonotonicTime now, const PathEstimate& path, bool is_downlink) {
  // An urgent file waits for the fragment in progress. A push can wait longer, because it needs no request.
  std::uint64_t size = compute_capacity_bytes(path.send_rate, kFragmentDuration);
  if (is_downlink) size = std::clamp(kEfficientFragmentBytes, size, 2 * size);
  // A contact that loses its share still sends the fragments that it has taken.
  if (path.is_shared) size = std::min(size, compute_capacity_bytes(path.send_rate, kSharedFragmentDuration));
  const Duration longest_duration = path.get_remaining_duration(now) / kFragmentsPerRemainingDuration;
  size = std::min(
      size, std::max(kEfficientFragmentBytes, compute_capacity_bytes(path.send_rate, longest_duration)));
  // A fragment of n symbols is outstanding for about 2 + log(n) / log(1 / loss) repair rounds.
  const double round_limit =
      path.send_window_bytes /
      (1.0 + compute_capacity_bytes(path.send_rate, path.round_trip_time + path.report_interval));
  if (can_peer_report_losses(path))
    size = std::min<double>(size, path.maximum_segment_bytes * std::pow(path.loss_fraction, 2 - round_limit));
  return std::clamp<std::uint64_t>(size, compute_minimum_fragment_bytes(path.send_rate), kMebibyte);
}

}  // namespace obt
