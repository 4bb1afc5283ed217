#include "custody/store/payload/fragment_writer.h"

#include <algorithm>

#include "custody/store/disk_space.h"
#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

constexpr Duration kBatchInterval = 25ms;
// Each batch costs three syncs, so a fast link's batches are less frequent (journal/data-path.md).
constexpr Duration kBulkBatchInterval = 50ms;
constexpr std::uint64_t kBulkBatchBytes = 2 * kMebibyte;
constexpr std::uint64_t kFullBatchBytes = 12 * kMebibyte;
// Writes to one file are serial, so a disk with a higher latency than this gets proportionally larger
// batches.
constexpr Duration kFullBatchLatency = 80ms;
constexpr double kMaximumBatchScale = 5;
constexpr std::size_t kMaximumBatchFiles = 64;
// With many files, each one's fragments accumulate for a while, which bounds the writes and syncs per second.
constexpr Duration kCoalescingDelayPerFile = 500us;
constexpr Duration kMaximumCoalescingDelay = 200ms;
constexpr std::uint64_t kMaximumCoalescingBytes = 64 * kMebibyte;
// With fewer files, FileSystem::sync_paths() would sync one after another.
constexpr std::size_t kMinimumGroupPayloads = 33;
constexpr std::size_t kMaximumRunningBatches = 6;  // Without AVX-512, each verifies about 6 Gbit/s.
constexpr std::size_t kMaximumRunningSyncs =
    24;  // Fewer than the lane's threads, so that commits do not wait.
// Each keeps two files open, even after FileCache has evicted them. At this count, no batch starts.
constexpr std::size_t kMaximumUnsyncedParts = 256;
constexpr std::uint64_t kUnsyncedAllowanceBytes =
    512 * kMebibyte;  // More counts as pending, which slows the senders.

std::optional<Error> capture_disk_error(const auto& operation) {
  try {
    operation();
    return std::nullopt;
  } catch (const Error& error) {
    return error;
  }
}

void sync_each_file_once(const FileStorage::OpenFiles& files) {
  for (auto file = files.begin(); file != files.end(); ++file) {
    if (std::find(files.begin(), file, *file) == file) (*file)->sync_data();
  }
}

}  // namespace

FragmentWriter::FragmentWriter(Path data_directory, FileSystem& file_system, EventLoop& loop,
                               PayloadIndex& index, DiskProblems& problems, BatchHandler handler)
    : data_directory_(std::move(data_directory)),
      file_system_(file_system),
      loop_(loop),
      index_(index),
      problems_(problems),
      handler_(std::move(handler)),
      timer_(loop, [this] { start_batches(); }) {}

void FragmentWriter::write_fragment(Fragment fragment, std::function<void(WriteOutcome)> callback) {
  const std::uint64_t sequence = next_sequence_++;
  unfinished_sequences_.insert(sequence);
  const PayloadDescriptor& descriptor = fragment.descriptor;
  const Range range = fragment.get_range();
  SharedPayload payload = index_.find_payload(descriptor.id);
  if (!is_valid_fragment_range(descriptor, range) || (payload && payload->get_descriptor() != descriptor)) {
    return reject_fragment(sequence, std::move(callback));
  }
  if (!payload) payload = index_.create_empty_payload(descriptor);

  PayloadQueue& queue = queues_[payload.get()];
  if (!std::exchange(queue.payload, payload) && payload->get_file_storage()) ++file_queue_count_;
  IntervalSet reserved_ranges = IntervalSet(range) - payload->stored_ranges - queue.reserved_ranges;
  queue.reserved_ranges |= reserved_ranges;
  reserved_bytes_ += reserved_ranges.count_bytes();
  unwritten_bytes_ += range.size();
  queued_bytes_ += range.size();
  ++queue.unfinished_count;
  if (queue.writes.empty()) {
    // A station sends a pull's fragments only once they are durable, so coalescing them would idle the
    // uplink.
    const bool is_urgent =
        descriptor.direction == Direction::kPull && file_queue_count_ > kMaximumRunningSyncs;
    queue.enqueue_time = loop_.get_time() - (is_urgent ? kMaximumCoalescingDelay : Duration::zero());
    waiting_queues_.insert(is_urgent ? waiting_queues_.begin() : waiting_queues_.end(), &queue);
  }
  queue.writes.push_back(
      {sequence, range, std::move(fragment), std::move(callback), std::move(reserved_ranges)});
  // A file's last bytes do not wait. Small files do, because they share one commit.
  if (payload->get_file_storage() && (payload->stored_ranges | queue.reserved_ranges)
                                         .contains_range({0, payload->get_descriptor().size_bytes})) {
    next_batch_time_ = loop_.get_time();
  }
  timer_.arm_at(queued_bytes_ >= kFullBatchBytes ? loop_.get_time()
                                                 : std::max(loop_.get_time(), next_batch_time_));
}

void FragmentWriter::reject_fragment(std::uint64_t sequence, std::function<void(WriteOutcome)> callback) {
  loop_.schedule_callback(loop_.get_time(), [this, sequence, callback = std::move(callback)] {
    unfinished_sequences_.erase(sequence);
    callback(WriteOutcome::kCorrupt);
    handler_({});
  });
}

std::uint64_t FragmentWriter::flush_writes() {
  if (!waiting_queues_.empty()) {
    next_batch_time_ = loop_.get_time();
    timer_.arm_at(next_batch_time_);
  }
  return next_sequence_;
}

std::uint64_t FragmentWriter::get_pending_bytes() const {
  return unwritten_bytes_ + std::max(unsynced_bytes_, kUnsyncedAllowanceBytes) - kUnsyncedAllowanceBytes;
}

bool FragmentWriter::has_finished(std::uint64_t flush_sequence) const {
  return unfinished_sequences_.empty() || *unfinished_sequences_.begin() >= flush_sequence;
}

void FragmentWriter::start_batches() {
  const bool is_due = loop_.get_time() >= next_batch_time_;
  const Duration interval = queued_bytes_ >= kBulkBatchBytes ? kBulkBatchInterval : kBatchInterval;
  bool has_collected = false;
  while (queued_bytes_ >= (is_due ? 1 : kFullBatchBytes)) {
    if (running_batch_count_ == kMaximumRunningBatches) return;  // handle_written_batch() continues.
    if (unsynced_part_count_ >= kMaximumUnsyncedParts) return;   // The end of a sync continues.
    if (const MonotonicTime time = compute_write_time(*waiting_queues_.front()); time > loop_.get_time()) {
      next_batch_time_ = std::min(time, loop_.get_time() + kBatchInterval);
      break;
    }
    has_collected = true;
    const auto batch = std::make_shared<Batch>(collect_batch());
    if (batch->empty()) break;
    ++running_batch_count_;
    loop_.submit_work(
        WorkLane::kWrite, [this, batch] { process_batch(*batch); },
        [this, batch, start_time = loop_.get_time()](const std::optional<Error>&) {
          write_latency_.record_operation(start_time, loop_.get_time());
          handle_written_batch(std::move(*batch));
        });
  }
  if (has_collected) next_batch_time_ = loop_.get_time() + interval;
  if (queued_bytes_ > 0) timer_.arm_at(next_batch_time_);
}

MonotonicTime FragmentWriter::compute_write_time(const PayloadQueue& queue) const {
  if (file_queue_count_ <= kMaximumRunningSyncs || queued_bytes_ >= kMaximumCoalescingBytes)
    return queue.enqueue_time;
  const auto excess_count = static_cast<std::int64_t>(file_queue_count_ - kMaximumRunningSyncs);
  return queue.enqueue_time + std::min(excess_count * kCoalescingDelayPerFile, kMaximumCoalescingDelay);
}

FragmentWriter::Batch FragmentWriter::collect_batch() {
  const MonotonicTime now = loop_.get_time();
  const double scale = to_seconds(write_latency_.get_latency(now)) / to_seconds(kFullBatchLatency);
  const auto limit_bytes =
      static_cast<std::uint64_t>(kFullBatchBytes * std::clamp(scale, 1.0, kMaximumBatchScale));
  Batch batch;
  std::uint64_t batch_bytes = 0;
  std::size_t file_count = 0;
  for (std::size_t remaining = waiting_queues_.size();
       remaining > 0 && batch_bytes < limit_bytes && file_count < kMaximumBatchFiles; --remaining) {
    PayloadQueue& queue = *waiting_queues_.front();
    if (compute_write_time(queue) > now || unsynced_part_count_ >= kMaximumUnsyncedParts) break;
    waiting_queues_.pop_front();
    PayloadBatch part = collect_writes(queue, limit_bytes, batch_bytes);
    if (!queue.writes.empty()) waiting_queues_.push_back(&queue);
    if (part.writes.empty()) continue;
    if (part.payload->get_file_storage()) {
      ++file_count;
      ++unsynced_part_count_;
    }
    batch.push_back(std::move(part));
  }
  queued_bytes_ -= batch_bytes;
  return batch;
}

// Stored bytes are never overwritten, so a write stays queued while a worker writes or frees its range.
FragmentWriter::PayloadBatch FragmentWriter::collect_writes(PayloadQueue& queue, std::uint64_t limit_bytes,
                                                            std::uint64_t& batch_bytes) {
  Payload& payload = *queue.payload;
  PayloadBatch part{queue.payload, queue.sync_failure_count};
  if (payload.punch_job_count > 0) return part;
  for (std::size_t remaining = queue.writes.size(); remaining > 0 && batch_bytes < limit_bytes; --remaining) {
    QueuedWrite write = std::move(queue.writes.front());
    queue.writes.pop_front();
    write.new_ranges = IntervalSet(write.fragment.get_range()) - payload.stored_ranges;
    if (!(write.new_ranges & payload.writing_ranges).empty()) {
      queue.writes.push_back(std::move(write));
      continue;
    }
    payload.writing_ranges |= write.new_ranges;
    batch_bytes += write.fragment.data.size();
    part.writes.push_back(std::move(write));
  }
  return part;
}

// Runs on a worker thread.
void FragmentWriter::process_batch(Batch& batch) const {
  std::vector<Fragment*> fragments;
  for (PayloadBatch& part : batch) {
    for (QueuedWrite& write : part.writes) fragments.push_back(&write.fragment);
  }
  const std::vector<bool> validity = verify_fragments(fragments);
  auto is_valid = validity.begin();
  for (PayloadBatch& part : batch) {
    for (QueuedWrite& write : part.writes) {
      write.outcome = *is_valid++ ? WriteOutcome::kDurable : WriteOutcome::kCorrupt;
    }
  }
  create_files(batch);
  for (PayloadBatch& part : batch) {
    if (!part.error) part.error = capture_disk_error([&] { store_writes(part); });
  }
}

// One directory sync covers the new payloads of `batch`.
void FragmentWriter::create_files(Batch& batch) const {
  std::vector<PayloadBatch*> new_parts;
  for (PayloadBatch& part : batch) {
    FileStorage* storage = part.payload->get_file_storage();
    const bool has_data = std::ranges::any_of(part.writes, [](const QueuedWrite& write) {
      return write.outcome == WriteOutcome::kDurable && !write.new_ranges.empty();
    });
    if (storage == nullptr || !has_data) continue;
    part.error = capture_disk_error([&] {
      if (storage->create_new_files()) new_parts.push_back(&part);
    });
  }
  if (new_parts.empty()) return;
  const std::optional<Error> error =
      capture_disk_error([&] { file_system_.sync_directory(PayloadFiles::get_directory(data_directory_)); });
  for (PayloadBatch* part : new_parts) {
    part->error = error;
    if (!error) part->payload->get_file_storage()->record_directory_sync();
  }
}

void FragmentWriter::store_writes(PayloadBatch& part) const {
  std::vector<Fragment> slices;
  for (const QueuedWrite& write : part.writes) {
    if (write.outcome != WriteOutcome::kDurable) continue;
    for (const Range range : write.new_ranges) slices.push_back(slice_fragment(write.fragment, range));
  }
  if (slices.empty()) return;
  if (FileStorage* storage = part.payload->get_file_storage()) {
    part.unsynced_files = storage->write_fragments(std::move(slices));
    return;
  }
  require_payload_space(file_system_, data_directory_, part.payload->get_descriptor().size_bytes);
  for (const Fragment& slice : slices) part.blobs.merge(create_segment_blobs(slice));
}

void FragmentWriter::handle_written_batch(Batch batch) {
  --running_batch_count_;
  Batch finished_parts;
  for (PayloadBatch& part : batch) {
    for (QueuedWrite& write : part.writes) {
      write.fragment = {};
      unwritten_bytes_ -= write.range.size();
      unsynced_bytes_ += write.range.size();
    }
    PayloadQueue& queue = queues_.at(part.payload.get());
    if (part.unsynced_files.empty() && part.payload->get_file_storage()) --unsynced_part_count_;
    (part.unsynced_files.empty() ? finished_parts : queue.unsynced_parts).push_back(std::move(part));
    schedule_sync(queue);
  }
  if (!finished_parts.empty()) finish_parts(std::move(finished_parts));
  start_syncs();
  start_batches();
}

void FragmentWriter::schedule_sync(PayloadQueue& queue) {
  if (!queue.unsynced_parts.empty() && !std::exchange(queue.is_sync_scheduled, true))
    unsynced_queues_.push_back(&queue);
}

void FragmentWriter::start_syncs() {
  while (!unsynced_queues_.empty() && running_sync_count_ < kMaximumRunningSyncs)
    start_sync(unsynced_queues_.size() >= kMinimumGroupPayloads ? unsynced_queues_.size() : 1);
}

void FragmentWriter::start_sync(std::size_t payload_count) {
  const auto group = std::make_shared<SyncGroup>();
  for (; group->size() < payload_count; unsynced_queues_.pop_front())
    group->push_back({unsynced_queues_.front(), std::exchange(unsynced_queues_.front()->unsynced_parts, {})});
  ++running_sync_count_;
  loop_.submit_work(
      WorkLane::kSync, [this, group] { sync_payloads(*group); },
      [this, group](const std::optional<Error>& error) {
        --running_sync_count_;
        const bool were_batches_blocked = unsynced_part_count_ >= kMaximumUnsyncedParts;
        for (PayloadSync& sync : *group)
          handle_sync_result(*sync.queue, std::move(sync.parts), error ? error : sync.error);
        start_syncs();
        if (were_batches_blocked) start_batches();
      });
}

// Runs on a worker thread. Throws an error that may concern any payload of `group`.
void FragmentWriter::sync_payloads(SyncGroup& group) const {
  if (group.size() > 1) {
    std::vector<Path> paths;
    for (const PayloadSync& sync : group) {
      for (const PayloadFile kind : {PayloadFile::kData, PayloadFile::kStates})
        paths.push_back(sync.parts.front().payload->get_file_storage()->get_files().get_path(kind));
    }
    try {
      return file_system_.sync_paths(paths, {});
    } catch (const Error& error) {
      // A payload that was removed meanwhile has no path, which must not fail the other payloads.
      if (error.get_code() != ErrorCode::kNotFound) throw;
    }
  }
  for (PayloadSync& sync : group) {
    FileStorage::OpenFiles files;
    for (PayloadBatch& part : sync.parts) std::ranges::move(part.unsynced_files, std::back_inserter(files));
    sync.error = capture_disk_error([&] { sync_each_file_once(files); });
  }
}

// A failed sync may have discarded any write that had started by its end.
void FragmentWriter::handle_sync_result(PayloadQueue& queue, Batch parts, const std::optional<Error>& error) {
  unsynced_part_count_ -= parts.size();
  if (error) ++queue.sync_failure_count;
  for (PayloadBatch& part : parts) {
    if (part.sync_failure_count == queue.sync_failure_count) continue;
    part.error = error.value_or(Error(ErrorCode::kIo, "an earlier sync of payload {} failed",
                                      to_string(queue.payload->get_descriptor().id)));
  }
  queue.is_sync_scheduled = false;
  schedule_sync(queue);
  finish_parts(std::move(parts));
}

void FragmentWriter::finish_parts(Batch parts) {
  for (PayloadBatch& part : parts) {
    for (QueuedWrite& write : part.writes) {
      if (part.error && write.outcome == WriteOutcome::kDurable) write.outcome = WriteOutcome::kFailed;
    }
    update_index(part);
  }
  std::vector<FragmentWrite> stored_writes;
  for (PayloadBatch& part : parts) {
    for (QueuedWrite& write : part.writes) {
      unfinished_sequences_.erase(write.sequence);
      if (write.outcome == WriteOutcome::kDurable) {
        stored_writes.push_back({part.payload, write.range, std::move(write.callback)});
      } else {
        write.callback(write.outcome);
      }
    }
  }
  handler_(std::move(stored_writes));
}

void FragmentWriter::update_index(const PayloadBatch& part) {
  Payload& payload = *part.payload;
  PayloadQueue& queue = queues_.at(&payload);
  IntervalSet stored_ranges;
  for (const QueuedWrite& write : part.writes) {
    if (write.outcome == WriteOutcome::kDurable) stored_ranges |= write.new_ranges;
    payload.writing_ranges -= write.new_ranges;
    queue.reserved_ranges -= write.reserved_ranges;
    reserved_bytes_ -= write.reserved_ranges.count_bytes();
    unsynced_bytes_ -= write.range.size();
  }
  if (!payload.is_removed) problems_.record_outcome("payload write", part.error);
  if (!payload.is_removed && !stored_ranges.empty()) {
    index_.add_blobs(payload, part.blobs);
    index_.add_ranges(part.payload, stored_ranges);
  }
  queue.unfinished_count -= part.writes.size();
  if (queue.unfinished_count > 0) return;
  if (payload.get_file_storage()) --file_queue_count_;
  queues_.erase(&payload);
  // The descriptor of fragments that were all rejected must not conflict with later ones.
  if (!payload.is_removed && !payload.is_recorded) index_.remove_payload(payload.get_descriptor().id);
}

}  // namespace obt
