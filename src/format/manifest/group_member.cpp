#include "format/manifest/group_member.h"

#include <charconv>

#include "format/manifest/manifest.h"

namespace obt {
namespace {

constexpr std::uint64_t kMaximumStepNumber = std::uint64_t{1} << 53;  // Any JSON parser reads it exactly.
constexpr std::uint32_t kMaximumRankCount = 65'536;
constexpr std::size_t kMaximumLabelBytes = 128;

void validate_member_label(std::string_view parameter, std::string_view text) {
  try {
    if (text.size() > kMaximumLabelBytes)
      throw Error(ErrorCode::kInvalidArgument, "it has {} bytes, the limit is {}", text.size(),
                  kMaximumLabelBytes);
    if (!text.empty()) validate_file_name(text);
  } catch (const Error& error) {
    throw Error(ErrorCode::kInvalidArgument, "{} is invalid: {}", parameter, error.what());
  }
}

}  // namespace

void validate_group_name(std::string_view group) {
  try {
    validate_stream_name(group);
  } catch (const Error& error) {
    throw Error(ErrorCode::kInvalidArgument, "a group is named like a stream: {}", error.what());
  }
}

void validate_group_member(const GroupMember& member) {
  validate_group_name(member.group);
  validate_member_label("run_id", member.run_id);
  validate_member_label("history_id", member.history_id);
  validate_member_label("lineage", member.lineage);
  if (std::max(member.step, member.attempt) > kMaximumStepNumber) {
    throw Error(ErrorCode::kInvalidArgument, "step={} and attempt={} must not exceed {}", member.step,
                member.attempt, kMaximumStepNumber);
  }
  if (member.rank >= member.rank_count || member.rank_count > kMaximumRankCount) {
    throw Error(ErrorCode::kInvalidArgument, "rank={} must be below rank_count={}, whose limit is {}",
                member.rank, member.rank_count, kMaximumRankCount);
  }
  if (member.rank_count > 1 && member.run_id.empty()) {
    throw Error(ErrorCode::kInvalidArgument,
                "rank_count={} needs a run_id, which keeps the ranks of two launches from forming one step",
                member.rank_count);
  }
}

void reject_keep_latest(const std::optional<GroupMember>& member, std::uint32_t keep_latest) {
  if (keep_latest == 0 || !has_other_ranks(member)) return;
  throw Error(ErrorCode::kInvalidArgument,
              "--keep-latest is refused for group \"{}\" with rank_count={}, because its ranks would drop "
              "different steps",
              member->group, member->rank_count);
}

std::optional<StepSelector> parse_step_selector(std::string_view text) {
  StepSelector selector;
  if (text == "latest") return selector;
  if (const std::size_t index = text.find('@'); index != text.npos) {
    selector.run_id = text.substr(index + 1);
    text = text.substr(0, index);
  }
  const auto [end, error] = std::from_chars(text.begin(), text.end(), selector.number.emplace());
  if (error != std::errc() || end != text.end() || *selector.number > kMaximumStepNumber) return std::nullopt;
  return selector;
}

std::string format_step_path(const GroupMember& member) {
  return fmt::format("{}{}/{}{}{}", kGroupPrefix, member.group, member.step, member.run_id.empty() ? "" : "@",
                     member.run_id);
}

}  // namespace obt
