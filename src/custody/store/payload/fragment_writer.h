// Groups received fragments into batches that a worker verifies and writes. One sync then covers all batches
// of a payload that were written meanwhile, so a slow sync delays acknowledgments but does not limit the
// rate. When more payloads await a sync than there are threads, one sync covers all of them.
#pragma once

#include <deque>

#include "custody/store/payload/payload_index.h"
#include "custody/store/peak_latency.h"

namespace obt {

struct FragmentWrite {
  SharedPayload payload;
  Range range;
  std::function<void(WriteOutcome)> callback;
};

// Call it on the loop's thread only.
class FragmentWriter {
 public:
  // After each batch, receives the writes whose ranges were added to the index and now await a commit. The
  // batch's other writes have called back.
  using BatchHandler = std::function<void(std::vector<FragmentWrite>)>;

  FragmentWriter(Path data_directory, FileSystem& file_system, EventLoop& loop, PayloadIndex& index,
                 DiskProblems& problems, BatchHandler handler);

  void write_fragment(Fragment fragment, std::function<void(WriteOutcome)> callback);
  // Starts the queued writes without waiting for more. Returns a sequence number for has_finished().
  std::uint64_t flush_writes();
  bool has_finished(std::uint64_t flush_sequence) const;

  std::uint64_t get_pending_bytes() const;
  std::uint64_t get_reserved_bytes() const { return reserved_bytes_; }  // Pending bytes, less duplicates.

 private:
  struct QueuedWrite {
    std::uint64_t sequence = 0;
    Range range;
    Fragment fragment;  // Until it is written.
    std::function<void(WriteOutcome)> callback;
    IntervalSet reserved_ranges;  // What was neither stored nor pending when it was queued.
    IntervalSet new_ranges;       // What was not stored when its batch started.
    WriteOutcome outcome = WriteOutcome::kFailed;
  };
  struct PayloadBatch {
    SharedPayload payload;
    std::uint64_t sync_failure_count = 0;  // Of its queue, when it started.
    std::vector<QueuedWrite> writes;
    Blobs blobs;
    FileStorage::OpenFiles unsynced_files;
    std::optional<Error> error;
  };
  struct PayloadQueue {
    SharedPayload payload;
    std::deque<QueuedWrite> writes;
    MonotonicTime enqueue_time;  // When `writes` last became non-empty.
    IntervalSet reserved_ranges;
    std::size_t unfinished_count = 0;
    std::vector<PayloadBatch> unsynced_parts;
    bool is_sync_scheduled = false;
    std::uint64_t sync_failure_count = 0;
  };
  using Batch = std::vector<PayloadBatch>;
  struct PayloadSync {
    PayloadQueue* queue = nullptr;
    Batch parts;
    std::optional<Error> error;
  };
  using SyncGroup = std::vector<PayloadSync>;

  void reject_fragment(std::uint64_t sequence, std::function<void(WriteOutcome)> callback);
  void start_batches();
  MonotonicTime compute_write_time(const PayloadQueue& queue) const;
  Batch collect_batch();
  PayloadBatch collect_writes(PayloadQueue& queue, std::uint64_t limit_bytes, std::uint64_t& batch_bytes);
  void process_batch(Batch& batch) const;
  void create_files(Batch& batch) const;
  void store_writes(PayloadBatch& part) const;
  void handle_written_batch(Batch batch);
  void schedule_sync(PayloadQueue& queue);
  void start_syncs();
  void start_sync(std::size_t payload_count);
  void sync_payloads(SyncGroup& group) const;
  void handle_sync_result(PayloadQueue& queue, Batch parts, const std::optional<Error>& error);
  void finish_parts(Batch parts);
  void update_index(const PayloadBatch& part);

  const Path data_directory_;
  FileSystem& file_system_;
  EventLoop& loop_;
  PayloadIndex& index_;
  DiskProblems& problems_;
  BatchHandler handler_;
  Timer timer_;

  std::unordered_map<const Payload*, PayloadQueue> queues_;
  std::deque<PayloadQueue*> waiting_queues_;  // Those with writes, in round-robin order.
  std::deque<PayloadQueue*> unsynced_queues_;
  std::set<std::uint64_t> unfinished_sequences_;
  std::uint64_t next_sequence_ = 0;
  std::uint64_t queued_bytes_ = 0;
  std::uint64_t unwritten_bytes_ = 0;
  std::uint64_t unsynced_bytes_ = 0;
  std::uint64_t reserved_bytes_ = 0;
  std::size_t file_queue_count_ = 0;  // Queues of payloads that are not inline.
  PeakLatency write_latency_;
  std::size_t running_batch_count_ = 0;
  std::size_t running_sync_count_ = 0;
  std::size_t unsynced_part_count_ = 0;  // Those of running batches and syncs included.
  MonotonicTime next_batch_time_;        // Until then, only a full batch starts.
};

}  // namespace obt
