#include "archive/publication/commit_packs.h"

#include "archive/object_store/record_format.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumPacksPerWrite = 64;
constexpr std::uint64_t kMaximumPacksPerRead = 8;

struct CommitPack {
  std::optional<std::uint32_t> previous_checksum;  // Of the record before the first.
  std::vector<Bytes> records;

  OBT_FIELDS(previous_checksum, records)
};

std::string format_pack_name(std::uint64_t index) { return fmt::format("{:012}", index); }

std::string format_pack_key(const std::string& node_name, std::uint64_t index) {
  return fmt::format("{}/{}/{}", kCommitPacksKey, node_name, format_pack_name(index));
}

std::optional<CommitPack> read_records_of_pack(const RecordLog& log, std::uint64_t index) {
  const std::uint64_t first_index = index == 0 ? 0 : index - 1;
  std::vector<std::optional<Bytes>> records(index + kPackBatchCount - first_index);
  std::vector<BlockingJob> jobs;
  jobs.reserve(records.size());
  for (std::size_t offset = 0; offset < records.size(); ++offset)
    jobs.emplace_back([&, offset] { records[offset] = log.read_record(first_index + offset); });
  log.get_store().run_jobs(jobs);
  if (!std::ranges::all_of(records, &std::optional<Bytes>::has_value)) return std::nullopt;
  CommitPack pack;
  if (index > 0) pack.previous_checksum = get_record_checksum(*records.front());
  for (std::optional<Bytes>& record : std::span(records).last(kPackBatchCount))
    pack.records.push_back(*std::move(record));
  return pack;
}

}  // namespace

std::uint64_t write_commit_packs(ObjectStore& store, const std::string& node_name, Range indices) {
  const RecordLog log(store, format_log_key(Direction::kPush, node_name));
  // The newest pack replaces one that is left from before a restore of the log.
  const std::vector<std::string> names =
      indices.size() > kPackBatchCount ? store.list_children(fmt::format("{}/{}", kCommitPacksKey, node_name))
                                       : std::vector<std::string>();
  std::uint64_t index = indices.begin;
  for (std::size_t count = 0; count < kMaximumPacksPerWrite && index + kPackBatchCount <= indices.end;
       index += kPackBatchCount) {
    const bool is_newest = index + kPackBatchCount == indices.end;
    if (!is_newest && std::ranges::binary_search(names, format_pack_name(index))) continue;
    ++count;
    if (const std::optional<CommitPack> pack = read_records_of_pack(log, index))
      store.replace_record(format_pack_key(node_name, index), encode_record(*pack));
  }
  return index;
}

std::vector<CommitRecord> read_packed_commits(ObjectStore& store, const std::string& node_name,
                                              Range indices) {
  const RecordLog log(store, format_log_key(Direction::kPush, node_name));
  const std::shared_ptr<const Epoch> epoch = store.find_log_registry()->get_epoch();
  if (const auto accepted = epoch->logs.find(log.get_key()); accepted != epoch->logs.end()) {
    const Range lost = accepted->second.lost_indices.find_first_overlap(indices);
    if (!lost.empty()) indices.end = lost.begin;
  }
  if (indices.begin % kPackBatchCount != 0 || indices.size() < kPackBatchCount) return {};
  std::vector<std::optional<CommitPack>> packs(
      std::min(indices.size() / kPackBatchCount, kMaximumPacksPerRead));
  std::vector<BlockingJob> jobs;
  jobs.reserve(packs.size());
  for (std::size_t offset = 0; offset < packs.size(); ++offset) {
    jobs.emplace_back([&, offset] {
      packs[offset] = load_intact_record<CommitPack>(
          store, format_pack_key(node_name, indices.begin + offset * kPackBatchCount));
    });
  }
  jobs.front()();  // Most logs that lack this pack end before it.
  if (!packs.front()) return {};
  store.run_jobs(std::span(jobs).subspan(1));

  std::vector<Bytes> records;
  for (std::optional<CommitPack>& pack : packs) {
    if (!pack || pack->records.size() != kPackBatchCount ||
        (!records.empty() && pack->previous_checksum != get_record_checksum(records.back())))
      break;
    std::ranges::move(pack->records, std::back_inserter(records));
  }
  // A log that has the last record has had the same history.
  if (records.empty() || log.read_record(indices.begin + records.size() - 1) != records.back()) return {};
  std::vector<CommitRecord> commits;
  commits.reserve(records.size());
  for (const Bytes& record : records) commits.push_back(decode_record<CommitRecord>(log.get_key(), record));
  return commits;
}

}  // namespace obt
