// The label that makes a push one rank of a checkpoint that spans satellites. See docs/groups.md.
#pragma once

#include <optional>
#include <string>

#include "base/core/bytes.h"
#include "base/core/fields.h"

namespace obt {

inline constexpr std::string_view kGroupPrefix = "groups/";

struct GroupMember {
  std::string group;
  std::uint64_t step = 0;
  std::uint64_t attempt = 0;
  std::string run_id;
  std::uint32_t rank = 0;
  std::uint32_t rank_count = 1;
  // A launch that cannot know the group's highest attempt starts a history. Steps of two have no order.
  std::string history_id;
  // The ids of this run and of the runs that it continues, with commas. Retention deletes no other run's step
  // in favor of this one. See RunGraph.
  std::string lineage;
  Bytes unknown_fields;

  bool operator==(const GroupMember&) const = default;
  OBT_FIELDS(group, step, attempt, run_id, rank, rank_count, history_id, lineage)
};

// Such a push must not be superseded, because each rank's node would drop other steps.
inline bool has_other_ranks(const std::optional<GroupMember>& member) {
  return member && member->rank_count > 1;
}

// These throw kInvalidArgument, with the value and the rule that it breaks.
void validate_group_name(std::string_view group);
void validate_group_member(const GroupMember& member);
void reject_keep_latest(const std::optional<GroupMember>& member, std::uint32_t keep_latest);

// `latest`, NUMBER, NUMBER@RUN_ID, or NUMBER.ATTEMPT[.HISTORY_TAG]@RUN_ID, which selects exactly one step.
struct StepSelector {
  std::optional<std::uint64_t> number;  // nullopt for `latest`.
  std::optional<std::string> run_id;
  std::optional<std::uint64_t> attempt;
  std::string history_tag;  // It applies only with `attempt`.

  bool matches_label(const GroupMember& label) const;  // Each matches `latest`.
};

std::optional<StepSelector> parse_step_selector(std::string_view text);
// groups/GROUP/NUMBER@RUN_ID. Without a run id, or if is_exact is set, it has the attempt and the history
// too.
std::string format_step_path(const GroupMember& member, bool is_exact = false);

}  // namespace obt
