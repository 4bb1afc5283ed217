#include "roles/gateway/mirror/mirror_repairer.h"

#include <ranges>

#include "base/core/deferred_error.h"

namespace obt {
namespace {

constexpr Duration kMinimumRepairInterval = 2s;
constexpr Duration kMaximumRepairInterval = 10min;

}  // namespace

void MirrorRepairer::start_due_repairs(const std::shared_ptr<StoreMirror>& mirror,
                                       const MirrorRepairScope& scope) {
  const MonotonicTime now = context_.get_time();
  const bool is_new_mirror = std::exchange(mirror_, mirror) != mirror;
  if (!is_new_mirror && (is_running_ || now < next_start_time_)) return;
  const std::uint64_t interruption_count = mirror->get_interruption_count();
  // A whole copy brings a new epoch, and only a repair notes which files its records name as missing.
  if (const std::uint64_t epoch = primary_->find_log_registry()->get_epoch()->number;
      std::exchange(epoch_, epoch) != epoch)
    progress_ = {};
  for (const std::string& log_key : scope.other_logs) progress_.repaired_logs.erase(log_key);
  if (std::exchange(interruption_count_, interruption_count) != interruption_count || is_new_mirror) {
    progress_ = {};
    is_finished_ = false;
  }
  const auto is_complete = [scope](const Progress& progress) {
    return std::ranges::includes(progress.repaired_logs, scope.own_logs) &&
           (progress.has_repaired_remainder || !scope.is_coordinator);
  };
  is_running_ = !is_complete(progress_) || mirror->has_missing_files();
  if (!is_running_ || is_new_mirror) error_.reset();
  if (!is_running_) {
    is_finished_ = true;
    return;
  }
  const auto progress = std::make_shared<Progress>(progress_);
  context_.loop.submit_work(
      WorkLane::kRequest, [=, primary = primary_] { run_repairs(*mirror, *primary, scope, *progress); },
      [=, this](const std::optional<Error>& error) {
        if (mirror != mirror_) return;
        is_running_ = false;
        progress_ = *progress;
        is_finished_ |= is_complete(progress_);
        // The supervisor reports an outage.
        error_ = error && error->get_code() == ErrorCode::kUnavailable ? std::nullopt : error;
        next_start_time_ = context_.get_time() + std::clamp(context_.get_time() - now, kMinimumRepairInterval,
                                                            kMaximumRepairInterval);
      });
}

bool MirrorRepairer::may_lack_data(const std::shared_ptr<StoreMirror>& mirror) const {
  if (mirror != mirror_) return mirror->get_interruption_count() > 0;
  return error_ || mirror->get_interruption_count() != interruption_count_ ||
         (interruption_count_ > 0 && !is_finished_);
}

// The failure of one log delays no other.
void MirrorRepairer::run_repairs(StoreMirror& mirror, ObjectStore& primary, const MirrorRepairScope& scope,
                                 Progress& progress) {
  std::set<std::string> log_keys = scope.own_logs;
  const bool includes_remainder = scope.is_coordinator && !progress.has_repaired_remainder;
  if (includes_remainder) {
    for (const std::string& log_key : list_log_keys(primary)) {
      if (!scope.other_logs.contains(log_key)) log_keys.insert(log_key);
    }
  }
  DeferredError error;
  const auto repair_once = [&](const std::string& key, const std::function<bool()>& repair) {
    if (progress.repaired_logs.contains(key)) return;
    error.run_step([&] {
      if (repair()) progress.repaired_logs.insert(key);
    });
  };
  // Deletions wait for the other logs.
  for (const std::string& log_key : std::views::reverse(log_keys))
    repair_once(log_key, [&] { return mirror.repair_log(log_key); });
  if (includes_remainder) {
    repair_once(*log_keys.insert("shards").first, [&] {
      mirror.repair_shards();
      return true;
    });
    progress.has_repaired_remainder = std::ranges::includes(progress.repaired_logs, log_keys);
  }
  error.run_step([&] { mirror.copy_returned_files(); });
  error.throw_if_set();
}

}  // namespace obt
