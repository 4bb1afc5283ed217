#include "transport/routing/send_order.h"

#include <algorithm>
#include <numeric>

#include "transport/routing/contact_graph.h"

namespace obt {
namespace {

// A send order under construction. It holds a prefix of every stream.
class PartialOrder {
 public:
  explicit PartialOrder(std::span<const QueueEntry> entries) : entries_(entries), states_(entries.size()) {
    for (std::size_t index = 0; index < entries.size(); ++index) {
      const std::size_t predecessor_index = entries[index].predecessor_index;
      if (predecessor_index == kNoPredecessor) {
        states_[index].stream_index = appended_stream_bytes_.size();
        appended_stream_bytes_.push_back(0);
      } else {
        states_[index] = states_[predecessor_index];
      }
      states_[index].stream_offset += entries[index].remaining_bytes;
    }
  }

  double get_end_offset() const { return end_offset_; }
  const std::vector<RankedEntry>& get_entries() const { return ranked_entries_; }

  // The bytes that append_entry(index) would add.
  double get_missing_bytes(std::size_t index) const {
    return std::max(0.0, states_[index].stream_offset - appended_stream_bytes_[states_[index].stream_index]);
  }

  // Appends the entry and its predecessors, except those that the order already has.
  void append_entry(std::size_t index, SendRank rank = {}) {
    const double missing_bytes = get_missing_bytes(index);
    end_offset_ += missing_bytes;
    appended_stream_bytes_[states_[index].stream_index] += missing_bytes;
    const std::size_t previous_count = ranked_entries_.size();
    for (; index != kNoPredecessor && !states_[index].is_appended;
         index = entries_[index].predecessor_index) {
      states_[index].is_appended = true;
      rank.finish_tag = entries_[index].finish_tag;
      ranked_entries_.push_back({index, rank});
    }
    std::reverse(ranked_entries_.begin() + previous_count, ranked_entries_.end());
  }

 private:
  struct EntryState {
    std::size_t stream_index = 0;
    double stream_offset = 0;  // The remaining bytes of this entry and all its predecessors.
    bool is_appended = false;
  };

  std::span<const QueueEntry> entries_;
  std::vector<EntryState> states_;
  std::vector<double> appended_stream_bytes_;
  std::vector<RankedEntry> ranked_entries_;
  double end_offset_ = 0;
};

class OrderBuilder {
 public:
  explicit OrderBuilder(std::span<const QueueEntry> entries)
      : entries_(entries), order_(entries), admitted_order_(order_) {}

  const std::vector<RankedEntry>& get_entries() const { return order_.get_entries(); }

  // `indexes` are the entries of one priority, in fair-share order.
  void append_priority_class(std::int64_t priority, std::span<const std::size_t> indexes) {
    std::vector<Candidate> candidates;
    for (const std::size_t index : indexes) {
      if (entries_[index].budget) candidates.push_back({index, &*entries_[index].budget});
    }
    std::ranges::stable_sort(candidates, {},
                             [](const Candidate& candidate) { return candidate.budget->arrival_deadline; });
    reserve_admitted(candidates);
    append_feasible(priority, candidates);
    for (const std::size_t index : indexes) {
      order_.append_entry(index, {-priority});
      admitted_order_.append_entry(index);
    }
  }

 private:
  struct Candidate {
    std::size_t index = 0;
    const DeadlineBudget* budget = nullptr;
    bool is_reserved = false;
    double slack_bytes = kUnlimited;  // The delay that this and all later reserved candidates tolerate.
  };

  void reserve_admitted(std::vector<Candidate>& candidates) {
    for (Candidate& candidate : candidates) {
      const double end_offset =
          admitted_order_.get_end_offset() + admitted_order_.get_missing_bytes(candidate.index);
      candidate.is_reserved =
          candidate.budget->is_admitted && end_offset <= candidate.budget->expected_offset;
      if (!candidate.is_reserved) continue;
      admitted_order_.append_entry(candidate.index);
      candidate.slack_bytes = candidate.budget->conservative_offset - end_offset;
    }
    for (std::size_t index = candidates.size(); index-- > 1;) {
      candidates[index - 1].slack_bytes =
          std::min(candidates[index - 1].slack_bytes, candidates[index].slack_bytes);
    }
  }

  void append_feasible(std::int64_t priority, const std::vector<Candidate>& candidates) {
    SendRank rank{-priority, WallTime::min()};
    double inserted_bytes = 0;
    for (const Candidate& candidate : candidates) {
      if (!candidate.is_reserved) {
        const double missing_bytes = order_.get_missing_bytes(candidate.index);
        if (order_.get_end_offset() + missing_bytes > candidate.budget->expected_offset ||
            inserted_bytes + missing_bytes > candidate.slack_bytes) {
          continue;
        }
        inserted_bytes += missing_bytes;
      }
      // Predecessors have low finish tags, but must not pass an earlier candidate with the same deadline.
      if (order_.get_missing_bytes(candidate.index) > entries_[candidate.index].remaining_bytes)
        rank.deadline += 1ns;
      rank.deadline = std::max(rank.deadline, candidate.budget->arrival_deadline);
      order_.append_entry(candidate.index, rank);
    }
  }

  std::span<const QueueEntry> entries_;
  PartialOrder order_;
  PartialOrder admitted_order_;  // The order if only admitted deadlines counted.
};

}  // namespace

std::vector<RankedEntry> compute_send_order(std::span<const QueueEntry> entries) {
  std::vector<std::int64_t> priorities(entries.size(), INT32_MIN);
  for (std::size_t index = entries.size(); index-- > 0;) {
    priorities[index] = std::max<std::int64_t>(priorities[index], entries[index].priority);
    if (entries[index].predecessor_index != kNoPredecessor)
      priorities[entries[index].predecessor_index] = priorities[index];
  }
  std::vector<std::size_t> indexes(entries.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::stable_sort(indexes, {}, [&](std::size_t index) {
    return std::pair(-priorities[index], entries[index].finish_tag);
  });

  OrderBuilder builder(entries);
  for (auto first = indexes.begin(); first != indexes.end();) {
    const auto last = std::find_if(
        first, indexes.end(), [&](std::size_t index) { return priorities[index] != priorities[*first]; });
    builder.append_priority_class(priorities[*first], {first, last});
    first = last;
  }
  return builder.get_entries();
}

}  // namespace obt
