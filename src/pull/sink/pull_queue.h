// An orbital node's open pulls, by stream order and by send order. No query's cost grows with their number.
#pragma once

#include <functional>
#include <set>
#include <unordered_map>

#include "core/observer_list.h"
#include "custody/custody_entry.h"

namespace obt {

struct PullNeeds {
  bool needs_reply = false;
  bool can_receive = false;  // Otherwise it also stops the later pulls of its stream.
};

class PullQueue {
 public:
  using RankFunction = std::function<std::int64_t(const CustodyEntry&)>;

  explicit PullQueue(const RankFunction& get_rank)
      : get_rank_(get_rank), heads_(get_rank), unanswered_(get_rank) {}

  // Adds or moves the pull. Those that await a ticket follow the others; then submission_index decides.
  void update_pull(CustodyEntry& entry, PullNeeds needs);
  void remove_pull(const CustodyEntry& entry);
  void update_ranks();  // Call it when the results of get_rank have changed.

  CustodyEntry* find_predecessor(const CustodyEntry& entry) const;
  CustodyEntry* find_successor(const CustodyEntry& entry) const;
  CustodyEntry* find_last_ordered(const std::string& stream) const;
  CustodyEntry* find_first_unordered(const std::string& stream) const;
  bool needs_reply(const TransferId& id) const { return pulls_.at(id)->second.needs.needs_reply; }

  // Both are in send order.
  std::vector<CustodyEntry*> list_receivable(std::size_t limit);
  std::vector<CustodyEntry*> add_unanswered(const std::vector<CustodyEntry*>& entries, std::size_t limit);

  ObserverList<const CustodyEntry&> pull_observers;  // The pull was added, moved or removed.
  ObserverList<> rank_observers;

 private:
  using RankKey = std::pair<std::int64_t, TransferId>;
  using RankMap = std::map<RankKey, CustodyEntry*>;

  class RankIndex {
   public:
    explicit RankIndex(RankFunction get_rank) : get_rank_(std::move(get_rank)) {}
    void set_membership(CustodyEntry& entry, bool is_member);
    void invalidate_ranks() { are_ranks_stale_ = true; }
    const RankMap& get_entries();

   private:
    RankFunction get_rank_;
    RankMap entries_;
    std::unordered_map<TransferId, std::int64_t> ranks_;
    bool are_ranks_stale_ = false;
  };

  struct Position {
    std::string stream;
    bool awaits_ticket = false;
    std::uint64_t submission_index = 0;
    TransferId id;

    auto operator<=>(const Position&) const = default;
  };
  struct Pull {
    CustodyEntry* entry = nullptr;
    PullNeeds needs;
  };
  using PositionMap = std::map<Position, Pull>;

  CustodyEntry* find_before(const Position& position) const;
  CustodyEntry* find_after(const Position& position) const;
  void set_head_membership(const std::string& stream, bool is_member);

  RankFunction get_rank_;
  PositionMap positions_;
  std::unordered_map<TransferId, PositionMap::iterator> pulls_;
  RankIndex heads_;  // The first pull of each stream, if it can receive.
  RankIndex unanswered_;
};

}  // namespace obt
