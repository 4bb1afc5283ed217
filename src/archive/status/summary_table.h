// The latest summary that a gateway has of each other node. Those of orbital nodes are durable, because the
// next one may be hours away.
#pragma once

#include <mutex>
#include <set>

#include "archive/status/fleet_records.h"
#include "custody/messaging/node_context.h"

namespace obt {

class SummaryTable {
 public:
  explicit SummaryTable(const NodeContext& context);

  void put_summary(const NodeSummary& summary);  // As its node has just sent it.
  std::vector<NodeSummary> list_summaries() const;
  const NodeSummary* find_summary(NodeId node) const {
    return entries_.contains(node) ? &entries_.at(node).summary : nullptr;
  }
  // How far the clocks of most nodes that this process has heard are at least ahead of this node's.
  std::optional<Duration> find_fleet_clock_offset() const;
  // 0 until the node has announced another. Only this method is thread-safe.
  std::uint32_t get_payload_version(NodeId node) const;

 private:
  // The monotonic clock keeps ages and offsets right when this node's wall clock steps.
  struct Entry {
    NodeSummary summary;
    MonotonicTime arrival_time;
    // The node's wall clock minus the monotonic clock here, by its last two samples in this process.
    std::optional<Duration> clock_difference;
    std::optional<Duration> previous_clock_difference;
    MonotonicTime sample_time;  // When the last sample began.
  };

  NodeSummary complete_summary(const Entry& entry) const;
  void save_summaries();

  const NodeContext& context_;
  std::map<NodeId, Entry> entries_;
  mutable std::mutex version_mutex_;
  std::map<NodeId, std::uint32_t> payload_versions_;
  std::set<NodeId> unsaved_nodes_;
  Timer save_timer_{context_.loop, [this] { save_summaries(); }};
};

}  // namespace obt
