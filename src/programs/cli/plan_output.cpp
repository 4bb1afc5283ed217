#include "programs/cli/plan_output.h"

#include "base/config/text_values.h"
#include "base/core/parallel_jobs.h"
#include "programs/cli/command.h"
#include "programs/cli/standard_output.h"

namespace obt {

Json describe_plan_rows(std::span<const PlanRow> rows) {
  Json contacts = Json::array();
  for (const PlanRow& row : rows) {
    contacts.push_back({{"node", row.node},
                        {"station", row.station},
                        {"start", format_time(row.start)},
                        {"end", format_time(row.end)},
                        {"downlink_mbps", row.downlink.to_mbps()},
                        {"uplink_mbps", row.uplink.to_mbps()}});
  }
  return contacts;
}

void print_plan_findings(std::FILE* stream, std::string_view severity,
                         std::span<const std::string> findings) {
  constexpr std::size_t kMaximumCount = 20;
  for (const std::string& finding : findings.first(std::min(findings.size(), kMaximumCount)))
    fmt::print(stream, "{}: {}\n", severity, finding);
  if (findings.size() > kMaximumCount)
    fmt::print(stream, "{} more {}s; --json lists all\n", findings.size() - kMaximumCount, severity);
}

void print_plan(std::span<const PlanRow> rows, std::span<const std::string> warnings, bool use_json,
                const Json& details) {
  print_plan_findings(stderr, "warning", warnings);
  if (!use_json) return write_standard_output(as_bytes(format_plan_rows(rows)));
  Json document{{"contacts", describe_plan_rows(rows)}, {"warnings", warnings}};
  document.update(details);
  print_json(document);
}

void print_plan(std::span<const Pass> passes, const PassNames& names, std::span<const std::string> warnings,
                bool use_json, const Json& details) {
  constexpr std::size_t kPassesPerJob = 4096;
  constexpr std::size_t kJobsPerBatch = 128;
  if (use_json) return print_plan(names.to_plan_rows(passes), warnings, use_json, details);
  print_plan({}, warnings, use_json);
  const std::size_t header_bytes = format_plan_rows({}).size();
  while (!passes.empty()) {
    std::vector<std::span<const Pass>> jobs;
    for (; !passes.empty() && jobs.size() < kJobsPerBatch; passes = passes.subspan(jobs.back().size()))
      jobs.push_back(passes.first(std::min(kPassesPerJob, passes.size())));
    std::vector<std::string> texts(jobs.size());
    run_parallel_jobs(jobs.size(), [&](std::size_t index) {
      texts[index] = format_plan_rows(names.to_plan_rows(jobs[index]));
    });
    for (const std::string& text : texts) write_standard_output(as_bytes(text).subspan(header_bytes));
  }
}

NameMapping parse_name_mapping(const std::string& text) {
  const std::size_t equals_index = text.rfind('=');
  if (equals_index == std::string::npos) throw UsageError(fmt::format("--map '{}' is not OLD=NEW", text));
  validate_node_name(text.substr(equals_index + 1));
  return {text.substr(0, equals_index), text.substr(equals_index + 1)};
}

WallTime parse_time_or_now(std::string_view text) {
  if (text == "now") return std::chrono::floor<std::chrono::seconds>(WallTime::clock::now());
  return parse_date_or_time(text);
}

}  // namespace obt
