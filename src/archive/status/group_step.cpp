#include "archive/status/group_step.h"

#include <set>

namespace obt {

StepState GroupStep::get_state() const {
  if (!list_conflicting_ranks().empty()) return StepState::kConflict;
  return split_by_rank().size() == get_label().rank_count ? StepState::kComplete : StepState::kIncomplete;
}

std::vector<std::uint32_t> GroupStep::list_awaited_ranks() const {
  std::set<std::uint32_t> published_ranks;
  for (const TransferStatus& member : members) published_ranks.insert(find_group_member(member)->rank);
  std::vector<std::uint32_t> ranks;
  for (std::uint32_t rank = 0; rank < get_label().rank_count; ++rank) {
    if (!published_ranks.contains(rank)) ranks.push_back(rank);
  }
  return ranks;
}

std::vector<std::uint32_t> GroupStep::list_conflicting_ranks() const {
  std::vector<std::uint32_t> ranks;
  for (const std::span<const TransferStatus> files : split_by_rank()) {
    const auto is_different = [&](const TransferStatus& file) {
      return file.content->sha256 != files.front().content->sha256 ||
             file.content->is_directory != files.front().content->is_directory ||
             find_group_member(file)->rank_count != get_label().rank_count;
    };
    if (std::ranges::any_of(files, is_different)) ranks.push_back(find_group_member(files.front())->rank);
  }
  return ranks;
}

std::vector<std::span<const TransferStatus>> GroupStep::split_by_rank() const {
  std::vector<std::span<const TransferStatus>> ranks;
  for (auto begin = members.begin(); begin != members.end();) {
    const auto end = std::find_if(begin, members.end(), [&](const TransferStatus& member) {
      return find_group_member(member)->rank != find_group_member(*begin)->rank;
    });
    ranks.emplace_back(std::exchange(begin, end), end);
  }
  return ranks;
}

std::vector<GroupStep> split_by_run(std::vector<TransferStatus> members) {
  std::ranges::sort(members, {}, [](const TransferStatus& member) {
    return std::pair(find_group_member(member)->rank, member.id);
  });
  std::map<std::string, GroupStep, std::greater<>> runs;
  for (TransferStatus& member : members) {
    GroupStep& step = runs[find_group_member(member)->run_id];
    step.members.push_back(std::move(member));
  }
  std::vector<GroupStep> steps;
  steps.reserve(runs.size());
  for (auto& [run_id, step] : runs) steps.push_back(std::move(step));
  return steps;
}

}  // namespace obt
