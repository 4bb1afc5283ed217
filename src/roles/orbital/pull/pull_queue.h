// An orbital node's open pulls, by stream order and by send order. No query's cost grows with their number.
#pragma once

#include <functional>
#include <set>
#include <unordered_map>

#include "base/core/observer_list.h"
#include "custody/ledger/custody_entry.h"
#include "format/manifest/send_rank.h"

namespace obt {

struct PullNeeds {
  bool needs_reply = false;
  bool can_receive = false;         // Otherwise it also stops the later pulls of its stream.
  bool has_reply = false;           // It may lack the ticket or the content.
  std::uint32_t refetch_nonce = 0;  // For DemandItem.
};

class PullQueue {
 public:
  using RankFunction = std::function<SendRank(const CustodyEntry&)>;
  using PullPredicate = std::function<bool(const CustodyEntry&)>;

  explicit PullQueue(const RankFunction& get_rank)
      : get_rank_(get_rank), heads_(get_rank), unanswered_(get_rank) {}

  // Adds or moves the pull. Those that await a ticket follow the others; then submission_index decides.
  void update_pull(CustodyEntry& entry, PullNeeds needs);
  void remove_pull(const CustodyEntry& entry);
  void update_rank(const TransferId& id);  // Call it when the result of get_rank has changed.

  CustodyEntry* find_predecessor(const CustodyEntry& entry) const;
  CustodyEntry* find_successor(const CustodyEntry& entry) const;
  CustodyEntry* find_last_pull(const std::string& stream) const;
  CustodyEntry* find_last_ordered(const std::string& stream) const;
  CustodyEntry* find_first_unordered(const std::string& stream) const;
  CustodyEntry* find_first_unsized(const std::string& stream) const;  // Its request has no content.
  std::size_t count_pulls(const std::string& stream) const {
    return pull_counts_.contains(stream) ? pull_counts_.at(stream) : 0;
  }
  const PullNeeds& get_needs(const TransferId& id) const { return pulls_.at(id)->second.needs; }

  // Both are in send order. The limit applies to the pulls that need data, and in each stream to the others.
  std::vector<CustodyEntry*> list_receivable(std::size_t limit, const PullPredicate& needs_data,
                                             const PullPredicate& stops_stream);
  std::vector<CustodyEntry*> add_unanswered(const std::vector<CustodyEntry*>& entries, std::size_t limit);

  ObserverList<const CustodyEntry&> pull_observers;  // The pull was added, moved or removed.
  ObserverList<> rank_observers;

 private:
  using RankKey = std::pair<SendRank, TransferId>;
  using RankMap = std::map<RankKey, CustodyEntry*>;

  class RankIndex {
   public:
    explicit RankIndex(RankFunction get_rank) : get_rank_(std::move(get_rank)) {}
    void set_membership(CustodyEntry& entry, bool is_member);
    void update_rank(CustodyEntry& entry) { set_membership(entry, ranks_.contains(entry.id)); }
    const RankMap& get_entries() const { return entries_; }

   private:
    RankFunction get_rank_;
    RankMap entries_;
    std::unordered_map<TransferId, SendRank> ranks_;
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
  std::map<std::string, std::size_t> pull_counts_;  // By stream.
  std::set<Position> unsized_positions_;
  std::unordered_map<TransferId, PositionMap::iterator> pulls_;
  RankIndex heads_;  // The first pull of each stream, if it can receive.
  RankIndex unanswered_;
};

}  // namespace obt
