#include "roles/common/plan_distributor.h"

#include "format/plan/plan_encoding.h"

namespace obt {
namespace {

constexpr ProblemKind kPlanRejected{"plan_rejected", Severity::kWarning};
constexpr Duration kRejectionLifetime = 24h;
constexpr Duration kFirstRetryInterval = 3s;
constexpr Duration kMaximumRetryInterval = 1min;
// Stations spread their requests over this time for each station, in which the other gateways get the plan.
constexpr Duration kRequestSpreadPerStation = 20ms;
// A request is one control message.
constexpr std::size_t kGatewayChunkCount = 28'000;
constexpr std::size_t kStationChunkCount = 12'000;
constexpr std::size_t kOrbitalChunkCount = 4096;

// Returns the node's part if a gateway has signed it. Without a request, a document has only the contacts.
std::optional<ContactPlan> read_signed_part(const PlanDocument& document, const ContactPlan& base,
                                            NodeId self, std::set<NodeId> gateways, const KeyRing& keys,
                                            std::optional<std::uint64_t>& rejected_version) {
  if (const auto entry = document.parts.find(self); entry != document.parts.end()) {
    const auto& [delta, signatures] = entry->second;
    std::optional<ContactPlan> part = apply_plan_delta(base, delta);
    if (!part ||
        (signatures && gateways.contains(signatures->signer) && verify_part(*part, self, *signatures, keys)))
      return part;
    rejected_version = delta.version;
    return std::nullopt;
  }
  const ContactPlan plan = decode_plan(document.encoded_plan);
  for (const PlanSignatures& signatures : document.signatures) {
    // Checking each signer once bounds the work.
    if (gateways.erase(signatures.signer) > 0 && verify_contacts(plan, self, signatures, keys))
      return plan.derive_plan(plan.get_version(), base.get_relay_plan());
  }
  rejected_version = plan.get_version();
  return std::nullopt;
}

}  // namespace

PlanDistributor::PlanDistributor(CustodyAgent& agent, PlanKeeper& keeper)
    : agent_(agent),
      keeper_(keeper),
      needs_refresh_(!context_.is_gateway(context_.self)),
      rejection_timer_(context_.loop, [this] { context_.problems.clear_problem(kPlanRejected); }) {
  if (context_.is_gateway(context_.self)) server_.emplace(agent);
  if (context_.is_station(context_.self)) proxy_.emplace(agent);
  if (context_.is_orbital(context_.self)) {
    assembler_.emplace();
    if (context_.cluster.has_crosslinks())
      neighbor_broadcaster_.emplace(agent, std::bind_front(&PlanDistributor::request_neighbor_part, this));
    agent.router.add_handler<PlanChunk>(std::bind_front(&PlanDistributor::handle_chunk, this));
  } else {
    agent.router.add_handler<PlanRequest>(std::bind_front(&PlanDistributor::handle_request, this));
  }
  agent.peers.contact_observers.add_observer(std::bind_front(&PlanDistributor::handle_contact_state, this));
  agent.peers.status_observers.add_observer(std::bind_front(&PlanDistributor::handle_status, this));
  agent.receiver.plan_observers.add_observer(std::bind_front(&PlanDistributor::receive_document, this));
}

void PlanDistributor::handle_cluster_change() {
  if (server_) return;
  if (proxy_) proxy_->update_broadcasts();
  if (neighbor_broadcaster_) {
    neighbor_broadcaster_->stop_broadcasts();  // The key of their signatures may have been retired.
    neighbor_broadcaster_->update_broadcasts();
  }
  needs_refresh_ = true;
  schedule_request(0s);
}

void PlanDistributor::handle_contact_state(NodeId peer, ContactState state) {
  // A gateway that has restarted may have other keys.
  needs_refresh_ |= proxy_ && state == ContactState::kOpen && context_.is_gateway(peer);
  if (peer == requested_peer_) schedule_request(0s);
  if (neighbor_broadcaster_ && state == ContactState::kOpen) neighbor_broadcaster_->repeat_requests();
}

void PlanDistributor::handle_status(NodeId peer, const PeerStatus&) {
  if (request_timer_.is_armed() || !can_update_plan(peer)) return;
  const std::vector<NodeId> stations =
      proxy_ ? context_.cluster.list_nodes(Role::kStation) : std::vector<NodeId>();
  schedule_request(kRequestSpreadPerStation *
                   (std::ranges::find(stations, context_.self) - stations.begin()));
}

void PlanDistributor::handle_request(const MessageOrigin& origin, const PlanRequest& request) {
  if (origin.path != MessagePath::kDirect)
    throw Error(ErrorCode::kMalformedData, "a plan request must not be relayed");
  server_ ? server_->handle_request(origin.node, request) : proxy_->handle_request(origin.node, request);
}

void PlanDistributor::handle_chunk(const MessageOrigin& origin, const PlanChunk& chunk) {
  const std::uint64_t lowest_version = keeper_.get_version() + (has_verified_plan_ ? 1 : 0);
  if (const std::optional<Bytes> document = assembler_->add_chunk(origin.node, chunk, lowest_version))
    receive_document(origin.node, *document);
}

// Plans only move away from the archive, so that one station cannot replace the fleet's plan.
bool PlanDistributor::can_update_plan(NodeId peer) const {
  const PeerStatus* status = agent_.peers.find_status(peer);
  const std::uint64_t version = keeper_.get_version();
  return status != nullptr && (assembler_ || context_.is_gateway(peer)) &&
         (status->plan_version > version ||
          (status->plan_version == version && version > 0 && needs_refresh_));
}

void PlanDistributor::schedule_request(Duration delay) {
  retry_interval_ = kFirstRetryInterval;
  requested_peer_ = kNoNode;
  request_timer_.arm_after(delay);
}

void PlanDistributor::send_request() {
  if (is_preparing_plan_) return request_timer_.arm_after(kFirstRetryInterval);
  std::vector<NodeId> sources;
  std::ranges::copy_if(agent_.peers.get_open_peers(), std::back_inserter(sources),
                       std::bind_front(&PlanDistributor::can_update_plan, this));
  if (sources.empty()) return;
  const NodeId source = requested_peer_ = sources[(context_.self + request_count_++) % sources.size()];
  request_timer_.arm_after(
      std::exchange(retry_interval_, std::min(2 * retry_interval_, kMaximumRetryInterval)));
  const auto request = std::make_shared<PlanRequest>();
  context_.loop.submit_work(
      WorkLane::kArchive,
      [request, self = context_.self, plan = context_.plan,
       reserve = proxy_ ? proxy_->get_reserve() : nullptr,
       chunk_count = server_  ? kGatewayChunkCount
                     : proxy_ ? kStationChunkCount
                              : kOrbitalChunkCount] {
        if (reserve) *request = summarize_reserve(*reserve);
        request->summaries[self] = summarize_plan(*plan, chunk_count);
      },
      [this, request, source](const std::optional<Error>& error) {
        OBT_CHECK(!error);
        if (agent_.peers.is_open(source)) agent_.router.send_message(source, *request);
      });
}

void PlanDistributor::request_neighbor_part(NodeId neighbor) {
  const std::set<NodeId>& stations = agent_.peers.get_open_peers();
  if (stations.empty()) return;
  agent_.router.send_message(*std::next(stations.begin(), request_count_++ % stations.size()),
                             PlanRequest{{{neighbor, PlanSummary()}}});
}

// An invalid part is requested again, from the next station.
void PlanDistributor::broadcast_neighbor_part(const std::shared_ptr<const PlanDocument>& document,
                                              const Buffer& buffer) {
  const NodeId neighbor = document->parts.begin()->first;
  const auto version = std::make_shared<std::uint64_t>();
  context_.loop.submit_work(
      WorkLane::kArchive,
      [this, document, neighbor, version, gateways = context_.cluster.list_nodes(Role::kArchive)] {
        std::optional<std::uint64_t> rejected_version;
        if (const std::optional<ContactPlan> part = read_signed_part(
                *document, {}, neighbor, {gateways.begin(), gateways.end()}, context_.keys, rejected_version))
          *version = part->get_version();
      },
      [this, neighbor, version, buffer](const std::optional<Error>&) {
        if (*version > 0 && *version >= keeper_.get_version())
          neighbor_broadcaster_->start_broadcast(neighbor, *version, buffer);
      });
}

void PlanDistributor::receive_document(NodeId peer, ByteView bytes) {
  if (!assembler_ && !context_.is_gateway(peer)) return;
  const auto document = std::make_shared<PlanDocument>();
  const Buffer buffer = Buffer::copy_from(bytes);
  context_.loop.submit_work(
      WorkLane::kArchive, [document, buffer] { *document = decode_tagged<PlanDocument>(buffer.get_view()); },
      [this, peer, document, buffer](const std::optional<Error>& error) {
        if (error) {
          ++context_.counters.invalid_messages;
        } else if (neighbor_broadcaster_ && context_.is_station(peer) && document->parts.size() == 1 &&
                   !document->parts.contains(context_.self)) {
          broadcast_neighbor_part(document, buffer);
        } else if (assembler_) {
          accept_orbital_part(peer, document);
        } else if (document->parts.contains(server_ ? kNoNode : context_.self)) {
          accept_ground_part(document);
        } else if (proxy_) {
          proxy_->forward_parts(*document);
        }
      });
}

// A ground node has the document from a gateway directly, so the link has authenticated it.
void PlanDistributor::accept_ground_part(const std::shared_ptr<const PlanDocument>& document) {
  const PlanDelta& delta = document->parts.at(server_ ? kNoNode : context_.self).delta;
  // A repeated request has several replies, and each would take the memory of a whole plan.
  if (server_ && (delta.version <= keeper_.get_version() || std::exchange(is_preparing_plan_, true))) return;
  const auto result = std::make_shared<std::pair<PreparedPlan, SharedPlanReserve>>();
  context_.loop.submit_work(
      WorkLane::kArchive,
      [this, result, document, &delta, base = context_.plan,
       reserve = proxy_ ? proxy_->get_reserve() : nullptr] {
        std::optional<ContactPlan> part = apply_plan_delta(*base, delta);
        if (!part) return;
        result->first = keeper_.prepare_plan(std::move(*part));
        if (reserve) result->second = update_reserve(*reserve, *document);
      },
      [this, result](const std::optional<Error>& error) {
        const auto& [prepared, reserve] = *result;
        is_preparing_plan_ = false;
        if (error) ++context_.counters.invalid_messages;
        if (error || !prepared.plan || prepared.plan->get_version() < keeper_.get_version()) return;
        if (server_) return adopt_plan(prepared);
        needs_refresh_ = false;
        proxy_->set_reserve(reserve);
        prepared.plan->get_version() > keeper_.get_version() ? install_plan(prepared) : announce_version();
      });
}

// It also replaces an equal version, whose contacts an earlier release may have stored without a signature.
void PlanDistributor::accept_orbital_part(NodeId station,
                                          const std::shared_ptr<const PlanDocument>& document) {
  const auto result = std::make_shared<std::pair<PreparedPlan, std::optional<std::uint64_t>>>();
  context_.loop.submit_work(
      WorkLane::kArchive,
      [this, result, document, base = context_.plan, gateways = context_.cluster.list_nodes(Role::kArchive)] {
        std::optional<ContactPlan> part =
            read_signed_part(*document, *base, context_.self, {gateways.begin(), gateways.end()},
                             context_.keys, result->second);
        if (part) result->first = keeper_.prepare_plan(std::move(*part));
      },
      [this, result, station,
       has_whole_part = document->parts.contains(context_.self)](const std::optional<Error>& error) {
        const auto& [prepared, rejected_version] = *result;
        if (error) ++context_.counters.invalid_messages;
        if (rejected_version) return reject_plan(station, *rejected_version);
        const std::uint64_t lowest_version =
            keeper_.get_version() + (has_verified_plan_ && !has_whole_part ? 1 : 0);
        if (!prepared.plan || prepared.plan->get_version() < lowest_version) return;
        rejection_timer_.cancel();
        context_.problems.clear_problem(kPlanRejected);
        has_verified_plan_ = true;
        needs_refresh_ = !has_whole_part;
        install_plan(prepared);
      });
}

void PlanDistributor::reject_plan(NodeId station, std::uint64_t version) {
  if (version <= keeper_.get_version()) return;
  ++context_.counters.invalid_messages;
  rejection_timer_.cancel();
  rejection_timer_.arm_after(kRejectionLifetime);
  context_.problems.report_problem(
      kPlanRejected,
      {.message = fmt::format("plan version {} from {} has no valid signature of an archive node, so the "
                              "node keeps version {}",
                              version, context_.get_name(station), keeper_.get_version()),
       .remedy = "Upgrade the ground nodes, and distribute the current keys and cluster.toml. If the "
                 "problem stays, that station's copy was altered: check the station, and load the plan "
                 "again."});
}

void PlanDistributor::adopt_plan(const PreparedPlan& prepared) {
  if (prepared.plan->get_version() > keeper_.get_version()) install_plan(prepared);
}

void PlanDistributor::install_plan(const PreparedPlan& prepared) {
  const bool is_later = prepared.plan->get_version() > keeper_.get_version();
  keeper_.replace_plan(prepared);
  if (neighbor_broadcaster_ && is_later) neighbor_broadcaster_->stop_broadcasts();
  announce_version();
}

void PlanDistributor::announce_version() {
  schedule_request(0s);  // A peer may have a still newer version.
  for (const NodeId peer : agent_.peers.get_open_peers()) agent_.signals.send_status(peer);
}

}  // namespace obt
