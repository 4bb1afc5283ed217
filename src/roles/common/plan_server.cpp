#include "roles/common/plan_server.h"

#include "format/plan/plan_encoding.h"
#include "format/plan/plan_limits.h"
#include "format/plan/relayed_contacts.h"
#include "format/plan/station_part.h"

namespace obt {
namespace {

constexpr std::size_t kReservePartCount = 64;
constexpr std::size_t kMaximumOrbitalPartsBytes = 2 * kMebibyte;  // Of the encoded parts of one reply.
constexpr int kMaximumRunningReplyCount = 2;

constexpr Duration kGatewayReplyLifetime = 5s;

// The rest holds relayed contacts and signatures.
static_assert(kMaximumEncodedPlanBytes + 8 * kMebibyte <= kMaximumBundleBytes);
static_assert(kReservePartCount < kMaximumRequestedPartCount);

struct PlanReplyJob {
  const NodeContext& context;  // A worker may use only `self` and `keys`.
  SharedPlan plan;
  PlanRequest request;
  std::vector<NodeId> orbital_nodes;
  PlanDocument reply;
  Buffer encoded_reply;

  void add_part(NodeId node, const ContactPlan& part) {
    reply.parts[node].delta = compute_plan_delta(part, request.summaries[node]);
  }

  // A node whose part does not fit asks again.
  void add_orbital_parts() {
    std::size_t total_bytes = 0;
    for (const NodeId node : orbital_nodes) {
      const ContactPlan part = select_orbital_part(*plan, node);
      total_bytes += encode_plan(part).size();
      if (total_bytes > kMaximumOrbitalPartsBytes && !reply.parts.empty()) return;
      add_part(node, part);
      reply.parts[node].signatures = sign_part(part, node, context.self, context.keys);
    }
  }
};

}  // namespace

void send_plan_document(CustodyAgent& agent, NodeId peer, const Buffer& document) {
  if (agent.peers.is_open(peer)) agent.flows.get_flow(peer).send_document({DocumentType::kPlan, document});
}

void PlanServer::handle_request(NodeId peer, const PlanRequest& request) {
  if (request.summaries.size() > kMaximumRequestedPartCount) {
    throw Error(ErrorCode::kMalformedData, "the plan request names {} nodes; the limit is {}",
                request.summaries.size(), kMaximumRequestedPartCount);
  }
  const bool is_own_part = request.summaries.contains(peer);
  const auto waiting = std::ranges::find_if(waiting_requests_, [&](const auto& entry) {
    return entry.first == peer && entry.second.summaries.contains(peer) == is_own_part;
  });
  if (waiting != waiting_requests_.end()) {
    waiting->second = request;
  } else {
    // An orbital node waits in a pass for a forwarded request.
    waiting_requests_.emplace(is_own_part ? waiting_requests_.end() : waiting_requests_.begin(), peer,
                              request);
  }
  start_next_reply();
}

void PlanServer::start_next_reply() {
  while (running_reply_count_ < kMaximumRunningReplyCount) {
    const auto next = std::ranges::find_if(waiting_requests_, [this](const auto& entry) {
      return !is_encoding_gateway_reply_ || !context_.is_gateway(entry.first);
    });
    if (next == waiting_requests_.end()) return;
    auto [peer, request] = std::move(*next);
    waiting_requests_.erase(next);
    if (context_.is_gateway(peer)) {
      reply_to_gateway(peer, request.summaries[peer]);
    } else {
      reply_to_station(peer, std::move(request));
    }
  }
}

void PlanServer::reply_to_gateway(NodeId gateway, const PlanSummary& summary) {
  const auto reply =
      std::make_shared<GatewayReply>(GatewayReply{context_.plan->get_version(), encode_value(summary)});
  if (reply->version == gateway_reply_.version && reply->encoded_summary == gateway_reply_.encoded_summary)
    return send_plan_document(agent_, gateway, gateway_reply_.document);
  is_encoding_gateway_reply_ = true;
  submit_reply_job(
      [reply, summary, plan = context_.plan] {
        PlanDocument document;
        document.parts[kNoNode].delta = compute_plan_delta(*plan, summary);
        reply->document = Buffer::copy_from(encode_tagged(document));
      },
      [this, reply, gateway](bool has_reply) {
        is_encoding_gateway_reply_ = false;
        if (!has_reply) return;
        gateway_reply_ = std::move(*reply);
        reply_expiry_timer_.arm_after(kGatewayReplyLifetime);
        send_plan_document(agent_, gateway, gateway_reply_.document);
      });
}

void PlanServer::reply_to_station(NodeId station, PlanRequest request) {
  const auto job = std::make_shared<PlanReplyJob>(PlanReplyJob{context_, context_.plan, std::move(request)});
  const bool needs_own_part = job->request.summaries.contains(station);
  for (const NodeId node : context_.cluster.list_nodes(Role::kOrbital)) {
    if (needs_own_part || job->request.summaries.contains(node)) job->orbital_nodes.push_back(node);
  }
  submit_reply_job(
      [job, station, needs_own_part, now = context_.get_wall_time()] {
        if (needs_own_part) {
          job->add_part(station, select_station_part(*job->plan, station));
          job->orbital_nodes = sort_by_next_contact(job->orbital_nodes, *job->plan, station, now);
          job->orbital_nodes.resize(std::min(job->orbital_nodes.size(), kReservePartCount));
        }
        job->add_orbital_parts();
        job->encoded_reply = Buffer::copy_from(encode_tagged(job->reply));
      },
      [this, job, station](bool has_reply) {
        if (has_reply) send_plan_document(agent_, station, job->encoded_reply);
      });
}

void PlanServer::submit_reply_job(std::function<void()> encode_reply,
                                  std::function<void(bool)> finish_reply) {
  ++running_reply_count_;
  context_.loop.submit_work(
      WorkLane::kArchive, std::move(encode_reply),
      [this, finish_reply = std::move(finish_reply)](const std::optional<Error>& error) {
        --running_reply_count_;
        if (error) ++agent_.context.counters.invalid_messages;
        finish_reply(/*has_reply=*/!error);
        start_next_reply();
      });
}

}  // namespace obt
