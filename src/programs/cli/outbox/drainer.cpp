#include "programs/cli/outbox/drainer.h"

#include <poll.h>

#include <thread>

#include "base/platform/posix_file_system.h"
#include "programs/cli/text_format.h"

namespace obt {
namespace {

constexpr Duration kOutboxPollInterval = 50ms;

std::optional<OutboxEntry> find_first_entry(const CheckpointOutbox& outbox) try {
  std::vector<OutboxEntry> entries = outbox.list_entries();
  return entries.empty() ? std::nullopt : std::optional(std::move(entries.front()));
} catch (const Error&) {
  return std::nullopt;  // The next attempt to drain it reports the error.
}

}  // namespace

Drainer::Drainer(ClientSession& session, const SubmissionOptions& options, CheckpointOutbox& outbox)
    : session_(session), options_(options), outbox_(outbox) {
  if (const std::string stream = outbox.bind_stream(options.stream); stream != options.stream) {
    throw UsageError(
        fmt::format("--stream: this outbox belongs to the stream {}; use another outbox, or delete {}",
                    stream, (outbox.get_directory() / "stream").string()));
  }
}

void Drainer::drain_until(const std::function<bool()>& should_stop) {
  while (!should_stop()) {
    if (!is_retry_due() || drain_entry() != CheckpointOutbox::DrainResult::kRemoved)
      std::this_thread::sleep_for(failure_ ? 5 * kOutboxPollInterval : kOutboxPollInterval);
  }
}

ExitStatus Drainer::finish_draining(Duration timeout) {
  const MonotonicTime deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    const std::optional<CheckpointOutbox::DrainResult> result = drain_entry();
    if (result == CheckpointOutbox::DrainResult::kEmpty)
      return has_quarantined_entry_ ? ExitStatus::kAbandonedOrFailed : ExitStatus::kSuccess;
    if (result == CheckpointOutbox::DrainResult::kLocked) std::this_thread::sleep_for(kOutboxPollInterval);
    if (result) continue;
    if (!outbox_.supersede_entries(keep_latest_).empty()) continue;
    if (failure_->status == ExitStatus::kAbandonedOrFailed || std::chrono::steady_clock::now() >= deadline)
      return failure_->status;
    std::this_thread::sleep_until(std::min(deadline, failure_->retry_time));
  }
}

std::optional<CheckpointOutbox::DrainResult> Drainer::drain_entry() {
  const MonotonicTime start_time = std::chrono::steady_clock::now();
  try {
    // Otherwise the node applies keep_latest, and only to pushes that have not started.
    if (failure_ && keep_latest_ > 0 && failure_->index > 0) outbox_.supersede_entries(keep_latest_);
    if (failure_ && failure_->is_node_unavailable) outbox_.copy_reused_links();
    const CheckpointOutbox::DrainResult result =
        outbox_.drain_first_entry(std::bind_front(&Drainer::push_entry, this));
    failure_.reset();
    return result;
  } catch (const std::runtime_error& error) {
    record_failure(error, start_time);
    return quarantine_failed_entry() ? std::optional(CheckpointOutbox::DrainResult::kRemoved) : std::nullopt;
  }
}

// The last entry stays, so that its failure remains visible until the job has a newer checkpoint.
bool Drainer::quarantine_failed_entry() try {
  if (!failure_->is_content_lost) return false;
  const std::vector<OutboxEntry> entries = outbox_.list_entries();
  if (entries.size() < 2 || entries.front().index != failure_->index) return false;
  const std::optional<Path> path = outbox_.quarantine_entry(failure_->index);
  if (!path) return false;
  fmt::print(stderr, "obt: {} is not pushed; its remaining files are in {}\n",
             describe_entry(entries.front()), path->string());
  failure_.reset();
  has_quarantined_entry_ = true;
  return true;
} catch (const Error&) {
  return false;  // The next attempt repeats this.
}

void Drainer::push_entry(const OutboxEntry& entry, const Upload* upload) {
  if (upload == nullptr)
    return fmt::print(stderr, "obt: {} is not pushed: {}\n", describe_entry(entry),
                      explain_entry_state(entry));
  Submission submission = options_.create_submission();
  submission.keep_latest = keep_latest_;
  submission.idempotency_key = entry.record.idempotency_key;
  submission.group_member = entry.record.group_member;
  reject_keep_latest(submission.group_member, submission.keep_latest);
  if (submission.keep_latest > 0 && !is_resumable_name(entry.record.name)) {
    const Json page = session_.client.get_json(
        "/v1/status",
        {{"stream", options_.stream}, {"direction", "push"}, {"state", "queued,active"}, {"limit", "0"}});
    for (const Json& push : page["transfers"])
      if (is_resumable_name(push["name"].get<std::string>())) submission.keep_latest = 0;
  }
  Json transfer = push_upload(session_.client, *upload, submission);
  transfer["outbox_index"] = entry.index;
  if (transfer["state"] == "refused")
    throw Error(ErrorCode::kStorageExhausted, "refused: {}", transfer["reason"].get<std::string>());
  print_progress(session_.use_json, transfer,
                 format_table({{transfer["id"], transfer["name"], transfer["state"], transfer["reason"]}}));
}

void Drainer::record_failure(const std::runtime_error& error, MonotonicTime start_time) {
  constexpr Duration kMaximumDelay = 30s;
  // A damaged entry is read and sent whole in each attempt.
  constexpr int kDelayToAttemptTimeRatio = 20;
  const auto* known_error = dynamic_cast<const Error*>(&error);
  const ErrorCode code = known_error != nullptr ? known_error->get_code() : ErrorCode::kIo;
  const MonotonicTime now = std::chrono::steady_clock::now();
  const std::optional<OutboxEntry> entry = find_first_entry(outbox_);
  Failure failure{.status = code == ErrorCode::kStorageExhausted ? ExitStatus::kRefused : ExitStatus::kError,
                  .message = error.what(),
                  .index = entry ? entry->index : 0,
                  .is_node_unavailable = code == ErrorCode::kUnavailable,
                  .retry_delay = 1s};
  if (failure_ && failure_->index == failure.index && code != ErrorCode::kUnavailable)
    failure.retry_delay = std::min(2 * failure_->retry_delay, kMaximumDelay);
  failure.retry_time = now + failure.retry_delay;
  if (entry) failure.message = fmt::format("{} is blocked: {}", describe_entry(*entry), failure.message);
  if (dynamic_cast<const DamagedEntryError*>(&error) != nullptr) {
    failure.status = ExitStatus::kAbandonedOrFailed;
    failure.is_content_lost =
        code == ErrorCode::kMalformedData && entry && entry->state == OutboxState::kBlocked;
    failure.message += fmt::format(". Repair it, or run `obt outbox discard {} {}`",
                                   outbox_.get_directory().string(), failure.index);
    failure.retry_time += kDelayToAttemptTimeRatio * (now - start_time);
  }
  if (!failure_ || failure_->message != failure.message) fmt::print(stderr, "obt: {}\n", failure.message);
  failure_ = std::move(failure);
}

// The delay ends early if the entry has been discarded or superseded.
bool Drainer::is_retry_due() const {
  if (!failure_ || std::chrono::steady_clock::now() >= failure_->retry_time) return true;
  const std::optional<OutboxEntry> entry = find_first_entry(outbox_);
  return entry && (entry->index != failure_->index || entry->state == OutboxState::kSuperseded);
}

ExitStatus drain_outbox(ClientSession& session, const SubmissionOptions& options, const Path& directory,
                        const std::function<bool()>& should_finish, Duration timeout) {
  if (should_finish() && !exists(directory))
    fmt::print(stderr, "obt: {} did not exist, so nothing was committed to it\n", directory.string());
  PosixFileSystem file_system;
  CheckpointOutbox outbox(file_system, directory, CheckpointOutbox::Mode::kCreateIfMissing);
  Drainer drainer(session, options, outbox);
  drainer.drain_until(should_finish);
  return drainer.finish_draining(timeout);
}

std::string describe_entry(const OutboxEntry& entry) {
  if (entry.record.name.empty()) return fmt::format("entry {}", entry.index);
  return fmt::format("entry {} ({})", entry.index, entry.record.name);
}

std::string explain_entry_state(const OutboxEntry& entry) {
  if (entry.state == OutboxState::kSuperseded)
    return "it was superseded by newer entries, under --keep-latest";
  if (entry.state == OutboxState::kInterrupted) return "its commit was interrupted";
  return entry.record.failure;
}

void print_progress(bool use_json, const Json& document, std::string_view text) try {
  print_result(use_json, document, text);
} catch (const Error&) {
  std::clearerr(stdout);
}

bool is_standard_input_closed() {
  pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
  std::array<char, 4096> ignored_bytes{};
  return poll(&input, 1, 0) > 0 && read(STDIN_FILENO, ignored_bytes.data(), ignored_bytes.size()) <= 0;
}

}  // namespace obt
