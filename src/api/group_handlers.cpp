// Requests for the steps of groups.
#include "api/authorization.h"
#include "api/handlers.h"
#include "api/latest_selection.h"

namespace obt {
namespace {

constexpr std::size_t kDefaultStepCount = 1000;
constexpr std::size_t kSummaryGroupCount = 100;
constexpr std::size_t kSummaryStepCount = 10;  // Of each group.
constexpr std::uint64_t kSummaryMemberCount = 10'000;

Json describe_step(const GroupStep& step) {
  const GroupMember& label = step.get_label();
  std::uint64_t size_bytes = 0;
  for (const TransferStatus& file : select_rank_files(step)) size_bytes += file.content->size_bytes;
  Json document = describe_group_member(label);
  document.erase("rank");
  document.update({{"path", format_step_path(label)},
                   {"state", kStepStateNames.at(static_cast<std::size_t>(step.get_state()))},
                   {"size_bytes", size_bytes},
                   {"awaited_ranks", step.list_awaited_ranks()},
                   {"conflicting_ranks", step.list_conflicting_ranks()}});
  return document;
}

Json describe_steps(std::span<const GroupStep> steps) {
  Json documents = Json::array();
  for (const GroupStep& step : steps) documents.push_back(describe_step(step));
  return documents;
}

// Appends the newest complete step of `history`, and the newest of the unusable steps that follow it.
void append_newest_steps(const PublishedFiles& files, const GroupHistory& history,
                         std::vector<GroupStep>& result) {
  std::size_t unusable_count = 0;
  files.visit_group_steps(history, std::nullopt, [&](std::vector<GroupStep> steps) {
    for (GroupStep& step : steps) {
      const bool is_complete = step.get_state() == StepState::kComplete;
      if (is_complete || ++unusable_count <= kSummaryStepCount) result.push_back(std::move(step));
      if (is_complete) return false;
    }
    return true;
  });
}

std::vector<GroupStep> list_newest_steps(const ApiCall& call, const GroupQuery& query,
                                         std::size_t history_limit) {
  const PublishedFiles files = call.get_published_files();
  std::vector<GroupStep> steps;
  for (const GroupHistory& history : files.list_groups(query).histories) {
    if (!call.token.covers_stream(history.group)) continue;
    if (history_limit-- == 0) break;
    append_newest_steps(files, history, steps);
  }
  return steps;
}

PublishedFiles open_group_files(const ApiCall& call) {
  if (call.node.get_self().role != Role::kArchive) {
    throw Error(ErrorCode::kInvalidArgument,
                "only the archive knows a group's steps: call an archive node, not {}",
                call.node.get_self().name);
  }
  reject_empty_parameter(call.request.target);
  call.wait_until_caught_up(/*ends_if_store_is_full=*/false, &NodeSnapshot::lists_all_files);
  return call.get_published_files();
}

std::vector<TransferStatus> list_step_members(std::span<const GroupStep> steps) {
  std::vector<TransferStatus> members;
  for (const GroupStep& step : steps) std::ranges::copy(step.members, std::back_inserter(members));
  return members;
}

// Throws if the selection is ambiguous.
std::vector<GroupStep> select_steps(const ApiCall& call, const PublishedFiles& files) {
  const std::string group = get_required_parameter(call.query, "group");
  const StepSelector selector = parse_step_parameter(call.query);
  std::vector<GroupStep> steps;
  const auto select_members = [&] {
    steps = files.select_group_steps(group, selector);
    return list_step_members(steps);
  };
  if (selector.number) {
    select_members();
  } else {
    select_latest_files(call, select_members);
  }
  if (steps.size() > 1 && steps.front().get_state() == StepState::kComplete)
    throw Error(ErrorCode::kNotFound, "{}", *explain_unusable_steps(steps));
  return steps;
}

HttpResponse make_step_listing(const ApiCall& call, JsonWriter document, std::span<const GroupStep> steps,
                               std::vector<TransferStatus> files) {
  Json documents = describe_steps(steps);
  const PublishedFiles published_files = call.get_published_files();
  for (std::size_t index = 0; index < steps.size(); ++index)
    documents[index]["path"] = published_files.format_unique_step_path(steps[index].get_label());
  document.add_field("steps", documents);
  call.erase_uncovered_transfers(files);
  return make_listing_response(
      std::move(document), "files", std::move(files),
      [get_node_name = call.get_name_lookup(), token = call.token](const TransferStatus& status) {
        return describe_transfer(status, get_node_name, token);
      });
}

HttpResponse show_selected_step(const ApiCall& call, const PublishedFiles& files) {
  const std::vector<GroupStep> steps = select_steps(call, files);
  const std::optional<std::string> cause =
      steps.empty() ? fmt::format("group \"{}\" has no complete step that \"{}\" selects",
                                  call.query.at("group"), call.query.at("step"))
                    : explain_unusable_steps(steps);
  // An older step must not take the position of one whose file the store lacks.
  if (cause && (get_boolean_parameter(call.query, "usable") ||
                (!steps.empty() && !parse_step_parameter(call.query).number)))
    throw Error(ErrorCode::kNotFound, "{}", *cause);
  std::vector<TransferStatus> members = cause ? list_step_members(steps) : select_rank_files(steps.front());
  // A part of the step must not pass for all of it.
  for (const TransferStatus& member : members) authorize_transfer(call.token, member, TransferAccess::kRead);
  return make_step_listing(call, {}, steps, std::move(members));
}

}  // namespace

Json describe_recent_steps(const ApiCall& call) {
  if (call.node.get_self().role != Role::kArchive) return Json::array();
  return describe_steps(list_newest_steps(call, {.member_limit = kSummaryMemberCount}, kSummaryGroupCount));
}

Json describe_member_step(const ApiCall& call, const TransferStatus& push) {
  const GroupMember* label = find_group_member(push);
  if (label == nullptr || call.node.get_self().role != Role::kArchive ||
      !call.token.covers_stream(label->group))
    return {};
  for (const GroupStep& step : split_by_run(call.node.get_catalog().list_group_members(
           {label->group, label->history_id}, {label->attempt, label->step + 1}, label->step))) {
    if (step.get_label().attempt == label->attempt && step.get_label().run_id == label->run_id)
      return describe_step(step);
  }
  return {};
}

HttpResponse list_group_steps(const ApiCall& call) {
  const PublishedFiles files = open_group_files(call);
  if (call.query.contains("step")) return show_selected_step(call, files);
  const std::uint64_t rebuild_count = call.node.get_catalog().get_rebuild_count();
  files.read_all_logs();
  auto limit = get_integer_parameter(call.query, "limit", kDefaultStepCount);
  if (limit == 0) limit = SIZE_MAX;
  std::vector<GroupStep> steps;
  if (call.query.contains("group")) {
    for (const GroupHistory& history : files.list_groups({.group = call.query.at("group")}).histories) {
      files.visit_group_steps(history, std::nullopt, [&](std::vector<GroupStep> runs) {
        std::ranges::move(runs, std::back_inserter(steps));
        return steps.size() <= limit;
      });
    }
  } else {
    steps = list_newest_steps(call, {}, std::max(limit, limit + 1));
  }
  call.node.get_catalog().check_rebuild_count(rebuild_count);
  JsonWriter document;
  document.add_field("truncated", steps.size() > limit);
  steps.resize(std::min(steps.size(), limit));
  std::ranges::reverse(steps);
  return make_step_listing(call, std::move(document), steps, list_step_members(steps));
}

HttpResponse delete_group_step(const ApiCall& call) {
  const PublishedFiles files = open_group_files(call);
  const std::vector<GroupStep> steps = select_steps(call, files);
  if (steps.empty()) {
    throw Error(ErrorCode::kNotFound, "group \"{}\" has no step that \"{}\" selects", call.query.at("group"),
                call.query.at("step"));
  }
  std::vector<TransferStatus> members = list_step_members(steps);
  for (const TransferStatus& member : members)
    authorize_transfer(call.token, member, TransferAccess::kChange);
  call.check_mirror();
  files.delete_files(members);
  call.confirm_mirrored_deletions();
  for (TransferStatus& member : members) member.is_deleted = true;
  return make_step_listing(call, {}, steps, std::move(members));
}

}  // namespace obt
