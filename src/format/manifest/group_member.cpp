#include "format/manifest/group_member.h"

#include <charconv>

#include "format/manifest/hash_chain.h"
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

// A history id may be too long for a path, and may contain its separators.
std::string format_history_tag(const GroupMember& member) {
  return member.history_id.empty() ? ""
                                   : format_hex(compute_sha256(as_bytes(member.history_id))).substr(0, 12);
}

std::optional<std::uint64_t> parse_step_number(std::string_view text) {
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end() || number > kMaximumStepNumber) return std::nullopt;
  return number;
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
  const std::size_t number_end = selector.run_id ? text.find('.') : text.npos;
  selector.number = parse_step_number(text.substr(0, number_end));
  if (!selector.number) return std::nullopt;
  if (number_end == text.npos) return selector;
  text.remove_prefix(number_end + 1);
  const std::size_t attempt_end = text.find('.');
  selector.attempt = parse_step_number(text.substr(0, attempt_end));
  if (attempt_end != text.npos) selector.history_tag = text.substr(attempt_end + 1);
  return selector.attempt ? std::optional(selector) : std::nullopt;
}

bool StepSelector::matches_label(const GroupMember& label) const {
  return number.value_or(label.step) == label.step && run_id.value_or(label.run_id) == label.run_id &&
         (!attempt || (attempt == label.attempt && history_tag == format_history_tag(label)));
}

std::string format_step_path(const GroupMember& member, bool is_exact) {
  std::string path = fmt::format("{}{}/{}", kGroupPrefix, member.group, member.step);
  if (is_exact || member.run_id.empty())
    path += fmt::format(".{}{}{}", member.attempt, member.history_id.empty() ? "" : ".",
                        format_history_tag(member));
  return path + '@' + member.run_id;
}

}  // namespace obt
