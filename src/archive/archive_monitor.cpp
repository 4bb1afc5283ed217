#include "archive/archive_monitor.h"

#include <spdlog/spdlog.h>

#include "store/node_records.h"

namespace obt {
namespace {

constexpr ProblemKind kStoreUnavailable{"store_unavailable", Severity::kCritical};
constexpr ProblemKind kStoreEmpty{"store_empty", Severity::kCritical};
constexpr ProblemKind kStoreForeign{"store_foreign", Severity::kCritical};
constexpr ProblemKind kStoreRolledBack{"store_rolled_back", Severity::kCritical};
constexpr ProblemKind kArchiveMismatch{"archive_mismatch", Severity::kWarning};

constexpr std::string_view kRollbackRecord = "archive_rollback";  // The problem, until it is accepted.
constexpr Duration kProbeInterval = 1s;
constexpr Duration kProbeTimeout = 2s;
// A node that is silent for longer is still asked before anything that it delivers is published.
constexpr Duration kSilentWitnessTimeout = 2s;
constexpr std::size_t kMaximumIdCount = 1024;
constexpr std::uint64_t kMaximumPosition = std::uint64_t{1} << 62;

}  // namespace

ArchiveMonitor::ArchiveMonitor(NodeContext& context, PeerTable& peers, MessageRouter& router,
                               GuardedStore& store, bool has_history)
    : context_(context),
      peers_(peers),
      router_(router),
      store_(store),
      has_history_(has_history),
      memory_(read_node_record<ArchiveMemory>(context.store, kArchiveMemoryRecord)) {
  router_.add_handler<ArchiveReply>(std::bind_front(&ArchiveMonitor::handle_reply, this));
  router_.add_handler<ArchiveAnnouncement>(
      [this](const MessageOrigin& origin, const ArchiveAnnouncement& message) {
        if (message.is_reply_requested && context_.is_gateway(origin.node))
          router_.send_message(origin.node, ArchiveReply{memory_});
      });
  peers_.contact_observers.add_observer([this](NodeId peer, ContactState state) {
    if (state == ContactState::kOpen) request_reply(peer);
    if (memory_.ids.empty()) update_state();
  });
  if (auto problem = read_node_record<Problem>(context.store, kRollbackRecord); !problem.message.empty()) {
    is_rollback_reported_ = true;
    context_.problems.report_problem(kStoreRolledBack, std::move(problem));
  }
  const StoreProbe probe = create_probe();
  handle_probe_result(probe, probe_store(store_.get_unguarded_store(), probe));
  probe_timer_.arm_after(kProbeInterval);
}

bool ArchiveMonitor::is_archive_new() const {
  const auto agrees = [this](const auto& reply) { return have_common_id(reply.second.ids, get_store_ids()); };
  return !had_memory_at_start_ && std::ranges::none_of(replies_, agrees);
}

// A gateway that remembers no archive first asks the ground nodes.
std::optional<NodeId> ArchiveMonitor::find_awaited_witness() const {
  if (!memory_.ids.empty() || !is_archive_new()) return std::nullopt;
  const bool is_starting = context_.loop.get_time() < start_time_ + kSilentWitnessTimeout;
  for (const NodeId node : peers_.list_other_ground_nodes()) {
    if (!replies_.contains(node) && (is_starting || peers_.is_open(node))) return node;
  }
  return std::nullopt;
}

bool ArchiveMonitor::has_confirmation(NodeId witness) const {
  return replies_.contains(witness) && !replies_.at(witness).contradicts_ids(get_store_ids());
}

void ArchiveMonitor::request_reply(NodeId witness) {
  ArchiveAnnouncement announcement{.is_reply_requested = true};
  if (is_open_) announcement = {memory_, /*is_reply_requested=*/true, get_generation()};
  if (context_.is_orbital(witness)) announcement.archive.positions.clear();
  router_.send_message(witness, announcement);
}

void ArchiveMonitor::request_missing_replies() {
  for (const NodeId peer : peers_.get_open_peers()) {
    if (!replies_.contains(peer)) request_reply(peer);
  }
}

void ArchiveMonitor::handle_reply(const MessageOrigin& origin, const ArchiveReply& reply) {
  if (reply.memory.ids.size() > kMaximumIdCount) return;
  if (!has_confirmation(origin.node)) replies_[origin.node] = {reply.memory.ids};
  ArchivePositions& positions = replies_[origin.node].positions;
  positions = context_.is_orbital(origin.node) ? ArchivePositions() : reply.memory.positions;
  std::erase_if(positions, [&](const auto& entry) {
    return !context_.is_gateway(entry.first) || entry.second > kMaximumPosition;
  });
  if (!positions.empty()) probe_timer_.arm_after(0s);
  update_state();
}

void ArchiveMonitor::report_rollback(const std::string& evidence) {
  if (!rollback_evidence_) rollback_evidence_ = evidence;
  probe_timer_.arm_after(0s);
  update_state();
}

void ArchiveMonitor::accept_store(EventLoop::Completion completion) {
  acceptances_.push_back(std::move(completion));
  probe_timer_.arm_after(0s);
}

StoreProbe ArchiveMonitor::create_probe() {
  const std::uint64_t activity_count = store_.get_written_record_count() + store_.get_failure_count();
  StoreProbe probe{
      .gateway = context_.self,
      .expected = memory_,
      .random_value = context_.random.draw_value<std::uint64_t>(),
      .should_advance = std::exchange(activity_count_, activity_count) != activity_count || probe_error_,
      .is_rollback_known = rollback_evidence_.has_value(),
      .is_accepting = !acceptances_.empty()};
  for (const auto& [witness, reply] : replies_) {
    if (probe.is_accepting) probe.expected.merge_memory({reply.ids});
    if (has_confirmation(witness)) probe.expected.merge_memory({.positions = reply.positions});
  }
  std::erase_if(probe.expected.positions, [&](const auto& entry) {
    return entry.first != context_.self && entry.second <= verified_positions_[entry.first];
  });
  if (probe.expected.ids.empty() && (replies_.empty() || probe.is_accepting)) {
    probe.creation = has_history_ && !probe.is_accepting ? IdentityCreation::kUnlessStoreIsEmpty
                                                         : IdentityCreation::kAlways;
  }
  if (probe.is_accepting || (!find_identity_obstacle() && !find_awaited_witness()))
    probe.expected.merge_memory({get_store_ids()});
  return probe;
}

void ArchiveMonitor::start_probe() {
  if (std::exchange(is_probing_, true)) return;
  request_missing_replies();
  success_count_ = store_.get_success_count();
  timeout_timer_.arm_after(kProbeTimeout);
  const StoreProbe probe = create_probe();
  const auto result = std::make_shared<StoreProbeResult>();
  context_.loop.submit_work(
      WorkLane::kRequest,
      [this, probe, result] { *result = probe_store(store_.get_unguarded_store(), probe); },
      [this, probe, result,
       acceptances = std::exchange(acceptances_, {})](const std::optional<Error>& error) {
        is_probing_ = false;
        timeout_timer_.cancel();
        probe_timer_.arm_after(acceptances_.empty() ? kProbeInterval : 0s);
        if (error) {
          probe_error_ = error->what();
          update_state();
        } else {
          handle_probe_result(probe, std::move(*result));
        }
        for (const EventLoop::Completion& completion : acceptances) completion(error);
      });
}

// A store that completes other requests is only busy.
void ArchiveMonitor::handle_probe_timeout() {
  if (std::exchange(success_count_, store_.get_success_count()) != store_.get_success_count())
    return timeout_timer_.arm_after(kProbeInterval);
  if (!probe_error_) probe_error_ = fmt::format("no response for {} s", to_seconds(kProbeTimeout));
  update_state();
}

void ArchiveMonitor::handle_probe_result(const StoreProbe& probe, StoreProbeResult result) {
  probe_error_.reset();
  probe_result_ = std::move(result);
  for (const auto& [gateway, position] : probe_result_.positions) verified_positions_[gateway] = position;
  is_rollback_reported_ |= probe.is_accepting || probe_result_.was_behind;
  if (probe.is_accepting) {
    spdlog::info("event=store_accepted store={}", context_.cluster.archive.store);
    put_node_record(context_.store, kRollbackRecord, Problem());
    context_.problems.clear_problem(kStoreRolledBack);
  } else if (probe_result_.was_behind) {
    const Problem problem{
        .message = fmt::format(
            "store {} was rolled back or has lost records: {}", context_.cluster.archive.store,
            rollback_evidence_.value_or("its position is behind the one that the fleet remembers")),
        .remedy = fmt::format(
            "`obt status --state failed --node {0}` lists the missing files of each node after its "
            "next contact. Then run `obt archive accept --node {0}`.",
            context_.get_name(context_.self))};
    put_node_record(context_.store, kRollbackRecord, problem);
    context_.problems.report_problem(kStoreRolledBack, problem);
  }
  if (probe.is_rollback_known) rollback_evidence_.reset();
  update_state();
}

std::optional<ArchiveObstacle> ArchiveMonitor::find_identity_obstacle() const {
  std::vector<NodeId> contradicting_nodes;
  std::size_t agreeing_count = 0;
  for (const auto& [witness, reply] : replies_) {
    if (reply.contradicts_ids(get_store_ids())) contradicting_nodes.push_back(witness);
    if (have_common_id(reply.ids, get_store_ids())) ++agreeing_count;
  }
  // One node with a stray disk must not stop the archive, so a majority, with this disk's vote, overrules it.
  const bool is_outvoted = !contradicting_nodes.empty() &&
                           contradicting_nodes.size() >= agreeing_count + (had_memory_at_start_ ? 1 : 0);
  const bool is_contradicted_here = memory_.contradicts_ids(get_store_ids());
  if (!get_store_ids().empty() && !is_outvoted && !is_contradicted_here) return std::nullopt;

  const std::string& store = context_.cluster.archive.store;
  const std::string remedy = fmt::format(
      "Mount or configure the fleet's store. If this one is to replace it, run `obt archive accept --node "
      "{}`.",
      context_.get_name(context_.self));
  if (get_store_ids().empty())
    return {
        {kStoreEmpty, fmt::format("store {} is empty, but the fleet already has an archive", store), remedy}};
  const NodeId witness = is_contradicted_here ? context_.self : contradicting_nodes.front();
  const ArchiveMemory& memory = is_contradicted_here ? memory_ : replies_.at(witness);
  return {{kStoreForeign,
           fmt::format("store {} was empty or is foreign: its identity is {:016x}, but {} remembers {:016x}",
                       store, get_store_ids().front(), context_.get_name(witness), memory.ids.front()),
           remedy}};
}

void ArchiveMonitor::update_state() {
  std::optional<ArchiveObstacle> obstacle = find_identity_obstacle();
  const std::optional<NodeId> awaited_witness = find_awaited_witness();
  const bool may_open = !obstacle && !awaited_witness;
  is_open_ = may_open && probe_result_.is_verified && !rollback_evidence_;
  if (is_open_) {
    update_memory();
    if (std::exchange(open_generation_, get_generation()) != get_generation())
      generation_observers.notify_observers();
    store_.allow_access();
  } else if (obstacle) {
    store_.refuse_access(StoreAccess::kAny, obstacle->message);
  } else {
    if (may_open && !probe_error_) probe_timer_.arm_after(0s);
    store_.refuse_access(probe_result_.is_empty ? StoreAccess::kRecordWrite : StoreAccess::kAny,
                         awaited_witness ? fmt::format("the gateway is asking {} which archive it remembers",
                                                       context_.get_name(*awaited_witness))
                                         : "the gateway is checking the store's identity and position");
  }
  if (!obstacle) report_mismatches();
  if (!obstacle && probe_error_) {
    obstacle = {kStoreUnavailable,
                fmt::format("store {} is unavailable: {}", context_.cluster.archive.store, *probe_error_),
                "Check the store, and the gateway's network, credentials and clock."};
  }
  set_obstacle(std::move(obstacle));
}

void ArchiveMonitor::report_mismatches() {
  for (const auto& [witness, reply] : replies_) {
    const std::string name = context_.get_name(witness);
    if (has_confirmation(witness)) {
      context_.problems.clear_problem(kArchiveMismatch, name);
      continue;
    }
    context_.problems.report_problem(
        kArchiveMismatch,
        {name, witness,
         fmt::format("{} remembers another archive, with identity {:016x}", name, reply.ids.front()),
         fmt::format("Check that all gateways use one store, then run `obt archive accept --node {}`.",
                     context_.get_name(context_.self))});
  }
}

void ArchiveMonitor::update_memory() {
  store_.set_write_check([&store = store_.get_unguarded_store(), generation = get_generation()] {
    return read_archive_identity(store).generation == generation;
  });
  const ArchiveMemory previous_memory = memory_;
  memory_.merge_memory({.positions = probe_result_.positions});
  // An unused store that no other node has confirmed may be a bare mount point.
  // A gateway that remembers nothing confirms nothing, because it may have lost its disk with this one.
  const bool is_confirmed = std::ranges::any_of(replies_, [this](const auto& reply) {
    return !context_.is_gateway(reply.first) || !reply.second.ids.empty();
  });
  if (is_confirmed || memory_ != ArchiveMemory()) memory_.merge_memory({get_store_ids()});
  if (memory_ == previous_memory && open_generation_ == get_generation()) return;
  put_node_record(context_.store, kArchiveMemoryRecord, memory_);
  for (const NodeId peer : peers_.get_open_peers()) {
    if (context_.is_station(peer))
      router_.send_message(peer, ArchiveAnnouncement{.archive = memory_, .generation = get_generation()});
  }
}

void ArchiveMonitor::set_obstacle(std::optional<ArchiveObstacle> obstacle) {
  if (obstacle && obstacle_ ? obstacle->message == obstacle_->message : !obstacle && !obstacle_) return;
  if (obstacle_ && (!obstacle || obstacle->kind.name != obstacle_->kind.name))
    context_.problems.clear_problem(obstacle_->kind);
  obstacle_ = std::move(obstacle);
  if (obstacle_)
    context_.problems.report_problem(obstacle_->kind,
                                     {.message = obstacle_->message, .remedy = obstacle_->remedy});
  obstacle_observers.notify_observers();
}

}  // namespace obt
