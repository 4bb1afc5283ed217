// The priorities and deadlines by which a station forwards its pushes.
#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "manifest/manifest.h"
#include "manifest/send_rank.h"

namespace obt {

// A file inherits the priority and the deadline of its successors, as in compute_send_order().
//
// An orbital node admits a deadline behind the station's backlog, and expects nothing to overtake it. A
// station does not know which deadlines are admitted. So a file counts as due no earlier than the station
// would forward it in the order of arrival. That order meets all such times, so earliest deadline first does.
class UrgencyTable {
 public:
  using DelayEstimator = std::function<Duration(std::uint64_t backlog_bytes)>;

  explicit UrgencyTable(DelayEstimator estimate_delay) : estimate_delay_(std::move(estimate_delay)) {}

  // Returns the files whose rank has fallen. The deadline is ignored unless it is later than
  // `now` + minimum_delay.
  std::vector<TransferId> update_file(WallTime now, const Manifest& manifest, std::uint64_t backlog_bytes,
                                      Duration minimum_delay);
  void remove_file(const TransferId& id);
  SendRank get_rank(const TransferId& id) const;  // Without a finish tag.

 private:
  // The successors of a file may have passed through other stations, so Manifest::predecessor has gaps.
  struct Position {
    std::pair<NodeId, std::string> stream;
    std::uint64_t chain_time_ms = 0;
    ChainPosition chain_position;
    TransferId id;

    auto operator<=>(const Position&) const = default;
  };
  struct File {
    SendRank own_rank;
    SendRank rank;                        // With what it inherits.
    WallTime deadline = WallTime::max();  // Its key in expiry_times_.
    WallTime fifo_time;                   // When the order of arrival would make it visible.
    std::uint64_t backlog_bytes = 0;

    std::uint64_t count_urgent_bytes() const {
      return rank.level < 0 || rank.deadline != WallTime::max() ? backlog_bytes : 0;
    }
  };
  using FileMap = std::map<Position, File>;

  void propagate_rank(FileMap::iterator position, std::vector<TransferId>* advanced_ids = nullptr);
  void expire_deadlines(WallTime now);

  DelayEstimator estimate_delay_;
  // Orders the chains, of which a node starts one at a boot: the creation time of the first known push.
  std::map<ChainId, std::uint64_t> chain_times_ms_;
  FileMap files_;
  std::unordered_map<TransferId, FileMap::iterator> positions_;
  std::set<std::pair<WallTime, TransferId>> expiry_times_;
  std::uint64_t urgent_bytes_ = 0;
};

}  // namespace obt
