// The check that only complete, correct files are visible, once each.
#include "programs/lab/analysis/promise_checker.h"
#include "programs/lab/scenario_cluster.h"

namespace obt {
namespace {

// The id of the attempt without a reply that has delivered `file`, if the row's reply is to another transfer.
std::optional<TransferId> find_unanswered_attempt(const RunIndex& run, const ObservedTransfer& observed,
                                                  const ObservedFile& file) {
  const auto period = std::ranges::find_if(run.statuses, [&](const StatusPeriod& candidate) {
    return candidate.node == file.node && candidate.status->path == file.path;
  });
  if (period == run.statuses.end() || !observed.reply || observed.reply->id == period->status->id)
    return std::nullopt;
  return period->status->id;
}

// A pull of a replaced shard gets the new version if it was submitted later, and otherwise the version that a
// node listed first. Only a lost submission or a lost record permits either.
Sha256Digest select_expected_digest(const RunIndex& run, std::size_t row_index, const ObservedFile& file) {
  const ObservedTransfer& observed = run.observation.transfers[row_index];
  if (!observed.replacement_sha256) return observed.source_sha256;
  const bool has_loss = run.find_submission_loss(row_index, observed.reply_time) ||
                        run.faults.find_record_loss(run.get_log_key(row_index), {0s, file.time}, file.time);
  if (!has_loss) {
    if (run.scenario.transfers[row_index].time > observed.replacement_time)
      return *observed.replacement_sha256;
    if (const std::optional<TransferId> id = find_unanswered_attempt(run, observed, file)) {
      const auto event = std::ranges::find(run.trace, *id, [](const auto* entry) { return entry->event.id; });
      // A data set's pull is traced only from its ticket on, and a gateway's clock can be ahead.
      if (event != run.trace.end() &&
          std::min<Duration>((*event)->time, get_creation_time(*id) - run.observation.origin) >
              observed.replacement_time)
        return *observed.replacement_sha256;
      for (const StatusPeriod& period : run.statuses) {
        if (period.status->id == *id && period.status->content) return period.status->content->sha256;
      }
    }
    // A file can precede both the replacement and the reply to a retry, which is then a second transfer.
    if (observed.reply && observed.reply->content &&
        file.time >= std::min(observed.reply_time, observed.replacement_time))
      return observed.reply->content->sha256;
    for (const StatusPeriod& period : run.statuses) {
      if (period.start <= file.time && period.status->content &&
          run.find_row_index(period.status->id) == row_index)
        return period.status->content->sha256;
    }
  }
  return file.sha256 == observed.replacement_sha256 ? file.sha256 : observed.source_sha256;
}

std::optional<std::string> find_file_defect(const RunIndex& run, std::size_t row_index,
                                            const ObservedFile& file, Findings& findings) {
  const auto is_exempt = std::bind_front(&Findings::add_exemption, &findings, Promise::kIntegrity);
  const ScenarioTransfer& transfer = run.scenario.transfers[row_index];
  const ObservedTransfer& observed = run.observation.transfers[row_index];
  if (const Sha256Digest expected_sha256 = select_expected_digest(run, row_index, file);
      file.sha256 != expected_sha256) {
    return fmt::format("has sha256={}, but its source has {}", format_hex(file.sha256),
                       format_hex(expected_sha256));
  }
  if (file.node != transfer.node || file.direction != transfer.direction || file.stream != transfer.stream) {
    return "is not in the stream that it was submitted to";
  }
  if (!file.is_intact_at_end && !is_exempt(Limit::kDestroyedCopies, row_index, run.find_file_loss(file)))
    return "changed or disappeared after it became visible";
  const std::vector<const ObservedFile*>& files = run.rows[row_index].files;
  if (&file == files.front()) return std::nullopt;
  const ObservedFile& previous_file = **std::prev(std::ranges::find(files, &file));
  // The retry of a ground request pulls the shard again if that was replaced.
  if (transfer.ordered_by != kNoNode && previous_file.sha256 == observed.source_sha256 &&
      file.sha256 == observed.replacement_sha256 && observed.reply_time > observed.replacement_time &&
      find_unanswered_attempt(run, observed, previous_file))
    return std::nullopt;
  // A submission that is lost before its reply takes its idempotency key along, and the client repeats it.
  if (is_exempt(Limit::kForgottenFact, row_index, run.find_commit_loss(previous_file, file.time)) ||
      is_exempt(Limit::kForgottenFact, row_index, run.find_submission_loss(row_index, observed.reply_time)))
    return std::nullopt;
  return fmt::format("is a second publication of {}", previous_file.path);
}

}  // namespace

void check_integrity(const RunIndex& run, Findings& findings) {
  std::vector<Violation>& violations = findings.violations;
  const Duration end_time = run.observation.end_time;
  for (const std::string& path : run.observation.unexpected_paths) {
    violations.push_back({Promise::kIntegrity, end_time, {}, path + " is not a published file"});
  }
  for (const ObservedFile& file : run.observation.files) {
    if (parse_transfer_name(file.name).value_or(run.rows.size()) < run.rows.size()) continue;
    violations.push_back({Promise::kIntegrity, file.time, {}, file.path + " was never submitted"});
  }
  for (std::size_t index = 0; index < run.rows.size(); ++index) {
    const IndexedRow& row = run.rows[index];
    for (const ObservedFile* file : row.files) {
      if (const auto defect = find_file_defect(run, index, *file, findings)) {
        violations.push_back({Promise::kIntegrity, file->time, index, file->path + " " + *defect});
      }
    }
    for (const auto& [node, status] : row.final_statuses) {
      if (status->state != TransferState::kVisible || !row.files.empty()) continue;
      violations.push_back({Promise::kIntegrity, end_time, index,
                            run.scenario.get_node(node).name + " reports it visible, but no file appeared"});
    }
  }
}

}  // namespace obt
