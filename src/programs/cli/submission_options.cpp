#include "programs/cli/submission_options.h"

#include "api/parameters.h"

namespace obt {
namespace {

WallTime parse_deadline_at(std::string_view text, WallTime now) {
  constexpr std::size_t kUnixTimeDigitCount = 10;
  constexpr double kMaximumUnixTime = 7e9;  // In 2191.
  const std::string_view integer_part = text.substr(0, text.find('.'));
  if (integer_part.size() == kUnixTimeDigitCount && text.find_first_not_of("0123456789.") == text.npos &&
      parse_number(text) < kMaximumUnixTime) {
    return WallTime(std::chrono::round<std::chrono::milliseconds>(from_seconds(parse_number(text))));
  }
  if (text.find_first_of(":-/T", 1) != text.npos) return parse_time(text);
  return now + parse_duration(text);
}

// Reads YYYYMMDD and YYYYMMDDHH as the start of that day.
std::optional<WallTime> match_compact_date(std::string_view text) {
  if ((text.size() != 8 && text.size() != 10) || text.find_first_not_of("0123456789") != text.npos)
    return std::nullopt;
  const std::string date = fmt::format("{}-{}-{}", text.substr(0, 4), text.substr(4, 2), text.substr(6, 2));
  return is_date(date) ? std::optional(parse_date_or_time(date)) : std::nullopt;
}

WallTime parse_deadline(std::string_view text) {
  text = trim_whitespace(text);
  const WallTime now = std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now());
  const WallTime deadline = parse_deadline_at(text, now);
  const std::optional<WallTime> date = match_compact_date(text);
  if (date && (text.size() == 8 || std::chrono::abs(*date - now) < std::chrono::abs(deadline - now))) {
    throw Error(ErrorCode::kInvalidArgument, "'{}' could be a date or a number of seconds: write {} or {}",
                text, format_time(*date), format_time(deadline));
  }
  return deadline;
}

}  // namespace

void SubmissionOptions::add_options(Command command) {
  command.add_option("--stream", &stream, "The stream, whose files become visible in submission order")
      .set_required();
  command
      .add_option(
          "--deadline", &deadline,
          "Visible by this time (2027-01-08T12:00:00Z, or Unix time) or within this duration (90s, 2h)")
      .set_value_name("TIME");
  command.add_option("--if-infeasible", &if_infeasible, "What to do if the plan cannot meet the deadline")
      .set_choices({"queue", "refuse"})
      .show_default();
  command.add_option("--priority", &priority, "A higher priority is sent first").show_default();
}

void SubmissionOptions::add_push_options(Command command) {
  command
      .add_option("--keep-latest", &keep_latest,
                  "Abandon the stream's pushes that have not started, except the newest N, this one included")
      .set_value_name("N")
      .set_range(1, 1'000'000);
}

Submission SubmissionOptions::create_submission() const {
  Submission submission{.stream = stream, .priority = priority, .keep_latest = keep_latest};
  submission.if_infeasible = parse_enum<InfeasiblePolicy, kInfeasiblePolicyNames>(if_infeasible);
  if (!deadline.empty()) submission.deadline = parse_option("--deadline", deadline, parse_deadline);
  return submission;
}

void GroupOptions::add_options(Command command) {
  const auto add_option = [&](std::string name, const char* value_name, const char* description) {
    std::optional<std::string>& value = values[name];
    std::ranges::replace(name, '_', '-');
    command.add_option("--" + name, &value, description).set_value_name(value_name);
  };
  add_option("group", "NAME", "Make it one rank of a step of this group, which may span satellites");
  add_option("step", "N", "The step's number");
  add_option("attempt", "N", "One more than that of the step that the job restored (default: 0)");
  add_option("run_id", "ID", "Drawn by rank 0 at each launch; required for several ranks");
  add_option("rank", "R", "Default: 0");
  add_option("rank_count", "C", "The number of ranks that complete the step (default: 1)");
  add_option("history_id", "ID", "Steps are ordered only within one history (default: none)");
  add_option("lineage", "ID,...",
             "This run and those that it continues (default: the earlier runs in its stream)");
}

std::optional<GroupMember> GroupOptions::create_member(std::uint32_t keep_latest) const try {
  QueryParameters parameters;
  for (const auto& [name, value] : values) {
    // An unset shell variable must not make one rank a whole step.
    if (value && value->empty()) throw Error(ErrorCode::kInvalidArgument, "{} is empty", name);
    if (value) parameters[name] = *value;
  }
  std::optional<GroupMember> member = parse_group_member(parameters);
  reject_keep_latest(member, keep_latest);
  return member;
} catch (const Error& error) {
  throw UsageError(fmt::format("group options: {}", error.what()));
}

Json push_upload(ApiClient& client, const Upload& upload, Submission submission) {
  if (submission.name.empty()) submission.name = upload.name;
  submission.is_directory = upload.is_directory;
  submission.size_bytes = upload.size_bytes;
  Json transfer = client.push_file(submission, upload.source, upload.local_source);
  if (transfer.contains("notice")) fmt::print(stderr, "obt: {}\n", transfer["notice"].get<std::string>());
  return transfer;
}

}  // namespace obt
