#include "custody/store/scrubber.h"

#include <spdlog/spdlog.h>

namespace obt {
namespace {

constexpr Duration kIdleDelay = 2s;
constexpr double kScrubBytesPerSecond = 16 * kMebibyte;
constexpr std::uint64_t kMinimumStepBytes = 64 * kKibibyte;  // What a smaller read counts toward that rate.
// The pause between passes doubles. A start is when faults are likeliest: it may follow a power or disk
// failure.
constexpr Duration kFirstPassInterval = 3s;
constexpr Duration kMaximumPassInterval = 1h;
constexpr Duration kFirstRetryDelay = 1s;
constexpr Duration kMaximumRetryDelay = 10min;

struct FrameScrubResult {
  std::uint64_t scrubbed_bytes = 0;
  bool is_intact = false;  // After the repairs.
};

FrameScrubResult repair_frames(FileSystem& file_system, const Journal::CommittedFile& committed) {
  FrameFile file(file_system, committed.path, committed.number, OpenMode::kReadWrite, CacheMode::kDirect);
  const std::uint64_t end_offset = std::min(
      committed.end_offset, file_system.get_status(committed.path).value_or(FileStatus{}).size_bytes);
  std::uint64_t offset = 0;
  bool is_intact = true;
  while (offset < end_offset) {
    const std::optional<Frame> frame = file.find_frame(offset);
    if (!frame || frame->extent.end > committed.end_offset) break;
    const bool is_repaired = frame->is_seal() || file.repair_frame(*frame);
    is_intact = is_intact && is_repaired && frame->extent.begin == offset;
    offset = frame->extent.end;
  }
  return {offset, is_intact && offset >= end_offset};
}

IntervalSet find_intact_ranges(PayloadStorage& storage, IntervalSet ranges) {
  IntervalSet intact_ranges;
  while (!ranges.empty()) {
    const Range range = ranges.find_first_overlap(storage.get_stripe(ranges.front().begin));
    intact_ranges |= range - storage.read_checked_fragment(range).corrupt_ranges;
    ranges.remove_range(range);
  }
  return intact_ranges;
}

}  // namespace

void Scrubber::start_passes(DiskIntegrity::ScrubObserver observer) {
  observer_ = std::move(observer);
  pass_interval_ = kFirstPassInterval;
  pass_timer_.arm_after(pass_interval_);
  for (const auto& [id, payload] : index_.get_payloads()) schedule_retries(payload);
}

void Scrubber::start_pass() {
  journal_files_ = journal_.list_committed_files();
  next_id_ = {};
  next_offset_ = 0;
  run_step();
}

void Scrubber::run_step() {
  if (loop_.get_time() < last_activity_time_ + kIdleDelay)
    return step_timer_.arm_at(last_activity_time_ + kIdleDelay);
  if (!journal_files_.empty()) {
    scrub_journal_file(journal_files_.back());
    return journal_files_.pop_back();
  }
  if (scrub_next_range()) return;
  pass_timer_.arm_after(pass_interval_);
  pass_interval_ = std::min(2 * pass_interval_, kMaximumPassInterval);
}

// A file is not found if it was removed during the step.
void Scrubber::finish_step(std::uint64_t scrubbed_bytes, const std::optional<Error>& error) {
  if (error && error->get_code() != ErrorCode::kNotFound)
    spdlog::warn("a scrub step failed: {}", error->what());
  step_timer_.arm_after(from_seconds(std::max(scrubbed_bytes, kMinimumStepBytes) / kScrubBytesPerSecond));
}

void Scrubber::scrub_journal_file(const Journal::CommittedFile& file) {
  const auto result = std::make_shared<FrameScrubResult>();
  loop_.submit_work(
      WorkLane::kArchive, [this, file, result] { *result = repair_frames(file_system_, file); },
      [this, file, result](const std::optional<Error>& error) {
        if (!result->is_intact && journal_.replace_damaged_file(file)) schedule_commit_();
        finish_step(result->scrubbed_bytes, error);
      });
}

// Returns false at the end of the pass.
bool Scrubber::scrub_next_range() {
  const auto& payloads = index_.get_payloads();
  for (auto item = payloads.lower_bound(next_id_); item != payloads.end(); ++item) {
    const SharedPayload& payload = item->second;
    if (std::exchange(next_id_, item->first) != item->first) next_offset_ = 0;
    Range range = payload->durable_ranges.find_first_overlap({next_offset_, UINT64_MAX});
    if (range.empty()) continue;
    next_offset_ = range.end = std::min(range.end, payload->storage->get_stripe(range.begin).end);
    const auto read = std::make_shared<PayloadRead>(payload, range);
    loop_.submit_work(
        WorkLane::kArchive,
        [read] {
          read->read_segments();
          read->repair_redundancy();
        },
        [this, read, payload, range](const std::optional<Error>& error) {
          finish_step(range.size(), error);
          const IntervalSet lost_ranges = read->drop_damaged_ranges(index_);
          if (lost_ranges.empty()) return;
          schedule_retries(payload);
          observer_(payload->get_descriptor().id, lost_ranges);
        });
    return true;
  }
  return false;
}

void Scrubber::schedule_retries(const SharedPayload& payload) {
  if (observer_ && !payload->damage.ranges.empty() && retried_payloads_.insert(payload).second) {
    retry_damaged_ranges(payload, kFirstRetryDelay);
  }
}

void Scrubber::retry_damaged_ranges(const SharedPayload& payload, Duration delay) {
  const auto intact_ranges = std::make_shared<IntervalSet>();
  const auto restore_ranges = [this, payload, delay, intact_ranges](const std::optional<Error>&) {
    const IntervalSet ranges = (*intact_ranges & payload->damage.ranges) - payload->writing_ranges;
    if (!payload->is_removed && !ranges.empty()) {
      const TransferId& id = payload->get_descriptor().id;
      spdlog::warn("event=ranges_restored id={} ranges=\"{}\"", to_string(id), ranges.to_string());
      index_.add_ranges(payload, ranges);
      observer_(id, {});
    }
    if (payload->is_removed || payload->damage.ranges.empty()) {
      retried_payloads_.erase(payload);
    } else {
      retry_damaged_ranges(payload, std::min(2 * delay, kMaximumRetryDelay));
    }
  };
  loop_.schedule_callback(loop_.get_time() + delay, [this, payload, intact_ranges, restore_ranges] {
    loop_.submit_work(
        WorkLane::kArchive,
        [payload, intact_ranges, ranges = payload->damage.ranges] {
          *intact_ranges = find_intact_ranges(*payload->storage, ranges);
        },
        restore_ranges);
  });
}

}  // namespace obt
