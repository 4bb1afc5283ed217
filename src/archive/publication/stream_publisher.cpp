#include "archive/publication/stream_publisher.h"

#include <ranges>

#include "base/config/removed_node.h"
#include "base/core/rounding.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumLocalProposals = 256;
// Each remote object takes a round trip, and none is reported before its batch ends.
constexpr std::size_t kMaximumRemoteProposals = 32;
constexpr int kMaximumSkippedObstacles = 64;

// The log keeps them as plaintext, so that `obt verify` needs no key. Nothing verifies a logged signature.
void decrypt_part_digests(const PublisherClient& client, Manifest& manifest) {
  std::optional<PayloadEncryption>& encryption = manifest.encryption;
  if (!encryption || (encryption->slice_states.empty() && encryption->member_checksums.empty())) return;
  try {
    const auto cipher = client.create_cipher(manifest);
    manifest.content->slice_states =
        cipher->transform_slice_states(std::exchange(encryption->slice_states, {}));
    manifest.content->member_checksums =
        cipher->transform_member_checksums(std::exchange(encryption->member_checksums, {}));
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the file's SHA-256 verifies it without them.
  }
}

}  // namespace

StreamPublisher::StreamPublisher(PublisherContext& context, NodeLogState& node, StreamCursor& cursor,
                                 std::function<void()> request_update)
    : context_(context),
      node_(node),
      cursor_(cursor),
      request_update_(std::move(request_update)),
      retry_timer_(context.environment.loop, request_update_),
      order_(node.chains, cursor, std::bind_front(&PublisherClient::has_outcome, &context.client)) {}

void StreamPublisher::restore_abandonment(const Manifest& manifest) {
  if (!transfers_.contains(manifest.id)) add_manifest(manifest);
  Transfer& transfer = transfers_.at(manifest.id);
  transfer.source = manifest.id;
  reset_staging(transfer);
  logged_abandonments_.insert(manifest.id);
  abandonment_requests_.erase(manifest.id);
  if (transfer.is_superseded) remove_manifest(manifest.id);
}

void StreamPublisher::reopen_transfers(const std::function<void(const Manifest&)>& visitor) {
  for (const Manifest& manifest : list_abandonments()) node_.writer.erase_abandonment(manifest);
  abandonment_requests_.merge(logged_abandonments_);
  recoverable_ids_.clear();
  for (auto& [id, transfer] : transfers_) {
    if (std::exchange(transfer.is_superseded, false)) order_.add_transfer(transfer.manifest);
    transfer.compared_sequence = 0;
    transfer.is_reserved_file.reset();
    // No staging is retried while the log is closed, so its errors would outlive their cause.
    if (!transfer.object) reset_staging(transfer);
    set_staging_error(transfer, std::nullopt);
    visitor(transfer.manifest);
  }
  request_update_();
}

std::vector<Manifest> StreamPublisher::list_abandonments() const {
  std::vector<Manifest> manifests;
  manifests.reserve(logged_abandonments_.size());
  for (const TransferId& id : logged_abandonments_) manifests.push_back(get_manifest(id));
  return manifests;
}

std::vector<ChainEnd> StreamPublisher::list_chain_ends(const ChainUpdate& update) const {
  if (!update.report.empty()) return {};
  ChainId head = node_.chains.get_head().chain;
  for (const ChainDecision& decision : update.decisions) {
    if (decision.get_verdict() != ChainVerdict::kExclude) head = decision.chain;
  }
  std::vector<ChainEnd> ends = order_.list_chain_ends();
  std::erase_if(ends, [&](const ChainEnd& end) { return end.position.chain == head; });
  return ends;
}

void StreamPublisher::add_manifest(const Manifest& manifest) {
  const auto [entry, is_new] = transfers_.try_emplace(manifest.id);
  Transfer& transfer = entry->second;
  // A logged abandonment is not reported again, and the client may have its outcome only on disk.
  if (!context_.is_inbox && logged_abandonments_.contains(manifest.id) &&
      !context_.client.has_outcome(manifest.id)) {
    context_.defer_callback(
        [&client = context_.client, id = manifest.id] { client.load_outcomes({id}, [] {}); });
  }
  if (is_new) {
    context_.pending_streams[manifest.id] = this;
    order_.add_transfer(manifest);
    // The cursor does not show whether a push of format version 1 is decided.
    transfer.may_be_in_log = !context_.is_inbox && !manifest.order.position;
    if (transfer.may_be_in_log) unchecked_ids_.push_back(manifest.id);
  } else if (context_.is_inbox &&
             (transfer.manifest.ticket != manifest.ticket || logged_abandonments_.contains(manifest.id))) {
    // A logged abandonment was restored without its turn, or, without a ticket, ahead of earlier pulls.
    order_.remove_transfer(manifest.id);
    order_.add_transfer(manifest);
  } else if (transfer.manifest == manifest) {
    return;
  }
  // A push that is sealed again keeps its ciphertext.
  const bool has_other_ciphertext = context_.is_inbox && transfer.manifest.encryption != manifest.encryption;
  if (is_new || (transfer.manifest.content &&
                 (transfer.manifest.content != manifest.content || has_other_ciphertext))) {
    transfer.is_failed = false;
    transfer.source = manifest.id;
    reset_staging(transfer);
  }
  transfer.manifest = manifest;
  request_update_();
}

void StreamPublisher::remove_manifest(const TransferId& id) {
  const auto entry = transfers_.extract(id);
  OBT_CHECK(entry);
  reset_staging(entry.mapped());
  set_staging_error(entry.mapped(), std::nullopt);
  if (logged_abandonments_.erase(id) > 0) node_.writer.erase_abandonment(entry.mapped().manifest);
  for (std::set<TransferId>* ids : {&abandonment_requests_, &released_ids_, &recoverable_ids_})
    ids->erase(id);
  // After a rename, the logs of both names may hold the same abandonment.
  if (context_.pending_streams.contains(id) && context_.pending_streams.at(id) == this)
    context_.pending_streams.erase(id);
  order_.remove_transfer(id);
  request_update_();
}

void StreamPublisher::request_abandonment(const TransferId& id) {
  if (!logged_abandonments_.contains(id) && abandonment_requests_.insert(id).second) request_update_();
}

void StreamPublisher::abandon_predecessors(const TransferId& id) {
  if (released_ids_.insert(id).second) request_update_();
}

Obstacle StreamPublisher::find_obstacle(const TransferId& id) const {
  Obstacle obstacle = order_.find_obstacle(id);
  for (int count = 0;
       count < kMaximumSkippedObstacles && obstacle.id && logged_abandonments_.contains(*obstacle.id);
       ++count)
    obstacle = order_.find_obstacle(*obstacle.id);
  // A push that was abandoned before its stream was known is logged only once it is the first of the stream.
  if (!obstacle.id ||
      !(logged_abandonments_.contains(*obstacle.id) || context_.client.has_outcome(*obstacle.id)))
    return obstacle;
  const TransferId& first_id = order_.find_first()->id;
  return first_id == id || logged_abandonments_.contains(first_id)
             ? order_.find_obstacle(first_id)
             : Obstacle{ObstacleKind::kPredecessor, first_id};
}

std::optional<MissingPush> StreamPublisher::find_missing_push() const {
  const StreamEntry* first = order_.find_first();
  const Obstacle obstacle = first ? order_.find_obstacle(first->id) : Obstacle{};
  if (obstacle.kind != ObstacleKind::kMissingManifest || !obstacle.id ||
      context_.pending_streams.contains(*obstacle.id))
    return std::nullopt;
  const bool is_same_chain = obstacle.position && obstacle.position.chain == first->position.chain;
  return MissingPush{
      {.id = *obstacle.id,
       .orbital_node = node_.id,
       .stream = get_manifest(first->id).stream,
       .order = {.position = obstacle.position,
                 .start_position = is_same_chain ? first->start_position : ChainPosition()}},
      obstacle.position.index > 1 || (is_same_chain && first->start_position != kVersion1StartPosition)};
}

StreamProgress StreamPublisher::advance_stream() {
  supersede_transfers();
  start_lookup();
  if (const std::optional<ChainId> chain = order_.find_chain_after_loss()) node_.chains.suspect_loss(*chain);
  StagingLoad load;
  std::optional<Candidate> skip = skip_recovered_push();
  if (!skip) skip = skip_missing_pushes();
  std::vector<Candidate> candidates = skip ? std::vector{*skip} : list_ordered_candidates(load);
  prepend_unordered_candidates(candidates, load);
  candidates.resize(std::min(candidates.size(), get_batch_size()));
  report_obstacle();
  return {std::move(candidates), load.has_complete_file,
          reported_obstacle_.second.kind == ObstacleKind::kMissingManifest};
}

void StreamPublisher::supersede_transfers() {
  std::vector<TransferId> ids = order_.take_superseded_transfers();
  // A replacement may have continued a removed node's streams.
  if (is_removed_node(context_.environment.cluster.get_node(node_.id))) {
    while (const StreamEntry* first = order_.find_first())
      order_.remove_transfer(ids.emplace_back(first->id));
  }
  for (const TransferId& id : ids) {
    if (logged_abandonments_.contains(id)) {
      remove_manifest(id);
      continue;
    }
    Transfer& transfer = transfers_.at(id);
    reset_staging(transfer);
    transfer.is_superseded = transfer.may_be_in_log = true;
    unchecked_ids_.push_back(id);
    const ChainPosition& position = transfer.manifest.order.position;
    if (position && position.chain == cursor_.abandoned_through.chain &&
        position <= cursor_.abandoned_through)
      abandonment_requests_.insert(id);
  }
}

// A manifest behind the cursor is usually a late copy of one whose outcome the client no longer has in
// memory. The callbacks may outlive this stream.
void StreamPublisher::start_lookup() {
  if (unchecked_ids_.empty()) return;
  context_.defer_callback([&context = context_, ids = std::exchange(unchecked_ids_, {})] {
    context.client.load_outcomes(ids, [&context, ids] {
      for (const TransferId& id : ids) {
        if (context.pending_streams.contains(id)) context.pending_streams.at(id)->finish_lookup(id);
      }
    });
  });
}

void StreamPublisher::finish_lookup(const TransferId& id) {
  if (context_.client.has_outcome(id) && !logged_abandonments_.contains(id)) return remove_manifest(id);
  transfers_.at(id).may_be_in_log = false;
  transfers_.at(id).missing_sequence = context_.client.get_missing_sequence(id);
  notify_progress(id);
  request_update_();
}

void StreamPublisher::report_obstacle() {
  const StreamEntry* first = order_.find_first();
  const auto current =
      first ? std::pair(first->id, order_.find_obstacle(first->id)) : decltype(reported_obstacle_)();
  const auto previous = std::exchange(reported_obstacle_, current);
  if (previous.first != current.first) {
    for (const TransferId& id : order_.list_chain_heads()) {
      if (id != current.first)
        context_.defer_callback([&client = context_.client, id] { client.handle_predecessor_change(id); });
    }
  }
  if (previous == current || (previous.second == Obstacle{} && current.second == Obstacle{})) return;
  if (previous.second.id) context_.blocked_streams.erase(*previous.second.id);
  if (current.second.id) context_.blocked_streams[*current.second.id] = this;
  if (first == nullptr) return;
  context_.defer_callback([&client = context_.client, orbital_node = node_.id, current] {
    client.handle_obstacle(orbital_node, current.first, current.second);
  });
}

// An adopted chain may be older than the chains before it, unless they are of its own disk.
bool StreamPublisher::precedes_released_push(const TransferId& id) const {
  return std::ranges::any_of(released_ids_, [&](const TransferId& released_id) {
    const Manifest& released = get_manifest(released_id);
    const ChainPosition& position = get_manifest(id).order.position;
    return order_.is_before(id, released_id) &&
           (!node_.chains.has_verdict(released.order.position.chain, ChainVerdict::kAdopt) || !position ||
            position.chain == released.order.position.chain ||
            position.chain == released.order.start_position.chain ||
            std::ranges::count(list_named_chains(released.order.lineage), position.chain) > 0);
  });
}

bool StreamPublisher::is_to_be_abandoned(const TransferId& id) const {
  return logged_abandonments_.contains(id) || abandonment_requests_.contains(id) ||
         precedes_released_push(id);
}

// The cursor does not pass the pushes of a removed node, which may be added again.
std::optional<Candidate> StreamPublisher::skip_recovered_push() const {
  const StreamEntry* first = order_.find_first();
  const Obstacle obstacle = first != nullptr ? order_.find_obstacle(first->id) : Obstacle{};
  if (obstacle.kind != ObstacleKind::kMissingManifest || !obstacle.id || !obstacle.position ||
      !context_.client.is_recovered(*obstacle.id))
    return std::nullopt;
  return Candidate{{first->id}, DecisionKind::kSkip, ChainEnd{*obstacle.id, obstacle.position}};
}

// A missing push whose id is known gets an outcome of its own. The cursor then skips those that have none.
std::optional<Candidate> StreamPublisher::skip_missing_pushes() {
  const StreamEntry* first = released_ids_.empty() ? nullptr : order_.find_first();
  if (first == nullptr) return std::nullopt;
  const bool is_released = released_ids_.contains(first->id) || precedes_released_push(first->id);
  // No command can name an abandoned push, so the gap before it ends with the release of any later push.
  const auto is_later = [&](const TransferId& id) { return order_.is_before(first->id, id); };
  if (!is_released &&
      !(logged_abandonments_.contains(first->id) && std::ranges::any_of(released_ids_, is_later)))
    return std::nullopt;
  if (const std::optional<MissingPush> missing = is_released ? find_missing_push() : std::nullopt) {
    add_manifest(missing->manifest);
    return skip_missing_pushes();
  }
  const ObstacleKind obstacle = order_.find_obstacle(first->id).kind;
  if (!first->position || !node_.chains.find_ordinal(first->position.chain) ||
      (obstacle != ObstacleKind::kMissingManifest && obstacle != ObstacleKind::kSurvey))
    return std::nullopt;
  return Candidate{{first->id}, DecisionKind::kSkip};
}

std::vector<Candidate> StreamPublisher::list_ordered_candidates(StagingLoad& load) {
  std::vector<Candidate> candidates;
  std::size_t visited_count = 0;
  // A copy of the store lacks the intent of an open batch, but may have its files. Those stay published.
  if (!context_.is_inbox && !abandonment_requests_.empty()) {
    order_.visit_in_order([&](const OrderedTransfer& ordered) {
      Transfer& transfer = transfers_.at(ordered.id);
      if (abandonment_requests_.contains(ordered.id) && transfer.manifest.content &&
          !transfer.may_be_in_log) {
        const std::optional<bool> is_same_file =
            compare_with_reserved_file(transfer, ordered.sequence - cursor_.reserved_count);
        load.is_matching_files |= !is_same_file.has_value();
        if (is_same_file == true) abandonment_requests_.erase(ordered.id);
      }
      return ++visited_count < get_batch_size();
    });
    if (load.is_matching_files) return {};
    visited_count = 0;
  }
  order_.visit_in_order([&](const OrderedTransfer& ordered) {
    Transfer& transfer = transfers_.at(ordered.id);
    const bool is_abandoned = is_to_be_abandoned(ordered.id);
    // The first file without a record may be this push's, if its node has not heard of the publication.
    if (visited_count == 0 && (cursor_.reserved_count > 0 || transfer.is_reserved_file == true) &&
        !transfer.may_be_in_log && transfer.manifest.content) {
      const std::uint64_t sequence = ordered.sequence - cursor_.reserved_count;
      const std::optional<bool> is_same_file = compare_with_reserved_file(transfer, sequence);
      const DecisionKind kind =
          logged_abandonments_.contains(ordered.id) ? DecisionKind::kAbandon : DecisionKind::kPublish;
      if (is_same_file == true)
        candidates.push_back({{ordered.id, sequence, ordered.is_order_unproven}, kind});
      load.is_matching_files = is_same_file != false;
      if (load.is_matching_files) return false;
    }
    // An abandoned push has consumed its number without a file, so its successor may have the next one.
    if (visited_count == 0 && cursor_.reserved_count > 1 && !transfer.may_be_in_log && is_abandoned) {
      candidates.push_back({{ordered.id, ordered.sequence - cursor_.reserved_count}, DecisionKind::kAbandon});
      load.is_matching_files = true;
      return false;
    }
    if (transfer.may_be_in_log || !(is_abandoned || advance_staging(transfer, ordered.sequence, load)))
      return false;
    if (load.task_count == 0)
      candidates.push_back({ordered, is_abandoned ? DecisionKind::kAbandon : DecisionKind::kPublish});
    return ++visited_count < 2 * get_batch_size();  // One batch is staged while another is exposed.
  });
  return candidates;
}

// The sequence number that a push behind the cursor had if its record is lost, or 0. Each push of a stream
// consumes one number.
std::uint64_t StreamPublisher::infer_lost_sequence(const Manifest& manifest) const {
  const ChainPosition& position = manifest.order.position;
  const std::uint64_t cursor_sequence = cursor_.last_sequence - cursor_.reserved_count;
  if (!position) return 0;
  if (position.chain == cursor_.position.chain) {
    return position.index > cursor_.position.index
               ? 0
               : subtract_saturating(cursor_sequence, cursor_.position.index - position.index);
  }
  if (context_.is_inbox || context_.object_store.find_log_registry()->get_epoch()->number == 0) return 0;
  const Manifest* first = &manifest;
  std::uint64_t sequence = 1;
  for (; sequence < cursor_sequence && first->order.predecessor; ++sequence) {
    if (const std::uint64_t known_sequence = context_.client.get_predecessor_sequence(*first)) {
      sequence += known_sequence;
      break;
    }
    if (!transfers_.contains(*first->order.predecessor)) return 0;
    first = &get_manifest(*first->order.predecessor);
  }
  return sequence < cursor_sequence ? sequence : 0;
}

// Decisions that need no sequence number go first, or a backlog would displace them.
void StreamPublisher::prepend_unordered_candidates(std::vector<Candidate>& candidates, StagingLoad& load) {
  std::vector<Candidate> unordered;
  for (const TransferId& id : abandonment_requests_ | std::views::take(get_batch_size())) {
    if (!load.is_matching_files && !transfers_.at(id).may_be_in_log &&
        std::ranges::count(candidates, id, &Candidate::id) == 0)
      unordered.push_back({{id}, DecisionKind::kAbandon});
  }
  for (auto id = recoverable_ids_.begin();
       id != recoverable_ids_.end() && unordered.size() < get_batch_size();) {
    Transfer& transfer = transfers_.at(*id);
    if (transfer.may_be_in_log || abandonment_requests_.contains(*id) || !can_stage(transfer) ||
        !is_source_complete(transfer)) {
      id = recoverable_ids_.erase(id);
      continue;
    }
    const std::uint64_t sequence = transfer.missing_sequence;
    // A push that regains its sequence number has no more proof of its order than at its first publication.
    const bool is_adopted =
        node_.chains.has_verdict(transfer.manifest.order.position.chain, ChainVerdict::kAdopt);
    // The store may have the push's file, and have lost only its record.
    const std::uint64_t passed_sequence = infer_lost_sequence(transfer.manifest);
    if (sequence == 0 && passed_sequence > 0) {
      const std::optional<bool> is_same_file = compare_with_reserved_file(transfer, passed_sequence);
      if (!is_same_file.has_value()) break;
      if (*is_same_file) {
        unordered.push_back({{*id++, passed_sequence, is_adopted}, DecisionKind::kPublish});
        continue;
      }
    }
    if (!advance_staging(transfer, sequence, load)) break;
    if (transfer.object) {
      unordered.push_back(sequence > 0 ? Candidate{{*id, sequence, is_adopted}, DecisionKind::kPublish}
                                       : Candidate{{*id}, DecisionKind::kRecover});
    }
    ++id;
  }
  candidates.insert(candidates.begin(), unordered.begin(), unordered.end());
}

std::size_t StreamPublisher::get_batch_size() const {
  return context_.object_store.is_remote() ? kMaximumRemoteProposals : kMaximumLocalProposals;
}

Proposal StreamPublisher::make_proposal(const Candidate& candidate) const {
  const Transfer& transfer = transfers_.at(candidate.id);
  if (candidate.sequence == transfer.compared_sequence && transfer.is_reserved_file == true)
    return {{transfer.manifest, candidate.kind, candidate.sequence, context_.environment.loop.get_wall_time(),
             candidate.is_order_unproven}};
  const bool has_object =
      candidate.kind == DecisionKind::kPublish || candidate.kind == DecisionKind::kRecover;
  OBT_CHECK(!has_object || (transfer.object && transfer.staged_sequence == candidate.sequence));
  OBT_CHECK(candidate.sequence == 0 || candidate.sequence == transfer.missing_sequence ||
            (candidate.sequence > cursor_.last_sequence - (has_object ? 0 : cursor_.reserved_count) &&
             !transfer.is_superseded));
  Proposal proposal{{transfer.manifest, candidate.kind, candidate.sequence,
                     context_.environment.loop.get_wall_time(), has_object && candidate.is_order_unproven},
                    has_object ? transfer.object : std::nullopt};
  proposal.decision.recovered_push = candidate.recovered_push;
  if (has_object && transfer.manifest.direction == Direction::kPush) {
    proposal.decision.fingerprint = compute_fingerprint_value(transfer.object->receipt);
    decrypt_part_digests(context_.client, proposal.decision.manifest);
  }
  return proposal;
}

std::optional<PublicationOutcome> StreamPublisher::apply_decision(const Decision& decision) {
  const Manifest& manifest = decision.manifest;
  const bool was_reported =
      decision.kind == DecisionKind::kAbandon && logged_abandonments_.contains(manifest.id);
  if (decision.is_early_abandonment()) {
    node_.writer.put_abandonment(manifest);
    restore_abandonment(manifest);
  } else if (decision.ends_transfer() && transfers_.contains(manifest.id)) {
    remove_manifest(manifest.id);
  }
  advance_cursor(cursor_, node_.chains, decision);
  node_.writer.put_cursor(manifest.stream, cursor_);
  request_update_();
  std::optional<PublicationOutcome> outcome =
      was_reported ? std::nullopt : to_outcome(decision, node_.name, context_.object_store);
  if (outcome) record_fallback_paths(*outcome);
  return outcome;
}

}  // namespace obt
