#include "store/payload/payload_index.h"

#include <spdlog/spdlog.h>

#include "core/file_operations.h"
#include "core/rounding.h"
#include "store/disk_space.h"

namespace obt {
namespace {

constexpr Duration kDeferredRemovalInterval = 1s;

PayloadRecord create_record(const Payload& payload) {
  PayloadRecord record{payload.get_descriptor(), payload.stored_ranges, payload.storage->has_parity()};
  if (const FileStorage* storage = payload.get_file_storage())
    record.file_number = storage->get_file_number();
  if (const InlineStorage* storage = payload.get_inline_storage())
    record.blob_positions = storage->get_positions();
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

PayloadIndex::PayloadIndex(Path data_directory, std::shared_ptr<FileCache> file_cache, Journal& journal,
                           EventLoop& loop)
    : data_directory_(std::move(data_directory)),
      file_cache_(std::move(file_cache)),
      journal_(journal),
      loop_(loop) {}

void PayloadIndex::load_record(PayloadRecord record) {
  const auto is_valid_range = std::bind_front(is_valid_fragment_range, record.descriptor);
  if (payloads_.contains(record.descriptor.id) || !is_valid_descriptor(record.descriptor) ||
      !std::ranges::all_of(record.ranges, is_valid_range)) {
    spdlog::error("dropping an invalid record of payload {}", to_string(record.descriptor.id));
    return;
  }
  next_file_number_ = std::max(next_file_number_, record.file_number + 1);
  const IntervalSet ranges = std::exchange(record.ranges, {});
  const SharedPayload payload = create_payload(std::move(record));
  payload->stored_ranges = payload->durable_ranges = ranges;
  payload->is_recorded = true;
  update_stored_bytes(*payload);
}

void PayloadIndex::reconcile_files() {
  const Path directory = PayloadFiles::get_directory(data_directory_);
  create_directories_durably(file_cache_->get_file_system(), directory);
  std::set<std::uint64_t> orphan_numbers;
  for (const std::string& name : file_cache_->get_file_system().list_directory(directory)) {
    if (const std::uint64_t number = PayloadFiles::parse_file_number(name)) orphan_numbers.insert(number);
  }
  for (const auto& [id, payload] : payloads_) {
    const FileStorage* storage = payload->get_file_storage();
    if (!storage || orphan_numbers.erase(storage->get_file_number()) > 0) continue;
    spdlog::error("dropping the ranges of payload {}: its files are missing from {}", to_string(id),
                  directory.string());
    release_ranges(payload, payload->stored_ranges);
  }
  for (const std::uint64_t number : orphan_numbers) {
    next_file_number_ = std::max(next_file_number_, number + 1);
    submit_removal(loop_, [files = get_files(number)] { files.remove_files(); });
  }
}

std::function<void()> PayloadIndex::create_removal_deferrer(const PayloadFiles& files) {
  deferred_removal_timer_.arm_after(kDeferredRemovalInterval);
  return [removals = deferred_removals_, files] {
    const std::scoped_lock lock(removals->mutex);
    removals->files.push_back(files);
  };
}

// A deferrer may outlive the loop, so it cannot post to it. The index polls for as long as one exists.
void PayloadIndex::retry_deferred_removals() {
  if (deferred_removals_.use_count() > 1) deferred_removal_timer_.arm_after(kDeferredRemovalInterval);
  const std::scoped_lock lock(deferred_removals_->mutex);
  for (const PayloadFiles& files : std::exchange(deferred_removals_->files, {})) {
    submit_removal(loop_, [files] { files.remove_files(); });
  }
}

SharedPayload PayloadIndex::find_payload(const TransferId& id) const {
  const auto found = payloads_.find(id);
  return found == payloads_.end() ? nullptr : found->second;
}

SharedPayload PayloadIndex::create_payload(PayloadRecord record) {
  auto payload = std::make_shared<Payload>();
  for (const auto& [key, position] : record.blob_positions) retain_log(*payload, position.log_number);
  if (record.file_number != 0) {
    payload->storage =
        std::make_shared<FileStorage>(record.descriptor, record.has_parity, get_files(record.file_number));
  } else {
    payload->storage =
        std::make_shared<InlineStorage>(record.descriptor, record.has_parity,
                                        std::move(record.blob_positions), journal_.get_files(), *file_cache_);
  }
  OBT_CHECK(payloads_.emplace(record.descriptor.id, payload).second);
  return payload;
}

void PayloadIndex::retain_log(Payload& payload, std::uint64_t log_number) {
  if (payload.retained_logs.insert(log_number).second) journal_.retain_log(log_number);
}

void PayloadIndex::add_blobs(Payload& payload, const Blobs& blobs) {
  for (const auto& [key, bytes] : blobs) {
    const LogPosition position = journal_.append_blob(bytes);
    retain_log(payload, position.log_number);
    payload.get_inline_storage()->set_position(key, position);
  }
}

void PayloadIndex::add_ranges(const SharedPayload& payload, const IntervalSet& ranges) {
  payload->stored_ranges |= ranges;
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
  ++payload->release_count;
  update_stored_bytes(*payload);
  changed_ids_.insert(payload->get_descriptor().id);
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
    if (payload->is_recorded)
      journal_.append_entry({kPayloadIndexTable, encode_value(payload->get_descriptor().id)});
  }
  for (const TransferId& id : std::exchange(changed_ids_, {})) {
    const SharedPayload& payload = payloads_.at(id);
    journal_.append_entry({kPayloadIndexTable, encode_value(id), encode_value(create_record(*payload))});
    committing_changes_.push_back(
        {payload, payload->stored_ranges, std::exchange(payload->released_ranges, {})});
  }
}

void PayloadIndex::finish_commit() {
  for (const CommittedChange& change : std::exchange(committing_changes_, {})) {
    change.payload->durable_ranges = change.stored_ranges - change.payload->released_ranges;
    punch_holes(change);
  }
  delete_payloads(std::exchange(committing_removals_, {}));
}

void PayloadIndex::punch_holes(const CommittedChange& change) {
  const SharedPayload& payload = change.payload;
  if (change.released_ranges.empty() || payload->is_removed || !payload->get_file_storage()) return;
  // Parity repairs a segment from the rest of its stripe, so such a payload is freed in whole stripes.
  const PayloadDescriptor& descriptor = payload->get_descriptor();
  const std::uint64_t unit_bytes =
      descriptor.segment_bytes * (payload->storage->has_parity() ? kStripeSegments : 1);
  const IntervalSet holes =
      (expand_to_units(change.released_ranges, unit_bytes) & Range{0, descriptor.size_bytes}) -
      expand_to_units(payload->stored_ranges | payload->writing_ranges, unit_bytes);
  if (holes.empty()) return;
  ++payload->punch_job_count;
  loop_.submit_work(
      WorkLane::kWrite, [payload, holes] { payload->get_file_storage()->punch_holes(holes); },
      [payload](const std::optional<Error>& error) {
        --payload->punch_job_count;
        if (error && !payload->is_removed) spdlog::warn("released ranges stay on disk: {}", error->what());
      });
}

void PayloadIndex::delete_payloads(const std::vector<SharedPayload>& payloads) {
  for (const SharedPayload& payload : payloads) {
    for (const std::uint64_t log_number : payload->retained_logs) journal_.release_log(log_number);
    if (!payload->get_file_storage()) continue;
    submit_removal(loop_, [payload] { payload->get_file_storage()->remove_files(); });
  }
}

}  // namespace obt
