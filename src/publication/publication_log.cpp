#include "publication/publication_log.h"

#include <spdlog/spdlog.h>

#include <bit>
#include <charconv>
#include <ranges>

#include "object_store/record_format.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumBatchesPerRead = 128;
constexpr int kAdjacentSnapshotAttempts = 8;
constexpr std::size_t kStreamsPerSnapshotInterval = 1024;
constexpr std::array kStatesByDecisionKind{TransferState::kVisible, TransferState::kAbandoned,
                                           TransferState::kRecovered};
constexpr std::string_view kIntent = "intent";
constexpr std::string_view kCommit = "commit";
constexpr std::string_view kSnapshot = "snapshot";

// Returns how many of one stream's proposals took effect. Each object is visible before the next is exposed.
std::size_t expose_stream(ObjectStore& store, std::span<const Proposal* const> proposals,
                          StagingOrigin origin) {
  const auto lost = std::ranges::find_if(proposals, [&](const Proposal* proposal) {
    return proposal->object && !store.expose_object(*proposal->object, origin);
  });
  // Otherwise a paused gateway could expose a later one after its sequence number has gone to another
  // transfer.
  for (const Proposal* proposal : std::span(lost, proposals.end()) | std::views::drop(1)) {
    if (proposal->object) store.discard_staging(proposal->object->staging_name);
  }
  return static_cast<std::size_t>(lost - proposals.begin());
}

// The first index in [begin, end) that fails `predicate`, or `end`. Every later index must fail it too.
std::uint64_t bisect_indices(std::uint64_t begin, std::uint64_t end,
                             const std::function<bool(std::uint64_t)>& predicate) {
  const auto indices = std::views::iota(begin, end);
  const auto index = std::ranges::partition_point(indices, predicate);
  return index == indices.end() ? end : *index;
}

}  // namespace

std::string format_decided_key(const std::string& node_name, const Manifest& manifest,
                               std::uint64_t sequence) {
  if (sequence == 0) return format_recovered_key(node_name, manifest.stream, manifest.id, manifest.name);
  return format_object_key(manifest.direction == Direction::kPull ? "inbox" : "objects/" + node_name,
                           manifest.stream, sequence, manifest.get_file_name());
}

std::optional<PublicationOutcome> to_outcome(const Decision& decision, const std::string& node_name,
                                             const ObjectStore& store) {
  if (decision.kind == DecisionKind::kSkip || decision.kind == DecisionKind::kReserve) return std::nullopt;
  PublicationOutcome outcome{.manifest = decision.manifest,
                             .state = kStatesByDecisionKind.at(static_cast<std::size_t>(decision.kind)),
                             .sequence = decision.sequence,
                             .time = decision.time,
                             .node_name = node_name,
                             .is_order_unproven = decision.is_order_unproven,
                             .is_missing = decision.is_missing};
  if (decision.kind != DecisionKind::kAbandon)
    outcome.path = store.format_location(format_decided_key(node_name, decision.manifest, decision.sequence));
  return outcome;
}

Decision to_decision(const PublicationOutcome& outcome) {
  const auto* const state = std::ranges::find(kStatesByDecisionKind, outcome.state);
  OBT_CHECK(state != kStatesByDecisionKind.end());
  return {outcome.manifest,          static_cast<DecisionKind>(state - kStatesByDecisionKind.begin()),
          outcome.sequence,          outcome.time,
          outcome.is_order_unproven, outcome.is_missing};
}

bool is_snapshot_due(std::uint64_t next_index, std::size_t stream_count) {
  return next_index % (kSnapshotInterval * std::bit_ceil(stream_count / kStreamsPerSnapshotInterval)) == 0;
}

std::uint32_t compute_checksum(const CommitRecord& commit) {
  Encoder encoder;
  for (const Decision& decision : commit.decisions) {
    encoder.write(decision.manifest.id);
    encoder.write(decision.time);
  }
  if (commit.chain_update) {
    for (const ChainDecision& decision : commit.chain_update->decisions) encoder.write(decision.chain);
  }
  return compute_crc32c(encoder.take_bytes());
}

std::uint64_t skip_lost_batches(const IntervalSet& stored_batches, std::uint64_t index) {
  for (const Range range : stored_batches) {
    if (range.end > index) return std::max(range.begin, index);
  }
  return index;
}

PublicationLog::PublicationLog(ObjectStore& store, const std::string& name, NodeId self)
    : store_(store), key_(fmt::format("{}/{}", kRecordsKey, name)), self_(self) {}

LogSegment PublicationLog::read_batches(std::uint64_t index, Takeover takeover) const {
  LogSegment segment{.commits = read_commits(index)};
  index += segment.commits.size();
  if (segment.commits.size() < kMaximumBatchesPerRead) {
    const auto intent = load_record<IntentRecord>(store_, format_key(index, kIntent));
    const bool may_take_over = takeover == Takeover::kAnyBatch && segment.commits.empty();
    if (intent && (intent->author == self_ || may_take_over)) {
      store_.sync_records(key_);
      segment.commits.push_back(finish_batch(index, *intent, StagingOrigin::kUnknown));
    } else {
      segment.is_at_end = true;
      segment.has_open_batch = intent.has_value();
    }
  }
  if (!segment.commits.empty()) store_.sync_records(key_);
  return segment;
}

LogSegment PublicationLog::append_batch(std::uint64_t index, const IntentRecord& intent) const {
  if (!store_.create_record(format_key(index, kIntent), encode_record(intent))) return read_batches(index);
  return {.commits = {finish_batch(index, intent, StagingOrigin::kThisProcess)}, .is_at_end = true};
}

IntervalSet PublicationLog::list_batches() const {
  IntervalSet batches;
  for (const std::string& name : store_.list_children(key_)) {
    std::uint64_t index = 0;
    std::from_chars(name.data(), name.data() + name.size(), index);
    if (format_key(index, kCommit) == key_ + '/' + name) batches.add_range({index, index + 1});
  }
  return batches;
}

bool PublicationLog::has_position(const PublicationLogPosition& position) const {
  if (position.next_index == 0 || position.follows_gap) return true;
  const std::optional<CommitRecord> commit = read_commit(position.next_index - 1);
  return commit && (!position.checksum || position.checksum == compute_checksum(*commit));
}

std::optional<SnapshotRecord> PublicationLog::read_snapshot(std::uint64_t index) const {
  return load_intact_record<SnapshotRecord>(store_, format_key(index, kSnapshot));
}

void PublicationLog::write_snapshot(const SnapshotRecord& snapshot) const {
  store_.create_record(format_key(snapshot.position.next_index, kSnapshot), encode_record(snapshot));
}

// It probes keys, because the time to list a log grows with its length.
std::optional<SnapshotRecord> PublicationLog::find_snapshot(std::uint64_t index,
                                                            std::uint64_t history_batch_count) const {
  const auto is_skippable = [&](std::uint64_t distance) {
    return read_commit(index + distance + history_batch_count).has_value();
  };
  if (!is_skippable(0)) return std::nullopt;
  std::uint64_t distance = kSnapshotInterval;
  while (is_skippable(distance)) distance *= 2;
  std::uint64_t candidate =
      (index + bisect_indices(0, distance, is_skippable)) / kSnapshotInterval * kSnapshotInterval;
  for (int count = 1; candidate > index; ++count) {
    if (auto snapshot = read_snapshot(candidate)) return snapshot;
    // Large snapshots are at multiples of higher powers of two.
    candidate =
        count < kAdjacentSnapshotAttempts ? candidate - kSnapshotInterval : candidate & (candidate - 1);
  }
  return std::nullopt;
}

void PublicationLog::remove_batches(std::uint64_t end_index) const {
  for (const std::string& name : store_.list_children(key_)) {
    const std::string key = fmt::format("{}/{}", key_, name);
    if (key < format_key(end_index, "")) store_.remove_record(key);
  }
}

std::string PublicationLog::format_key(std::uint64_t index, std::string_view kind) const {
  return fmt::format("{}/{:012}.{}", key_, index, kind);
}

std::optional<CommitRecord> PublicationLog::read_commit(std::uint64_t index) const {
  try {
    return load_record<CommitRecord>(store_, format_key(index, kCommit));
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kMalformedData) throw;
    const auto intent = load_record<IntentRecord>(store_, format_key(index, kIntent));
    if (!intent) throw;
    // The intent and the objects determine the commit.
    spdlog::error("event=record_rebuilt cause={}", error.what());
    CommitRecord commit = expose_objects(*intent, StagingOrigin::kUnknown);
    store_.replace_record(format_key(index, kCommit), encode_record(commit));
    return commit;
  }
}

// The number of concurrent requests doubles, because a reader usually lacks at most one batch.
std::vector<CommitRecord> PublicationLog::read_commits(std::uint64_t index) const {
  std::vector<CommitRecord> commits;
  while (commits.size() < kMaximumBatchesPerRead) {
    std::vector<std::optional<CommitRecord>> records(std::max<std::size_t>(commits.size(), 1));
    std::vector<BlockingJob> jobs;
    jobs.reserve(records.size());
    for (auto& record : records)
      jobs.emplace_back([this, &record, record_index = index++] { record = read_commit(record_index); });
    store_.run_jobs(jobs);
    for (auto& record : records) {
      if (!record) return commits;
      commits.push_back(std::move(*record));
    }
  }
  return commits;
}

CommitRecord PublicationLog::expose_objects(const IntentRecord& intent, StagingOrigin origin) const {
  struct Stream {
    std::vector<const Proposal*> proposals;
    std::size_t decided_count = 0;
  };
  std::map<std::string, Stream> streams;
  for (const Proposal& proposal : intent.proposals)
    streams[proposal.decision.manifest.stream].proposals.push_back(&proposal);
  std::vector<BlockingJob> jobs;
  for (Stream& stream : std::views::values(streams))
    jobs.emplace_back([&] { stream.decided_count = expose_stream(store_, stream.proposals, origin); });
  store_.run_jobs(jobs);

  CommitRecord commit{.chain_update = intent.chain_update};
  for (const auto& [proposals, decided_count] : std::views::values(streams)) {
    for (const Proposal* proposal : std::span(proposals).first(decided_count))
      commit.decisions.push_back(proposal->decision);
    if (decided_count < proposals.size())
      commit.lost_ids.push_back(proposals[decided_count]->decision.manifest.id);
  }
  return commit;
}

CommitRecord PublicationLog::finish_batch(std::uint64_t index, const IntentRecord& intent,
                                          StagingOrigin origin) const {
  CommitRecord commit = expose_objects(intent, origin);
  const std::string key = format_key(index, kCommit);
  if (store_.create_record(key, encode_record(commit))) return commit;
  store_.sync_records(key_);
  if (auto existing_commit = load_record<CommitRecord>(store_, key)) return std::move(*existing_commit);
  throw Error(ErrorCode::kUnavailable, "record {} exists but cannot be read", store_.format_location(key));
}

}  // namespace obt
