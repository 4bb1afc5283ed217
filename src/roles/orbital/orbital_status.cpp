// Explains an orbital node's pending transfers to its users.
#include "archive/status/link_reason.h"
#include "format/plan/relayed_contacts.h"
#include "roles/orbital/orbital_role.h"

namespace obt {
namespace {

// The end of "sending to STATION". It names the shortest route that has a share.
std::string describe_routes(const CustodyAgent& agent, NodeId station) {
  const NodeContext& context = agent.context;
  const NodeId pass_holder = agent.link->get_status(station).pass_holder;
  const std::vector<RouteStatus>& routes = agent.relays.get_status().routes;
  const auto route = std::ranges::find_if(routes, [&](const RouteStatus& other) {
    return other.station == station && other.downlink_share > BitRate{};
  });
  if (route == routes.end())
    return pass_holder == kNoNode ? "" : " in the pass of " + context.get_name(pass_holder);
  std::string text = fmt::format("{} in the pass of {}", pass_holder == kNoNode ? ", also" : "",
                                 context.get_name(route->hops.back()));
  if (route->hops.size() == 1) return text;
  return fmt::format("{}, {} hops away through {}", text, route->hops.size(),
                     context.get_name(route->hops.front()));
}

}  // namespace

void OrbitalRole::describe_transfer(const CustodyEntry& entry, TransferStatus& status) const {
  const Booking booking = schedule_.get_booking(entry.id);
  status.eta = booking.eta;
  status.deadline_status = booking.deadline_status;
  status.custody_bytes = schedule_.count_crossed_bytes(entry);
  status.remote_update_time = last_signal_time_;

  if (entry.direction == Direction::kPush) {
    describe_push(entry, status);
  } else {
    describe_pull(entry, status);
  }
  const Content* content = entry.find_content();
  if (content != nullptr && content->base && status.state != TransferState::kFailed &&
      status.custody_bytes == content->payload_bytes &&
      (entry.direction == Direction::kPush ? base_supplier_.is_supplying(*content->base)
                                           : inbox_.awaits_base(entry))) {
    status.state = TransferState::kQueued;
    status.reason = {
        ReasonCode::kWaitingForBase,
        fmt::format("waiting for its base, sequence {}, which is being sent again", content->base->sequence)};
  }
  const bool is_blocked =
      entry.direction == Direction::kPush && chain_.find_blockage(status.stream, entry.id);
  const bool is_obstructed =
      (entry.direction == Direction::kPush || !agent_.ledger.has_whole_payload(entry)) &&
      find_path_obstacle();
  if (status.reason.code == ReasonCode::kNone) {
    status.reason = explain_queueing(status);
    if (status.deadline_status == DeadlineStatus::kInfeasible && status.deadline > agent_.get_wall_time() &&
        !is_obstructed && !has_unknown_duration(status.reason.code)) {
      status.reason = {ReasonCode::kDeadlineInfeasible,
                       "waiting for capacity: the planned contacts cannot carry it before its deadline"};
    }
  }
  if (agent_.peers.get_open_peers().empty() && !is_blocked) {
    // This node cannot know when a push that has left it becomes visible.
    if (status.reason.code == ReasonCode::kInGroundCustody) status.eta.reset();
  } else if (is_obstructed || is_blocked) {
    status.eta.reset();
    if (status.deadline) status.deadline_status = DeadlineStatus::kInfeasible;
  }
}

std::optional<Reason> OrbitalRole::find_path_obstacle() const {
  if (!agent_.peers.get_open_peers().empty() && !agent_.context.link_obstacles.is_inhibited())
    return ground_obstacles_.get_archive_obstacle();
  return explain_missing_contact(agent_.context, agent_.context.self, ReasonCode::kWaitingForContact);
}

void OrbitalRole::describe_push(const CustodyEntry& entry, TransferStatus& status) const {
  const std::uint64_t remaining_bytes = entry.get_payload_range().size() - status.custody_bytes;
  status.single_copy_bytes =
      entry
          .get_single_copy_ranges(entry.is_tentative ? entry.get_payload_range()
                                                     : agent_.ledger.get_held_ranges(entry))
          .count_bytes();
  if (entry.is_tentative) set_custodian(status, agent_.context.self, entry.get_payload_range());
  const std::optional<TransferId>& predecessor = entry.manifest->order.predecessor;
  if (predecessor && agent_.ledger.find_entry(*predecessor) != nullptr && !is_released(*predecessor)) {
    status.blocking_predecessor = predecessor;
  }
  const auto receiver = std::ranges::find_if(entry.peers, [&](const auto& item) {
    return agent_.peers.is_open(item.first) && !ground_obstacles_.is_full(item.first) &&
           !(item.second.in_flight.empty() && item.second.unconfirmed.empty());
  });

  if (entry.is_closed()) {
    status.reason = {
        ReasonCode::kAbandonmentRequested,
        fmt::format("{}; the archive decides, as it may have the whole file", kAbandonmentReason)};
  } else if (const auto failure = push_failures_.find(entry.id); failure != push_failures_.end()) {
    status.state = TransferState::kFailed;
    status.reason = failure->second;
  } else if (receiver != entry.peers.end()) {
    status.state = TransferState::kActive;
    status.reason = {ReasonCode::kSending, "sending to " + agent_.context.get_name(receiver->first)};
    status.reason.text += describe_routes(agent_, receiver->first);
  } else if (remaining_bytes == 0 && downlink_.select_manifest(entry, kNoNode) == nullptr) {
    describe_complete_payload(status,
                              Reason{ReasonCode::kInGroundCustody,
                                     "in custody on the ground; waiting for the archive's confirmation"});
    std::optional<Reason> obstacle = ground_obstacles_.get_archive_obstacle();
    if (push_wait_reasons_.contains(entry.id)) obstacle = push_wait_reasons_.get(entry.id);
    if (!obstacle) obstacle = chain_.get_wait_reason();
    if (!obstacle) obstacle = chain_.find_blockage(status.stream, entry.id);
    if (obstacle) {
      status.state = TransferState::kQueued;
      status.reason = *obstacle;
    }
  } else if (push_wait_reasons_.contains(entry.id)) {
    status.reason = push_wait_reasons_.get(entry.id);
  } else if (agent_.context.link_obstacles.is_awaiting_gateway() && !agent_.peers.get_open_peers().empty()) {
    status.reason = {
        ReasonCode::kArchiveUnreachable,
        "waiting to hear an archive node, because this node has a new disk and a read-only key directory"};
  } else if (agent_.peers.is_push_paused(agent_.peers.select_relay_station(), entry.manifest)) {
    status.reason = {
        ReasonCode::kWaitingForStationStorage,
        "waiting in orbit, because the archive has no space for it yet and the station is half full"};
  }
}

void OrbitalRole::describe_pull(const CustodyEntry& entry, TransferStatus& status) const {
  if (entry.is_closed()) return;
  if (deferred_pulls_.contains(entry.id)) return deferred_pulls_.describe_request(status);
  const CustodyEntry* predecessor = inbox_.get_queue().find_predecessor(entry);
  if (predecessor != nullptr) status.blocking_predecessor = predecessor->id;
  const std::optional<Reason> neighbor_reason = neighbors_.describe_pull(entry, status);
  if (const std::optional<Reason> failure = inbox_.find_failure(entry)) {
    status.state = TransferState::kFailed;
    status.reason = *failure;
  } else if (const std::optional<Reason> storage_wait = pull_reserver_.explain_storage_wait(entry)) {
    status.reason = *storage_wait;
  } else if (const std::optional<std::string> error = inbox_.find_store_error(entry.id)) {
    status.reason = {ReasonCode::kStoreUnavailable, *error};
  } else if (status.content && status.custody_bytes == status.content->payload_bytes) {
    describe_complete_payload(status, inbox_.explain_complete_pull(entry));
  } else if (neighbor_reason) {
    status.reason = *neighbor_reason;
    if (neighbor_reason->code == ReasonCode::kReceiving) status.state = TransferState::kActive;
  } else if (is_blocked_by_station_storage(entry)) {
    status.reason = explain_full_stations();
  } else if (pull_planner_.is_granted(entry.id) && !agent_.peers.get_open_peers().empty()) {
    status.state = TransferState::kActive;
    status.reason = {status.content ? ReasonCode::kReceiving : ReasonCode::kWaitingForReply,
                     status.content ? "receiving" : "waiting for the archive's reply"};
  } else if (predecessor != nullptr && inbox_.find_failure(*predecessor)) {
    status.reason = explain_blocking(predecessor->id);
  }
}

bool OrbitalRole::is_blocked_by_station_storage(const CustodyEntry& pull) const {
  const std::set<NodeId>& stations = agent_.peers.get_open_peers();
  return !stations.empty() && std::ranges::all_of(stations, [&](NodeId station) {
    const PeerStatus* status = agent_.peers.find_status(station);
    return status != nullptr && status->lacks_pull_storage && ground_obstacles_.is_full(station) &&
           (pull.get_progress(station).claim.ranges - agent_.ledger.get_held_ranges(pull)).empty();
  });
}

Reason OrbitalRole::explain_full_stations() const {
  const std::set<NodeId>& stations = agent_.peers.get_open_peers();
  const bool are_draining = std::ranges::all_of(stations, [&](NodeId station) {
    const PeerStatus* station_status = agent_.peers.find_status(station);
    return station_status != nullptr && station_status->is_draining;
  });
  return {ReasonCode::kWaitingForStationStorage,
          (are_draining ? "waiting for another station, or for the end of the drain of "
                        : "waiting for storage at the station ") +
              format_node_names(agent_.context, std::vector(stations.begin(), stations.end()))};
}

Reason OrbitalRole::explain_queueing(const TransferStatus& status) const {
  const std::set<NodeId>& stations = agent_.peers.get_open_peers();
  if (stations.empty()) {
    const bool has_plan =
        !list_reachable_passes(*agent_.context.plan, agent_.context.self, agent_.get_wall_time(), 1).empty();
    return has_plan ? Reason{ReasonCode::kWaitingForContact, "waiting for a contact"}
                    : Reason{ReasonCode::kPlanExhausted, "waiting for a contact; the plan has none left"};
  }
  if (status.direction == Direction::kPull) {
    return get_gateway(agent_.context.self) == kNoNode && ground_obstacles_.get_archive_obstacle()
               ? Reason{ReasonCode::kArchiveUnreachable,
                        "waiting for a contact with a station that reaches the archive"}
               : Reason{ReasonCode::kWaitingForCapacity, "waiting for uplink capacity"};
  }
  // A station with free storage also grants no credit while its disk lags, or until its scope is recorded.
  const auto lacks_storage = [&](NodeId station) {
    const PeerStatus* station_status = agent_.peers.find_status(station);
    return ground_obstacles_.is_full(station) ||
           (agent_.get_flow(station).is_peer_full() && station_status != nullptr &&
            station_status->free_units < kMaximumSegmentBytes / kLoadUnitBytes);
  };
  if (std::ranges::all_of(stations, lacks_storage)) return explain_full_stations();
  if (std::ranges::all_of(stations, [&](NodeId station) { return schedule_.is_withheld(station); })) {
    return {ReasonCode::kWaitingForFasterBackhaul,
            "waiting for a contact with a station that has a faster backhaul"};
  }
  const bool has_grant = std::ranges::any_of(stations, [&](NodeId station) {
    return agent_.context.link_obstacles.get_pass_grant(station).has_downlink;
  });
  return {ReasonCode::kWaitingForCapacity,
          has_grant ? "waiting for downlink capacity"
                    : "waiting for downlink capacity, which more urgent or older data of other nodes takes"};
}

std::uint64_t OrbitalRole::count_excess_push_bytes(NodeId station) const {
  if (!agent_.context.link_obstacles.get_pass_grant(station).has_downlink) return 0;
  const OutboundFlow& flow = agent_.get_flow(station);
  if (!flow.is_sending() && !flow.is_peer_full()) return 0;
  return subtract_saturating(schedule_.get_backlog_bytes(Direction::kPush),
                             compute_saturating_bytes(agent_.context, agent_.context.self, Direction::kPush));
}

PassLoad OrbitalRole::get_pass_load(NodeId station) const {
  const bool has_pull_backlog =
      schedule_.get_backlog_bytes(Direction::kPull) >
      compute_saturating_bytes(agent_.context, agent_.context.self, Direction::kPull);
  return {{{.is_saturated = count_excess_push_bytes(station) >= kLoadUnitBytes,
            .obstacle = ground_obstacles_.is_full(station) ? PassCause::kStationFull : PassCause::kLowRate},
           {.is_saturated = has_pull_backlog &&
                            agent_.context.link_obstacles.get_pass_grant(station).has_uplink &&
                            agent_.link->get_status(station).receive_rate > BitRate{}}}};
}

}  // namespace obt
