// Makes a station fetch a payload once for all pulls of it. Each pull has its own custody entry, so ranges
// are copied between entries on the station's disk. See journal/shard-deduplication.md.
#pragma once

#include "custody/ledger/bundle_receiver.h"
#include "custody/ledger/entry_table.h"
#include "custody/ledger/storage_budget.h"
#include "roles/common/pull/messages.h"
#include "roles/common/pull/pull_index.h"

namespace obt {

class PayloadDeduplicator {
 public:
  PayloadDeduplicator(NodeContext& context, Ledger& ledger, const StorageBudget& storage,
                      BundleReceiver& receiver);

  // Returns the part of `missing` to demand from a gateway. The rest is being copied from another pull, is
  // about to arrive for another pull, or waits until the pull's content is known.
  IntervalSet select_fetched_ranges(NodeId orbital_node, const TransferId& id, IntervalSet missing,
                                    std::uint64_t lead_class);
  void record_demand(const Demand& demand);  // Each item's rank is its lead time class.
  // Releases a final pull, after copying its ranges to a pending pull of the same payload.
  void release_pull(CustodyEntry& entry);
  void discard_copies(CustodyEntry& entry);  // Of its payload, in every pull that may have shared ranges.

  ObserverList<NodeId> update_observers;  // select_fetched_ranges() may have another result for the node.

 private:
  struct Fetch {
    IntervalSet ranges;
    std::uint64_t lead_class = 0;
    MonotonicTime start_time;
  };
  struct CopyState {
    IntervalSet incoming_ranges;  // They are being read from other pulls.
    bool is_unreadable = false;
  };

  const Fetch* find_fetch(NodeId orbital_node, const TransferId& id) const;
  bool should_await_content(NodeId orbital_node, const TransferId& id) const;
  IntervalSet get_expected_ranges(const CustodyEntry& entry, std::uint64_t lead_class) const;
  IntervalSet copy_ranges(const CustodyEntry& source, const CustodyEntry& target, const IntervalSet& ranges);
  void copy_fragment(const CustodyEntry& source, const CustodyEntry& target, Range range);
  bool continue_release(const CustodyEntry& entry, IntervalSet& uncopied_ranges);
  void continue_releases();
  void add_waiting_node(NodeId orbital_node);
  void notify_waiting_node(NodeId orbital_node);

  NodeContext& context_;
  Ledger& ledger_;
  const StorageBudget& storage_;
  BundleReceiver& receiver_;
  PullIndex<Sha256Digest> payloads_{ledger_, find_payload_digest};
  PullIndex<std::string> names_{ledger_, find_object_name};
  EntryTable<CopyState> copies_{ledger_};
  std::map<NodeId, std::map<TransferId, Fetch>> fetches_;
  std::map<TransferId, IntervalSet> releases_;  // The ranges of final pulls that have yet to be copied.
  std::set<NodeId> waiting_nodes_;
  Timer release_timer_{context_.loop, [this] { continue_releases(); }};
  Timer wait_timer_{context_.loop, [this] {
                      while (!waiting_nodes_.empty()) notify_waiting_node(*waiting_nodes_.begin());
                    }};
};

}  // namespace obt
