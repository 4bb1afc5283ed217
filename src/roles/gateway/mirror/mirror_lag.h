// Lists a dead or slow mirror as a problem, with the time that the stations' storage leaves.
#pragma once

#include "archive/status/summary_table.h"
#include "archive/status/transfer_status.h"

namespace obt {

struct MirrorLag {
  std::string store;
  std::optional<std::string> outage;
  ErrorCode cause = ErrorCode::kUnavailable;  // Of the outage.
  // The pushes whose release waits for the mirror.
  std::uint64_t push_count = 0;
  std::uint64_t size_bytes = 0;
  Duration longest_wait{};
  bool is_excessive = false;  // A push has waited longer than its copy should take.

  void add_push(Duration wait, const TransferStatus& push);
};

class MirrorLagReporter {
 public:
  MirrorLagReporter(const NodeContext& context, const SummaryTable& summaries)
      : context_(context), summaries_(summaries) {}

  void report_lag(const MirrorLag& lag);  // Call it every second.

 private:
  struct Sample {
    MonotonicTime time;
    std::uint64_t pinned_bytes = 0;
  };

  std::string forecast_station_storage() const;

  const NodeContext& context_;
  const SummaryTable& summaries_;
  std::map<NodeId, Sample> first_samples_;  // Of each station, since the mirror fell behind.
};

}  // namespace obt
