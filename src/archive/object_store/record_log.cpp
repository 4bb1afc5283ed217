#include "archive/object_store/record_log.h"

#include <spdlog/spdlog.h>

#include <charconv>

namespace obt {
namespace {

constexpr std::size_t kMaximumRecordsPerRead = 128;
// A reader usually lacks at most one record. The second request shows a gap of one record.
constexpr std::size_t kMinimumConcurrentReads = 2;
// The time to list a log grows with its length. In a longer one, only a few later indices are probed.
constexpr std::uint64_t kMaximumListedRecordCount = 1024;
constexpr std::array<std::uint64_t, 3> kProbedDistances{4, 32, 512};
constexpr std::uint64_t kMaximumIndex = 999'999'999'999;
constexpr std::array kLogParentKeys{kPublicationLogsKey, kPullLogsKey, kFleetLogsKey};

std::optional<Bytes> read_intact_record(ObjectStore& store, const std::string& key) {
  std::optional<Bytes> record = store.read_record(key);
  if (record) unwrap_record(key, *record);
  return record;
}

}  // namespace

const AcceptedLog& get_accepted_log(const Epoch& epoch, const std::string& key) {
  static const AcceptedLog kEmptyLog;
  const auto entry = epoch.logs.find(key);
  return entry == epoch.logs.end() ? kEmptyLog : entry->second;
}

std::string format_log_key(Direction direction, std::string_view node_name) {
  return fmt::format("{}/{}", direction == Direction::kPush ? kPublicationLogsKey : kPullLogsKey, node_name);
}

bool is_log_key(const std::string& key) {
  const std::size_t separator = key.find('/');
  if (separator == std::string::npos) return key == kDeletionLogKey;
  const std::string name = key.substr(separator + 1);
  return std::ranges::count(kLogParentKeys, key.substr(0, separator)) > 0 && !name.empty() &&
         name.size() <= NAME_MAX && !name.starts_with('.') &&
         std::ranges::none_of(name, [](unsigned char byte) { return std::iscntrl(byte) || byte == '/'; });
}

std::vector<std::string> list_log_keys(ObjectStore& store) {
  std::vector<std::string> keys{kDeletionLogKey};
  for (const char* parent : kLogParentKeys) {
    for (const std::string& name : store.list_children(parent))
      keys.push_back(fmt::format("{}/{}", parent, name));
  }
  std::erase_if(keys, std::not_fn(is_log_key));
  return keys;
}

std::string RecordLog::format_key(std::uint64_t index) const {
  return format_key(index, key_.starts_with(kPublicationLogsKey) ? ".commit" : "");
}

std::string RecordLog::format_key(std::uint64_t index, std::string_view suffix) const {
  return fmt::format("{}/{:012}{}", key_, index, suffix);
}

std::optional<Bytes> RecordLog::read_record(std::uint64_t index) const {
  const std::string key = format_key(index);
  try {
    return read_intact_record(store_, key);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kMalformedData) throw;
    std::optional<Bytes> record = rebuilder_ ? rebuilder_(index) : std::nullopt;
    if (!record) end_search_ = EndSearch::kList;  // The log does not end at a damaged record.
    if (!record) return std::nullopt;
    spdlog::error("event=record_rebuilt cause={}", error.what());
    store_.replace_record(key, *record);
    return record;
  }
}

LogSegment<Bytes> RecordLog::read_encoded_records(LogPosition position) const {
  const std::shared_ptr<const Epoch> epoch = registry_ ? registry_->get_epoch() : std::make_shared<Epoch>();
  const AcceptedLog& accepted = get_accepted_log(*epoch, key_);
  LogSegment<Bytes> segment{{.is_restarted = position.epoch < epoch->number}};
  if (segment.is_restarted) position = {.epoch = epoch->number};
  segment.end = position;
  const std::uint64_t& index = segment.end.next_index;

  bool is_gap = false;
  for (std::vector<BlockingJob> jobs = create_verification_jobs(position, *epoch);
       !segment.is_at_end && segment.records.size() < kMaximumRecordsPerRead; jobs.clear()) {
    std::vector<std::optional<Bytes>> records(std::max(segment.records.size(), kMinimumConcurrentReads));
    for (std::size_t offset = 0; offset < records.size(); ++offset) {
      if (!accepted.lost_indices.contains_range({index + offset, index + offset + 1}))
        jobs.emplace_back([&, offset] { records[offset] = read_record(index + offset); });
    }
    store_.run_jobs(jobs);
    for (std::optional<Bytes>& record : records) {
      is_gap |= segment.is_at_end && record;
      segment.is_at_end |= !record;
      if (!segment.is_at_end)
        segment.end = advance_position(segment.end, segment.records.emplace_back(std::move(*record)));
    }
  }
  if (!segment.records.empty()) store_.sync_records(key_);
  if (registry_ == nullptr) {
    if (end_search_.exchange(EndSearch::kDone) != EndSearch::kList || !segment.is_at_end) return segment;
    throw Error(ErrorCode::kMalformedData, "record {} is damaged", store_.format_location(format_key(index)));
  }
  registry_->raise_receipt({key_, segment.end});
  is_gap |= index < registry_->get_verified_end(key_, epoch->number);
  if (!segment.is_at_end || !(is_gap || index < accepted.end_index || has_later_record(index)))
    return segment;

  segment.is_at_end = false;
  const Range lost = accepted.lost_indices.find_first_overlap({index, UINT64_MAX});
  const bool is_accepted_loss = !lost.empty() && lost.begin == index;
  // Another gateway may have appended the record meanwhile.
  if (!segment.records.empty() || (!is_accepted_loss && read_record(index))) return segment;
  segment.snapshot_index = find_snapshot_after(index);
  if (segment.snapshot_index) return segment;
  if (!is_accepted_loss) report_loss({.next_index = index + 1, .epoch = epoch->number});
  segment.end = {.next_index = lost.end, .epoch = epoch->number};
  return segment;
}

std::optional<LogPosition> RecordLog::create_record(const LogPosition& position, ByteView record) const {
  if (!store_.create_record(format_key(position.next_index), record)) return std::nullopt;
  const LogPosition end = advance_position(position, record);
  if (registry_ == nullptr) return end;
  registry_->raise_receipt({key_, end});
  registry_->run_confirmation_check();
  return end;
}

LogPosition RecordLog::advance_position(const LogPosition& position, ByteView record) const {
  return {position.next_index + 1, compute_checksum(record), position.epoch};
}

// A deletion record is rewritten once, to mark it as finished. Only its first field identifies it.
std::uint32_t RecordLog::compute_checksum(ByteView record) const {
  if (key_ != kDeletionLogKey) return get_record_checksum(record);
  TaggedReader reader(unwrap_record(key_, record).body);
  return reader.read_next_field() ? compute_crc32c(reader.get_whole_field()) : 0;
}

bool RecordLog::check_position(const LogPosition& position) const {
  if (registry_ == nullptr) return true;
  const std::shared_ptr<const Epoch> epoch = registry_->get_epoch();
  store_.run_jobs(create_verification_jobs(position, *epoch));
  return position.epoch == epoch->number && end_search_ == EndSearch::kDone;
}

std::vector<BlockingJob> RecordLog::create_verification_jobs(const LogPosition& position,
                                                             const Epoch& epoch) const {
  if (registry_ == nullptr) return {};
  std::set<LogPosition> positions{position};
  for (const Receipt& receipt : registry_->list_unverified_receipts(key_)) positions.insert(receipt.position);
  std::vector<BlockingJob> jobs;
  jobs.reserve(positions.size());
  for (const LogPosition& expected : positions) {
    jobs.emplace_back([this, expected, &epoch] {
      if (!matches_position(expected, epoch)) report_loss(expected);
      registry_->mark_verified({key_, expected});
    });
  }
  return jobs;
}

bool RecordLog::matches_position(const LogPosition& position, const Epoch& epoch) const {
  if (position.epoch != epoch.number) return position.epoch < epoch.number;
  if (position.next_index == 0) return true;
  const std::uint64_t index = position.next_index - 1;
  if (get_accepted_log(epoch, key_).lost_indices.contains_range({index, index + 1})) return true;
  const std::optional<Bytes> record = read_record(index);
  if (record) return !position.checksum || position.checksum == compute_checksum(*record);
  const std::optional<std::uint64_t> snapshot_index = find_snapshot_after(index);
  if (snapshot_index > position.next_index)
    end_search_ = EndSearch::kList;  // Its successors may have expired.
  return snapshot_index.has_value();
}

bool RecordLog::has_later_record(std::uint64_t index) const {
  if (end_search_ == EndSearch::kDone) return false;
  const auto has_record = [&](std::uint64_t distance) { return read_record(index + distance).has_value(); };
  const bool should_list = end_search_ == EndSearch::kList || index <= kMaximumListedRecordCount ||
                           std::ranges::any_of(kProbedDistances, has_record);
  if (should_list && survey_records(/*should_read_records=*/false).end_index > index) return true;
  end_search_ = EndSearch::kDone;
  return false;
}

std::optional<std::uint64_t> RecordLog::find_snapshot_after(std::uint64_t index) const {
  for (const std::uint64_t snapshot_index : list_records().snapshot_indices) {
    const std::string key = format_key(snapshot_index, kSnapshotSuffix);
    try {
      if (snapshot_index > index && read_intact_record(store_, key)) return snapshot_index;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kMalformedData) throw;
      log_damaged_record(key, error);
    }
  }
  return std::nullopt;
}

AcceptedLog RecordLog::survey_records(bool should_read_records) const {
  const auto [indices, snapshot_indices] = list_records();
  AcceptedLog log{std::max(indices.empty() ? 0 : indices.back().end,
                           snapshot_indices.empty() ? 0 : *snapshot_indices.rbegin())};
  log.lost_indices = Range{0, log.end_index} - indices;
  if (!should_read_records) return log;
  std::mutex mutex;
  std::vector<BlockingJob> jobs;
  for (const Range range : indices) {
    for (std::uint64_t index = range.begin; index < range.end; ++index) {
      jobs.emplace_back([&, index] {
        if (read_record(index)) return;
        const std::scoped_lock lock(mutex);
        log.lost_indices.add_range({index, index + 1});
      });
    }
  }
  store_.run_jobs(jobs);
  return log;
}

RecordLog::Listing RecordLog::list_records() const {
  Listing listing;
  for (const std::string& name : store_.list_children(key_)) {
    std::uint64_t index = 0;
    std::from_chars(name.data(), name.data() + name.size(), index);
    if (index > kMaximumIndex) continue;
    const std::string key = fmt::format("{}/{}", key_, name);
    if (key == format_key(index)) listing.record_indices.add_range({index, index + 1});
    if (key == format_key(index, kSnapshotSuffix)) listing.snapshot_indices.insert(index);
  }
  return listing;
}

// The receipt stays unverified, so ArchiveMonitor finds the loss too, unless the store was only unmounted.
void RecordLog::report_loss(const LogPosition& position) const {
  registry_->request_verification({key_, position});
  if (position.epoch > registry_->get_epoch()->number)
    throw Error(ErrorCode::kUnavailable, "this archive node has not found epoch {}", position.epoch);
  throw Error(ErrorCode::kUnavailable, "record {} is missing, damaged or different",
              store_.format_location(format_key(position.next_index - 1)));
}

}  // namespace obt
