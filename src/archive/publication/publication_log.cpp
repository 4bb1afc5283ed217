#include "archive/publication/publication_log.h"

#include <bit>
#include <charconv>
#include <ranges>

#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

constexpr int kAdjacentSnapshotAttempts = 8;
constexpr std::size_t kStreamsPerSnapshotInterval = 1024;
constexpr std::array kStatesByDecisionKind{TransferState::kVisible, TransferState::kAbandoned,
                                           TransferState::kRecovered};

// The first index in [begin, end) that fails `predicate`, or `end`. Every later index must fail it too.
std::uint64_t bisect_indices(std::uint64_t begin, std::uint64_t end,
                             const std::function<bool(std::uint64_t)>& predicate) {
  const auto indices = std::views::iota(begin, end);
  const auto index = std::ranges::partition_point(indices, predicate);
  return index == indices.end() ? end : *index;
}

// Without the intent, nothing tells which files its batch has exposed, or which its author may still expose.
std::optional<IntentRecord> load_open_intent(ObjectStore& store, const std::string& key) {
  try {
    return load_record<IntentRecord>(store, key);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kMalformedData || store.find_log_registry() == nullptr) throw;
    throw Error(ErrorCode::kUnavailable,
                "{}; run `obt archive accept`, which gives up that unfinished batch, and publishes its "
                "transfers again",
                error.what());
  }
}

}  // namespace

// A stream's objects are exposed in order, so its last object proves that all of its proposals took effect.
// Without that object, nothing tells a file that was deleted from one that never appeared.
std::optional<Bytes> rebuild_commit(ObjectStore& store, const std::string& intent_key) {
  const auto intent = load_intact_record<IntentRecord>(store, intent_key);
  if (!intent) return std::nullopt;
  CommitRecord commit{.chain_update = intent->chain_update,
                      .reopened_epoch = intent->reopened_epoch,
                      .assignment = intent->assignment};
  std::map<std::string, ObjectDescriptor> last_objects;
  for (const auto& [decision, object] : intent->proposals) {
    commit.decisions.push_back(decision);
    if (object) last_objects[decision.manifest.stream] = object->descriptor;
  }
  for (const auto& [stream, descriptor] : last_objects) {
    if (!has_object(store, descriptor)) return std::nullopt;
  }
  std::ranges::stable_sort(commit.decisions, {},
                           [](const Decision& decision) { return decision.manifest.stream; });
  return encode_record(commit);
}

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
                             .is_missing = decision.is_missing,
                             .fingerprint = decision.fingerprint};
  if (decision.kind != DecisionKind::kAbandon)
    outcome.path = store.format_location(format_decided_key(node_name, decision.manifest, decision.sequence));
  return outcome;
}

Decision to_decision(const PublicationOutcome& outcome) {
  const auto* const state = std::ranges::find(kStatesByDecisionKind, outcome.state);
  OBT_CHECK(state != kStatesByDecisionKind.end());
  return {outcome.manifest,          static_cast<DecisionKind>(state - kStatesByDecisionKind.begin()),
          outcome.sequence,          outcome.time,
          outcome.is_order_unproven, outcome.is_missing,
          outcome.fingerprint};
}

void advance_cursor(StreamCursor& cursor, const ChainOrder& chains, const Decision& decision) {
  const StreamEntry entry = StreamEntry::from_manifest(decision.manifest);
  if (decision.kind == DecisionKind::kSkip) {
    decision.recovered_push ? cursor.pass_push(chains, *decision.recovered_push)
                            : cursor.skip_to(chains, entry);
  } else if (decision.kind == DecisionKind::kReserve) {
    // The file of a former name may have a lower sequence number than those of this name.
    const bool is_ahead =
        chains.find_ordinal(entry.position.chain) && !cursor.has_passed(chains, entry.position);
    if (entry.position && (decision.sequence > cursor.last_sequence || is_ahead))
      cursor.move_to(chains, entry, std::max(decision.sequence, cursor.last_sequence));
    cursor.reserve_sequences(decision.sequence);
  } else if (chains.has_verdict(entry.position.chain, ChainVerdict::kExclude)) {
    cursor.reserve_sequences(decision.sequence);  // A restated outcome must not move the cursor back.
  } else if (decision.kind == DecisionKind::kRecover &&
             !chains.get_conflicting_ordinals(entry.position.chain).empty()) {
    // A gateway of release 0.3.0 recovers every push of a conditional adoption. No successor may wait for it.
    if (!cursor.has_passed(chains, entry.position) &&
        cursor.find_obstacle(chains, {.position = {entry.position.chain, 1}}).kind == ObstacleKind::kNone)
      cursor.move_to(chains, entry, cursor.last_sequence);
  } else if (decision.sequence > cursor.last_sequence - cursor.reserved_count) {
    cursor.move_to(chains, entry, decision.sequence);
  }
}

bool is_snapshot_due(std::uint64_t next_index, std::size_t stream_count) {
  return next_index % (kSnapshotInterval * std::bit_ceil(stream_count / kStreamsPerSnapshotInterval)) == 0;
}

bool has_object(ObjectStore& store, const ObjectDescriptor& descriptor) {
  if (!store.find_absent_objects({descriptor.key}).empty()) return false;
  Sha256Hasher hasher;
  store.read_object(descriptor, [&](ByteView bytes) { hasher.append_bytes(bytes); });
  if (hasher.get_digest() != descriptor.sha256) return false;
  // A gateway may have crashed between the object's rename and the sync of its directory.
  for (Path key = Path(descriptor.key).parent_path(); key.has_relative_path(); key = key.parent_path())
    store.sync_records(key);
  return true;
}

RecordLog open_log(ObjectStore& store, const std::string& key) {
  return {store, key, [&store, key](std::uint64_t index) {
            return rebuild_commit(store, RecordLog(store, key).format_key(index, kIntentSuffix));
          }};
}

PublicationLog::PublicationLog(ObjectStore& store, const std::string& node_name, NodeId self)
    : store_(store),
      node_name_(node_name),
      commits_(open_log(store, format_log_key(Direction::kPush, node_name))),
      self_(self) {}

BatchSegment PublicationLog::read_batches(const LogPosition& position, Takeover takeover) const {
  BatchSegment segment{commits_.read_records<CommitRecord>(position)};
  if (segment.snapshot_index) segment.snapshot = read_snapshot(*segment.snapshot_index, segment.end.epoch);
  if (!segment.is_at_end || takeover == Takeover::kNone) return segment;
  const auto intent = load_open_intent(store_, commits_.format_key(segment.end.next_index, kIntentSuffix));
  if (!intent && segment.end.next_index == 0) check_empty_log(segment.end.epoch);
  const bool is_next_batch = segment.end == position;
  segment.has_open_batch =
      intent && intent->author != self_ && (takeover == Takeover::kOwnBatch || !is_next_batch);
  segment.is_at_end = !intent || segment.has_open_batch;
  if (segment.is_at_end || !is_next_batch) return segment;
  store_.sync_records(get_key());
  try {
    return finish_batch(position, *intent, StagingOrigin::kUnknown);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kStorageExhausted) throw;
    segment.takeover_error = error;
    return segment;
  }
}

// A file shows that the log had a record, also if every receipt of that record is lost.
void PublicationLog::check_empty_log(std::uint64_t epoch) const {
  LogRegistry* registry = store_.find_log_registry();
  if (registry == nullptr || registry->get_epoch()->logs.contains(get_key()) ||
      list_highest_sequences().empty() ||
      !store_.list_children(get_key()).empty())  // Another gateway has just begun the log.
    return;
  registry->request_verification({get_key(), {.next_index = 1, .epoch = epoch}});
  throw Error(ErrorCode::kUnavailable, "{} has files, but {} has no record",
              store_.format_location("objects/" + node_name_), store_.format_location(get_key()));
}

BatchSegment PublicationLog::append_batch(const LogPosition& position, const IntentRecord& intent) const {
  if (!commits_.check_position(position) ||
      !store_.create_record(commits_.format_key(position.next_index, kIntentSuffix), encode_record(intent)))
    return read_batches(position);
  forget_exposures();  // A restore has removed the intent that they belonged to, and their files with it.
  return finish_batch(position, intent, StagingOrigin::kThisProcess);
}

BatchSegment PublicationLog::finish_batch(const LogPosition& position, const IntentRecord& intent,
                                          StagingOrigin origin) const {
  CommitRecord commit = expose_objects(intent, origin);
  // A store can be restored under a running gateway. No receipt covers this batch's objects yet.
  const std::string intent_key = commits_.format_key(position.next_index, kIntentSuffix);
  const auto stored_intent = load_record<IntentRecord>(store_, intent_key);
  if (!stored_intent || encode_record(*stored_intent) != encode_record(intent)) {
    forget_exposures();
    throw Error(ErrorCode::kUnavailable, "record {} has vanished", store_.format_location(intent_key));
  }
  BatchSegment segment{commits_.append_record(position, std::move(commit))};
  forget_exposures();
  return segment;
}

void PublicationLog::forget_exposures() const {
  const std::scoped_lock lock(exposure_mutex_);
  exposed_names_.clear();
}

std::optional<SnapshotRecord> PublicationLog::read_snapshot(std::uint64_t index, std::uint64_t epoch) const {
  auto snapshot = load_intact_record<SnapshotRecord>(store_, commits_.format_key(index, kSnapshotSuffix));
  if (snapshot) snapshot->position = {.next_index = index, .epoch = epoch};
  return snapshot;
}

void PublicationLog::write_snapshot(const SnapshotRecord& snapshot) const {
  store_.create_record(commits_.format_key(snapshot.position.next_index, kSnapshotSuffix),
                       encode_record(snapshot));
}

// It probes keys, because the time to list a log grows with its length.
std::optional<SnapshotRecord> PublicationLog::find_snapshot(const LogPosition& position,
                                                            std::uint64_t history_batch_count) const {
  const std::uint64_t index = position.next_index;
  const auto is_skippable = [&](std::uint64_t distance) {
    return commits_.read_record(index + distance + history_batch_count).has_value();
  };
  if (!is_skippable(0)) return std::nullopt;
  std::uint64_t distance = kSnapshotInterval;
  while (is_skippable(distance)) distance *= 2;
  std::uint64_t candidate =
      (index + bisect_indices(0, distance, is_skippable)) / kSnapshotInterval * kSnapshotInterval;
  for (int count = 1; candidate > index; ++count) {
    if (auto snapshot = read_snapshot(candidate, position.epoch)) return snapshot;
    // Large snapshots are at multiples of higher powers of two.
    candidate =
        count < kAdjacentSnapshotAttempts ? candidate - kSnapshotInterval : candidate & (candidate - 1);
  }
  return std::nullopt;
}

std::map<std::string, std::uint64_t> PublicationLog::list_highest_sequences() const {
  std::map<std::string, std::uint64_t> sequences;
  for (const std::string& stream : store_.list_children("objects/" + node_name_)) {
    const std::string stream_key = fmt::format("objects/{}/{}", node_name_, stream);
    const std::vector<std::string> names = store_.list_children(stream_key);
    for (const std::string& name : std::views::reverse(names)) {
      std::uint32_t sequence = 0;
      std::from_chars(name.data(), name.data() + name.size(), sequence);
      const std::uint64_t highest_sequence = sequences.contains(stream) ? sequences.at(stream) : 0;
      if (sequence > highest_sequence && name == fmt::format("{:08}", sequence) &&
          !store_.list_children(fmt::format("{}/{}", stream_key, name)).empty())
        sequences[stream] = sequence;
    }
  }
  return sequences;
}

void PublicationLog::remove_batches(std::uint64_t end_index) const {
  for (const std::string& name : store_.list_children(get_key())) {
    const std::string key = fmt::format("{}/{}", get_key(), name);
    if (key < commits_.format_key(end_index, "")) store_.remove_record(key);
  }
}

// Returns how many of one stream's proposals took effect. Each object is visible before the next is exposed.
std::size_t PublicationLog::expose_stream(std::span<const Proposal* const> proposals,
                                          StagingOrigin origin) const {
  DeferredSyncs syncs;
  const auto lost = std::ranges::find_if(proposals, [&](const Proposal* proposal) {
    if (!proposal->object) return false;
    const bool is_visible = store_.expose_in_batch(*proposal->object, origin, syncs);
    const std::scoped_lock lock(exposure_mutex_);
    if (is_visible) exposed_names_.insert(proposal->object->staging_name);
    return !exposed_names_.contains(proposal->object->staging_name);
  });
  store_.run_syncs(syncs);
  // Otherwise a paused gateway could expose a later one after its sequence number has gone to another
  // transfer.
  for (const Proposal* proposal : std::span(lost, proposals.end()) | std::views::drop(1)) {
    if (proposal->object) store_.discard_staging(proposal->object->staging_name);
  }
  return static_cast<std::size_t>(lost - proposals.begin());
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
    jobs.emplace_back([&] { stream.decided_count = expose_stream(stream.proposals, origin); });
  store_.run_jobs(jobs);

  CommitRecord commit{.chain_update = intent.chain_update,
                      .reopened_epoch = intent.reopened_epoch,
                      .assignment = intent.assignment};
  for (const auto& [proposals, decided_count] : std::views::values(streams)) {
    for (const Proposal* proposal : std::span(proposals).first(decided_count))
      commit.decisions.push_back(proposal->decision);
    if (decided_count < proposals.size())
      commit.lost_ids.push_back(proposals[decided_count]->decision.manifest.id);
  }
  return commit;
}

}  // namespace obt
