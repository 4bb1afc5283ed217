// Decides when a provisional pull gets its final payload: once its shard is recompressed, or once a station
// must start to fetch it. A wrong estimate costs only uplink time.
#pragma once

#include "archive/status/source_tracker.h"
#include "format/plan/pass.h"
#include "roles/gateway/pull/shard_recompressor.h"
#include "roles/gateway/pull/shard_server.h"

namespace obt {

class ProvisionalPulls {
 public:
  ProvisionalPulls(NodeContext& context, Ledger& ledger, const SourceTracker& sources,
                   const ShardServer& shards, ShardRecompressor& recompressor,
                   Ledger::EntryHandler finalize_content);

  void update_pull(CustodyEntry& entry);

 private:
  using DueTimes = std::map<RecompressionJob, WallTime>;

  void review_pulls();
  void review_stream(std::span<CustodyEntry* const> pulls, std::span<const Pass> passes, DueTimes& due_times);
  std::uint64_t count_remaining_bytes(const CustodyEntry& entry) const;

  NodeContext& context_;
  Ledger& ledger_;
  const SourceTracker& sources_;
  const ShardServer& shards_;
  ShardRecompressor& recompressor_;
  const Ledger::EntryHandler finalize_content_;
  EntryTable<MonotonicTime> ticket_times_{ledger_};
  std::set<NodeId> orbital_nodes_;  // Those that may have provisional pulls.
  MonotonicTime earliest_review_time_;
  Timer review_timer_{context_.loop, [this] { review_pulls(); }};
};

}  // namespace obt
