#include "archive/publication/spill_area.h"

#include <spdlog/spdlog.h>

#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

constexpr Duration kBatchInterval = 25ms;
// Each running write takes a thread and three copies of its chunk.
constexpr std::size_t kMaximumLocalWriteCount = 16;
constexpr std::size_t kMaximumRemoteWriteCount = 32;
constexpr std::size_t kConcurrentChunkRemovalCount = 16;
constexpr Duration kRetryDelay = 2s;
constexpr Duration kProbeDelay = 200ms;
constexpr Duration kSlowSpillTime = 500ms;
constexpr Duration kSlowSpillLifetime = 4s;  // A station measures its forwarding rate over this time.
constexpr ProblemKind kSpillBlocked{"publication_blocked", Severity::kCritical};

bool can_append_fragment(const SpillChunk& chunk, const Fragment& last, const Fragment& next) {
  return next.descriptor == chunk.descriptor && next.offset == chunk.get_range().end &&
         next.begin_state == last.end_state && chunk.size_bytes + next.data.size() <= kMaximumFragmentBytes;
}

// Blocks. Returns all of the unreadable `range` if each of its segments is readable by itself.
IntervalSet find_lost_segments(SpilledPayload& storage, Range range) {
  IntervalSet segments;
  const std::uint64_t segment_bytes = storage.get_descriptor().segment_bytes;
  for (std::uint64_t offset = range.begin; offset < range.end; offset += segment_bytes) {
    const Range segment{offset, std::min(offset + segment_bytes, range.end)};
    try {
      storage.read_fragment(segment);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kMalformedData) throw;
      segments.add_range(segment);
    }
  }
  return segments.empty() ? IntervalSet(range) : segments;
}

// Blocks. Returns the parts of `ranges` that the store has intact.
IntervalSet find_intact_ranges(SpilledPayload& storage, const IntervalSet& ranges) {
  IntervalSet intact_ranges;
  for (const SpillChunk& chunk : storage.list_chunks({0, kMaximumPayloadBytes})) {
    for (const Range range : ranges& chunk.get_range()) {
      try {
        Fragment fragment = storage.read_fragment(range);
        if (verify_fragment(fragment)) intact_ranges.add_range(range);
      } catch (const Error& error) {
        if (error.get_code() != ErrorCode::kMalformedData) throw;
      }
    }
  }
  return intact_ranges;
}

}  // namespace

SpillArea::SpillArea(EventLoop& loop, ProblemRegistry& problems, CustodyStore& local_store,
                     ObjectStore& object_store, const std::string& gateway_name)
    : loop_(loop),
      local_store_(local_store),
      object_store_(object_store),
      key_(fmt::format("{}/{}", kSpillKey, gateway_name)),
      write_queue_(loop, WorkLane::kRequest,
                   object_store.is_remote() ? kMaximumRemoteWriteCount : kMaximumLocalWriteCount),
      listing_job_(loop, problems, {.subject = key_ + " listing", .action = "list " + key_},
                   [this] { return prepare_listing(); }),
      removal_job_(loop, problems,
                   {.subject = key_ + " removal",
                    .action = "remove chunks below " + key_,
                    .first_retry_delay = kRetryDelay},
                   [this] { return prepare_removal(); }),
      probe_job_(
          loop, problems,
          {.problem_kind = kSpillBlocked,
           .subject = key_,
           .action = "store a file that does not fit on this archive node below " + key_,
           .remedy = "Free space in the store, make it writable, or give this archive node more storage.",
           .first_retry_delay = kProbeDelay},
          [this] { return prepare_probe(); }) {
  local_store_.visit_records(RecordTable::kSpill, [&](ByteView, ByteView value) {
    add_payload(decode_stored_value<PayloadDescriptor>(value));
  });
  for (auto& [id, payload] : payloads_) payload.is_recorded = true;
  // The name of a new chunk must differ from those of earlier processes, also if the store is not mounted
  // now.
  next_serial_number_ = std::max<std::int64_t>(loop.get_wall_time().time_since_epoch().count(), 1);
  std::vector<std::string> names;
  try {
    names = list_chunk_names();
  } catch (const Error& error) {
    spdlog::warn("the listing of {} will be repeated: {}", key_, error.what());
  }
  may_have_unlisted_chunks_ = names.empty();
  add_listed_chunks(names);
}

void SpillArea::add_payload(const PayloadDescriptor& descriptor) {
  payloads_[descriptor.id].storage = std::make_shared<SpilledPayload>(object_store_, key_, descriptor);
}

std::vector<std::string> SpillArea::list_chunk_names() {
  std::vector<std::string> names = object_store_.list_children(key_);
  if (!names.empty()) object_store_.sync_records(key_);
  return names;
}

std::set<TransferId> SpillArea::add_listed_chunks(const std::vector<std::string>& names) {
  std::set<TransferId> ids;
  for (const std::string& name : names) {
    const std::optional<SpillChunk> chunk = parse_chunk_name(name);
    if (!chunk || own_serial_numbers_.contains_range({chunk->serial_number, chunk->serial_number + 1}))
      continue;
    next_serial_number_ = std::max(next_serial_number_, chunk->serial_number + 1);
    const auto entry = payloads_.find(chunk->descriptor.id);
    if (entry == payloads_.end() || !entry->second.is_recorded) {
      orphaned_ids_.insert(chunk->descriptor.id);
    } else if (entry->second.storage->get_descriptor() == chunk->descriptor &&
               !entry->second.durable_ranges.contains_range(chunk->get_range())) {
      entry->second.add_chunk(*chunk);
      ids.insert(entry->first);
    }
  }
  return ids;
}

void SpillArea::restore_unlisted_payloads(const DiskIntegrity::ScrubObserver& observer) {
  listing_observer_ = observer;
  listing_job_.schedule_attempt();
}

JobAttempt SpillArea::prepare_listing() {
  if (!std::exchange(may_have_unlisted_chunks_, false)) return prepare_recovery();
  const auto names = std::make_shared<std::vector<std::string>>();
  return {[this, names] { *names = list_chunk_names(); },
          [this, names] {
            for (const TransferId& id : add_listed_chunks(*names)) listing_observer_(id, {});
            listing_job_.schedule_attempt();
          },
          [this](const Error&) { may_have_unlisted_chunks_ = true; }};
}

// A restore of the store can bring back chunks that were missing, and they may be the last copies.
JobAttempt SpillArea::prepare_recovery() {
  const auto candidates =
      std::make_shared<std::vector<std::pair<std::shared_ptr<SpilledPayload>, IntervalSet>>>();
  for (auto& [id, payload] : payloads_) {
    payload.lost_ranges -= payload.durable_ranges;
    if (!payload.lost_ranges.empty()) candidates->emplace_back(payload.storage, payload.lost_ranges);
  }
  if (candidates->empty()) return {};
  return {[candidates] {
            for (auto& [storage, ranges] : *candidates) ranges = find_intact_ranges(*storage, ranges);
          },
          [this, candidates] {
            for (const auto& [storage, ranges] : *candidates) {
              Payload* payload = find_payload(*storage);
              if (payload == nullptr || ranges.empty()) continue;
              const IntervalSet recovered_ranges = (ranges & payload->lost_ranges) - payload->durable_ranges;
              payload->durable_ranges |= recovered_ranges;
              listing_observer_(storage->get_descriptor().id, recovered_ranges);
            }
          }};
}

std::vector<PayloadDescriptor> SpillArea::list_payloads() const {
  std::vector<PayloadDescriptor> descriptors;
  descriptors.reserve(payloads_.size());
  for (const auto& [id, payload] : payloads_) descriptors.push_back(payload.storage->get_descriptor());
  return descriptors;
}

SpillArea::Payload* SpillArea::find_payload(const SpilledPayload& storage) {
  const auto entry = payloads_.find(storage.get_descriptor().id);
  return entry != payloads_.end() && entry->second.storage.get() == &storage ? &entry->second : nullptr;
}

void SpillArea::write_fragment(Fragment fragment, std::function<void(WriteOutcome)> callback) {
  const PayloadDescriptor descriptor = fragment.descriptor;
  if (!has_payload(descriptor.id)) {
    add_payload(descriptor);
    local_store_.put_record(RecordTable::kSpill, encode_value(descriptor.id),
                            encode_stored_value(descriptor));
  }
  auto position = std::ranges::find_if(queued_writes_, [&](const SharedWrite& write) {
    return can_append_fragment(write->chunk, write->fragments.back(), fragment);
  });
  if (position == queued_writes_.end()) {
    const SpillChunk chunk{
        .descriptor = descriptor, .offset = fragment.offset, .serial_number = next_serial_number_++};
    own_serial_numbers_.add_range({chunk.serial_number, chunk.serial_number + 1});
    write_start_times_[chunk.serial_number] = loop_.get_time();
    position = queued_writes_.insert(
        position, std::make_shared<ChunkWrite>(ChunkWrite{payloads_.at(descriptor.id).storage, chunk}));
  }
  ChunkWrite& write = **position;
  pending_bytes_ += fragment.data.size();
  write.chunk.size_bytes += fragment.data.size();
  write.fragments.push_back(std::move(fragment));
  write.callbacks.push_back(std::move(callback));
  write_timer_.arm_after(kBatchInterval);
}

void SpillArea::start_writes() {
  for (const SharedWrite& write : std::exchange(queued_writes_, {})) {
    if (is_store_unavailable_ || write->chunk.descriptor != write->storage->get_descriptor()) {
      finish_write(*write);
      continue;
    }
    const auto write_chunk = [this, write] {
      if (is_store_unavailable_) return;
      const bool is_valid = write->storage->write_chunk(write->chunk, write->fragments);
      write->outcome = is_valid ? WriteOutcome::kDurable : WriteOutcome::kCorrupt;
    };
    write_queue_.submit_work({}, write_chunk, std::bind_front(&SpillArea::commit_write, this, write));
  }
}

void SpillArea::commit_write(const SharedWrite& write, const std::optional<Error>& error) {
  if (error) {
    spdlog::warn("fragments were not stored below {}: {}", key_, error->what());
    if (!is_store_unavailable_.exchange(true)) {
      failed_write_ = write;
      probe_job_.schedule_attempt(kProbeDelay);
    }
    remove_chunks({write->chunk});  // The write may have taken effect.
  }
  local_store_.request_commit([this, write] { finish_write(*write); });  // For the payload's record.
}

void SpillArea::finish_write(ChunkWrite& write) {
  pending_bytes_ -= write.chunk.size_bytes;
  if (write.outcome == WriteOutcome::kDurable) {
    if (Payload* payload = find_payload(*write.storage)) {
      payload->add_chunk(write.chunk);
      payload->is_recorded = true;
      if (orphaned_ids_.erase(write.chunk.descriptor.id) > 0) {
        may_have_unlisted_chunks_ = true;
        listing_job_.schedule_attempt();
      }
    } else {
      remove_chunks({write.chunk});
      write.outcome = WriteOutcome::kFailed;
    }
  }
  for (const auto& callback : write.callbacks) callback(write.outcome);
  if (loop_.get_time() - write_start_times_.extract(write.chunk.serial_number).mapped() >= kSlowSpillTime)
    slow_write_expiry_ = loop_.get_time() + kSlowSpillLifetime;
  notify_waiters();
}

bool SpillArea::is_store_slow() const {
  const MonotonicTime now = loop_.get_time();
  return now < slow_write_expiry_ ||
         (!write_start_times_.empty() && now - write_start_times_.begin()->second >= kSlowSpillTime);
}

void SpillArea::wait_for_writes(std::function<void()> callback) {
  waiters_.push_back({next_serial_number_, std::move(callback)});
  notify_waiters();
}

void SpillArea::notify_waiters() {
  while (!waiters_.empty() && (write_start_times_.empty() ||
                               write_start_times_.begin()->first >= waiters_.front().end_serial_number)) {
    const Waiter waiter = std::move(waiters_.front());
    waiters_.pop_front();
    waiter.callback();
  }
}

void SpillArea::read_fragment(const TransferId& id, Range range,
                              std::function<void(std::optional<Fragment>)> callback) {
  const std::shared_ptr<SpilledPayload> storage = payloads_.at(id).storage;
  const auto fragment = std::make_shared<std::optional<Fragment>>();
  const auto lost_ranges = std::make_shared<IntervalSet>();
  const auto read_range = [storage, fragment, lost_ranges, range] {
    try {
      *fragment = storage->read_fragment(range);
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kMalformedData) *lost_ranges = find_lost_segments(*storage, range);
      throw;
    }
  };
  loop_.submit_work(WorkLane::kRequest, read_range,
                    [this, storage, fragment, lost_ranges, range,
                     callback = std::move(callback)](const std::optional<Error>& error) {
                      Payload* payload = find_payload(*storage);
                      if (!payload || !payload->durable_ranges.contains_range(range))
                        return callback(std::nullopt);
                      if (error) spdlog::warn("payload read failed: {}", error->what());
                      payload->durable_ranges -= *lost_ranges;
                      payload->lost_ranges |= *lost_ranges;
                      callback(std::move(*fragment));
                    });
}

void SpillArea::remove_payload(const TransferId& id) {
  const std::vector<SpillChunk> chunks = payloads_.at(id).storage->list_chunks({0, kMaximumPayloadBytes});
  local_store_.erase_record(RecordTable::kSpill, encode_value(id));
  local_store_.request_commit([this, chunks] { remove_chunks(chunks); });
  payloads_.erase(id);
}

void SpillArea::remove_chunks(const std::vector<SpillChunk>& chunks) {
  obsolete_chunks_.insert(obsolete_chunks_.end(), chunks.begin(), chunks.end());
  removal_job_.schedule_attempt();
}

JobAttempt SpillArea::prepare_removal() {
  if (obsolete_chunks_.empty()) return {};
  std::vector<BlockingJob> jobs;
  jobs.reserve(obsolete_chunks_.size());
  for (const SpillChunk& chunk : obsolete_chunks_)
    jobs.emplace_back([this, chunk] { object_store_.remove_record(chunk.format_key(key_)); });
  return {
      [this, jobs = std::move(jobs)] { object_store_.run_limited_jobs(jobs, kConcurrentChunkRemovalCount); },
      [this, chunk_count = std::ssize(obsolete_chunks_)] {
        obsolete_chunks_.erase(obsolete_chunks_.begin(), obsolete_chunks_.begin() + chunk_count);
      }};
}

// A smaller write, or a removal, succeeds also in a full store.
JobAttempt SpillArea::prepare_probe() {
  return {[write = failed_write_] { write->storage->write_chunk(write->chunk, write->fragments); },
          [this] {
            remove_chunks({std::exchange(failed_write_, nullptr)->chunk});
            is_store_unavailable_ = false;
          }};
}

}  // namespace obt
