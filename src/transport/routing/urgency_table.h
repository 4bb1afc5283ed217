// The priorities and deadlines by which a station forwards its pushes.
#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "format/manifest/manifest.h"
#include "format/manifest/send_rank.h"

namespace obt {

// A file inherits the priority and the deadline of its successors, as in compute_send_order().
//
// An orbital node admits a deadline behind the station's backlog, and expects nothing to overtake it. A
// station does not know which deadlines are admitted. So a file counts as due no earlier than the station
// would forward it behind all files, except those that stay on time behind it. That order meets all such
// times, so earliest deadline first does.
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
  // The successors of a file may have passed through other stations, so PushOrder::predecessor has gaps.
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
    WallTime fifo_time;                   // When that order would make it visible.
    std::uint64_t backlog_bytes = 0;

    SendRank get_due_rank() const { return {rank.level, std::max(rank.deadline, fifo_time)}; }
    std::uint64_t count_urgent_bytes() const {
      return rank.level < 0 || rank.deadline != WallTime::max() ? backlog_bytes : 0;
    }
  };
  using FileMap = std::map<Position, File>;

  // Returns the files whose rank has fallen, each with its previous get_rank().
  std::vector<std::pair<FileMap::iterator, SendRank>> propagate_rank(FileMap::iterator position);
  void set_backlog(File& file, const SendRank& rank, std::uint64_t backlog_bytes);
  WallTime compute_fifo_time(WallTime now, const SendRank& rank) const;
  void expire_deadlines(WallTime now);

  DelayEstimator estimate_delay_;
  // Orders the chains, of which a node starts one at a boot: the creation time of the first known push.
  std::map<ChainId, std::uint64_t> chain_times_ms_;
  FileMap files_;
  std::unordered_map<TransferId, FileMap::iterator> positions_;
  std::set<std::pair<WallTime, TransferId>> expiry_times_;
  std::uint64_t urgent_bytes_ = 0;
  std::map<SendRank, std::uint64_t> urgent_bytes_by_rank_;
};

}  // namespace obt
