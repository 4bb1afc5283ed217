#include "roles/gateway/pull/pull_source.h"

#include <ranges>

#include "archive/recovery/messages.h"
#include "custody/ledger/bundle_receiver.h"
#include "custody/ledger/custody_policy.h"
#include "roles/common/pull/deferred_request.h"

namespace obt {
namespace {

constexpr Duration kReportWaitInterval = 5s;
constexpr Duration kNodeReviewInterval = 10s;
constexpr Duration kUnloadDelay = 15s;
constexpr Duration kSharingDelay = 500ms;  // Most requests have a ticket by then.
constexpr std::size_t kSharedRequestsPerMessage = 32;
constexpr std::size_t kMaximumRefusalBytes = 4 * kKibibyte;
constexpr Duration kReplyVerificationTime = 100ms;

}  // namespace

PullSource::NodePulls::NodePulls(PullSource& source, NodeId orbital_node)
    : issuer(source.context_, source.ledger_, source.statuses_, source.catalog_, source.sources_,
             source.shards_, source, source.locator_, source.shard_lists_, orbital_node),
      loss_detector(source.context_.loop, source.router_, source.catalog_, issuer.get_follower().get_log(),
                    issuer.get_book(), source.context_.store, source.locator_,
                    source.context_.cluster.get_node(orbital_node)),
      use_time(source.context_.get_time()) {}

PullSource::PullSource(NodeContext& context, PeerTable& peers, MessageRouter& router, Ledger& ledger,
                       ClaimAuditor& auditor, StatusPublisher& statuses, Catalog& catalog,
                       const SourceTracker& sources, ShardServer& shards, const CommandLog& commands,
                       HistoryGate history_gate, LogEndHandler handle_log_end)
    : context_(context),
      peers_(peers),
      router_(router),
      ledger_(ledger),
      auditor_(auditor),
      statuses_(statuses),
      catalog_(catalog),
      sources_(sources),
      shards_(shards),
      commands_(commands),
      history_gate_(std::move(history_gate)),
      handle_log_end_(std::move(handle_log_end)) {
  restore_state();
  review_timer_.arm_after(kNodeReviewInterval);
}

void PullSource::handle_availability_change(const CustodyEntry& entry) {
  statuses_.schedule_update(entry.id);
  if (entry.manifest->signer != entry.orbital_node) bookings_.request_estimate(entry.orbital_node);
  offers_.send_update(entry);
}

void PullSource::finalize_content(const CustodyEntry& entry) {
  if (context_.is_orbital(entry.orbital_node)) get_node(entry.orbital_node).issuer.finalize_content(entry.id);
}

PullSource::NodePulls& PullSource::get_node(NodeId orbital_node) {
  return nodes_.try_emplace(orbital_node, *this, orbital_node).first->second;
}

PullSource::NodePulls& PullSource::use_node(NodeId orbital_node) {
  NodePulls& node = get_node(orbital_node);
  node.use_time = context_.get_time();
  return node;
}

void PullSource::load_designated_logs() {
  for (const NodeId node : context_.cluster.list_nodes(Role::kOrbital)) {
    if (peers_.is_designated_follower(context_.self, node)) get_node(node);
  }
}

bool PullSource::is_followed(NodeId orbital_node) const {
  return is_loaded(orbital_node) || peers_.is_designated_follower(context_.self, orbital_node);
}

void PullSource::restore_state() {
  load_designated_logs();
  context_.store.visit_records(RecordTable::kPull, [this](ByteView encoded_key, ByteView value) {
    const auto key = decode_value<PullLogRecordKey>(encoded_key);
    if (context_.is_orbital(key.orbital_node))
      get_node(key.orbital_node).issuer.restore_record(key.stream, value);
  });
  for (const auto& [id, entry] : ledger_.get_entries()) {
    const std::uint64_t number = shards_.get_ticket_number(id);
    if (number > 0 && context_.is_orbital(entry.orbital_node))
      get_node(entry.orbital_node).issuer.restore_ticket(entry, number);
  }
  for (auto& [orbital_node, node] : nodes_) {
    node.is_initial = true;
    if (node.issuer.get_follower().get_position() == LogPosition()) continue;
    node.issuer.restore_data_sets();
    node.loss_detector.restore_state();
  }
}

void PullSource::submit_ground_request(GroundRequest request) {
  if (!context_.is_orbital(request.manifest.orbital_node)) {
    throw Error(ErrorCode::kInvalidArgument, "{} is not an orbital node in the cluster file of {}",
                context_.get_name(request.manifest.orbital_node), context_.get_name(context_.self));
  }
  if (ledger_.get_entries().size() >= kMaximumEntryCount) {
    throw Error(ErrorCode::kUnavailable, "{} has reached its limit of {} pending transfers",
                context_.get_name(context_.self), kMaximumEntryCount);
  }
  const NodeSummary* summary = sources_.find_summary(request.manifest.orbital_node);
  if (request.manifest.pull.prefetch_bytes > 0 && summary != nullptr && summary->payload_version == 0) {
    throw Error(ErrorCode::kInvalidArgument, "node {} runs obt {}, which ignores prefetch: upgrade it first",
                context_.get_name(summary->node), summary->version);
  }
  request.manifest.signer =
      context_.self;  // It travels only in the log and in offers, so it needs no signature.
  if (request.data_set) request.data_set->data_set.request = request.manifest;
  TicketIssuer& issuer = use_node(request.manifest.orbital_node).issuer;
  issuer.submit_ground_request(std::move(request));
}

// An orbital node repeats its refusal until it gets the final notice.
void PullSource::record_refusal(TransferStatus refusal) {
  refusal.idempotency_key.clear();
  if (refusal.state != TransferState::kRefused || !refusal.final_time ||
      !context_.is_orbital(refusal.orbital_node) || ledger_.find_entry(refusal.id) != nullptr ||
      encode_tagged(refusal).size() > kMaximumRefusalBytes)
    return;
  TicketIssuer& issuer = use_node(refusal.orbital_node).issuer;
  if (!catalog_.has_final_status(refusal.id)) {
    statuses_.publish_final_status(refusal, *refusal.final_time);
    issuer.add_refusal(refusal);
  } else if (!issuer.has_unlogged_refusal(refusal.id)) {
    statuses_.send_final_notice(refusal.orbital_node, refusal.id);
  }
}

void PullSource::handle_refusal(const TransferStatus& refusal) {
  if (!refusal.final_time || ledger_.find_entry(refusal.id) != nullptr) return;
  if (catalog_.has_final_status(refusal.id))
    return statuses_.send_final_notice(refusal.orbital_node, refusal.id);
  statuses_.publish_final_status(refusal, *refusal.final_time);
}

DataSetList PullSource::list_data_sets() const {
  DataSetList data_sets;
  for (const auto& [orbital_node, node] : nodes_)
    std::ranges::move(node.issuer.get_data_sets().list_data_sets(), std::back_inserter(data_sets));
  return data_sets;
}

std::uint64_t PullSource::count_waiting_pulls(NodeId orbital_node,
                                              std::span<const std::string> stream_prefixes) const {
  return is_loaded(orbital_node)
             ? nodes_.at(orbital_node).issuer.get_data_sets().count_waiting_pulls(stream_prefixes)
             : 0;
}

void PullSource::request_ticket(NodeId orbital_node, const TransferId& id) {
  if (is_loaded(orbital_node) && is_owner(orbital_node)) get_node(orbital_node).issuer.request_ticket(id);
}

void PullSource::review_nodes() {
  review_timer_.arm_after(kNodeReviewInterval);
  for (const NodeId orbital_node : list_loaded_nodes()) {
    NodePulls& node = nodes_.at(orbital_node);
    if (is_owner(orbital_node) || peers_.is_designated_follower(context_.self, orbital_node)) {
      node.use_time = context_.get_time();
      node.issuer.review_data_sets();  // A pass comes closer without any event.
    } else if (context_.get_time() - node.use_time >= kUnloadDelay && can_unload(orbital_node, node)) {
      unload_node(orbital_node);
    } else {
      node.issuer.get_follower().schedule_read();  // It gets no notices.
    }
  }
}

bool PullSource::can_unload(NodeId orbital_node, const NodePulls& node) const {
  const auto is_in_log = [&](const CustodyEntry* entry) {
    return entry->direction != Direction::kPull || !entry->manifest ||
           (node.issuer.get_book().find_ticket(entry->id) && !entry->is_closed());
  };
  return node.issuer.is_idle() && !node.loss_detector.is_reading() && peers_.can_publish(context_.self) &&
         std::ranges::all_of(ledger_.list_entries(orbital_node), is_in_log);
}

void PullSource::unload_node(NodeId orbital_node) {
  for (CustodyEntry* entry : ledger_.list_entries(orbital_node)) {
    if (entry->direction != Direction::kPull) continue;
    statuses_.erase_status(entry->id);
    ledger_.release_entry(*entry);
  }
  nodes_.at(orbital_node).issuer.erase_state();
  nodes_.erase(orbital_node);
}

// A user may have seen these pulls, so the ground requests of the node's next owner must follow them too.
void PullSource::share_requests() {
  std::map<NodeId, ManifestList> lists;
  for (const TransferId& id : std::exchange(unshared_ids_, {})) {
    const CustodyEntry* entry = ledger_.find_entry(id);
    if (entry == nullptr || !entry->manifest || !awaits_ticket(*entry->manifest) || entry->is_closed() ||
        find_ticket(*entry) || !is_owner(entry->orbital_node))
      continue;
    for (const NodeId gateway : peers_.list_other_followers(entry->orbital_node)) {
      if (!peers_.is_open(gateway)) continue;
      ManifestList& list = lists[gateway];
      if (list.manifests.size() == kSharedRequestsPerMessage)
        router_.send_message(gateway, std::exchange(list, {}));
      list.manifests.push_back(*entry->manifest);
    }
  }
  for (const auto& [gateway, list] : lists) router_.send_message(gateway, list);
}

void PullSource::handle_gateway_contact(NodeId gateway) {
  for (const auto& [orbital_node, node] : nodes_) {
    if (!peers_.is_designated_follower(gateway, orbital_node)) continue;
    const TicketBook& book = node.issuer.get_book();
    for (const std::string& stream : book.list_streams())
      std::ranges::copy(book.list_requests(stream), std::inserter(unshared_ids_, unshared_ids_.end()));
    for (const CustodyEntry* entry : ledger_.list_entries(orbital_node)) {
      if (entry->manifest && is_deferred_request(*entry->manifest)) unshared_ids_.insert(entry->id);
    }
  }
  if (!unshared_ids_.empty()) sharing_timer_.arm_after(kSharingDelay);
}

void PullSource::abandon_predecessors(const CustodyEntry& entry) {
  NodePulls& node = get_node(entry.orbital_node);
  const TicketBook& book = node.issuer.get_book();
  const std::optional<Ticket> ticket = find_ticket(entry);
  // A request that its node has lost gets no position after the tickets of a later disk.
  const bool is_lost_request = !ticket && sources_.get_knowledge(entry.id).is_orphaned;
  std::vector<TransferId> ids =
      is_lost_request ? book.list_request_chain(entry.manifest->ticket.value_or(Ticket{}).previous_request)
                      : node.issuer.list_predecessors(entry);
  // Ground requests overtake an abandoned request without a ticket, and a restart applies the command again.
  const auto& limit = commands_.find_command(entry.id, CommandType::kAbandonPredecessors)->last_ticket_number;
  const auto get_number = [&](const TransferId& id) {
    return book.find_ticket(id).value_or(Ticket{}).number;
  };
  if (limit && (entry.is_abandonment_requested || entry.is_closed()))
    std::erase_if(ids, [&](const TransferId& id) { return get_number(id) > *limit; });
  AbandonedPrefix prefix{entry.id};
  for (const TransferId& id : ids) {
    prefix.successor_number = std::max(prefix.successor_number, get_number(id) + 1);
    if (ledger_.find_entry(id)->manifest->signer == entry.orbital_node) prefix.last_request = id;
  }
  for (const TransferId& id : ids) {
    CustodyEntry& predecessor = *ledger_.find_entry(id);
    predecessor.is_abandonment_requested = true;
    if (!is_lost_request) abandoned_prefixes_.edit(predecessor) = prefix;
    ledger_.save_entry(predecessor);
    ledger_.raise_event(predecessor, EntryEvent::kRequestChanged);
  }
  if (!ticket) node.waived_boot_ids[entry.manifest->stream] = node.reported_boot_id;
  resume_requests(entry.orbital_node);
}

std::optional<std::uint64_t> PullSource::find_last_ticket_number(NodeId orbital_node) const {
  return may_serve_pulls(orbital_node) ? std::optional(nodes_.at(orbital_node).issuer.get_last_number())
                                       : std::nullopt;
}

void PullSource::handle_report(NodeId orbital_node, const BootId& boot_id) {
  NodePulls& node = use_node(orbital_node);
  LogFollower<PullRecord>& follower = node.issuer.get_follower();
  // The process may be the first that this gateway hears, or of another release.
  if (std::exchange(node.reported_boot_id, boot_id) != boot_id) offers_.schedule_offers(orbital_node);
  for (auto& [stream, waived_boot_id] : node.waived_boot_ids)
    waived_boot_id = waived_boot_id.value_or(boot_id);
  std::erase_if(node.waived_boot_ids, [&](const auto& item) { return item.second != boot_id; });
  node.awaits_report = false;
  replacer_.handle_report(orbital_node);
  send_awaited_ids(orbital_node);
  // The search is repeated after the history wait, because a silent node may have held outcomes.
  if (follower.is_at_end() && node.issuer.has_history())
    node.loss_detector.check_inbox({boot_id, !history_gate_(orbital_node, boot_id)},
                                   follower.get_position().next_index, node.issuer.get_last_number());
  // Another follower may append without a notice to this gateway.
  if (!peers_.is_designated_follower(context_.self, orbital_node) ||
      !std::ranges::all_of(peers_.list_other_followers(orbital_node),
                           std::bind_front(&PeerTable::is_open, &peers_)))
    follower.schedule_read();
  resume_requests(orbital_node);
}

void PullSource::handle_inbox_check(const MessageOrigin& origin, const InboxCheck& answer) {
  if (!context_.is_orbital(origin.node)) return;
  NodePulls& node = get_node(origin.node);
  for (const auto& [id, sequence] : node.loss_detector.handle_answer(answer))
    node.issuer.add_presence_change(id, sequence);
}

void PullSource::handle_final_notice(NodeId sender, const CustodyEntry& entry, const FinalNotice& notice) {
  if (entry.manifest && is_final(notice.state) &&
      (sender == entry.orbital_node || context_.is_gateway(sender)))
    get_node(entry.orbital_node)
        .issuer.add_outcome(*entry.manifest, notice.state, notice.sequence, notice.time);
}

void PullSource::correct_outcome(const FinalNotice& notice) {
  const std::optional<TransferStatus> status = catalog_.find_status(notice.id);
  if (!status || status->direction != Direction::kPull || status->orbital_node != notice.orbital_node ||
      !overrides_outcome(notice.state, status->state))
    return;
  const Manifest request{.id = status->id,
                         .orbital_node = status->orbital_node,
                         .direction = Direction::kPull,
                         .stream = status->stream,
                         .name = status->requested_name.empty() ? status->name : status->requested_name,
                         .content = status->content,
                         .deadline = status->deadline,
                         .priority = status->priority,
                         .prefix_bytes = status->prefix_bytes,
                         .submitted_by = status->submitted_by};
  get_node(notice.orbital_node).issuer.add_outcome(request, notice.state, notice.sequence, notice.time);
}

// A node that demands an unreadable shard has not heard of the failure, and leaves its uplink idle.
void PullSource::handle_demand(const Demand& demand) {
  const auto is_unknown = [this](const DemandItem& item) { return ledger_.find_entry(item.id) == nullptr; };
  // A station that cannot reach the owner and its standby takes this gateway for the owner.
  if (!demand.items.empty() && context_.is_orbital(demand.orbital_node) &&
      !peers_.is_designated_follower(context_.self, demand.orbital_node)) {
    NodePulls& node = use_node(demand.orbital_node);
    if (std::ranges::any_of(demand.items, is_unknown)) node.issuer.get_follower().schedule_read();
  }
  for (const DemandItem& item : demand.items) {
    const CustodyEntry* entry = ledger_.find_entry(item.id);
    if (entry == nullptr || entry->direction != Direction::kPull || !entry->manifest) continue;
    if (shards_.find_read_failure(item.id) || shards_.lacks_payload_key(*entry)) offers_.send_update(*entry);
  }
}

void PullSource::update_pull(CustodyEntry& entry) {
  if (entry.direction != Direction::kPull || !entry.manifest || !context_.is_orbital(entry.orbital_node))
    return;
  TicketIssuer& issuer = get_node(entry.orbital_node).issuer;
  if (issuer.get_book().contains(entry.id)) return submit_request(entry);
  issuer.expect_request(entry.id);
  // A restored disk can repeat a request whose outcome is too old to be in memory.
  catalog_.load_statuses({entry.id}, [this, id = entry.id] {
    if (const CustodyEntry* loaded_entry = ledger_.find_entry(id)) submit_request(*loaded_entry);
  });
}

void PullSource::submit_request(const CustodyEntry& entry) {
  const Manifest& request = *entry.manifest;
  NodePulls& node = get_node(entry.orbital_node);
  if (catalog_.has_final_status(entry.id)) {
    const TransferStatus status = *catalog_.find_status(entry.id);
    return node.issuer.add_outcome(request, status.state, status.sequence, *status.final_time);
  }
  const TicketBook& book = node.issuer.get_book();
  if (awaits_ticket(request) && !is_deferred_request(request) && !book.contains(entry.id) &&
      request.ticket->boot_id != node.reported_boot_id) {
    node.awaits_report = true;
    report_wait_timer_.arm_after(kReportWaitInterval);
  }
  node.issuer.add_request(entry);
  if (!book.find_ticket(entry.id) && unshared_ids_.insert(entry.id).second)
    sharing_timer_.arm_after(kSharingDelay);
  if (entry.is_closed()) {
    const WallTime now = context_.get_wall_time();
    node.issuer.add_outcome(request, request.outcome.state, request.outcome.sequence,
                            std::min(now, request.outcome.final_time.value_or(now)));
  } else if (!is_deferred_request(request) &&
             (!may_order_requests(entry.orbital_node, request.stream) || book.is_blocked(entry.id) ||
              node.issuer.has_lost_ticket(entry.id))) {
    shards_.reply_without_ticket(entry);
  }
  apply_decommission(entry);
  update_offer(entry);
  if (!entry.is_abandonment_requested || entry.is_closed()) return;
  for (const auto& [peer, progress] : entry.peers) {
    if (context_.is_station(peer) && peers_.is_open(peer))
      router_.send_message(peer, WithheldPullList{{entry.id}}, kPiggybackDelay);
  }
}

// A pull's node decides its abandonment. A decommissioned node cannot, so the log does.
void PullSource::apply_decommission(const CustodyEntry& entry) {
  if (entry.direction != Direction::kPull || !entry.manifest) return;
  statuses_.schedule_background_update(entry.id);
  if (entry.is_abandonment_requested && context_.policy->is_decommissioned(entry.orbital_node)) {
    get_node(entry.orbital_node)
        .issuer.add_outcome(*entry.manifest, TransferState::kAbandoned, /*sequence=*/0,
                            context_.get_wall_time());
  }
}

void PullSource::resume_requests(NodeId orbital_node) {
  if (!is_loaded(orbital_node)) return;
  get_node(orbital_node).issuer.get_follower().schedule_proposal();
  offers_.schedule_offers(orbital_node);
}

void PullSource::handle_ownership_change() {
  for (const auto& [orbital_node, node] : nodes_) resume_requests(orbital_node);
}

void PullSource::handle_command_log_end() {
  for (const auto& [orbital_node, node] : nodes_) handle_log_end(orbital_node);
}

void PullSource::read_logs() {
  for (auto& [orbital_node, node] : nodes_) node.issuer.get_follower().schedule_read();
}

void PullSource::read_log(NodeId orbital_node) {
  get_node(orbital_node).issuer.get_follower().schedule_read();
}

void PullSource::read_up_to(NodeId orbital_node, const Receipt& end) {
  if (!is_followed(orbital_node)) return;
  const LogFollower<PullRecord>& follower = get_node(orbital_node).issuer.get_follower();
  if (end.log != follower.get_log().get_key() ? end.position.next_index > 0
                                              : end.position.next_index > follower.get_position().next_index)
    read_log(orbital_node);
}

void PullSource::apply_record(const LogEnd& log) {
  if (!is_followed(log.orbital_node)) return;
  if (log.end.log != get_log_key(log.orbital_node)) return read_log(log.orbital_node);
  get_node(log.orbital_node)
      .issuer.get_follower()
      .apply_record(log.start, log.end.position, decode_record<PullRecord>(log.end.log, log.record));
}

std::vector<NodeId> PullSource::list_loaded_nodes() const {
  const auto orbital_nodes = std::views::keys(nodes_);
  return {orbital_nodes.begin(), orbital_nodes.end()};
}

bool PullSource::has_read_logs() const {
  return std::ranges::all_of(std::views::values(nodes_), [](const NodePulls& node) {
    return !node.is_initial || node.issuer.get_follower().has_reached_end();
  });
}

bool PullSource::has_read_log(NodeId orbital_node) const {
  return is_loaded(orbital_node) && nodes_.at(orbital_node).issuer.get_follower().has_reached_end();
}

bool PullSource::has_history(NodeId orbital_node) const {
  return has_read_log(orbital_node) && nodes_.at(orbital_node).issuer.has_history();
}

std::string PullSource::get_log_key(NodeId orbital_node) const {
  return is_loaded(orbital_node) ? nodes_.at(orbital_node).issuer.get_follower().get_log().get_key()
                                 : format_log_key(Direction::kPull, context_.get_name(orbital_node));
}

std::uint64_t PullSource::get_log_end(NodeId orbital_node) const {
  return is_loaded(orbital_node) ? nodes_.at(orbital_node).issuer.get_follower().get_position().next_index
                                 : 0;
}

std::size_t PullSource::count_tickets(NodeId orbital_node) const {
  return is_loaded(orbital_node) ? nodes_.at(orbital_node).issuer.get_book().count_tickets() : 0;
}

std::map<std::string, LogPosition> PullSource::get_log_positions(bool is_owned_only) const {
  std::map<std::string, LogPosition> positions;
  for (const auto& [orbital_node, node] : nodes_) {
    const LogFollower<PullRecord>& follower = node.issuer.get_follower();
    if (follower.has_reached_end() && (!is_owned_only || is_owner(orbital_node)))
      positions[follower.get_log().get_key()] = follower.get_position();
  }
  return positions;
}

bool PullSource::may_serve_pulls(NodeId orbital_node) const {
  const auto node = nodes_.find(orbital_node);
  return node != nodes_.end() && node->second.issuer.get_follower().is_at_end() &&
         commands_.has_reached_end();
}

// If every ground node is heard, none hides a request.
void PullSource::end_report_waits() {
  const bool has_silent_node = std::ranges::any_of(peers_.list_other_ground_nodes(),
                                                   [this](NodeId peer) { return !peers_.is_open(peer); });
  for (auto& [orbital_node, node] : nodes_) {
    if (!node.awaits_report) continue;
    if (has_silent_node) return report_wait_timer_.arm_after(kReportWaitInterval);
    node.awaits_report = false;
    resume_requests(orbital_node);
  }
}

std::optional<Reason> PullSource::find_history_wait(NodeId orbital_node, const std::string& stream) const {
  const auto node = nodes_.find(orbital_node);
  if (node == nodes_.end() || !node->second.reported_boot_id || node->second.waived_boot_ids.contains(stream))
    return std::nullopt;
  return history_gate_(orbital_node, *node->second.reported_boot_id);
}

bool PullSource::may_order_requests(NodeId orbital_node, const std::string& stream) const {
  return is_owner(orbital_node) && !nodes_.at(orbital_node).awaits_report &&
         !find_history_wait(orbital_node, stream);
}

// The id outlasts the ground request, whose repetition after the node's next contact must succeed.
void PullSource::handle_awaited_request(const CustodyEntry& entry) {
  if (is_deferred_request(*entry.manifest) &&
      get_node(entry.orbital_node).awaited_ids.insert(entry.id).second)
    send_awaited_ids(entry.orbital_node);
}

void PullSource::send_awaited_ids(NodeId orbital_node) {
  std::set<TransferId>& ids = get_node(orbital_node).awaited_ids;
  std::erase_if(ids, [this](const TransferId& id) {
    const CustodyEntry* entry = ledger_.find_entry(id);
    return entry == nullptr || get_deferred_position(*entry->manifest) == 0;
  });
  if (!ids.empty() && sources_.is_in_contact(orbital_node))
    router_.send_message(orbital_node, PullOfferList{.awaited_ids = {ids.begin(), ids.end()}});
}

void PullSource::handle_ticket(CustodyEntry& entry) {
  // A retry at any gateway must find the key before the next proposal.
  if (!entry.idempotency_key.empty()) catalog_.set_status(statuses_.describe_entry(entry));
  if (entry.manifest->signer != entry.orbital_node) unestimated_nodes_.insert(entry.orbital_node);
  update_offer(entry);
}

void PullSource::handle_outcome(const PullOutcome& outcome, const std::string& idempotency_key) {
  const Manifest& request = outcome.request;
  if (request.outcome.state == TransferState::kVisible)
    get_node(request.orbital_node)
        .loss_detector.handle_visible_outcome(shards_.get_ticket_number(request.id));
  // The gateway that has refused the pull did not know its outcome, which a restored store has lost.
  if (const std::optional<TransferStatus> known = catalog_.find_status(request.id);
      known && known->state == TransferState::kVisible && outcome.refusal_reason)
    get_node(request.orbital_node)
        .issuer.add_outcome(request, known->state, known->sequence, *known->final_time);
  TransferStatus status = describe_manifest(request);
  status.idempotency_key = idempotency_key;
  if (const std::optional<TransferStatus> known = catalog_.find_status(request.id);
      known && overrides_outcome(request.outcome.state, known->state) && !outcome.refusal_reason) {
    status.idempotency_key = known->idempotency_key;
    status.sequence = request.outcome.sequence;
    status.state = request.outcome.state;
    set_final_time(status, outcome.time);
    amend_final_status(std::move(status));
    statuses_.send_final_notice(request.orbital_node, request.id);
  } else if (outcome.refusal_reason ||
             (request.outcome.state == TransferState::kRefused && !request.outcome.refusal_code.empty())) {
    status.state = request.outcome.state;
    status.reason = outcome.refusal_reason.value_or(
        Reason{parse_reason_code(request.outcome.refusal_code), request.outcome.refusal_text});
    if (status.reason.code == ReasonCode::kDeadlineInfeasible)
      status.deadline_status = DeadlineStatus::kInfeasible;
    statuses_.publish_final_status(std::move(status), outcome.time);
  } else {
    statuses_.finalize_status(std::move(status), request.outcome.state, request.outcome.sequence,
                              outcome.time);
  }
  CustodyEntry* entry = ledger_.find_entry(request.id);
  if (entry == nullptr) return;
  notify_stations(*entry);
  // Without peers, the entry comes from the log alone, as all do while a new gateway reads it.
  if (!entry->peers.empty()) statuses_.send_final_notice(request.orbital_node, request.id);
  ledger_.release_entry(*entry);
}

// A station that learns of another pull of the payload keeps its copy for that pull. The newest one is likely
// to end last.
void PullSource::notify_stations(const CustodyEntry& entry) {
  std::vector<CustodyEntry*> successors = payloads_.list_matches(entry);
  std::erase_if(successors, [this](const CustodyEntry* other) {
    return other->is_closed() || shards_.find_final_reply(other->id) == nullptr ||
           !may_serve_pulls(other->orbital_node);
  });
  for (const auto& [peer, progress] : entry.peers) {
    if (!peers_.is_open(peer) || !context_.is_station(peer)) continue;
    if (successors.empty() || !successors.back()->peers.try_emplace(peer).second) {
      statuses_.send_final_notice(peer, entry.id);
      continue;
    }
    router_.send_message(peer, ManifestList{{*shards_.find_final_reply(successors.back()->id)}});
    context_.loop.schedule_callback(
        context_.get_time() + kReplyVerificationTime,
        [this, station = peer, id = entry.id] { statuses_.send_final_notice(station, id); });
  }
}

void PullSource::amend_final_status(TransferStatus status) {
  status.reason = explain_final_state(status);
  if (status.state == TransferState::kVisible) status.path = format_visible_path(context_.cluster, status);
  catalog_.amend_status(std::move(status));
}

void PullSource::handle_presence_change(const TransferId& id, InboxSequence sequence) {
  catalog_.load_statuses({id}, [this, id, sequence] {
    std::optional<TransferStatus> status = catalog_.find_status(id);
    if (!status || status->state != TransferState::kVisible) return;
    status->sequence = sequence.value_or(status->sequence);
    if (sequence) return amend_final_status(*std::move(status));
    status->path.clear();
    status->reason = explain_lost_pull(context_.get_name(status->orbital_node));
    catalog_.amend_status(std::move(*status));
  });
}

void PullSource::handle_log_advance(NodeId orbital_node, bool is_own_record) {
  if (unestimated_nodes_.erase(orbital_node) > 0) bookings_.request_estimate(orbital_node);
  if (!is_own_record) return;
  const LogFollower<PullRecord>& follower = get_node(orbital_node).issuer.get_follower();
  router_.send_message(
      orbital_node, ReceiptUpdate{.new_receipts = {{follower.get_log().get_key(), follower.get_position()}}});
}

void PullSource::announce_log_end(LogEnd log) {
  const std::set<NodeId> gateways = peers_.list_other_followers(log.orbital_node);
  send_log_end(peers_, router_, gateways, std::move(log));
}

void PullSource::handle_log_end(NodeId orbital_node) {
  offers_.schedule_offers(orbital_node);
  handle_log_end_(orbital_node);
}

void PullSource::update_offer(const CustodyEntry& entry) {
  const std::optional<Ticket> ticket = find_ticket(entry);
  const bool is_unknown_to_node =
      entry.manifest->signer != entry.orbital_node || sources_.get_knowledge(entry.id).is_orphaned;
  if (ticket && is_unknown_to_node && !entry.is_closed() && !shards_.is_provisional(entry.id)) {
    offers_.add_offer(entry, ticket->number);
  } else {
    offers_.remove_offer(entry);
  }
}

// The node signs a ground request that it adopts. That it knows a lost pull again shows only in its signal.
void PullSource::confirm_offers(NodeId orbital_node, const PullOfferList& list) {
  std::vector<TransferId> ids;
  for (const PullOffer& offer : list.offers) {
    if (sources_.get_knowledge(offer.request.id).is_orphaned) ids.push_back(offer.request.id);
  }
  auditor_.send_query(orbital_node, ids);
}

void PullSource::handle_stalled_pulls(const MessageOrigin& origin, const StalledPullList& list) {
  if (!context_.is_orbital(origin.node) || list.pulls.size() > kMaximumStalledPullsPerQuery) return;
  TicketIssuer& issuer = use_node(origin.node).issuer;
  PullOfferList answer;
  for (const StalledPull& pull : list.pulls) {
    const CustodyEntry* entry = ledger_.find_entry(pull.id);
    if (entry == nullptr) statuses_.send_final_notice(origin.node, pull.id);
    if (entry == nullptr || !(issuer.get_book().contains(pull.id) || issuer.has_lost_ticket(pull.id)))
      continue;
    const std::optional<Ticket> ticket = find_ticket(*entry);
    if (pull.obstacle == PullObstacle::kTicket && !ticket) {
      if (!issuer.confirm_previous_request(*entry, pull.previous_request) &&
          issuer.get_book().is_blocked(pull.id) && issuer.get_follower().is_at_end())
        answer.last_requests[pull.id] = issuer.get_book().find_last_request(entry->manifest->stream);
    } else if (ticket && ticket->number <= pull.last_ticket_number) {
      issuer.renumber_stream(pull.id, pull.last_ticket_number);
    } else if (pull.obstacle == PullObstacle::kEarlierTicket) {
      offers_.send_update(*entry);  // Its ticket on the node may be from before a renumbering.
      if (const auto id = issuer.get_book().find_next_pull(entry->manifest->stream, pull.last_ticket_number))
        offers_.send_update(*ledger_.find_entry(*id));
    } else if (can_remove_obstacle(*entry, pull)) {
      offers_.send_update(*entry);
    }
  }
  if (!answer.last_requests.empty()) router_.send_message(origin.node, answer);
}

// Only an offer tells that to a node that has the reply for a missing file, which has the same revision.
bool PullSource::names_unknown_push(const CustodyEntry& entry) const {
  const Manifest* reply = shards_.find_final_reply(entry.id);
  return reply != nullptr && reply->outcome.is_unknown_push && entry.manifest->signer == entry.orbital_node;
}

// A node that has dropped a ticket of a restored store takes no reply with the same revision again.
bool PullSource::can_remove_obstacle(const CustodyEntry& entry, const StalledPull& pull) const {
  if (pull.obstacle == PullObstacle::kTicket) return find_ticket(entry) && !shards_.is_provisional(entry.id);
  if (pull.obstacle == PullObstacle::kContent)
    return names_unknown_push(entry) ||
           (entry.find_content() != nullptr && !shards_.is_provisional(entry.id));
  return pull.obstacle == PullObstacle::kReadableShard &&
         (!shards_.find_read_failure(entry.id) || shards_.find_replacement(entry.id));
}

std::optional<PullOffer> PullSource::describe_offer(const CustodyEntry& entry) const {
  if (replacer_.may_ignore_prefetch(entry)) return std::nullopt;
  PullOffer offer{*entry.manifest, entry.is_abandonment_requested, shards_.find_read_failure(entry.id)};
  offer.abandoned_by = statuses_.find_abandoning_token(entry);
  offer.request.signature = {};
  offer.request.encryption.reset();
  offer.request.outcome.is_unknown_push = names_unknown_push(entry);
  offer.request.ticket = find_ticket(entry).value_or(Ticket{});
  offer.is_last_request =
      nodes_.at(entry.orbital_node).issuer.get_book().find_last_request(offer.request.stream) == entry.id;
  offer.abandoned_prefix = find_abandoned_prefix(entry.id);
  offer.replacement = shards_.find_replacement(entry.id);
  replacer_.complete_offer(entry, offer);
  if (entry.requested_priority) {
    offer.request.priority = *entry.requested_priority;
    offer.priority_version = entry.priority_version;
  }
  if (const Content* content = entry.find_content(); content != nullptr && !shards_.is_provisional(entry.id))
    offer.request.content = *content;
  if (offer.request.content) offer.encryption = shards_.describe_encryption(entry);
  return offer;
}

std::optional<Ticket> PullSource::find_ticket(const CustodyEntry& entry) const {
  const auto node = nodes_.find(entry.orbital_node);
  return node == nodes_.end() ? std::nullopt : node->second.issuer.get_book().find_ticket(entry.id);
}

}  // namespace obt
