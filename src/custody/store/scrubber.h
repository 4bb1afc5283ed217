// Reads all stored data in idle time, so that a damaged block is repaired before a second one joins it.
#pragma once

#include "custody/store/payload/payload_read.h"

namespace obt {

// Call it on the loop's thread only.
class Scrubber {
 public:
  Scrubber(FileSystem& file_system, EventLoop& loop, Journal& journal, PayloadIndex& index,
           std::function<void()> schedule_commit)
      : file_system_(file_system),
        loop_(loop),
        journal_(journal),
        index_(index),
        schedule_commit_(std::move(schedule_commit)) {}

  // `observer` must commit the changes to the index.
  void start_passes(DiskIntegrity::ScrubObserver observer);
  void record_activity() { last_activity_time_ = loop_.get_time(); }
  // Reads the payload's damaged ranges again, at growing intervals, and restores those that are intact.
  void schedule_retries(const SharedPayload& payload);

 private:
  void start_pass();
  void run_step();
  void finish_step(std::uint64_t scrubbed_bytes, const std::optional<Error>& error);
  void scrub_journal_file(const Journal::CommittedFile& file);
  bool scrub_next_range();
  void retry_damaged_ranges(const SharedPayload& payload, Duration delay);

  FileSystem& file_system_;
  EventLoop& loop_;
  Journal& journal_;
  PayloadIndex& index_;
  const std::function<void()> schedule_commit_;
  DiskIntegrity::ScrubObserver observer_;
  MonotonicTime last_activity_time_;
  Duration pass_interval_{};
  std::set<SharedPayload> retried_payloads_;

  // What remains of the running pass.
  std::vector<Journal::CommittedFile> journal_files_;
  TransferId next_id_;
  std::uint64_t next_offset_ = 0;

  Timer pass_timer_{loop_, [this] { start_pass(); }};
  Timer step_timer_{loop_, [this] { run_step(); }};
};

}  // namespace obt
