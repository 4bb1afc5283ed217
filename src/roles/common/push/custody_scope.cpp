#include "roles/common/push/custody_scope.h"

#include "custody/store/node_records.h"

namespace obt {
namespace {

constexpr ProblemKind kCustodyWithheld{"custody_withheld"};
constexpr std::size_t kRequestCountBeforeProblem = 6;
constexpr std::string_view kScopeStateRecord = "custody_scope";
constexpr Duration kStatementTimeout = 1s;
constexpr Duration kWitnessRequestInterval = 500ms;
constexpr std::size_t kMaximumDeferredManifestCount = 4096;  // Of one node. Audits recover the others.
// A scope shrinks only once this fraction of it is unused, so that most plan loads write no record.
constexpr double kUnusedScopeFraction = 0.25;

CustodyScope compute_own_planned_scope(const NodeContext& context, const ContactPlan& plan) {
  return compute_planned_scopes(plan.list_upcoming_contacts(context.self, WallTime::min(), SIZE_MAX),
                                context.cluster.has_crosslinks())[context.self];
}

}  // namespace

std::map<NodeId, CustodyScope> compute_planned_scopes(std::span<const Contact> contacts,
                                                      bool has_crosslinks) {
  std::map<NodeId, CustodyScope> scopes;
  for (const Contact& contact : contacts)
    scopes[contact.station].add_range(has_crosslinks ? kAllNodeIds : get_id_range(contact.node));
  return scopes;
}

CustodyScopeKeeper::CustodyScopeKeeper(CustodyAgent& agent, const DiskMonitor& disk_monitor,
                                       const ContactPlan& file_plan,
                                       std::function<void(const ScopeStatement&)> submit_statement)
    : agent_(agent),
      disk_monitor_(disk_monitor),
      submit_statement_(std::move(submit_statement)),
      file_scope_(submit_statement_ ? kAllNodeIds : compute_own_planned_scope(context_, file_plan)),
      state_(read_node_record<State>(context_.store, kScopeStateRecord)),
      desired_scope_(file_scope_ | state_.stored_scope |
                     compute_own_planned_scope(context_, *context_.plan)) {
  for (const NodeId node : agent_.ledger.list_orbital_nodes()) desired_scope_.add_range(get_id_range(node));
  agent_.router.add_handler<WitnessMessage>(
      std::bind_front(&CustodyScopeKeeper::handle_witness_message, this));
  agent_.router.add_handler<ScopeReply>([this](const MessageOrigin& origin, const ScopeReply& reply) {
    if (context_.is_gateway(origin.node)) handle_reply(reply);
  });
}

bool CustodyScopeKeeper::is_in_scope(NodeId orbital_node) const {
  const Range range = get_id_range(orbital_node);
  return file_scope_.contains_range(range) || state_.stored_scope.contains_range(range) ||
         witnessed_scope_.contains_range(range);
}

// The store normally answers first.
void CustodyScopeKeeper::schedule_witness_request() {
  const bool has_store = std::ranges::any_of(
      agent_.peers.get_open_gateways(), [this](NodeId gateway) { return agent_.peers.can_publish(gateway); });
  witness_timer_.arm_after(has_store ? kWitnessRequestInterval : 0s);
}

bool CustodyScopeKeeper::defer_manifest(NodeId peer, const Manifest& manifest) {
  if (is_pull_reply(manifest)) return false;
  extend_scope(get_id_range(manifest.orbital_node));
  if (!awaits_record(peer)) return false;
  std::map<TransferId, Manifest>& manifests = deferred_manifests_[peer];
  if (manifests.size() < kMaximumDeferredManifestCount) manifests[manifest.id] = manifest;
  if (!witness_timer_.is_armed()) schedule_witness_request();
  return true;
}

std::uint64_t CustodyScopeKeeper::compute_continuity_tag() const {
  return disk_monitor_.compute_history_tag() + state_.witness_count;
}

bool CustodyScopeKeeper::check_continuity() {
  if (state_.stored_tag == compute_continuity_tag()) return disk_monitor_.is_boot_checked();
  if (is_record_current_) schedule_statement();
  return false;
}

void CustodyScopeKeeper::handle_contact_change(NodeId peer, ContactState state) {
  reported_generations_.erase(peer);
  if (state != ContactState::kOpen || !context_.is_station(context_.self)) return;
  if (context_.is_gateway(peer)) agent_.router.send_message(peer, ScopeStatement{.scope = desired_scope_});
  if (!awaits_record(peer)) return;
  extend_scope(get_id_range(peer));
  if (!witness_timer_.is_armed()) schedule_witness_request();
}

// A gateway's generation may be outdated, so only a change of it leads to a statement.
void CustodyScopeKeeper::handle_generation(NodeId gateway, std::uint64_t generation) {
  if (generation == 0) return;
  check_continuity();
  if (std::exchange(reported_generations_[gateway], generation) != generation && generation != generation_) {
    generation_ = generation;
    return schedule_statement();
  }
  if (!is_record_current_ && !statement_timer_.is_armed()) schedule_statement();
}

void CustodyScopeKeeper::handle_plan_change(const ContactPlan& local_plan) {
  CustodyScope used_scope = file_scope_ | compute_own_planned_scope(context_, local_plan);
  extend_scope(used_scope);
  for (const NodeId node : agent_.ledger.list_orbital_nodes()) used_scope.add_range(get_id_range(node));
  for (const NodeId node : agent_.peers.get_open_peers()) used_scope.add_range(get_id_range(node));
  for (const auto& [node, manifests] : deferred_manifests_) used_scope.add_range(get_id_range(node));
  if ((desired_scope_ - used_scope).count_bytes() <= kUnusedScopeFraction * desired_scope_.count_bytes() ||
      !check_continuity())
    return;
  desired_scope_ &= used_scope;
  witnessed_scope_ &= used_scope;
  witness_request_.scope &= used_scope;
  state_.stored_scope &= used_scope;
  save_state();
  notice_timer_.arm_after(0s);
  schedule_statement();
}

void CustodyScopeKeeper::extend_scope(const CustodyScope& nodes) {
  if (std::ranges::all_of(nodes, [this](Range range) { return desired_scope_.contains_range(range); }))
    return;
  desired_scope_ |= nodes;
  notice_timer_.arm_after(0s);
  schedule_statement();
}

void CustodyScopeKeeper::send_notices() {
  for (const NodeId gateway : agent_.peers.get_open_gateways())
    agent_.router.send_message(gateway, ScopeStatement{.scope = desired_scope_});
}

// The reply to a pending statement leads to the next one.
void CustodyScopeKeeper::schedule_statement() {
  is_record_current_ = false;
  if (!pending_statement_ || !statement_timer_.is_armed()) statement_timer_.arm_after(0s);
}

NodeId CustodyScopeKeeper::select_gateway() {
  if (submit_statement_) return context_.self;
  std::vector<NodeId> gateways;
  for (const auto& [gateway, generation] : reported_generations_) {
    if (agent_.peers.can_publish(gateway)) gateways.push_back(gateway);
  }
  return gateways.empty() ? kNoNode : gateways[(context_.self + attempt_count_) % gateways.size()];
}

// A repetition keeps its nonce, so a store that is slower than the timeout still makes progress.
void CustodyScopeKeeper::send_statement() {
  if (is_record_current_) return;
  if (pending_statement_) ++attempt_count_;
  const NodeId gateway = select_gateway();
  if (gateway == kNoNode) return;
  if (!pending_statement_) {
    pending_statement_ = {context_.random.draw_value<std::uint64_t>() | 1,
                          state_.version,
                          desired_scope_,
                          generation_,
                          compute_continuity_tag(),
                          state_.witness_count > 0};
  }
  statement_timer_.arm_after(kStatementTimeout);
  // The next process must not use a node that this statement drops, nor repeat its tag for another
  // witnessing.
  const auto submit = [this, gateway, statement = *pending_statement_] {
    submit_statement_ ? submit_statement_(statement) : agent_.router.send_message(gateway, statement);
  };
  state_.version > 0 ? context_.store.request_commit(submit) : submit();
}

// No earlier statement can be stored after this one, because none has a higher base_version.
void CustodyScopeKeeper::handle_reply(const ScopeReply& reply) {
  if (!pending_statement_ || pending_statement_->nonce != reply.nonce) return;
  const ScopeStatement statement = *std::exchange(pending_statement_, std::nullopt);
  state_.version = reply.version;
  generation_ = reply.generation;
  statement_timer_.cancel();
  extend_scope(reply.unplanned_nodes);
  if (!reply.is_stored) return schedule_statement();
  const CustodyScope added_nodes = statement.scope - state_.stored_scope;
  state_.stored_scope = statement.scope & desired_scope_;
  state_.stored_tag = statement.continuity_tag;
  save_state();
  is_record_current_ = true;
  if (statement.generation != generation_ || statement.scope != desired_scope_ ||
      statement.continuity_tag != compute_continuity_tag())
    schedule_statement();
  resume_custody(added_nodes);
}

CustodyScope CustodyScopeKeeper::list_waiting_nodes() const {
  CustodyScope nodes;
  for (const auto& [node, manifests] : deferred_manifests_) nodes.add_range(get_id_range(node));
  for (const NodeId peer : agent_.peers.get_open_peers()) {
    if (awaits_record(peer)) nodes.add_range(get_id_range(peer));
  }
  return nodes;
}

// The statements that follow the witness's loss have these nodes, because desired_scope_ has them already.
void CustodyScopeKeeper::request_witness() {
  const std::set<NodeId>& peers = agent_.peers.get_open_peers();
  const auto peer = std::ranges::find_if(peers, std::bind_front(&CustodyScopeKeeper::awaits_record, this));
  unanswered_request_count_ = peer != peers.end() ? unanswered_request_count_ + 1 : 0;
  if (peer == peers.end()) context_.problems.clear_problem(kCustodyWithheld);
  if (unanswered_request_count_ == kRequestCountBeforeProblem) {
    context_.problems.report_problem(
        kCustodyWithheld,
        {.message =
             fmt::format("the station takes nothing in its unplanned contact with {}, because it reaches "
                         "neither an archive node nor a station that has planned contacts with that node",
                         context_.get_name(*peer)),
         .remedy = "Restore the station's ground links, or an archive node."});
  }
  const CustodyScope nodes = list_waiting_nodes();
  if (nodes.empty()) return;
  if (witness_request_.scope != nodes)
    witness_request_ = {context_.random.draw_value<std::uint64_t>(), nodes};
  // A gateway with a failed disk cannot be a witness.
  const bool asks_stations = agent_.peers.get_open_gateways().empty() || unanswered_request_count_ > 1;
  for (const NodeId node : agent_.peers.list_other_ground_nodes()) {
    const PeerStatus* status = agent_.peers.find_status(node);
    if (context_.is_station(node) ? asks_stations && (status == nullptr || status->uses_plan_requests)
                                  : agent_.peers.is_open(node))
      agent_.router.send_message(node, witness_request_);
  }
  if (peer != peers.end()) witness_timer_.arm_after(kWitnessRequestInterval);
}

void CustodyScopeKeeper::handle_witness_message(const MessageOrigin& origin, const WitnessMessage& message) {
  if (origin.path != MessagePath::kDirect || context_.is_orbital(origin.node)) return;
  if (message.is_reply) {
    if (message.nonce != witness_request_.nonce) return;
    const CustodyScope nodes = message.scope & witness_request_.scope;
    witnessed_scope_ |= nodes;
    return resume_custody(nodes);
  }
  const WitnessMessage reply{message.nonce, message.scope & (file_scope_ | state_.stored_scope), true};
  if (reply.scope.empty()) return;
  ++state_.witness_count;
  save_state();
  schedule_statement();
  context_.store.request_commit(
      [this, node = origin.node, reply] { agent_.router.send_message(node, reply); });
}

void CustodyScopeKeeper::resume_custody(const CustodyScope& nodes) {
  for (auto entry = deferred_manifests_.begin(); entry != deferred_manifests_.end();) {
    const NodeId node = (entry++)->first;
    if (!is_in_scope(node)) continue;
    std::vector<Manifest> manifests;
    for (const auto deferred = deferred_manifests_.extract(node); auto& [id, manifest] : deferred.mapped())
      manifests.push_back(std::move(manifest));
    agent_.receiver.receive_manifests(node, std::move(manifests), [] {});
  }
  for (const NodeId peer : agent_.peers.get_open_peers()) {
    if (context_.is_orbital(peer) && nodes.contains_range(get_id_range(peer)))
      agent_.signals.send_status(peer);
  }
}

void CustodyScopeKeeper::save_state() { put_node_record(context_.store, kScopeStateRecord, state_); }

}  // namespace obt
