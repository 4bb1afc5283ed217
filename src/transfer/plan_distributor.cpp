#include "transfer/plan_distributor.h"

#include <spdlog/spdlog.h>

#include "plan/plan_version.h"
#include "store/node_records.h"

namespace obt {
namespace {

constexpr std::string_view kPlanRecord = "plan";
constexpr std::string_view kSignatureRecord = "plan_signature";
constexpr std::size_t kMaximumLocalRowCount = 16'384;
constexpr Duration kLocalPlanUpdateInterval = 1min;
constexpr Duration kLocalPlanHistory = 15min;  // Covers the pass that is under way.

// Plans only move away from the archive, so that one station cannot replace the fleet's plan.
bool is_plan_source(const NodeContext& context, NodeId sender, NodeId recipient) {
  return context.is_orbital(recipient) || context.is_gateway(sender);
}

}  // namespace

PlanDistributor::PlanDistributor(NodeContext& context, PeerTable& peers, MessageRouter& router,
                                 SignalSender& signals, BundleReceiver& receiver, FlowTable& flows)
    : context_(context),
      peers_(peers),
      router_(router),
      signals_(signals),
      flows_(flows),
      signature_(read_node_record<VersionSignature>(context.store, kSignatureRecord)) {
  if (const auto stored = read_node_record<Bytes>(context_.store, kPlanRecord); !stored.empty()) {
    const PreparedPlan prepared = prepare_plan(decode_plan(stored), signature_);
    context_.plan = prepared.plan;
    document_ = prepared.document;
  }
  update_local_plan();
  peers_.contact_observers.add_observer([this](NodeId peer, ContactState) { sent_versions_.erase(peer); });
  peers_.status_observers.add_observer(std::bind_front(&PlanDistributor::offer_plan, this));
  receiver.plan_observers.add_observer(std::bind_front(&PlanDistributor::receive_plan, this));
}

void PlanDistributor::receive_plan(NodeId peer, ByteView document) {
  if (!is_plan_source(context_, peer, context_.self)) return;
  const auto prepared = std::make_shared<PreparedPlan>();
  context_.loop.submit_work(
      WorkLane::kArchive,
      [prepared, bytes = Buffer::copy_from(document)] { *prepared = decode_plan_document(bytes); },
      [this, prepared](const std::optional<Error>& error) {
        if (!error && has_valid_signature(*prepared)) return adopt_plan(*prepared);
        ++context_.counters.invalid_messages;
      });
}

// A ground node has the plan from a gateway directly. The versions of release 0.2 are unsigned, and too low
// to block a load.
bool PlanDistributor::has_valid_signature(const PreparedPlan& prepared) const {
  const std::uint64_t version = prepared.plan->get_version();
  if (!context_.is_orbital(context_.self) || version < kFirstCountedPlanVersion) return true;
  return context_.is_gateway(prepared.signature.signer) &&
         verify_plan_version(version, prepared.signature, context_.keys);
}

void PlanDistributor::adopt_plan(const PreparedPlan& prepared) {
  if (prepared.plan->get_version() <= context_.plan->get_version()) return;
  spdlog::info("event=plan_adopted version={} contact_count={}", prepared.plan->get_version(),
               prepared.plan->get_contacts().size());
  put_node_record(context_.store, kSignatureRecord, prepared.signature);
  put_node_record(context_.store, kPlanRecord, prepared.encoded_plan);
  context_.plan = prepared.plan;
  signature_ = prepared.signature;
  document_ = prepared.document;
  update_local_plan();
  for (const NodeId peer : peers_.get_open_peers()) {
    signals_.send_status(peer);
    // The reply shows whether another node has supplied the plan in the meantime.
    router_.send_message(peer, StatusRequest{});
  }
}

void PlanDistributor::update_local_plan() {
  const ContactPlan& plan = *context_.plan;
  std::vector<Contact> rows =
      plan.list_upcoming_contacts(context_.self, WallTime::min(), kMaximumLocalRowCount);
  if (rows.size() == kMaximumLocalRowCount) {
    rows = plan.list_upcoming_contacts(context_.self, context_.loop.get_wall_time() - kLocalPlanHistory,
                                       kMaximumLocalRowCount);
    local_plan_timer_.arm_after(kLocalPlanUpdateInterval);
  }
  local_plan_ = std::make_shared<ContactPlan>(plan.get_version(), std::move(rows));
  change_observers.notify_observers();
}

void PlanDistributor::offer_plan(NodeId peer, const PeerStatus& status) {
  const std::uint64_t version = context_.plan->get_version();
  if (!is_plan_source(context_, context_.self, peer) || status.plan_version >= version ||
      std::exchange(sent_versions_[peer], version) == version) {
    return;
  }
  if (context_.is_orbital(peer)) return send_plan_to_orbit(peer);
  flows_.get_flow(peer).send_document({DocumentType::kPlan, document_});
}

void PlanDistributor::send_plan_to_orbit(NodeId peer) {
  const auto prepared = std::make_shared<PreparedPlan>();
  context_.loop.submit_work(
      WorkLane::kArchive,
      [prepared, peer, plan = context_.plan, signature = signature_] {
        *prepared = prepare_plan(plan->select_contacts(peer), signature);
      },
      [this, prepared, peer](const std::optional<Error>& error) {
        OBT_CHECK(!error);
        if (peers_.is_open(peer) && prepared->plan->get_version() == context_.plan->get_version())
          flows_.get_flow(peer).send_document({DocumentType::kPlan, prepared->document});
      });
}

}  // namespace obt
