#include "custody/store/disk_problems.h"

#include "base/core/problem.h"

namespace obt {
namespace {

constexpr ProblemKind kDiskError{"disk_error", Severity::kCritical};
constexpr ProblemKind kQuarantinedFiles{"quarantined_files", Severity::kCritical};
constexpr Duration kErrorLifetime = 10s;
constexpr Duration kQuarantineCheckInterval = 10s;

}  // namespace

void DiskProblems::record_outcome(std::string_view operation, const std::optional<Error>& error) {
  if (!error || registry_ == nullptr) return;
  registry_->report_problem(
      kDiskError, {.subject = std::string(operation),
                   .message = fmt::format("a {} failed and will be retried: {}", operation, error->what()),
                   .remedy = "Check the free space, the mount and the kernel log of the data disk."});
  error_expiries_[operation] = loop_.get_time() + kErrorLifetime;
  expiry_timer_.arm_after(kErrorLifetime);
}

void DiskProblems::submit_removal(const std::function<void()>& removal,
                                  const std::function<void()>& completion, Duration retry_delay) {
  loop_.submit_work(WorkLane::kWrite, removal, [=, this](const std::optional<Error>& error) {
    if (!error) return completion();
    record_outcome("file removal", error);
    loop_.schedule_callback(loop_.get_time() + retry_delay, [=, this] {
      submit_removal(removal, completion, std::min(2 * retry_delay, kErrorLifetime / 2));
    });
  });
}

void DiskProblems::record_repair() {
  if (registry_ == nullptr) return;
  registry_->report_problem(
      kDataCorrupted,
      {.message = "stored data was corrupt, and was repaired from its parity", .remedy = kCorruptionRemedy});
  repair_timer_.cancel();
  repair_timer_.arm_after(kCorruptionLifetime);
}

void DiskProblems::clear_expired_errors() {
  std::erase_if(error_expiries_, [&](const auto& item) {
    const auto& [operation, expiry] = item;
    if (expiry <= loop_.get_time()) registry_->clear_problem(kDiskError, std::string(operation));
    return expiry <= loop_.get_time();
  });
  for (const auto& [operation, expiry] : error_expiries_) expiry_timer_.arm_at(expiry);
}

void DiskProblems::check_quarantine() {
  if (registry_ == nullptr) return;
  const auto has_files = std::make_shared<bool>();
  loop_.submit_work(
      WorkLane::kRead, [this, has_files] { *has_files = quarantine_.has_files(); },
      [this, has_files](const std::optional<Error>& error) {
        quarantine_timer_.arm_after(kQuarantineCheckInterval);
        if (error) return record_outcome("listing of quarantined files", error);
        if (!*has_files) return registry_->clear_problem(kQuarantinedFiles);
        registry_->report_problem(
            kQuarantinedFiles,
            {.message = fmt::format(
                 "the journal has lost records; the files that it no longer accounts for are in {}",
                 quarantine_.get_directory().string()),
             .remedy =
                 "Push again what is missing (each .data file is a payload), then delete that directory."});
      });
}

}  // namespace obt
