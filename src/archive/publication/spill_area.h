// The payloads that one gateway keeps below spill/GATEWAY in the object store.
#pragma once

#include <deque>
#include <set>

#include "archive/publication/spilled_payload.h"
#include "archive/publication/staging_queue.h"
#include "base/core/retried_job.h"

namespace obt {

// Methods with the names of CustodyStore's do what those do. The journal of local_store says which payloads
// exist, so that removing one is atomic with the gateway's other records.
class SpillArea {
 public:
  // Blocks while it lists the chunks.
  SpillArea(EventLoop& loop, ProblemRegistry& problems, CustodyStore& local_store, ObjectStore& object_store,
            const std::string& gateway_name);

  // Lists the chunks again if start-up found none, as on a bare mount point, and reads the lost ranges again.
  // Retries until it succeeds. `observer` receives each payload that grew, and those of its new ranges that
  // had been reported as lost.
  void restore_unlisted_payloads(const DiskIntegrity::ScrubObserver& observer);

  bool has_payload(const TransferId& id) const { return payloads_.contains(id); }
  std::vector<PayloadDescriptor> list_payloads() const;
  std::uint64_t get_pending_bytes() const { return pending_bytes_; }
  bool is_rejecting_writes() const { return is_store_unavailable_; }
  bool is_store_slow() const;  // Whether a write is waiting long for the store, or has just done so.
  void write_fragment(Fragment fragment, std::function<void(WriteOutcome)> callback);
  // Calls back, possibly at once, when all earlier write_fragment() calls have called back.
  void wait_for_writes(std::function<void()> callback);

  // These require has_payload(id).
  const IntervalSet& get_durable_ranges(const TransferId& id) const {
    return payloads_.at(id).durable_ranges;
  }
  std::shared_ptr<PayloadReader> open_reader(const TransferId& id) const { return payloads_.at(id).storage; }
  void read_fragment(const TransferId& id, Range range,
                     std::function<void(std::optional<Fragment>)> callback);
  void release_ranges(const TransferId& id, const IntervalSet& ranges) {
    payloads_.at(id).durable_ranges -= ranges;
    payloads_.at(id).lost_ranges -= ranges;
  }
  void remove_payload(const TransferId& id);

 private:
  struct Payload {
    std::shared_ptr<SpilledPayload> storage;
    IntervalSet durable_ranges;
    bool is_recorded = false;  // Its record is committed, so a restart finds its chunks.
    IntervalSet lost_ranges;   // Their chunks were missing or damaged at a read.

    void add_chunk(const SpillChunk& chunk) {
      storage->add_chunk(chunk);
      durable_ranges.add_range(chunk.get_range());
    }
  };

  struct ChunkWrite {
    std::shared_ptr<SpilledPayload> storage;
    SpillChunk chunk;
    std::vector<Fragment> fragments;
    std::vector<std::function<void(WriteOutcome)>> callbacks;
    WriteOutcome outcome = WriteOutcome::kFailed;
  };
  using SharedWrite = std::shared_ptr<ChunkWrite>;

  struct Waiter {
    std::uint64_t end_serial_number = 0;
    std::function<void()> callback;
  };

  void add_payload(const PayloadDescriptor& descriptor);
  std::vector<std::string> list_chunk_names();  // Blocks.
  std::set<TransferId> add_listed_chunks(
      const std::vector<std::string>& names);            // Returns the payloads that grew.
  Payload* find_payload(const SpilledPayload& storage);  // Null once it has been removed.
  void start_writes();
  void commit_write(const SharedWrite& write, const std::optional<Error>& error);
  void finish_write(ChunkWrite& write);
  void notify_waiters();
  void remove_chunks(const std::vector<SpillChunk>& chunks);  // Retries until it succeeds.
  JobAttempt prepare_recovery();
  JobAttempt prepare_listing();
  JobAttempt prepare_removal();
  JobAttempt prepare_probe();

  EventLoop& loop_;
  CustodyStore& local_store_;
  ObjectStore& object_store_;
  const std::string key_;
  std::map<TransferId, Payload> payloads_;
  // Of chunks that this disk does not know. They count again once their payload is received again.
  std::set<TransferId> orphaned_ids_;
  bool may_have_unlisted_chunks_ = false;  // The store may have been unmounted at the start.
  IntervalSet own_serial_numbers_;         // Of this process.
  DiskIntegrity::ScrubObserver listing_observer_;
  std::vector<SharedWrite> queued_writes_;
  std::uint64_t next_serial_number_ = 0;
  std::map<std::uint64_t, MonotonicTime> write_start_times_;  // Of the unfinished writes, by serial number.
  MonotonicTime slow_write_expiry_;
  std::deque<Waiter> waiters_;
  std::uint64_t pending_bytes_ = 0;
  std::vector<SpillChunk> obsolete_chunks_;
  // From a failed write until probe_job_ has repeated it, writes fail at once, so that they do not delay
  // commits.
  SharedWrite failed_write_;
  std::atomic<bool> is_store_unavailable_ = false;
  StagingQueue write_queue_;
  Timer write_timer_{loop_, [this] { start_writes(); }};
  RetriedJob listing_job_;
  RetriedJob removal_job_;
  RetriedJob probe_job_;
};

}  // namespace obt
