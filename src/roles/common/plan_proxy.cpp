#include "roles/common/plan_proxy.h"

#include "custody/store/node_records.h"
#include "format/plan/plan_encoding.h"
#include "roles/common/plan_server.h"

namespace obt {
namespace {

constexpr std::string_view kReserveRecord = "plan_reserve";
constexpr std::size_t kReserveChunkCount = 16'000;  // Of all parts together.
constexpr Duration kGatewayReplyTimeout = 1s;
constexpr std::size_t kMaximumForwardedHashBytes = kMaximumControlMessageBytes - 16 * kKibibyte;

}  // namespace

PlanRequest summarize_reserve(const PlanReserve& reserve) {
  PlanRequest request;
  for (const auto& [node, part] : reserve)
    request.summaries[node] =
        summarize_plan(decode_plan(part.encoded_part), kReserveChunkCount / reserve.size());
  return request;
}

SharedPlanReserve update_reserve(const PlanReserve& reserve, const PlanDocument& reply) {
  const auto result = std::make_shared<PlanReserve>();
  for (const auto& [node, part] : reply.parts) {
    if (!part.signatures) continue;
    const ContactPlan base =
        reserve.contains(node) ? decode_plan(reserve.at(node).encoded_part) : ContactPlan();
    if (const std::optional<ContactPlan> plan = apply_plan_delta(base, part.delta))
      (*result)[node] = {encode_plan(*plan), *part.signatures};
  }
  return result;
}

PlanProxy::PlanProxy(CustodyAgent& agent)
    : agent_(agent),
      reserve_(std::make_shared<PlanReserve>(read_node_record<PlanReserve>(context_.store, kReserveRecord))),
      broadcaster_(agent, [this](NodeId node) { fetch_part(node, {}); }) {}

void PlanProxy::set_reserve(SharedPlanReserve reserve) {
  reserve_ = std::move(reserve);
  put_node_record(context_.store, kReserveRecord, *reserve_);
  broadcaster_.stop_broadcasts();
}

void PlanProxy::handle_request(NodeId orbital_node, const PlanRequest& request) {
  const auto summary = request.summaries.find(orbital_node);
  if (const NodeId neighbor = request.summaries.size() == 1 ? request.summaries.begin()->first : kNoNode;
      neighbor != orbital_node && context_.is_orbital(orbital_node) && context_.is_orbital(neighbor) &&
      context_.cluster.has_crosslinks()) {
    requesting_neighbors_[neighbor].insert(orbital_node);
    return fetch_part(neighbor, {});
  }
  if (!context_.is_orbital(orbital_node) || summary == request.summaries.end() ||
      summary->second.chunk_hashes.size() > kMaximumForwardedHashBytes)
    throw Error(ErrorCode::kMalformedData,
                "a station serves only an orbital node's request for its own or one neighbor's part");
  validate_summary(summary->second);
  fetch_part(orbital_node, summary->second);
}

// The gateway goes first, because the keys of the reserve's signatures may have been replaced.
void PlanProxy::fetch_part(NodeId orbital_node, const PlanSummary& summary) {
  waiting_summaries_[orbital_node] = summary;
  if (!reply_timer_.is_armed()) reply_timer_.arm_after(0s);
}

void PlanProxy::send_next_request() {
  for (const auto& [node, summary] : std::exchange(forwarded_request_.summaries, {}))
    answer_from_reserve(node, summary);
  std::size_t hash_bytes = 0;
  while (!waiting_summaries_.empty() && forwarded_request_.summaries.size() < kMaximumRequestedPartCount) {
    hash_bytes += waiting_summaries_.begin()->second.chunk_hashes.size();
    if (hash_bytes > kMaximumForwardedHashBytes) break;
    forwarded_request_.summaries.insert(waiting_summaries_.extract(waiting_summaries_.begin()));
  }
  if (forwarded_request_.summaries.empty()) return;
  std::vector<NodeId> gateways;
  for (const NodeId gateway : agent_.peers.get_open_gateways()) {
    const PeerStatus* status = agent_.peers.find_status(gateway);
    if (status != nullptr && status->plan_version >= context_.plan->get_version())
      gateways.push_back(gateway);
  }
  reply_timer_.arm_after(gateways.empty() ? 0s : kGatewayReplyTimeout);
  if (!gateways.empty())
    agent_.router.send_message(gateways[(context_.self + request_count_++) % gateways.size()],
                               forwarded_request_);
}

void PlanProxy::forward_parts(const PlanDocument& reply) {
  for (const auto& [node, part] : reply.parts) {
    if (!context_.is_orbital(node) || !part.signatures) continue;
    forwarded_request_.summaries.erase(node);
    deliver_part(node, part);
  }
  if (forwarded_request_.summaries.empty()) reply_timer_.arm_after(0s);
}

void PlanProxy::answer_from_reserve(NodeId orbital_node, const PlanSummary& summary) {
  if (!reserve_->contains(orbital_node)) return;
  const auto part = std::make_shared<PlanPart>();
  context_.loop.submit_work(
      WorkLane::kArchive,
      [part, orbital_node, summary, reserve = reserve_] {
        const auto& [encoded_part, signatures] = reserve->at(orbital_node);
        *part = {compute_plan_delta(decode_plan(encoded_part), summary), signatures};
      },
      [this, part, orbital_node](const std::optional<Error>& error) {
        OBT_CHECK(!error);
        deliver_part(orbital_node, *part);
      });
}

void PlanProxy::deliver_part(NodeId orbital_node, const PlanPart& part) {
  std::set<NodeId> recipients;
  if (auto neighbors = requesting_neighbors_.extract(orbital_node))
    recipients = std::move(neighbors.mapped());
  const bool is_in_contact = agent_.peers.find_status(orbital_node) != nullptr;
  if (is_in_contact) recipients.insert(orbital_node);
  for (const NodeId recipient : recipients) {
    send_plan_document(agent_, recipient,
                       Buffer::copy_from(encode_tagged(PlanDocument{.parts = {{orbital_node, part}}})));
  }
  if (is_in_contact) return;
  const auto document = std::make_shared<std::optional<Buffer>>();
  context_.loop.submit_work(
      WorkLane::kArchive,
      [document, orbital_node, part] {
        if (const std::optional<ContactPlan> plan = apply_plan_delta({}, part.delta))
          *document = Buffer::copy_from(
              encode_tagged(create_contacts_document(*plan, orbital_node, *part.signatures)));
      },
      [this, document, orbital_node, version = part.delta.version](const std::optional<Error>&) {
        if (*document) broadcaster_.start_broadcast(orbital_node, version, **document);
      });
}

}  // namespace obt
