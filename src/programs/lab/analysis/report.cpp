#include "programs/lab/analysis/report.h"

#include <nlohmann/json.hpp>

#include "programs/lab/output_file.h"

namespace obt {
namespace {

using ReportJson = nlohmann::ordered_json;

constexpr std::array kRowStates{RowState::kVisible, RowState::kRefused, RowState::kAbandoned,
                                RowState::kPending, RowState::kFailed,  RowState::kRecovered};
constexpr std::size_t kMaximumSummaryViolations = 10;

std::size_t count_rows(const Report& report, RowState state) {
  return std::ranges::count(report.rows, state, &RowOutcome::state);
}

double count_units(Duration duration, Duration unit) {
  return static_cast<double>(duration.count()) / unit.count();
}

ReportJson format_number(std::optional<double> value) { return value ? ReportJson(*value) : ReportJson(); }

ReportJson format_time(std::optional<Duration> time, Duration unit = 1s) {
  return time ? ReportJson(count_units(*time, unit)) : ReportJson();
}

ReportJson format_percentiles(const std::optional<Percentiles>& samples, Duration unit = 1s) {
  const Percentiles values = samples.value_or(Percentiles{});
  return {{"p50", count_units(values.p50, unit)},
          {"p99", count_units(values.p99, unit)},
          {"max", count_units(values.maximum, unit)}};
}

ReportJson format_link_usage(const LinkUsage& usage) {
  return {{"efficiency", format_number(usage.get_efficiency())},
          {"file_efficiency", format_number(usage.get_file_efficiency())},
          {"compression_ratio", format_number(usage.get_compression_ratio())},
          {"capacity_bytes", static_cast<std::uint64_t>(usage.capacity_bytes)},
          {"sent_bytes", usage.sent_bytes},
          {"new_bytes", usage.new_bytes},
          {"duplicate_bytes", usage.duplicate_bytes},
          {"duplicate_fraction", usage.get_duplicate_fraction().value_or(0)},
          {"repair_bytes", usage.repair_bytes}};
}

ReportJson format_passes(const Scenario& scenario, const Metrics& metrics) {
  ReportJson passes = ReportJson::array();
  for (const PassMetrics& pass : metrics.passes) {
    passes.push_back({{"node", scenario.get_node(pass.node).name},
                      {"station", scenario.get_node(pass.station).name},
                      {"start_s", to_seconds(pass.start)},
                      {"end_s", to_seconds(pass.end)},
                      {"startup_ms", format_time(pass.startup_time, 1ms)},
                      {"downlink", format_link_usage(pass.downlink)},
                      {"uplink", format_link_usage(pass.uplink)}});
  }
  return passes;
}

ReportJson format_counts(const Report& report) {
  ReportJson counts{{"submitted", report.rows.size()}};
  for (const RowState state : kRowStates) counts[std::string(to_string(state))] = count_rows(report, state);
  return counts;
}

ReportJson format_rows(const Report& report) {
  ReportJson rows = ReportJson::array();
  for (const RowOutcome& row : report.rows) {
    rows.push_back({{"row", rows.size() + 1},
                    {"state", to_string(row.state)},
                    {"visible_s", format_time(row.visible_time)},
                    {"eta_s", format_time(row.eta)},
                    {"path", row.path.empty() ? ReportJson() : ReportJson(row.path)},
                    {"sha256", format_hex(row.source_sha256)},
                    {"reason", row.reason}});
  }
  return rows;
}

ReportJson format_violations(const Report& report) {
  ReportJson violations = ReportJson::array();
  for (const Violation& violation : report.violations) {
    violations.push_back({{"promise", to_string(violation.promise)},
                          {"time_s", to_seconds(violation.time)},
                          {"row", violation.row_index ? ReportJson(*violation.row_index + 1) : ReportJson()},
                          {"message", violation.message}});
  }
  return violations;
}

ReportJson format_exemptions(const Scenario& scenario, const Report& report) {
  ReportJson exemptions = ReportJson::array();
  for (const Exemption& exemption : report.exemptions) {
    exemptions.push_back({{"promise", to_string(exemption.promise)},
                          {"row", exemption.row_index + 1},
                          {"limit", to_string(exemption.limit)},
                          {"fault", format_fault(scenario, exemption.fault)}});
  }
  return exemptions;
}

template <typename Usage>
ReportJson format_by_role(const std::map<Role, Usage>& usage_by_role, const auto& get_value) {
  ReportJson values = ReportJson::object();
  for (const auto& [role, usage] : usage_by_role) values[std::string(to_string(role))] = get_value(usage);
  return values;
}

std::string format_line(std::string_view label, std::string_view text) {
  return fmt::format("  {:<22}{}\n", label, text);
}

std::string format_compression_line(const LinkUsage& usage) {
  if (usage.get_compression_ratio().value_or(1) <= 1) return {};
  return format_line("  in file bytes",
                     fmt::format("{:.4f} (compression ratio {:.2f})", *usage.get_file_efficiency(),
                                 *usage.get_compression_ratio()));
}

std::string format_usage_line(std::string_view label, const LinkUsage& usage) {
  if (!usage.get_efficiency()) return {};
  return format_line(label, fmt::format("{:.4f} ({:.1f} MB new, {:.1f} MB duplicate, {:.1f} MB repair)",
                                        *usage.get_efficiency(), usage.new_bytes / 1e6,
                                        usage.duplicate_bytes / 1e6, usage.repair_bytes / 1e6)) +
         format_compression_line(usage);
}

std::string format_percentile_line(std::string_view label, const std::optional<Percentiles>& values) {
  if (!values) return {};
  return format_line(label, fmt::format("p50 {:.3f} s, p99 {:.3f} s, max {:.3f} s", to_seconds(values->p50),
                                        to_seconds(values->p99), to_seconds(values->maximum)));
}

std::string format_metric_lines(const Metrics& metrics) {
  std::string text = format_usage_line("Downlink efficiency", metrics.downlink);
  text += format_usage_line("Uplink efficiency", metrics.uplink);
  text += format_percentile_line("Push latency", metrics.push_latency);
  text += format_percentile_line("Ideal push latency", metrics.ideal_push_latency);
  if (metrics.push_latency && metrics.ideal_push_latency_without_crosslinks) {
    text += format_line("Gain of crosslinks",
                        fmt::format("mean push latency {:.1f} s; without them at least {:.1f} s",
                                    to_seconds(metrics.push_latency->mean),
                                    to_seconds(metrics.ideal_push_latency_without_crosslinks->mean)));
  }
  text += format_percentile_line("Pull latency", metrics.pull_latency);
  text += format_percentile_line("Pass start-up", metrics.startup_time);
  text += format_percentile_line("Last byte to visible", metrics.last_byte_to_visible);
  if (metrics.feedback_fraction)
    text += format_line("Feedback", fmt::format("{:.2f}% of the uplink", 100 * *metrics.feedback_fraction));
  if (metrics.admitted_deadline_count > 0) {
    text += format_line("Admitted deadlines",
                        fmt::format("{} missed of {}", metrics.missed_admitted_deadline_count,
                                    metrics.admitted_deadline_count));
  }
  for (const auto& [role, usage] : metrics.role_usage) {
    const std::string cpu = usage.cpu_seconds_per_gb
                                ? fmt::format("{:.2f} CPU s/GB", *usage.cpu_seconds_per_gb)
                                : fmt::format("{:.2f} CPU s", usage.cpu_seconds);
    text += format_line(fmt::format("Role {}", to_string(role)),
                        fmt::format("{}, peak {} MiB", cpu, usage.peak_rss_bytes / kMebibyte));
  }
  if (metrics.emulator_overrun_count > 0)
    text += format_line("Emulator overruns", std::to_string(metrics.emulator_overrun_count));
  return text;
}

}  // namespace

Report evaluate_run(const Scenario& scenario, const Observation& observation) {
  const RunIndex run(scenario, observation);
  Findings findings = check_promises(run);
  Report report{.metrics = compute_metrics(run),
                .violations = std::move(findings.violations),
                .exemptions = std::move(findings.exemptions)};
  for (const IndexedRow& row : run.rows) report.rows.push_back(row.outcome);
  return report;
}

// The top-level figures are always numbers: 0 when there was nothing to measure.
ReportJson format_report_json(const Scenario& scenario, const Report& report) {
  const Metrics& metrics = report.metrics;
  return {{"format_version", 1},
          {"scenario", scenario.name},
          {"seed", scenario.seed},
          {"end_s", to_seconds(metrics.end_time)},
          {"downlink_efficiency", metrics.downlink.get_efficiency().value_or(0)},
          {"uplink_efficiency", metrics.uplink.get_efficiency().value_or(0)},
          {"downlink_file_efficiency", metrics.downlink.get_file_efficiency().value_or(0)},
          {"uplink_file_efficiency", metrics.uplink.get_file_efficiency().value_or(0)},
          {"downlink_compression_ratio", format_number(metrics.downlink.get_compression_ratio())},
          {"uplink_compression_ratio", format_number(metrics.uplink.get_compression_ratio())},
          {"push_latency_s", format_percentiles(metrics.push_latency)},
          {"pending_push_count", metrics.pending_push_count},
          {"pull_latency_s", format_percentiles(metrics.pull_latency)},
          {"ideal_push_latency_s", format_percentiles(metrics.ideal_push_latency)},
          {"mean_push_latency_s", to_seconds(metrics.push_latency.value_or(Percentiles{}).mean)},
          {"mean_ideal_push_latency_s", to_seconds(metrics.ideal_push_latency.value_or(Percentiles{}).mean)},
          {"ideal_push_latency_with_outages_s", format_percentiles(metrics.ideal_push_latency_with_outages)},
          {"mean_ideal_push_latency_without_crosslinks_s",
           to_seconds(metrics.ideal_push_latency_without_crosslinks
                          .value_or(metrics.ideal_push_latency.value_or(Percentiles{}))
                          .mean)},
          {"mean_ideal_push_latency_with_outages_s",
           to_seconds(metrics.ideal_push_latency_with_outages.value_or(Percentiles{}).mean)},
          {"startup_ms", format_percentiles(metrics.startup_time, 1ms)},
          {"last_byte_to_visible_s", format_percentiles(metrics.last_byte_to_visible)},
          {"feedback_fraction", metrics.feedback_fraction.value_or(0)},
          {"duplicate_fraction", metrics.duplicate_fraction.value_or(0)},
          {"duplicate_bytes", metrics.downlink.duplicate_bytes + metrics.uplink.duplicate_bytes},
          {"repair_bytes", metrics.downlink.repair_bytes + metrics.uplink.repair_bytes},
          {"delivered_bytes", metrics.delivered_bytes},
          {"downlink", format_link_usage(metrics.downlink)},
          {"uplink", format_link_usage(metrics.uplink)},
          {"admitted_deadline_count", metrics.admitted_deadline_count},
          {"missed_admitted_deadline_count", metrics.missed_admitted_deadline_count},
          {"transfers", format_counts(report)},
          {"violations", format_violations(report)},
          {"exemptions", format_exemptions(scenario, report)},
          {"cpu_seconds",
           format_by_role(metrics.role_usage, [](const RoleUsage& usage) { return usage.cpu_seconds; })},
          {"cpu_seconds_per_gb",
           format_by_role(metrics.role_usage,
                          [](const RoleUsage& usage) { return usage.cpu_seconds_per_gb.value_or(0); })},
          {"peak_rss_bytes",
           format_by_role(metrics.role_usage, [](const RoleUsage& usage) { return usage.peak_rss_bytes; })},
          {"control_bytes_per_gb", format_by_role(metrics.control_bytes,
                                                  [&](std::uint64_t bytes) {
                                                    return metrics.compute_cost_per_gb(bytes).value_or(0);
                                                  })},
          {"emulator_overrun_count", metrics.emulator_overrun_count},
          {"rows", format_rows(report)},
          {"passes", format_passes(scenario, metrics)}};
}

std::string format_report_summary(const Scenario& scenario, const Report& report) {
  std::string counts = fmt::format("{} submitted", report.rows.size());
  for (const RowState state : kRowStates) {
    if (const std::size_t count = count_rows(report, state))
      counts += fmt::format(", {} {}", count, to_string(state));
  }
  std::string text = fmt::format("Scenario {}: {:.1f} s, {:.1f} MB delivered\n", scenario.name,
                                 to_seconds(report.metrics.end_time), report.metrics.delivered_bytes / 1e6);
  text += format_line("Transfers", counts) + format_metric_lines(report.metrics);
  text += format_line("Violations",
                      report.violations.empty() ? "none" : std::to_string(report.violations.size()));
  for (std::size_t index = 0; index < std::min(report.violations.size(), kMaximumSummaryViolations);
       ++index) {
    text += fmt::format("    {}\n", format_violation(report.violations[index]));
  }
  return text;
}

void write_report_file(const ReportJson& report, const Path& output_directory) {
  write_output_file(output_directory / "report.json", report.dump(2) + "\n");
}

}  // namespace obt
