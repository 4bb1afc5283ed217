#include "publication/node_publisher.h"

#include <spdlog/spdlog.h>

namespace obt {
namespace {

// Another gateway may decide a pending transfer, or the unknown predecessor of a blocked one.
constexpr Duration kPendingPollInterval = 5s;
constexpr Duration kBlockedPollInterval = 500ms;
// The author of an open batch is usually alive, and finishes it without hashing its objects again.
constexpr Duration kTakeoverDelay = 500ms;
constexpr Duration kOpenBatchPollInterval = 50ms;
// A batch's two records take two round trips, so this many objects use 80% of a remote store's limit.
constexpr std::size_t kMinimumRemoteBatchDepth = 8;
constexpr std::uint64_t kInboxTrimBatchCount = 16;

}  // namespace

NodePublisher::NodePublisher(PublisherContext& context, const NodeConfig& orbital_node)
    : context_(context),
      orbital_node_(orbital_node.id),
      key_prefix_(context.is_inbox ? "inbox" : "objects/" + orbital_node.name),
      log_(context.object_store, orbital_node.name, context.environment.self),
      update_timer_(context.environment.loop, [this] { update_streams(); }),
      poll_timer_(context.environment.loop, [this] { poll_log(); }) {}

StreamPublisher& NodePublisher::get_stream(const std::string& name) {
  const auto handle_change = [this, name] {
    changed_streams_.insert(name);
    request_update();
  };
  return streams_.try_emplace(name, context_, key_prefix_, handle_change).first->second;
}

void NodePublisher::refresh_outcomes(std::function<void()> callback) {
  refresh_callbacks_.push_back(std::move(callback));
  request_update();
}

void NodePublisher::update_streams() {
  CandidatesByStream candidates;
  if (!is_log_busy_) changed_streams_.merge(std::exchange(waiting_streams_, {}));
  if (is_caught_up_) {
    for (const std::string& name : std::exchange(changed_streams_, {})) update_stream(name, candidates);
  }
  const bool needs_read = !is_caught_up_ || takeover_time_ || !refresh_callbacks_.empty();
  if (!is_log_busy_ && (needs_read || !candidates.empty())) start_batch_job(create_intent(candidates));
}

void NodePublisher::update_stream(const std::string& name, CandidatesByStream& candidates) {
  StreamPublisher& stream = streams_.at(name);
  std::vector<OrderedTransfer> transfers = stream.advance_stream();
  schedule_poll(stream);
  if (transfers.empty() && !stream.needs_lookup()) return;
  waiting_streams_.insert(name);
  if (is_log_busy_ || takeover_time_) return;
  if (stream.needs_lookup()) return start_lookup_job(stream);
  candidates[name] = std::move(transfers);
}

// A batch lasts as long as its longest stream takes, and every other stream waits for it. So a long backlog
// is divided while another stream has a shorter one, or is about to.
std::size_t NodePublisher::compute_batch_depth(const CandidatesByStream& candidates) const {
  std::size_t depth = SIZE_MAX;
  if (!context_.object_store.is_remote() || candidates.empty()) return depth;
  for (const auto& [name, stream] : streams_) {
    if (const auto entry = candidates.find(name); entry != candidates.end()) {
      depth = std::min(depth, entry->second.size());
    } else if (stream.has_staging_jobs()) {
      depth = 0;
    }
  }
  return std::max(depth, kMinimumRemoteBatchDepth);
}

IntentRecord NodePublisher::create_intent(const CandidatesByStream& candidates) const {
  IntentRecord intent{.author = context_.environment.self, .maximum_id = position_.maximum_id};
  const std::size_t depth = compute_batch_depth(candidates);
  for (const auto& [name, transfers] : candidates) {
    for (const OrderedTransfer& transfer : std::span(transfers).first(std::min(depth, transfers.size()))) {
      intent.proposals.push_back(streams_.at(name).make_proposal(transfer));
      if (transfer.sequence > 0) intent.maximum_id = std::max(intent.maximum_id, transfer.id);
    }
  }
  return intent;
}

void NodePublisher::start_batch_job(IntentRecord intent) {
  const auto segment = std::make_shared<LogSegment>();
  const bool is_overdue = takeover_time_ && *takeover_time_ <= context_.environment.loop.get_time();
  const Takeover takeover = is_overdue ? Takeover::kAnyBatch : Takeover::kOwnBatch;
  submit_log_job(
      [this, segment, takeover, index = position_.next_index, intent = std::move(intent)] {
        *segment =
            intent.proposals.empty() ? log_.read_batches(index, takeover) : log_.append_batch(index, intent);
      },
      [this, segment, callback_count = refresh_callbacks_.size()] {
        handle_segment(*segment);
        if (!segment->is_at_end) return start_snapshot_search();
        has_searched_snapshot_ = false;
        const std::vector callbacks(refresh_callbacks_.begin(), refresh_callbacks_.begin() + callback_count);
        refresh_callbacks_.erase(refresh_callbacks_.begin(), refresh_callbacks_.begin() + callback_count);
        for (const auto& callback : callbacks) callback();
      });
}

void NodePublisher::handle_segment(const LogSegment& segment) {
  is_caught_up_ = segment.is_at_end;
  if (!segment.commits.empty() || !segment.has_open_batch) takeover_time_.reset();
  if (segment.has_open_batch) wait_for_open_batch();
  if (segment.commits.empty()) return;
  for (const CommitRecord& commit : segment.commits) {
    position_ = {position_.next_index + 1, commit.maximum_id};
    apply_decisions(commit.decisions);
    for (const TransferId& id : commit.lost_ids) {
      if (context_.pending_streams.contains(id)) context_.pending_streams.at(id)->handle_lost_object(id);
    }
    if (!context_.is_inbox && position_.next_index % kSnapshotInterval == 0) write_snapshot();
  }
  store_position();
  if (context_.is_inbox) trim_inbox_log();
}

void NodePublisher::store_position() {
  const PublisherRecordKey key{PublisherRecordKind::kLog, orbital_node_};
  context_.environment.store.put_record(RecordTable::kPublisher, encode_value(key),
                                        encode_stored_value(position_));
}

// It is not retried, because a reader can use an earlier snapshot or none.
void NodePublisher::write_snapshot() {
  SnapshotRecord snapshot{.position = position_};
  for (const auto& [name, stream] : streams_) snapshot.streams[name] = stream.create_snapshot();
  context_.environment.loop.submit_work(
      WorkLane::kRequest, [this, snapshot = std::move(snapshot)] { log_.write_snapshot(snapshot); },
      [](const std::optional<Error>& error) {
        if (error) spdlog::warn("cannot write a snapshot of the publication log: {}", error->what());
      });
}

// The batches after the snapshot fill this node's share of the client's history.
void NodePublisher::start_snapshot_search() {
  if (std::exchange(has_searched_snapshot_, true)) return;
  const std::size_t node_count = context_.environment.cluster.list_nodes(Role::kOrbital).size();
  const std::uint64_t batch_count =
      context_.client.get_history_capacity() / std::max<std::size_t>(node_count, 1);
  const auto snapshot = std::make_shared<std::optional<SnapshotRecord>>();
  submit_log_job([this, snapshot, batch_count,
                  index = position_.next_index] { *snapshot = log_.find_snapshot(index, batch_count); },
                 [this, snapshot] {
                   if (*snapshot) apply_snapshot(**snapshot);
                 });
}

void NodePublisher::apply_snapshot(const SnapshotRecord& snapshot) {
  position_ = snapshot.position;
  store_position();
  for (const auto& [name, stream] : snapshot.streams) {
    get_stream(name).restore_position(stream.position);
    changed_streams_.insert(name);
    const PublisherRecordKey key{PublisherRecordKind::kStream, orbital_node_, name};
    context_.environment.store.put_record(RecordTable::kPublisher, encode_value(key),
                                          encode_stored_value(stream.position));
    for (const Manifest& manifest : stream.abandonments)
      apply_decisions(
          {{.manifest = manifest, .is_abandoned = true, .time = context_.environment.loop.get_wall_time()}});
  }
}

// A gateway that only follows the log leaves the batch to others. If every gateway repeated a slow batch,
// their requests would slow the store further.
void NodePublisher::wait_for_open_batch() {
  if (waiting_streams_.empty() && !context_.client.is_owner(orbital_node_)) {
    takeover_time_.reset();
    poll_timer_.arm_after(kPendingPollInterval);
  } else if (!takeover_time_) {
    takeover_time_ = context_.environment.loop.get_time() + kTakeoverDelay;
  }
  suspend_log(kOpenBatchPollInterval);
}

void NodePublisher::start_lookup_job(StreamPublisher& stream) {
  const std::set<TransferId> ids = stream.list_lookup_ids();
  const auto decisions = std::make_shared<std::vector<Decision>>();
  submit_log_job(
      [this, decisions, ids, index = position_.next_index] { *decisions = log_.find_decisions(index, ids); },
      [this, decisions, ids, &stream] {
        stream.finish_lookup(ids);
        apply_decisions(*decisions);
      });
}

void NodePublisher::submit_log_job(std::function<void()> work, std::function<void()> on_success) {
  is_log_busy_ = true;
  auto completion = [this, on_success = std::move(on_success)](const std::optional<Error>& error) {
    if (!error) {
      is_log_busy_ = false;
      request_update();
      return on_success();
    }
    spdlog::warn("publication below {} will be retried: {}", key_prefix_, error->what());
    is_caught_up_ = false;  // The failed operation may have created a record.
    suspend_log(retry_delay_.take_delay());
  };
  context_.environment.loop.submit_work(WorkLane::kRequest, std::move(work), std::move(completion));
}

void NodePublisher::suspend_log(Duration duration) {
  is_log_busy_ = true;
  EventLoop& loop = context_.environment.loop;
  loop.schedule_callback(loop.get_time() + duration, [this] {
    is_log_busy_ = false;
    request_update();
  });
}

void NodePublisher::apply_decisions(const std::vector<Decision>& decisions) {
  for (const Decision& decision : decisions) {
    retry_delay_ = {};
    const std::optional<PublicationOutcome> outcome =
        get_stream(decision.manifest.stream).apply_decision(decision);
    if (outcome) context_.client.handle_outcome(*outcome);
  }
}

void NodePublisher::schedule_poll(const StreamPublisher& stream) {
  if (context_.is_inbox || !stream.has_pending_transfers()) return;
  const bool is_blocked = stream.has_blocked_root() && context_.client.is_owner(orbital_node_);
  poll_timer_.arm_after(is_blocked ? kBlockedPollInterval : kPendingPollInterval);
}

void NodePublisher::poll_log() {
  if (context_.environment.cluster.list_nodes(Role::kArchive).size() < 2) return;
  refresh_outcomes([this] {
    for (const auto& [name, stream] : streams_) schedule_poll(stream);
  });
}

// The inbox has no other reader, so batches before the durable log position are never read again.
void NodePublisher::trim_inbox_log() {
  if (position_.next_index < trimmed_index_ + kInboxTrimBatchCount) return;
  trimmed_index_ = position_.next_index;
  context_.environment.store.request_commit([this, end_index = trimmed_index_] {
    context_.environment.loop.submit_work(
        WorkLane::kArchive, [this, end_index] { log_.remove_batches(end_index); },
        [](const std::optional<Error>& error) {
          if (error) spdlog::warn("cannot trim the inbox log: {}", error->what());
        });
  });
}

}  // namespace obt
