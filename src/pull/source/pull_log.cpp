#include "pull/source/pull_log.h"

#include <charconv>

#include "object_store/record_format.h"

namespace obt {
namespace {

constexpr std::uint64_t kMinimumRecordsPerRead = 2;  // A reader usually lacks at most one record.
constexpr std::uint64_t kMaximumRecordsPerRead = 16;

}  // namespace

PullLog::PullLog(ObjectStore& store, const std::string& node_name)
    : store_(store), key_("pulls/" + node_name) {}

PullLogSegment PullLog::read_records(const PullLogPosition& position) const {
  PullLogSegment segment{.end = position.next_index == 0 ? find_start() : position};
  PullLogPosition& end = segment.end;
  const std::uint64_t listed_count = end.listed_end_index - std::min(end.next_index, end.listed_end_index);
  std::vector<std::optional<PullRecord>> records(
      std::clamp(listed_count, kMinimumRecordsPerRead, kMaximumRecordsPerRead));
  std::optional<PullRecord> previous;
  std::vector<BlockingJob> jobs;
  if (position.last_nonce != 0) jobs.emplace_back([&] { previous = read_record(position.next_index - 1); });
  for (std::size_t offset = 0; offset < records.size(); ++offset)
    jobs.emplace_back([&, offset] { records[offset] = read_record(end.next_index + offset); });
  store_.run_jobs(jobs);
  if (position.last_nonce != 0 && (!previous || previous->nonce != position.last_nonce))
    return {.is_rolled_back = true};

  for (std::optional<PullRecord>& record : records) {
    segment.is_at_end = !record && end.next_index >= end.listed_end_index;
    if (segment.is_at_end) break;
    ++end.next_index;
    end.last_nonce = record ? segment.records.emplace_back(std::move(*record)).nonce : 0;
  }
  if (!segment.records.empty()) store_.sync_records(key_);
  return segment;
}

PullLogSegment PullLog::append_record(const PullLogPosition& position, PullRecord record) const {
  if (!store_.create_record(format_key(position.next_index), encode_record(record)))
    return read_records(position);
  PullLogSegment segment{
      .end = {position.next_index + 1, record.nonce}, .is_at_end = true, .is_appended = true};
  segment.records.push_back(std::move(record));
  return segment;
}

std::optional<PullRecord> PullLog::read_record(std::uint64_t index) const {
  return load_intact_record<PullRecord>(store_, format_key(index), PullRecord());
}

std::string PullLog::format_key(std::uint64_t index) const { return fmt::format("{}/{:012}", key_, index); }

// A lifecycle rule may have deleted the oldest records.
PullLogPosition PullLog::find_start() const {
  PullLogPosition start;
  for (const std::string& name : store_.list_children(key_)) {
    std::uint64_t index = 0;
    std::from_chars(name.data(), name.data() + name.size(), index);
    if (format_key(index) != fmt::format("{}/{}", key_, name)) continue;
    if (start.listed_end_index == 0) start.next_index = index;
    start.listed_end_index = index + 1;
  }
  return start;
}

}  // namespace obt
