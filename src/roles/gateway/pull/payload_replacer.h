// Finds another payload for each pull whose node cannot decode the one that its ticket names, as after the
// node was replaced by one of an earlier release. See journal/payload-replacement.md. It also fails the pulls
// whose prefetch limit such a node would ignore.
#pragma once

#include "archive/status/source_tracker.h"
#include "roles/common/pull/messages.h"
#include "roles/gateway/pull/shard_server.h"

namespace obt {

class PayloadReplacer {
 public:
  // handle_result is called after each lookup, so it repeats until the node has taken the replacement.
  PayloadReplacer(const NodeContext& context, Ledger& ledger, const SourceTracker& sources,
                  const ShardServer& shards, Ledger::EntryHandler handle_result)
      : context_(context),
        ledger_(ledger),
        sources_(sources),
        shards_(shards),
        handle_result_(std::move(handle_result)) {}

  void handle_report(NodeId orbital_node);
  // Whether the pull has prefetch_bytes, and its node runs release 0.4.0 or has not reported its release.
  bool may_ignore_prefetch(const CustodyEntry& entry) const;
  void complete_offer(const CustodyEntry& entry, PullOffer& offer) const;
  std::optional<Reason> find_failure(const CustodyEntry& entry) const;  // Set if no replacement exists.

 private:
  bool is_undecodable(const CustodyEntry& entry) const;
  void start_lookup(const CustodyEntry& entry);
  Reason explain_payload(const CustodyEntry& entry) const;

  const NodeContext& context_;
  Ledger& ledger_;
  const SourceTracker& sources_;
  const ShardServer& shards_;
  const Ledger::EntryHandler handle_result_;
  std::map<NodeId, MonotonicTime> next_scan_times_;
  std::set<TransferId> busy_ids_;
  EntryTable<std::optional<Content>> replacements_{ledger_};  // The results of the last lookups.
};

}  // namespace obt
