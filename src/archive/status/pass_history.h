// The durable records of a node's latest passes. On a gateway they are those of the fleet.
#pragma once

#include <set>

#include "archive/status/pass_record.h"
#include "custody/messaging/node_context.h"

namespace obt {

enum class PassOrder { kNewestFirst, kMostLostFirst };

struct PassQuery {
  std::optional<std::set<NodeId>> participants;  // Orbital nodes and stations. nullopt matches all.
  WallTime since = WallTime::min();              // Only passes that lasted until then.
  PassOrder order = PassOrder::kNewestFirst;
  std::size_t limit = SIZE_MAX;

  bool matches_pair(NodeId node, NodeId station) const {
    return !participants || participants->contains(node) || participants->contains(station);
  }
};

struct StationPassCounts {
  std::size_t pass_count = 0;
  std::size_t missed_count = 0;
};

class PassHistory {
 public:
  using Records = std::map<PassId, PassRecord>;

  explicit PassHistory(const NodeContext& context);

  // Replaces the record with the same id. A pass with a contact also replaces a missed one that it overlaps.
  void put_pass(PassRecord pass);
  void erase_missed_passes(WallTime after_time);
  void save_records();  // Adds the changes to the next commit. Otherwise a timer does.

  const Records& get_records() const { return records_; }
  const PassRecord* find_overlapping_pass(NodeId node, NodeId station, const PassWindow& window) const;
  std::vector<PassRecord> list_passes(const PassQuery& query) const;  // Without their samples.

  // Of each station's latest planned passes after `time`, which the history keeps however large the fleet is.
  // The passes during an outage of the station say nothing about its antennas, and do not count.
  std::map<NodeId, StationPassCounts> count_recent_passes(WallTime time) const;

  ObserverList<const PassRecord&> change_observers;

 private:
  void insert_record(PassRecord pass);
  void erase_record(PassId id);
  void erase_oldest_record();

  const NodeContext& context_;
  const std::size_t maximum_count_;
  Records records_;
  std::set<std::tuple<NodeId, NodeId, WallTime>> pair_index_;  // Node, station and start.
  std::map<NodeId, std::size_t> station_record_counts_;
  std::set<PassId> unsaved_ids_;
  Timer save_timer_{context_.loop, [this] { save_records(); }};
};

}  // namespace obt
