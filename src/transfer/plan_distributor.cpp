#include "transfer/plan_distributor.h"

#include <spdlog/spdlog.h>

#include "store/node_records.h"

namespace obt {
namespace {

constexpr std::string_view kPlanRecord = "plan";
// Versions are times. One from the far future would block every later plan.
constexpr Duration kMaximumVersionLead = 24h;

// Plans only move away from the archive, so that one station cannot replace the fleet's plan.
bool is_plan_source(const NodeContext& context, NodeId sender, NodeId recipient) {
  return context.is_orbital(recipient) || context.is_gateway(sender);
}

}  // namespace

PlanDistributor::PlanDistributor(CustodyAgent& agent) : agent_(agent) {
  if (const auto stored = read_node_record<Bytes>(agent_.context.store, kPlanRecord); !stored.empty()) {
    agent_.context.plan = std::make_shared<ContactPlan>(decode_plan(stored));
  }
  agent_.link->set_plan(agent_.context.plan);
  agent_.peers.contact_observers.add_observer(
      [this](NodeId peer, ContactState) { sent_versions_.erase(peer); });
  agent_.peers.status_observers.add_observer([this](NodeId peer, const PeerStatus&) { offer_plan(peer); });
  agent_.receiver.plan_observers.add_observer([this](NodeId peer, ByteView encoded_plan) {
    if (!is_plan_source(agent_.context, peer, agent_.context.self)) return;
    ContactPlan plan = decode_plan(encoded_plan);
    const std::uint64_t version_limit = to_dtn_time_ms(agent_.get_wall_time() + kMaximumVersionLead);
    if (plan.get_version() > agent_.context.plan->get_version() && plan.get_version() <= version_limit)
      adopt_plan(std::move(plan));
  });
}

void PlanDistributor::load_plan(std::vector<Contact> contacts, std::function<void(std::uint64_t)> callback) {
  // The clock keeps versions ascending across nodes that have not seen each other's plans.
  const std::uint64_t version =
      std::max(agent_.context.plan->get_version() + 1, to_dtn_time_ms(agent_.get_wall_time()));
  ContactPlan plan(version, std::move(contacts));
  if (const std::size_t size_bytes = encode_plan(plan).size(); size_bytes > kMaximumBundleBytes / 2) {
    throw Error(ErrorCode::kInvalidArgument, "the encoded plan has {} bytes; the limit is {}", size_bytes,
                kMaximumBundleBytes / 2);
  }
  adopt_plan(std::move(plan));
  agent_.ledger.commit_changes([version, callback = std::move(callback)] { callback(version); });
}

void PlanDistributor::adopt_plan(ContactPlan plan) {
  spdlog::info("event=plan_adopted version={} contact_count={}", plan.get_version(),
               plan.get_contacts().size());
  put_node_record(agent_.context.store, kPlanRecord, encode_plan(plan));
  agent_.context.plan = std::make_shared<ContactPlan>(std::move(plan));
  agent_.link->set_plan(agent_.context.plan);
  for (const NodeId peer : agent_.peers.get_open_peers()) {
    agent_.signals.send_status(peer);
    // The reply shows whether another node has supplied the plan in the meantime.
    agent_.router.send_message(peer, StatusRequest{});
  }
  change_observers.notify_observers();
}

void PlanDistributor::offer_plan(NodeId peer) {
  const NodeContext& context = agent_.context;
  const std::uint64_t version = context.plan->get_version();
  if (!is_plan_source(context, context.self, peer) ||
      agent_.peers.find_status(peer)->plan_version >= version ||
      std::exchange(sent_versions_[peer], version) == version) {
    return;
  }
  const Bytes encoded_plan = context.is_orbital(peer) ? encode_plan(context.plan->select_contacts(peer))
                                                      : encode_plan(*context.plan);
  agent_.get_flow(peer).send_document({DocumentType::kPlan, Buffer::copy_from(encoded_plan)});
}

}  // namespace obt
