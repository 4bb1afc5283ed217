#include "roles/node/write_watchdog.h"

#include "custody/ledger/disk_probe.h"

namespace obt {
namespace {

constexpr Duration kCheckInterval = 500ms;
constexpr Duration kIdleCheckInterval = 2s;
constexpr Duration kCommitTimeout = 3s;
constexpr Duration kRecoveryDelay =
    5s;  // Each change of owner moves data, so they must not alternate quickly.

}  // namespace

WriteWatchdog::WriteWatchdog(NodeContext& context, Ledger& ledger) : context_(context) {
  ledger.subscribe(kHoldingEvents | EntryEvents{EntryEvent::kCreated}, [this](const CustodyEntry&) {
    has_uncommitted_changes_ = true;
    check_timer_.arm_after(kCheckInterval);
  });
  check_timer_.arm_after(kCheckInterval);
}

void WriteWatchdog::check_disk() {
  const MonotonicTime now = context_.get_time();
  if (!commit_start_time_ && std::exchange(has_uncommitted_changes_, false)) {
    commit_start_time_ = now;
    // A slow spill shows the load of the store, which every other gateway has too.
    context_.store.request_local_commit([this] { commit_start_time_.reset(); });
  }
  const bool is_full = context_.store.get_available_disk_bytes() < kMaximumSegmentBytes;
  if (is_full || (commit_start_time_ && now - *commit_start_time_ >= kCommitTimeout))
    recovery_time_ = now + kRecoveryDelay;
  check_timer_.arm_after(commit_start_time_ ? kCheckInterval : kIdleCheckInterval);

  if (is_writable_ == (now >= recovery_time_)) return;
  is_writable_ = !is_writable_;
  if (is_writable_) {
    context_.problems.clear_problem(kDiskUnwritable);
  } else {
    const Path& directory = context_.cluster.get_node(context_.self).data_directory;
    context_.problems.report_problem(
        kDiskUnwritable,
        {.message = fmt::format("the disk of data_directory={} {}", directory.string(),
                                is_full ? "is full" : "completes no commit"),
         .remedy = "Free space on that disk, or repair it. Other gateways take over meanwhile."});
  }
  writability_observers.notify_observers();
}

}  // namespace obt
