#include "archive/publication/node_publisher.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "archive/publication/commit_packs.h"
#include "archive/publication/log_assignment.h"
#include "archive/publication/stored_fleet.h"
#include "base/config/removed_node.h"

namespace obt {
namespace {

// Another gateway may decide a pending transfer, or the missing predecessor of a blocked one.
constexpr Duration kPendingPollInterval = 5s;
constexpr Duration kBlockedPollInterval = 500ms;
// The author of an open batch is usually alive, and finishes it without hashing its objects again.
constexpr Duration kTakeoverDelay = 500ms;
constexpr Duration kOpenBatchPollInterval = 50ms;
// A batch's two records take two round trips, so this many objects use 80% of a remote store's limit.
constexpr std::size_t kMinimumRemoteBatchDepth = 8;
constexpr std::size_t kMaximumActiveStreams = 256;
constexpr std::size_t kMaximumDequeuedStreams = 256;  // In one callback.
constexpr std::uint64_t kInboxTrimBatchCount = 16;

// A file can outlive its record and every disk that knew of it. Its sequence number must not be used again.
void reserve_stored_sequences(const PublicationLog& log, std::map<std::string, StreamCursor> cursors,
                              IntentRecord& intent) {
  for (const auto& [stream, sequence] : log.list_highest_sequences()) {
    if (sequence > cursors[stream].last_sequence)
      intent.proposals.push_back({{{.stream = stream}, DecisionKind::kReserve, sequence}});
  }
}

// This gateway may be cut off from every peer that has that document. Blocks.
bool is_renamed_in_store(ObjectStore& store, const AssignmentRequest& request, std::uint64_t known_version) {
  const std::optional<FleetDocument> document = read_later_fleet_document(store, known_version);
  const FleetMember* member = document ? document->find_member(request.node) : nullptr;
  return member != nullptr && (member->identity.is_removed || member->identity.name != request.name);
}

[[noreturn]] void throw_outdated_name(const AssignmentRequest& request) {
  throw Error(ErrorCode::kUnavailable,
              "the fleet has renamed, removed or added {} (id={}), so this archive node publishes for it "
              "only after a restart",
              request.name, request.node);
}

}  // namespace

NodePublisher::NodePublisher(PublisherContext& context, const NodeConfig& orbital_node,
                             const SnapshotRecord& stored_state)
    : context_(context),
      node_{orbital_node.id, orbital_node.name, {context.environment.store, orbital_node.name}},
      log_(context.object_store, orbital_node.name, context.environment.self),
      is_assignable_(!context.is_inbox && !is_removed_node(orbital_node)),
      chain_publisher_(node_.chains, cursors_, node_.id, context.client, [this] { request_update(); }),
      update_timer_(context.environment.loop, [this] { update_node(); }),
      poll_timer_(context.environment.loop, [this] { poll_log(); }) {
  restore_state(stored_state);
  if (LogRegistry* registry = context_.object_store.find_log_registry())
    registry->raise_receipt({log_.get_key(), position_});
  for (const auto& [name, stream] : stored_state.streams) {
    for (const Manifest& manifest : stream.abandonments) {
      get_stream(name).restore_abandonment(manifest);
      add_manifest_lineage(manifest);
    }
  }
}

void NodePublisher::restore_state(const SnapshotRecord& snapshot) {
  position_ = snapshot.position;
  reopened_epoch_ = snapshot.reopened_epoch;
  node_.chains = snapshot.chains;
  set_assignment(snapshot.assignment);
  for (const auto& [name, stream] : snapshot.streams) cursors_[name] = stream.cursor;
}

void NodePublisher::replace_state(const SnapshotRecord& snapshot) {
  for (auto& [name, cursor] : cursors_) node_.writer.put_cursor(name, cursor = {});
  restore_state(snapshot);
  chain_publisher_.restart_planning();
  for (auto& [name, stream] : streams_)
    stream.reopen_transfers(std::bind_front(&NodePublisher::add_manifest_lineage, this));
  node_.writer.put_snapshot(snapshot);
  const WallTime now = context_.environment.loop.get_wall_time();
  for (const auto& [name, stream] : snapshot.streams) {
    for (const Manifest& manifest : stream.abandonments)
      apply_decision({.manifest = manifest, .kind = DecisionKind::kAbandon, .time = now});
  }
  is_caught_up_ = false;
  request_update();
  context_.client.handle_chain_decisions(node_.id);
}

StreamPublisher& NodePublisher::get_stream(const std::string& name) {
  if (const auto stream = streams_.find(name); stream != streams_.end()) return stream->second;
  return streams_.try_emplace(name, context_, node_, cursors_[name], [this, name] { enqueue_stream(name); })
      .first->second;
}

void NodePublisher::add_manifest(const Manifest& manifest) {
  get_stream(manifest.stream).add_manifest(manifest);
  add_manifest_lineage(manifest);
}

// A lineage lacks the chains that its node knew to be decided, and may be empty. If the log has lost those
// links, manifest.order.start_position still names an earlier chain.
void NodePublisher::add_manifest_lineage(const Manifest& manifest) {
  if (node_.chains.is_decided(manifest.order.position.chain)) return;
  if (!manifest.order.lineage.empty()) {
    Lineage lineage = manifest.order.lineage;
    if (manifest.order.start_position.chain != kInitialChain &&
        std::ranges::count(list_named_chains(lineage), manifest.order.start_position.chain) == 0)
      lineage.insert(lineage.begin(), {manifest.order.start_position.chain});
    return add_lineage(lineage, LineageSource::kManifest);
  }
  ChainHeader header{manifest.order.position.chain};
  if (manifest.order.start_position.chain != kInitialChain &&
      manifest.order.start_position.chain != header.chain)
    header.after = {manifest.order.start_position.chain};
  add_lineage({header}, LineageSource::kLinkedManifest);
}

// Another gateway may have decided a chain that is new here.
void NodePublisher::add_lineage(const Lineage& lineage, LineageSource source) {
  if (chain_publisher_.add_lineage(lineage, source)) is_caught_up_ = false;
}

std::optional<ChainSummary> NodePublisher::exchange_lineage(const Lineage& lineage) {
  add_lineage(lineage, LineageSource::kReport);
  if (is_caught_up_ && is_assigned()) return chain_publisher_.compose_summary(lineage);
  has_new_lineage_ = !is_assigned();
  request_update();
  return std::nullopt;
}

void NodePublisher::abandon_predecessors(const Manifest& manifest) {
  streams_.at(manifest.stream).abandon_predecessors(manifest.id);
  chain_publisher_.force_link(manifest.order.position.chain);
}

void NodePublisher::refresh_outcomes(std::function<void()> callback) {
  refresh_callbacks_.push_back(std::move(callback));
  request_update();
}

void NodePublisher::apply_batch(const LogPosition& start, const LogPosition& end,
                                const CommitRecord& commit) {
  if (end == position_) return;
  if (start != position_ || !is_caught_up_ || is_log_busy_) return refresh_outcomes();
  BatchSegment segment;
  segment.end = end;
  segment.is_at_end = true;
  segment.records = {commit};
  handle_segment(segment);
  request_update();
}

void NodePublisher::restate_outcomes(const std::vector<PublicationOutcome>& outcomes,
                                     std::function<void()> callback) {
  for (const PublicationOutcome& outcome : outcomes) {
    Decision& decision = restatements_[outcome.manifest.id] = to_decision(outcome);
    // A renamed node continues its streams, but its earlier files keep the former name.
    if (!outcome.node_name.empty() && outcome.node_name != node_.name) decision.kind = DecisionKind::kReserve;
    // The report of an orbital node may lack this flag.
    decision.is_order_unproven |=
        decision.kind == DecisionKind::kPublish && !context_.is_recovering &&
        node_.chains.has_verdict(outcome.manifest.order.position.chain, ChainVerdict::kAdopt);
    // A node of an earlier release has no receipts. Its outcome shows that the log must have a further batch.
    if (position_.epoch == 0 && !context_.is_recovering && decision.kind == DecisionKind::kPublish &&
        decision.sequence > cursors_[outcome.manifest.stream].last_sequence)
      context_.object_store.find_log_registry()->request_verification({log_.get_key(), {get_log_end() + 1}});
  }
  restatement_callbacks_.push_back(std::move(callback));
  request_update();
}

void NodePublisher::reopen_log(std::uint64_t epoch) {
  reported_epoch_ = epoch;
  if (is_closed()) request_update();
}

void NodePublisher::set_disk_history(const ClosedChains& closed, const Lineage& lineage) {
  chain_publisher_.set_disk_history(closed, lineage);
  has_disk_history_ = true;
  if (is_closed()) request_update();
}

bool NodePublisher::is_closed() const {
  if (context_.is_inbox) return false;
  const std::shared_ptr<const Epoch> epoch = context_.object_store.find_log_registry()->get_epoch();
  return reopened_epoch_ < epoch->number && (epoch->logs.contains(log_.get_key()) || has_former_name());
}

std::vector<NodeId> NodePublisher::list_awaited_gateways() const {
  return is_closed() ? context_.client.list_unrecovered_gateways() : std::vector<NodeId>();
}

void NodePublisher::enqueue_stream(const std::string& name) {
  if (active_streams_.contains(name)) {
    changed_active_streams_.insert(name);
  } else if (queued_streams_.insert(name).second) {
    stream_queue_.push_back(name);
  }
  request_update();
}

void NodePublisher::update_node() {
  if (is_caught_up_ && restatements_.empty()) {
    for (auto& callback : std::exchange(restatement_callbacks_, {}))
      context_.defer_callback(std::move(callback));
  }
  if (is_caught_up_ && !is_log_busy_ && needs_assignment()) return start_assignment();
  const bool may_propose = is_caught_up_ && !is_log_busy_ && !takeover_time_ && is_assigned();
  std::optional<ChainUpdate> chain_update = may_propose ? propose_chain_update() : std::nullopt;
  // Staging needs sequence numbers, which a closed log may lack until it reserves those of the stored files.
  CandidatesByStream candidates =
      is_caught_up_ && is_assigned() && !is_closed() ? advance_streams() : CandidatesByStream();
  schedule_poll();
  if (is_log_busy_) return;
  IntentRecord intent =
      may_propose && is_caught_up_ ? create_intent(candidates, std::move(chain_update)) : IntentRecord();
  if (!intent.is_empty()) intent.assignment = pending_assignment_;
  if (is_caught_up_ && intent.is_empty())
    context_.record_error(log_error_, std::nullopt, node_.id, std::nullopt);
  if (!intent.is_empty() || !is_caught_up_ || takeover_time_ || !refresh_callbacks_.empty())
    start_batch_job(std::move(intent));
}

bool NodePublisher::is_assigned() const {
  return !has_outdated_name() && (!is_assignable_ || pending_assignment_ || assignment_.node == node_.id);
}

bool NodePublisher::has_outdated_name() const {
  return context_.environment.cluster.get_node(node_.id).has_outdated_name;
}

bool NodePublisher::needs_assignment() const {
  return !is_assigned() && !is_assignment_deferred_ &&
         (has_new_lineage_ || !restatements_.empty() || is_closed() ||
          std::ranges::any_of(std::views::values(streams_), &StreamPublisher::has_undecided_transfers));
}

// Gateways with different names for the node would move it back and forth, so only its owner moves it.
void NodePublisher::start_assignment() {
  const AssignmentRequest request{node_.id, node_.name, context_.environment.self,
                                  context_.client.is_owner(node_.id) || !restatements_.empty()};
  const auto result = std::make_shared<AssignmentResult>();
  const auto assign_node = [this, request, result, is_outdated = has_outdated_name(),
                            fleet_version = context_.client.get_fleet_version()] {
    if (is_outdated || is_renamed_in_store(context_.object_store, request, fleet_version))
      throw_outdated_name(request);
    *result = assign_log(context_.object_store, request);
  };
  submit_log_job(assign_node, [this, result] {
    pending_assignment_ = result->pending_change;
    is_assignment_deferred_ = result->is_deferred;
    if (!pending_assignment_) is_caught_up_ = false;
    if (pending_assignment_) context_.client.handle_chain_decisions(node_.id);
  });
}

void NodePublisher::apply_assignment(const CommitRecord& commit) {
  const std::optional<LogAssignmentChange> change = find_assignment_change(assignment_, commit);
  if (!is_assignable_ || !change) return;
  SnapshotRecord state = create_snapshot();
  apply_assignment_change(state, commit);
  if (!change->order) {
    set_assignment(state.assignment);
    return node_.writer.put_assignment(assignment_);
  }
  for (auto& [name, stream] : streams_) {
    for (const Manifest& manifest : stream.list_abandonments()) stream.remove_manifest(manifest.id);
  }
  replace_state(state);
}

void NodePublisher::set_assignment(const LogAssignment& assignment) {
  assignment_ = assignment;
  const bool has_node = assignment.node == node_.id;
  has_new_lineage_ &= !has_node;
  pending_assignment_.reset();
  if (has_node && assignment.generation == 0) pending_assignment_ = {node_.id, node_.id};
}

std::optional<ChainUpdate> NodePublisher::propose_chain_update() {
  if (previous_chains_) {
    ChainUpdate update{node_.chains.list_lost_decisions(*previous_chains_)};
    if (!update.decisions.empty()) return update;
    previous_chains_.reset();
  }
  // A closed log may have lost the order of chains that only the node's disk can name.
  const bool awaits_history =
      !has_disk_history_ && is_closed() && !context_.client.is_decommissioned(node_.id);
  if (context_.is_recovering || !restatements_.empty() || awaits_history || !list_awaited_gateways().empty())
    return std::nullopt;
  return chain_publisher_.propose_update(context_.client.is_decommissioned(node_.id));
}

NodePublisher::CandidatesByStream NodePublisher::advance_streams() {
  const bool was_loss_suspected = node_.chains.is_loss_suspected();
  CandidatesByStream candidates;
  if (!is_log_busy_) changed_active_streams_.merge(std::exchange(proposing_streams_, {}));
  for (const std::string& name : std::exchange(changed_active_streams_, {})) advance_stream(name, candidates);
  const auto can_dequeue = [this] {
    return !stream_queue_.empty() && active_streams_.size() < kMaximumActiveStreams;
  };
  for (std::size_t count = 0; count < kMaximumDequeuedStreams && can_dequeue(); ++count) {
    const std::string name = std::move(stream_queue_.front());
    stream_queue_.pop_front();
    advance_stream(name, candidates);
    queued_streams_.erase(name);
  }
  // One stream's sign of a disk loss also holds back those that were advanced before it.
  const bool has_new_suspicion = node_.chains.is_loss_suspected() && !was_loss_suspected;
  if (has_new_suspicion) candidates.clear();
  if (has_new_suspicion || can_dequeue()) request_update();
  return candidates;
}

void NodePublisher::advance_stream(const std::string& name, CandidatesByStream& candidates) {
  const auto stream = streams_.find(name);
  if (stream == streams_.end()) return;
  StreamProgress progress = stream->second.advance_stream();
  const auto set_membership = [&](std::set<std::string>& names, bool is_member) {
    if (is_member) {
      names.insert(name);
    } else {
      names.erase(name);
    }
  };
  set_membership(proposing_streams_, !progress.candidates.empty());
  set_membership(active_streams_, !progress.candidates.empty() || progress.is_staging_complete_file);
  set_membership(blocked_streams_, progress.lacks_manifest);
  if (!progress.candidates.empty()) candidates[name] = std::move(progress.candidates);
  if (!stream->second.has_pending_transfers()) streams_.erase(stream);
}

// A batch lasts as long as its longest stream takes, and every other stream waits for it. So a long backlog
// is divided while another stream has a shorter one, or is about to.
std::size_t NodePublisher::compute_batch_depth(const CandidatesByStream& candidates) const {
  std::size_t depth = SIZE_MAX;
  if (!context_.object_store.is_remote() || candidates.empty()) return depth;
  for (const std::string& name : active_streams_) {
    const auto entry = candidates.find(name);
    depth = std::min(depth, entry == candidates.end() ? 0 : entry->second.size());
  }
  return std::max(depth, kMinimumRemoteBatchDepth);
}

// Restatements and chain updates change what the guards allow, so each has a batch to itself.
IntentRecord NodePublisher::create_intent(const CandidatesByStream& candidates,
                                          std::optional<ChainUpdate> update) const {
  IntentRecord intent{.author = context_.environment.self};
  if (!restatements_.empty() && !update) {
    for (const auto& [id, decision] : restatements_ | std::views::take(kMaximumBatchRestatements))
      intent.proposals.push_back({decision});
  } else if (update) {
    for (const auto& [name, stream] : streams_) {
      if (std::vector<ChainEnd> ends = stream.list_chain_ends(*update); !ends.empty())
        update->chain_ends[name] = std::move(ends);
    }
    intent.chain_update = std::move(update);
  } else if (context_.is_recovering || !list_awaited_gateways().empty()) {
    return intent;
  } else if (is_closed()) {
    if (position_.epoch > reopened_epoch_ &&
        (reported_epoch_ == position_.epoch || context_.client.is_decommissioned(node_.id)))
      intent.reopened_epoch = position_.epoch;
  } else {
    const std::size_t depth = compute_batch_depth(candidates);
    for (const auto& [name, stream_candidates] : candidates) {
      for (const Candidate& candidate :
           std::span(stream_candidates).first(std::min(depth, stream_candidates.size())))
        intent.proposals.push_back(streams_.at(name).make_proposal(candidate));
    }
  }
  return intent;
}

void NodePublisher::start_batch_job(IntentRecord intent) {
  const auto segment = std::make_shared<BatchSegment>();
  const bool is_overdue = takeover_time_ && *takeover_time_ <= context_.environment.loop.get_time();
  const Takeover takeover = is_overdue ? Takeover::kAnyBatch : Takeover::kOwnBatch;
  auto cursors = intent.reopened_epoch > 0 ? cursors_ : decltype(cursors_)();
  // A node takes a new name only when it starts, which begins a chain. So other batches need no check.
  const std::uint64_t fleet_version =
      is_assignable_ && intent.chain_update ? context_.client.get_fleet_version() : 0;
  submit_log_job(
      [this, segment, takeover, fleet_version, request = AssignmentRequest{node_.id, node_.name},
       position = position_, intent = std::move(intent), cursors = std::move(cursors)]() mutable {
        if (fleet_version > 0 && is_renamed_in_store(context_.object_store, request, fleet_version))
          throw_outdated_name(request);
        if (intent.reopened_epoch > 0) reserve_stored_sequences(log_, std::move(cursors), intent);
        *segment =
            intent.is_empty() ? log_.read_batches(position, takeover) : log_.append_batch(position, intent);
      },
      [this, segment, callback_count = refresh_callbacks_.size()] {
        handle_batch_result(*segment, callback_count);
      });
}

void NodePublisher::handle_batch_result(const BatchSegment& segment, std::size_t callback_count) {
  if (segment.is_restarted && !previous_chains_) previous_chains_ = node_.chains;
  if (segment.snapshot) return replace_state(*segment.snapshot);
  if (segment.is_restarted) replace_state({.position = {.epoch = segment.end.epoch}});
  handle_segment(segment);
  // An open batch has no outcomes yet, so a store that is too full to finish it must not delay the readers.
  if (segment.takeover_error) handle_log_error(*segment.takeover_error);
  if (!segment.is_at_end && !segment.takeover_error) return start_snapshot_search();
  has_searched_snapshot_ = false;
  has_read_log_ = true;
  const std::vector callbacks(refresh_callbacks_.begin(), refresh_callbacks_.begin() + callback_count);
  refresh_callbacks_.erase(refresh_callbacks_.begin(), refresh_callbacks_.begin() + callback_count);
  for (const auto& callback : callbacks) callback();
}

void NodePublisher::handle_segment(const BatchSegment& segment) {
  is_caught_up_ = false;
  if (!segment.records.empty() || !segment.has_open_batch) takeover_time_.reset();
  if (segment.has_open_batch) wait_for_open_batch();
  if (!segment.records.empty()) context_.client.handle_batches(node_.id, node_.name, position_, segment);
  bool has_chain_update = false;
  position_ = {.next_index = segment.end.next_index - segment.records.size(), .epoch = segment.end.epoch};
  for (const CommitRecord& commit : segment.records) {
    ++position_.next_index;
    reopened_epoch_ = std::max(reopened_epoch_, commit.reopened_epoch);
    apply_assignment(commit);
    if (commit.chain_update) apply_chain_update(*commit.chain_update);
    // The reopening follows the restatements in the logs of former names, which the client must then index.
    has_chain_update |=
        commit.chain_update || commit.assignment || (commit.reopened_epoch > 0 && has_former_name());
    for (const Decision& decision : commit.decisions) apply_decision(decision, segment.is_appended);
    for (const TransferId& id : commit.lost_ids) {
      if (context_.pending_streams.contains(id)) context_.pending_streams.at(id)->handle_lost_object(id);
    }
    if (!context_.is_inbox && is_snapshot_due(position_.next_index, cursors_.size())) write_snapshot();
  }
  position_ = segment.end;
  is_caught_up_ = segment.is_at_end;
  if (segment.records.empty()) return;
  context_.record_error(log_error_, std::nullopt, node_.id, std::nullopt);
  retry_delay_ = {};
  node_.writer.put_position(position_, reopened_epoch_);
  if (context_.is_inbox) trim_inbox_log();
  if (!context_.is_inbox && segment.is_appended && position_.next_index % kPackBatchCount == 0) write_packs();
  if (!has_chain_update) return;
  node_.writer.put_chains(node_.chains);
  for (const auto& [name, stream] : streams_) enqueue_stream(name);
  context_.client.handle_chain_decisions(node_.id);
}

void NodePublisher::apply_chain_update(const ChainUpdate& update) {
  for (const ChainDecision& decision : update.decisions) {
    node_.chains.apply_decision(decision);
    spdlog::info(
        "event=chain_decided orbital_node={} chain={} ordinal={} is_adopted={} is_survey_complete={}",
        node_.name, format_hex(decision.chain), decision.ordinal,
        decision.get_verdict() == ChainVerdict::kAdopt, update.survey == SurveyOutcome::kComplete);
  }
  node_.chains.apply_survey(update.survey);
  node_.chains.apply_report(update.report);
  chain_publisher_.restart_planning();
  for (const auto& [name, ends] : update.chain_ends) {
    StreamCursor& cursor = cursors_[name];
    for (const ChainEnd& end : ends) cursor.add_chain_end(end);
    node_.writer.put_cursor(name, cursor);
  }
}

void NodePublisher::apply_decision(const Decision& decision, bool is_appended) {
  const bool is_own_commit =
      is_appended && !restatements_.contains(decision.manifest.id) && !decision.is_missing;
  // A record of a file's publication does not replace the restatement of its loss.
  if (const auto restatement = restatements_.find(decision.manifest.id); restatement != restatements_.end()) {
    const Decision& restated = restatement->second;
    const bool is_loss_unlogged = restated.is_missing && !decision.is_missing &&
                                  restated.kind == decision.kind && restated.time == decision.time;
    if (!is_loss_unlogged) restatements_.erase(restatement);
  }
  std::optional<PublicationOutcome> outcome = get_stream(decision.manifest.stream).apply_decision(decision);
  if (context_.pending_streams.contains(decision.manifest.id)) add_manifest_lineage(decision.manifest);
  if (!outcome) return;
  outcome->is_own_commit = is_own_commit;
  context_.client.handle_outcome(*outcome);
}

SnapshotRecord NodePublisher::create_snapshot() const {
  SnapshotRecord snapshot{.position = position_,
                          .chains = node_.chains,
                          .reopened_epoch = reopened_epoch_,
                          .assignment = assignment_};
  for (const auto& [name, cursor] : cursors_) snapshot.streams[name].cursor = cursor;
  for (const auto& [name, stream] : streams_)
    snapshot.streams[name].abandonments = stream.list_abandonments();
  return snapshot;
}

// It is not retried, because a reader can use an earlier snapshot or none.
void NodePublisher::write_snapshot() {
  context_.environment.loop.submit_work(
      WorkLane::kRequest, [this, snapshot = create_snapshot()] { log_.write_snapshot(snapshot); },
      [](const std::optional<Error>& error) {
        if (error) spdlog::warn("cannot write a snapshot of the publication log: {}", error->what());
      });
}

// The next call writes what this one omits.
void NodePublisher::write_packs() {
  const auto end = std::make_shared<LogPosition>(position_);
  const Range indices{packed_end_.epoch == position_.epoch ? packed_end_.next_index : 0,
                      position_.next_index};
  context_.environment.loop.submit_work(
      WorkLane::kRequest,
      [this, end, indices] {
        end->next_index = write_commit_packs(context_.object_store, node_.name, indices);
      },
      [this, end](const std::optional<Error>& error) {
        if (error)
          return spdlog::warn("cannot pack the publication log of {}: {}", node_.name, error->what());
        packed_end_ = *end;
      });
}

// The client finds the outcomes before the snapshot with load_outcomes().
void NodePublisher::start_snapshot_search() {
  if (std::exchange(has_searched_snapshot_, true)) return;
  const auto snapshot = std::make_shared<std::optional<SnapshotRecord>>();
  submit_log_job(
      [this, snapshot, position = position_] {
        *snapshot = log_.find_snapshot(position, /*history_batch_count=*/0);
      },
      [this, snapshot] {
        if (*snapshot) replace_state(**snapshot);
      });
}

// A gateway that only follows the log leaves the batch to others. If every gateway repeated a slow batch,
// their requests would slow the store further.
void NodePublisher::wait_for_open_batch() {
  if (proposing_streams_.empty() && !context_.client.is_owner(node_.id)) {
    takeover_time_.reset();
    poll_timer_.arm_after(kPendingPollInterval);
  } else if (!takeover_time_) {
    takeover_time_ = context_.environment.loop.get_time() + kTakeoverDelay;
  }
  suspend_log(kOpenBatchPollInterval);
}

void NodePublisher::submit_log_job(std::function<void()> work, std::function<void()> on_success) {
  OBT_CHECK(!is_log_busy_);
  is_log_busy_ = true;
  auto completion = [this, on_success = std::move(on_success)](const std::optional<Error>& error) {
    if (error) return handle_log_error(*error);
    is_log_busy_ = false;
    request_update();
    on_success();
  };
  context_.environment.loop.submit_work(WorkLane::kRequest, std::move(work), std::move(completion));
}

void NodePublisher::handle_log_error(const Error& error) {
  if (log_error_ != error.what())
    spdlog::warn("publication for {} will be retried: {}", node_.name, error.what());
  context_.record_error(log_error_, error, node_.id, std::nullopt);
  is_caught_up_ = false;  // The failed operation may have created a record.
  suspend_log(retry_delay_.take_delay());
}

void NodePublisher::suspend_log(Duration duration) {
  is_log_busy_ = true;
  EventLoop& loop = context_.environment.loop;
  loop.schedule_callback(loop.get_time() + duration, [this] {
    is_log_busy_ = false;
    request_update();
  });
}

void NodePublisher::schedule_poll() {
  if (context_.is_inbox ||
      (streams_.empty() && !chain_publisher_.is_waiting() && !is_closed() && !is_assignment_deferred_))
    return;
  const bool is_blocked = !blocked_streams_.empty() && context_.client.is_owner(node_.id);
  poll_timer_.arm_after(is_blocked ? kBlockedPollInterval : kPendingPollInterval);
}

void NodePublisher::poll_log() {
  if (std::exchange(is_assignment_deferred_, false)) request_update();
  if (context_.environment.cluster.list_nodes(Role::kArchive).size() > 1) refresh_outcomes([] {});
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
