// The published members of one step of one run of a group, and whether they are a whole checkpoint.
#pragma once

#include "archive/status/transfer_status.h"

namespace obt {

enum class StepState { kComplete, kIncomplete, kConflict };
inline constexpr std::array<std::string_view, 3> kStepStateNames = {"complete", "incomplete", "conflict"};

inline const GroupMember* find_group_member(const TransferStatus& push) {
  const bool is_member = push.direction == Direction::kPush && push.content && push.content->group_member;
  return is_member ? &*push.content->group_member : nullptr;
}

struct GroupStep {
  // By rank, and not empty. A rank has several if its file was pushed again, or in a conflict.
  std::vector<TransferStatus> members;

  const GroupMember& get_label() const { return *find_group_member(members.front()); }
  StepState get_state() const;
  std::vector<std::uint32_t> list_awaited_ranks() const;
  // Those with two different files, or with another rank count than the lowest rank.
  std::vector<std::uint32_t> list_conflicting_ranks() const;
  std::vector<std::span<const TransferStatus>> split_by_rank() const;
};

// `members` have one attempt and step number. Returns a step for each run, by descending run id.
std::vector<GroupStep> split_by_run(std::vector<TransferStatus> members);

// The steps of a group that have an order.
struct GroupHistory {
  std::string group;
  std::string id;

  auto operator<=>(const GroupHistory&) const = default;
};

struct StepPosition {
  std::uint64_t attempt = INT64_MAX;
  std::uint64_t number = INT64_MAX;
};

// Selects histories by their undeleted members. An empty string matches every member.
struct GroupQuery {
  std::string group;
  std::string node_name;
  std::string stream;
  std::uint64_t after_cursor = 0;
  std::uint64_t member_limit = INT64_MAX;  // Only this many of the last matches count.
};

struct GroupListing {
  std::vector<GroupHistory> histories;  // The one with the last event comes first.
  std::uint64_t last_cursor = 0;        // Of that event, or else the query's.
};

}  // namespace obt
