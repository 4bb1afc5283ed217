#include "api/parameters.h"

#include <fmt/format.h>

#include <sstream>

#include "format/manifest/restore_path.h"

namespace obt {
namespace {

constexpr std::array<std::string_view, 2> kBooleanNames = {"false", "true"};
constexpr std::array<std::string_view, 8> kMemberParameterNames = {
    "group", "step", "attempt", "run_id", "rank", "rank_count", "history_id", "lineage"};

}  // namespace

void check_parameter_names(const QueryParameters& query, const std::vector<std::string_view>& known_names) {
  for (const auto& [name, value] : query) {
    if (std::ranges::find(known_names, name) == known_names.end()) {
      throw Error(ErrorCode::kInvalidArgument, "unknown parameter '{}'; this operation takes [{}]", name,
                  fmt::join(known_names, ", "));
    }
  }
}

void reject_empty_parameter(const HttpTarget& target) {
  if (!target.empty_parameter.empty())
    throw Error(ErrorCode::kInvalidArgument, "parameter '{}' is empty", target.empty_parameter);
}

std::string get_parameter(const QueryParameters& query, const std::string& name) {
  const auto entry = query.find(name);
  return entry == query.end() ? "" : entry->second;
}

std::string get_required_parameter(const QueryParameters& query, const std::string& name) {
  if (query.contains(name)) return query.at(name);
  throw Error(ErrorCode::kInvalidArgument, "parameter '{}' is missing or empty", name);
}

bool get_boolean_parameter(const QueryParameters& query, const std::string& name) {
  return query.contains(name) && parse_parameter(query, name, parse_enum<bool, kBooleanNames>);
}

std::set<TransferState> parse_states(const std::string& text) {
  std::set<TransferState> states;
  std::istringstream stream(text);
  for (std::string name; std::getline(stream, name, ',');)
    states.insert(parse_enum<TransferState, kTransferStateNames>(name));
  return states;
}

StepSelector parse_step_parameter(const QueryParameters& query) {
  const std::string text = get_required_parameter(query, "step");
  if (std::optional<StepSelector> selector = parse_step_selector(text)) return *std::move(selector);
  throw Error(ErrorCode::kInvalidArgument, "step='{}' must be latest, NUMBER or NUMBER@RUN_ID", text);
}

std::optional<GroupMember> parse_group_member(QueryParameters query) {
  std::erase_if(query, [](const auto& parameter) {
    return parameter.second.empty() || std::ranges::count(kMemberParameterNames, parameter.first) == 0;
  });
  if (query.empty()) return std::nullopt;
  GroupMember member{.group = get_required_parameter(query, "group"),
                     .step = parse_parameter(query, "step", parse_integer<std::uint64_t>),
                     .attempt = get_integer_parameter<std::uint64_t>(query, "attempt", 0),
                     .run_id = get_parameter(query, "run_id"),
                     .rank = get_integer_parameter<std::uint32_t>(query, "rank", 0),
                     .rank_count = get_integer_parameter<std::uint32_t>(query, "rank_count", 1),
                     .history_id = get_parameter(query, "history_id"),
                     .lineage = get_parameter(query, "lineage")};
  validate_group_member(member);
  return member;
}

std::vector<std::string_view> list_push_parameters(std::vector<std::string_view> additional_names) {
  additional_names.insert(additional_names.end(), {"directory", "keep_latest"});
  std::ranges::copy(kMemberParameterNames, std::back_inserter(additional_names));
  return list_submission_parameters(std::move(additional_names));
}

std::vector<std::string_view> list_submission_parameters(std::vector<std::string_view> additional_names) {
  additional_names.insert(additional_names.begin(),
                          {"stream", "name", "deadline", "if_infeasible", "priority", "idempotency_key"});
  return additional_names;
}

QueryParameters format_submission(const Submission& submission) {
  QueryParameters query{
      {"stream", submission.stream},
      {"name", submission.name},
      {"prefix", submission.name.substr(0, submission.prefix_bytes)},
      {"directory", submission.is_directory ? "true" : ""},
      {"deadline", submission.deadline ? format_time(*submission.deadline) : ""},
      {"if_infeasible",
       std::string(kInfeasiblePolicyNames.at(static_cast<std::size_t>(submission.if_infeasible)))},
      {"priority", std::to_string(submission.priority)},
      {"keep_latest", submission.keep_latest > 0 ? std::to_string(submission.keep_latest) : ""},
      {"prefetch", submission.prefetch_bytes > 0 ? std::to_string(submission.prefetch_bytes) : ""},
      {"idempotency_key", submission.idempotency_key}};
  if (const std::optional<GroupMember>& member = submission.group_member) {
    query.insert({{"group", member->group},
                  {"step", std::to_string(member->step)},
                  {"attempt", std::to_string(member->attempt)},
                  {"run_id", member->run_id},
                  {"rank", std::to_string(member->rank)},
                  {"rank_count", std::to_string(member->rank_count)},
                  {"history_id", member->history_id},
                  {"lineage", member->lineage}});
  }
  return query;
}

Submission parse_submission(const QueryParameters& query) {
  Submission submission{.stream = get_required_parameter(query, "stream"),
                        .name = get_required_parameter(query, "name"),
                        .is_directory = get_boolean_parameter(query, "directory"),
                        .priority = get_integer_parameter<std::int32_t>(query, "priority", 0),
                        .idempotency_key = get_parameter(query, "idempotency_key")};
  reject_reserved_name(submission.stream);
  submission.keep_latest = get_integer_parameter<std::uint32_t>(query, "keep_latest", 0);
  if (submission.keep_latest == 0 && query.contains("keep_latest"))
    throw Error(ErrorCode::kInvalidArgument, "keep_latest=0 is invalid: the new push counts as 1");
  submission.group_member = parse_group_member(query);
  reject_keep_latest(submission.group_member, submission.keep_latest);
  if (const std::string prefix = get_parameter(query, "prefix"); !prefix.empty()) {
    if (!prefix.ends_with('/') || !submission.name.starts_with(prefix) ||
        parse_restore_path(submission.name)) {
      throw Error(ErrorCode::kInvalidArgument,
                  "prefix='{}' must end with '/', and name='{}' must be a shard below it", prefix,
                  submission.name);
    }
    submission.prefix_bytes = prefix.size();
  }
  if (query.contains("deadline")) submission.deadline = parse_parameter(query, "deadline", parse_time);
  if (query.contains("prefetch")) {
    submission.prefetch_bytes = parse_parameter(query, "prefetch", parse_byte_size);
    if (submission.prefetch_bytes == 0)
      throw Error(ErrorCode::kInvalidArgument, "prefetch=0 is invalid: it must hold the largest shard");
    if (submission.deadline) {
      throw Error(ErrorCode::kInvalidArgument,
                  "prefetch excludes a deadline, because the job's deletions decide when a pull begins");
    }
  }
  if (query.contains("if_infeasible")) {
    submission.if_infeasible =
        parse_parameter(query, "if_infeasible", parse_enum<InfeasiblePolicy, kInfeasiblePolicyNames>);
  }
  if (submission.idempotency_key.size() > kMaximumIdempotencyKeyBytes) {
    throw Error(ErrorCode::kInvalidArgument, "idempotency_key has {} bytes, the limit is {}",
                submission.idempotency_key.size(), kMaximumIdempotencyKeyBytes);
  }
  return submission;
}

}  // namespace obt
