#include "custody/store/payload/payload_index.h"

#include <spdlog/spdlog.h>

#include "base/core/rounding.h"

namespace obt {
namespace {

PayloadRecord create_record(const Payload& payload) {
  PayloadRecord record{payload.get_descriptor(), payload.stored_ranges, payload.storage->has_parity()};
  if (const FileStorage* storage = payload.get_file_storage())
    record.file_number = storage->get_file_number();
  if (const InlineStorage* storage = payload.get_inline_storage())
    record.blob_positions = storage->get_positions();
  record.damage = payload.damage;
  return record;
}

IntervalSet expand_to_units(const IntervalSet& ranges, std::uint64_t unit_bytes) {
  IntervalSet expanded;
  for (const Range range : ranges) {
    expanded.add_range({range.begin / unit_bytes * unit_bytes, round_up_to_multiple(range.end, unit_bytes)});
  }
  return expanded;
}

}  // namespace

void PayloadIndex::load_record(PayloadRecord record) {
  const auto is_valid_range = std::bind_front(is_valid_fragment_range, record.descriptor);
  if (payloads_.contains(record.descriptor.id) || !is_valid_descriptor(record.descriptor) ||
      !std::ranges::all_of(record.ranges | record.damage.ranges, is_valid_range)) {
    spdlog::error("dropping an invalid record of payload {}", to_string(record.descriptor.id));
    return;
  }
  const IntervalSet ranges = std::exchange(record.ranges, {});
  const SharedPayload payload = create_payload(std::move(record));
  payload->stored_ranges = payload->durable_ranges = ranges;
  payload->is_recorded = payload->is_committed = true;
  update_stored_bytes(*payload);
}

void PayloadIndex::reconcile_files(bool has_lost_commits) {
  std::set<std::uint64_t> file_numbers;
  for (const auto& [id, payload] : payloads_) {
    if (const FileStorage* storage = payload->get_file_storage())
      file_numbers.insert(storage->get_file_number());
  }
  const std::set<std::uint64_t> missing_numbers = directory_.reconcile_files(file_numbers, has_lost_commits);
  for (const auto& [id, payload] : payloads_) {
    const FileStorage* storage = payload->get_file_storage();
    if (!storage || !missing_numbers.contains(storage->get_file_number())) continue;
    const Path path = storage->get_files().get_path(PayloadFile::kData);
    drop_damaged_ranges(payload, {payload->stored_ranges, path.string() + " is missing"});
  }
}

SharedPayload PayloadIndex::find_payload(const TransferId& id) const {
  const auto found = payloads_.find(id);
  return found == payloads_.end() ? nullptr : found->second;
}

SharedPayload PayloadIndex::create_payload(PayloadRecord record) {
  std::shared_ptr<PayloadStorage> storage;
  if (record.file_number != 0) {
    storage = std::make_shared<FileStorage>(record.descriptor, record.has_parity,
                                            directory_.get_files(record.file_number), /*is_new=*/false);
  } else {
    storage = std::make_shared<InlineStorage>(record.descriptor, record.has_parity, record.blob_positions,
                                              journal_.get_files(), file_cache_);
  }
  SharedPayload payload = insert_payload(std::move(storage));
  payload->damage = std::move(record.damage);
  for (const auto& [key, position] : record.blob_positions) retain_log(*payload, position.log_number);
  return payload;
}

SharedPayload PayloadIndex::create_empty_payload(const PayloadDescriptor& descriptor) {
  if (descriptor.size_bytes <= kMaximumInlineBytes) return create_payload({.descriptor = descriptor});
  return insert_payload(std::make_shared<FileStorage>(descriptor, /*has_parity=*/false,
                                                      directory_.allocate_files(), /*is_new=*/true));
}

SharedPayload PayloadIndex::insert_payload(std::shared_ptr<PayloadStorage> storage) {
  auto payload = std::make_shared<Payload>(Payload{.storage = std::move(storage)});
  OBT_CHECK(payloads_.emplace(payload->get_descriptor().id, payload).second);
  return payload;
}

void PayloadIndex::retain_log(Payload& payload, std::uint64_t log_number) {
  if (payload.retained_logs.insert(log_number).second) journal_.retain_log(log_number);
}

void PayloadIndex::add_blobs(Payload& payload, const Blobs& blobs) {
  for (const auto& [key, bytes] : blobs) {
    const JournalPosition position = journal_.append_blob(bytes);
    retain_log(payload, position.log_number);
    payload.get_inline_storage()->set_position(key, position);
  }
}

void PayloadIndex::add_ranges(const SharedPayload& payload, const IntervalSet& ranges) {
  payload->stored_ranges |= ranges;
  payload->damage.ranges -= ranges;
  if (payload->damage.ranges.empty()) payload->damage.cause.clear();
  payload->is_recorded = true;
  update_stored_bytes(*payload);
  changed_ids_.insert(payload->get_descriptor().id);
}

void PayloadIndex::release_ranges(const SharedPayload& payload, const IntervalSet& ranges) {
  const IntervalSet released = ranges & payload->stored_ranges;
  if (released.empty()) return;
  payload->stored_ranges -= released;
  payload->durable_ranges -= released;
  payload->released_ranges |= released;
  payload->released_bytes += released.count_bytes();
  released_bytes_ += released.count_bytes();
  ++payload->release_count;
  update_stored_bytes(*payload);
  changed_ids_.insert(payload->get_descriptor().id);
}

void PayloadIndex::drop_damaged_ranges(const SharedPayload& payload, const PayloadDamage& damage) {
  if (damage.ranges.empty()) return;
  spdlog::error("event=ranges_lost id={} ranges=\"{}\" cause=\"{}\"", to_string(payload->get_descriptor().id),
                damage.ranges.to_string(), damage.cause);
  if (payload->storage->has_parity())
    payload->damage = {payload->damage.ranges | damage.ranges, damage.cause};
  release_ranges(payload, damage.ranges);
}

void PayloadIndex::remove_payload(const TransferId& id) {
  const SharedPayload payload = find_payload(id);
  if (!payload) return;
  payload->is_removed = true;
  release_ranges(payload, payload->stored_ranges);
  removed_payloads_.push_back(payload);
  changed_ids_.erase(id);
  payloads_.erase(id);
}

void PayloadIndex::update_stored_bytes(Payload& payload) {
  stored_bytes_ -= std::exchange(payload.stored_bytes, payload.stored_ranges.count_bytes());
  stored_bytes_ += payload.stored_bytes;
  if (FileStorage* storage = payload.get_file_storage()) {
    storage->set_complete(payload.stored_bytes == payload.get_descriptor().size_bytes);
  }
}

void PayloadIndex::prepare_commit() {
  committing_removals_ = std::exchange(removed_payloads_, {});
  for (const SharedPayload& payload : committing_removals_) {
    if (!payload->is_recorded) continue;
    journal_.append_entry({kPayloadIndexTable, encode_value(payload->get_descriptor().id)});
    if (const FileStorage* storage = payload->get_file_storage())
      directory_.record_removal(storage->get_file_number());
  }
  for (const TransferId& id : std::exchange(changed_ids_, {})) {
    const SharedPayload& payload = payloads_.at(id);
    journal_.append_entry(
        {kPayloadIndexTable, encode_value(id), encode_stored_value(create_record(*payload))});
    committing_changes_.push_back({payload, payload->stored_ranges,
                                   std::exchange(payload->released_ranges, {}),
                                   std::exchange(payload->released_bytes, 0)});
  }
}

void PayloadIndex::finish_commit() {
  for (const CommittedChange& change : std::exchange(committing_changes_, {})) {
    change.payload->durable_ranges = change.stored_ranges - change.payload->released_ranges;
    const FileStorage* storage = change.payload->get_file_storage();
    if (!std::exchange(change.payload->is_committed, true) && storage)
      directory_.mark_committed(storage->get_files());
    if (!punch_holes(change)) freed_bytes_ += change.released_bytes;
  }
  delete_payloads(std::exchange(committing_removals_, {}));
}

// Returns whether it has started a job.
bool PayloadIndex::punch_holes(const CommittedChange& change) {
  const SharedPayload& payload = change.payload;
  if (change.released_ranges.empty() || payload->is_removed || !payload->get_file_storage()) return false;
  // Parity repairs a segment from the rest of its stripe, so such a payload is freed in whole stripes.
  const PayloadDescriptor& descriptor = payload->get_descriptor();
  const std::uint64_t unit_bytes =
      descriptor.segment_bytes * (payload->storage->has_parity() ? kStripeSegments : 1);
  const IntervalSet holes =
      (expand_to_units(change.released_ranges, unit_bytes) & Range{0, descriptor.size_bytes}) -
      expand_to_units(payload->stored_ranges | payload->writing_ranges | payload->damage.ranges, unit_bytes);
  if (holes.empty()) return false;
  ++payload->punch_job_count;
  loop_.submit_work(
      WorkLane::kWrite, [payload, holes] { payload->get_file_storage()->punch_holes(holes); },
      [this, payload, released_bytes = change.released_bytes](const std::optional<Error>& error) {
        freed_bytes_ += released_bytes;
        --payload->punch_job_count;
        if (error && !payload->is_removed) spdlog::warn("released ranges stay on disk: {}", error->what());
      });
  return true;
}

void PayloadIndex::delete_payloads(const std::vector<SharedPayload>& payloads) {
  for (const SharedPayload& payload : payloads) {
    for (const std::uint64_t log_number : payload->retained_logs) journal_.release_log(log_number);
    const auto count_freed_bytes = [this, size_bytes = payload->released_bytes] {
      freed_bytes_ += size_bytes;
    };
    const auto storage = std::dynamic_pointer_cast<FileStorage>(payload->storage);
    storage ? directory_.remove_files(storage, count_freed_bytes) : count_freed_bytes();
  }
}

}  // namespace obt
