#include "publication/stream_publisher.h"

#include <spdlog/spdlog.h>

namespace obt {
namespace {

// Small files are staged concurrently to overlap their syncs. A large file has the disk to itself.
constexpr std::size_t kMaximumStagingTasks = 12;
constexpr std::uint64_t kMaximumStagingBytes = 32 * kMebibyte;
constexpr std::size_t kMaximumLocalProposals = 256;
// Each remote object takes a round trip, and none is reported before its batch ends.
constexpr std::size_t kMaximumRemoteProposals = 32;
constexpr int kMaximumSkippedBlockers = 64;

Bytes encode_abandonment_key(const Manifest& manifest) {
  return encode_value(PublisherRecordKey{PublisherRecordKind::kAbandonment, manifest.orbital_node,
                                         manifest.stream, manifest.id});
}

// The predecessor of a manifest without content is a guess, so it links no successor to the last visible
// file.
StreamEffect classify_abandonment(const Manifest& manifest, bool follows_predecessor) {
  return follows_predecessor && manifest.content ? StreamEffect::kAbandonedSuccessor
                                                 : StreamEffect::kAbandonedOnOtherBranch;
}

}  // namespace

StreamPublisher::StreamPublisher(PublisherContext& context, std::string key_prefix,
                                 std::function<void()> request_update)
    : context_(context),
      key_prefix_(std::move(key_prefix)),
      request_update_(std::move(request_update)),
      retry_timer_(context.environment.loop, request_update_) {}

void StreamPublisher::restore_position(const StreamPosition& position) {
  order_.set_position(position);
  for (auto& [id, transfer] : transfers_) {
    transfer.may_be_in_log = id <= position.maximum_id;
    record_unknown_predecessor(transfer.manifest);
  }
}

void StreamPublisher::restore_abandonment(const Manifest& manifest) {
  if (!transfers_.contains(manifest.id)) update_transfer(manifest, /*is_predecessor_decided=*/false);
  Transfer& transfer = transfers_.at(manifest.id);
  transfer.is_abandoned = true;
  transfer.may_be_in_log = false;
  transfer.source = manifest.id;
  abandonment_requests_.erase(manifest.id);
  reset_staging(transfer);
}

StreamSnapshot StreamPublisher::create_snapshot() const {
  StreamSnapshot snapshot{.position = order_.get_position()};
  for (const auto& [id, transfer] : transfers_) {
    if (transfer.is_abandoned) snapshot.abandonments.push_back(transfer.manifest);
  }
  std::ranges::sort(snapshot.abandonments, {}, &Manifest::id);
  return snapshot;
}

void StreamPublisher::add_manifest(const Manifest& manifest) {
  update_transfer(manifest, manifest.predecessor && context_.client.has_outcome(*manifest.predecessor));
}

void StreamPublisher::update_transfer(const Manifest& manifest, bool is_predecessor_decided) {
  const auto [entry, is_new] = transfers_.try_emplace(manifest.id);
  Transfer& transfer = entry->second;
  if (is_new) {
    context_.pending_streams[manifest.id] = this;
    transfer.may_be_in_log = manifest.id <= order_.get_position().maximum_id;
  }
  if (is_new || (transfer.manifest.content && transfer.manifest.content != manifest.content)) {
    transfer.is_failed = false;
    transfer.source = manifest.id;
    reset_staging(transfer);
  }
  if (is_new || transfer.manifest.predecessor != manifest.predecessor) {
    order_.add_transfer(manifest.id, manifest.predecessor, is_predecessor_decided);
    record_unknown_predecessor(manifest);
  }
  transfer.manifest = manifest;
  if (transfer.is_abandoned) store_abandonment(manifest);
  request_update_();
}

void StreamPublisher::record_unknown_predecessor(const Manifest& manifest) {
  if (order_.is_blocked_root(manifest.id) && *manifest.predecessor <= order_.get_position().maximum_id)
    unknown_predecessors_.insert(*manifest.predecessor);
}

// The client has forgotten an abandoned successor, so it cannot give that one a new predecessor.
void StreamPublisher::remove_manifest(const TransferId& id) {
  for (const TransferId& successor_id : order_.list_successors(id)) {
    if (!transfers_.at(successor_id).is_abandoned) continue;
    Manifest successor = transfers_.at(successor_id).manifest;
    successor.predecessor = transfers_.at(id).manifest.predecessor;
    add_manifest(successor);
  }
  erase_transfer(id);
}

void StreamPublisher::erase_transfer(const TransferId& id) {
  Transfer& transfer = transfers_.at(id);
  reset_staging(transfer);
  if (transfer.is_abandoned) {
    context_.environment.store.erase_record(RecordTable::kPublisher,
                                            encode_abandonment_key(transfer.manifest));
  }
  order_.remove_transfer(id);
  abandonment_requests_.erase(id);
  context_.pending_streams.erase(id);
  transfers_.erase(id);
  request_update_();
}

void StreamPublisher::notify_progress(const TransferId& id) {
  if (can_stage(transfers_.at(id))) request_update_();
}

void StreamPublisher::mark_orphaned(const TransferId& id) {
  order_.mark_orphaned(id);
  // The client has forgotten abandoned predecessors, but the first of them still ranks the whole branch.
  auto predecessor = transfers_.at(id).manifest.predecessor;
  for (std::size_t count = 0; predecessor && count < transfers_.size(); ++count) {
    const auto entry = transfers_.find(*predecessor);
    if (entry == transfers_.end() || !entry->second.is_abandoned) break;
    order_.mark_orphaned(*predecessor);
    predecessor = entry->second.manifest.predecessor;
  }
  request_update_();
}

void StreamPublisher::request_abandonment(const TransferId& id) {
  if (!transfers_.at(id).is_abandoned && abandonment_requests_.insert(id).second) request_update_();
}

void StreamPublisher::set_source(const TransferId& id, StagingSource source) {
  Transfer& transfer = transfers_.at(id);
  if (transfer.task && is_source_complete(transfer)) return;
  reset_staging(transfer);
  transfer.source = std::move(source);
  transfer.is_failed = false;
  request_update_();
}

std::optional<TransferId> StreamPublisher::find_blocker(const TransferId& id) const {
  std::optional<TransferId> blocker = order_.find_blocker(id);
  for (int count = 0; blocker && count < kMaximumSkippedBlockers; ++count) {
    const auto entry = transfers_.find(*blocker);
    if (entry == transfers_.end() || !entry->second.is_abandoned) break;
    blocker = order_.find_blocker(*blocker);
  }
  return blocker;
}

std::vector<OrderedTransfer> StreamPublisher::advance_stream() {
  const std::size_t batch_size =
      context_.object_store.is_remote() ? kMaximumRemoteProposals : kMaximumLocalProposals;
  std::vector<OrderedTransfer> candidates;
  std::set<TransferId> ordered_abandonments;
  StagingLoad load;
  std::size_t visited_count = 0;
  is_waiting_for_lookup_ = false;
  order_.visit_in_order([&](const OrderedTransfer& position) {
    Transfer& transfer = transfers_.at(position.id);
    if (!confirm_position(transfer, position)) return false;
    const bool is_abandoned = transfer.is_abandoned || abandonment_requests_.contains(position.id);
    if (!is_abandoned &&
        !(verify_order(transfer, position) && advance_staging(transfer, position.sequence, load)))
      return false;
    if (load.task_count == 0) {
      candidates.push_back(position);
      if (is_abandoned) ordered_abandonments.insert(position.id);
    }
    if (is_abandoned && !context_.is_inbox &&
        classify_abandonment(transfer.manifest, position.follows_predecessor) ==
            StreamEffect::kAbandonedOnOtherBranch) {
      return false;  // Its successor needs verify_order().
    }
    return ++visited_count < 2 * batch_size;  // One batch is staged while another is exposed.
  });
  std::vector<OrderedTransfer> early_abandonments;  // They go first, or a backlog would displace them.
  for (const TransferId& id : abandonment_requests_) {
    if (early_abandonments.size() == batch_size) break;
    if (ordered_abandonments.contains(id)) continue;
    if (transfers_.at(id).may_be_in_log) {
      is_waiting_for_lookup_ = true;
    } else {
      early_abandonments.push_back({.id = id});
    }
  }
  candidates.insert(candidates.begin(), early_abandonments.begin(), early_abandonments.end());
  candidates.resize(std::min(candidates.size(), batch_size));
  return candidates;
}

bool StreamPublisher::has_staging_jobs() const {
  const std::shared_ptr<StagingTask> task = first_unfinished_task_.lock();
  return task && task->has_unfinished_jobs();
}

// Returns whether the transfer is undecided and no older branch can precede it. Otherwise it finds out.
bool StreamPublisher::confirm_position(Transfer& transfer, const OrderedTransfer& position) {
  // A logged transfer has a later sequence number than its predecessor, so it cannot follow it here.
  is_waiting_for_lookup_ = transfer.may_be_in_log && !position.follows_predecessor;
  if (is_waiting_for_lookup_) return false;
  if (context_.is_inbox || !transfer.manifest.is_first_since_boot) return true;
  const bool is_fork_evident = position.has_competitor || !position.follows_predecessor;
  if (transfer.collection >= (is_fork_evident ? Collection::kDoneForFork : Collection::kDone)) return true;
  if (transfer.collection != Collection::kRunning) start_collection(transfer, is_fork_evident);
  return false;
}

// Returns whether the transfer is newer than every file that has or will get a lower sequence number.
bool StreamPublisher::verify_order(const Transfer& transfer, const OrderedTransfer& position) {
  if (context_.is_inbox || position.follows_predecessor) return true;
  const StreamPosition& decided = order_.get_position();
  if (!transfer.manifest.content || position.sequence != decided.last_sequence + 1) return false;
  return !decided.last_visible_id || transfer.manifest.predecessor == decided.last_visible_id ||
         context_.client.verify_order(position.id, *decided.last_visible_id);
}

void StreamPublisher::start_collection(Transfer& transfer, bool is_fork_evident) {
  transfer.collection = Collection::kRunning;
  const auto finish_collection = [this, id = transfer.manifest.id, is_fork_evident] {
    if (!transfers_.contains(id)) return;
    transfers_.at(id).collection = is_fork_evident ? Collection::kDoneForFork : Collection::kDone;
    request_update_();
  };
  // Deferred, because the client may change the order that is being visited.
  EventLoop& loop = context_.environment.loop;
  loop.schedule_callback(loop.get_time(),
                         [this, manifest = transfer.manifest, is_fork_evident, finish_collection] {
                           context_.client.collect_manifests(manifest, is_fork_evident, finish_collection);
                         });
}

bool StreamPublisher::is_source_complete(const Transfer& transfer) const {
  return !std::holds_alternative<TransferId>(transfer.source) ||
         context_.environment.store.has_whole_payload(transfer.manifest.get_descriptor());
}

bool StreamPublisher::can_stage(const Transfer& transfer) const {
  if (!transfer.manifest.content || transfer.is_failed) return false;
  if (is_source_complete(transfer)) return true;
  return context_.object_store.is_remote() &&
         context_.environment.store.get_durable_ranges(transfer.manifest.id).count_bytes() >=
             kMinimumPartBytes;
}

// Returns whether the transfer's successor may be staged too.
bool StreamPublisher::advance_staging(Transfer& transfer, std::uint64_t sequence, StagingLoad& load) {
  if (transfer.staged_sequence != sequence) reset_staging(transfer);
  if (transfer.object) return true;
  if (!can_stage(transfer)) return false;
  if (transfer.retry_time > context_.environment.loop.get_time()) {
    retry_timer_.arm_at(*transfer.retry_time);
    return false;
  }
  const Manifest& manifest = transfer.manifest;
  if (!transfer.task) {
    transfer.staged_sequence = sequence;
    transfer.task = std::make_shared<StagingTask>(
        context_, format_key(manifest, sequence), manifest, transfer.source,
        std::bind_front(&StreamPublisher::handle_staging_result, this, manifest.id));
  }
  transfer.task->start_jobs();
  if (load.task_count++ == 0) first_unfinished_task_ = transfer.task;
  load.size_bytes += manifest.content->size_bytes;
  return is_source_complete(transfer) && load.task_count < kMaximumStagingTasks &&
         load.size_bytes < kMaximumStagingBytes;
}

void StreamPublisher::handle_staging_result(TransferId id, const StagingResult& result) {
  Transfer& transfer = transfers_.at(id);
  request_update_();
  if (const auto* object = std::get_if<StagedObject>(&result)) {
    transfer.object = *object;
    return;
  }
  retry_staging(transfer);
  const auto* error = std::get_if<Error>(&result);
  const bool is_inbox_copy = std::holds_alternative<Path>(transfer.source);  // It may have a bad sector.
  if (error && error->get_code() != ErrorCode::kInvalidArgument && !is_inbox_copy) {
    spdlog::warn("staging of transfer {} will be retried: {}", to_string(id), error->what());
  } else if (transfer.fallback_path) {
    transfer.source = *std::exchange(transfer.fallback_path, std::nullopt);
  } else if (!std::holds_alternative<TransferId>(transfer.source)) {
    transfer.source = id;
    context_.client.handle_local_copy_mismatch(id);
  } else if (error) {
    transfer.is_failed = true;
    context_.client.handle_failure(id, error->what());
  } else {
    context_.client.handle_corrupt_ranges(id, std::get<IntervalSet>(result));
  }
}

void StreamPublisher::reset_staging(Transfer& transfer) {
  if (transfer.task) std::exchange(transfer.task, nullptr)->cancel_task();
  transfer.object.reset();
}

void StreamPublisher::retry_staging(Transfer& transfer) {
  reset_staging(transfer);
  transfer.retry_time = context_.environment.loop.get_time() + transfer.retry_delay.take_delay();
}

Proposal StreamPublisher::make_proposal(const OrderedTransfer& candidate) const {
  const Transfer& transfer = transfers_.at(candidate.id);
  const bool is_abandoned = transfer.is_abandoned || abandonment_requests_.contains(candidate.id);
  OBT_CHECK(is_abandoned || transfer.object);
  return {{transfer.manifest, is_abandoned, candidate.sequence, context_.environment.loop.get_wall_time()},
          is_abandoned ? std::nullopt : transfer.object};
}

std::optional<PublicationOutcome> StreamPublisher::apply_decision(const Decision& decision) {
  const Manifest& manifest = decision.manifest;
  const bool is_pending = transfers_.contains(manifest.id);
  const bool was_reported = is_pending && transfers_.at(manifest.id).is_abandoned;
  if (decision.sequence == 0) {
    restore_abandonment(manifest);
    store_abandonment(transfers_.at(manifest.id).manifest);
  } else {
    if (is_pending) erase_transfer(manifest.id);
    const bool follows_predecessor = manifest.predecessor == order_.get_position().last_id;
    order_.assign_sequence(
        manifest.id, decision.sequence,
        decision.is_abandoned ? classify_abandonment(manifest, follows_predecessor) : StreamEffect::kVisible);
    const PublisherRecordKey key{PublisherRecordKind::kStream, manifest.orbital_node, manifest.stream};
    context_.environment.store.put_record(RecordTable::kPublisher, encode_value(key),
                                          encode_stored_value(order_.get_position()));
  }
  request_update_();
  if (was_reported) return std::nullopt;
  PublicationOutcome outcome{manifest, TransferState::kAbandoned, decision.sequence, "", decision.time};
  if (!decision.is_abandoned) {
    outcome.state = TransferState::kVisible;
    outcome.path = context_.object_store.format_location(format_key(manifest, decision.sequence));
  }
  record_fallback_paths(outcome);
  return outcome;
}

// The client removes the payload of a decided transfer, although other transfers may still have to copy it.
void StreamPublisher::record_fallback_paths(const PublicationOutcome& outcome) {
  const auto entry = context_.supplied_transfers.extract(outcome.manifest.id);
  if (!entry || outcome.path.empty()) return;
  for (const TransferId& id : entry.mapped()) {
    if (!context_.pending_streams.contains(id)) continue;
    context_.pending_streams.at(id)->transfers_.at(id).fallback_path = outcome.path;
  }
}

void StreamPublisher::store_abandonment(const Manifest& manifest) {
  context_.environment.store.put_record(RecordTable::kPublisher, encode_abandonment_key(manifest),
                                        encode_stored_value(manifest));
}

void StreamPublisher::handle_lost_object(const TransferId& id) {
  retry_staging(transfers_.at(id));
  request_update_();
}

std::set<TransferId> StreamPublisher::list_lookup_ids() const {
  std::set<TransferId> ids = unknown_predecessors_;
  for (const auto& [id, transfer] : transfers_) {
    if (transfer.may_be_in_log) ids.insert(id);
  }
  return ids;
}

void StreamPublisher::finish_lookup(const std::set<TransferId>& ids) {
  for (const TransferId& id : ids) {
    unknown_predecessors_.erase(id);
    if (transfers_.contains(id)) transfers_.at(id).may_be_in_log = false;
  }
  request_update_();
}

std::string StreamPublisher::format_key(const Manifest& manifest, std::uint64_t sequence) const {
  return format_object_key(key_prefix_, manifest.stream, sequence, manifest.name);
}

}  // namespace obt
