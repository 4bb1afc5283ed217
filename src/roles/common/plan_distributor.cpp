#include "roles/common/plan_distributor.h"

#include <spdlog/spdlog.h>

#include "custody/store/node_records.h"

namespace obt {
namespace {

constexpr std::string_view kPlanRecord = "plan";
constexpr std::string_view kSignaturesRecord = "plan_contact_signatures";
constexpr ProblemKind kPlanRejected{"plan_rejected", Severity::kWarning};
constexpr ProblemKind kPlanFileInvalid{"plan_file_invalid", Severity::kWarning};
constexpr Duration kRejectionLifetime = 24h;
constexpr std::size_t kMaximumLocalRowCount = 16'384;
constexpr Duration kLocalPlanUpdateInterval = 1min;
constexpr Duration kLocalPlanHistory = 15min;  // Covers the pass that is under way.

// Plans only move away from the archive, so that one station cannot replace the fleet's plan.
bool is_plan_source(const NodeContext& context, NodeId sender, NodeId recipient) {
  return context.is_orbital(recipient) || context.is_gateway(sender);
}

}  // namespace

PlanDistributor::PlanDistributor(NodeContext& context, PeerTable& peers, MessageRouter& router,
                                 SignalSender& signals, BundleReceiver& receiver, FlowTable& flows,
                                 const std::string& plan_file_error)
    : context_(context),
      peers_(peers),
      router_(router),
      signals_(signals),
      flows_(flows),
      signed_fields_{.signatures =
                         read_node_record<std::vector<PlanSignatures>>(context.store, kSignaturesRecord)},
      rejection_timer_(context.loop, [this] { context_.problems.clear_problem(kPlanRejected); }) {
  if (const auto stored = read_node_record<Bytes>(context_.store, kPlanRecord); !stored.empty()) {
    context_.plan = std::make_shared<ContactPlan>(decode_plan(stored));
  } else if (!plan_file_error.empty()) {
    context_.problems.report_problem(
        kPlanFileInvalid,
        {.message = fmt::format("the node has no loaded plan, and uses {} contacts of its plan file: {}",
                                context_.plan->get_contacts().size(), plan_file_error),
         .remedy = "Load a plan with `obt plan load`, or correct the file and restart the node."});
  }
  update_signature_ids();
  update_local_plan();
  update_own_signatures();
  peers_.contact_observers.add_observer([this](NodeId peer, ContactState) { last_offers_.erase(peer); });
  peers_.status_observers.add_observer(std::bind_front(&PlanDistributor::offer_plan, this));
  receiver.plan_observers.add_observer(std::bind_front(&PlanDistributor::receive_document, this));
}

void PlanDistributor::handle_cluster_change() {
  update_own_signatures();
  if (const auto rejected = std::exchange(rejected_document_, {}))
    receive_document(rejected->first, rejected->second.get_view());
}

void PlanDistributor::receive_document(NodeId peer, ByteView bytes) {
  if (!is_plan_source(context_, peer, context_.self)) return;
  const auto received = std::make_shared<ReceivedPlan>();
  const Buffer buffer = Buffer::copy_from(bytes);
  const bool is_orbital = context_.is_orbital(context_.self);
  context_.loop.submit_work(
      WorkLane::kArchive,
      [received, buffer, is_orbital, self = context_.self, &keys = context_.keys,
       gateways = context_.cluster.list_nodes(Role::kArchive)] {
        auto& [prepared, signed_fields] = *received;
        signed_fields = decode_tagged<PlanDocument>(buffer.get_view());
        prepared.encoded_plan = std::exchange(signed_fields.encoded_plan, {});
        if (is_orbital || !prepared.encoded_plan.empty())
          prepared.plan = std::make_shared<ContactPlan>(decode_plan(prepared.encoded_plan));
        if (!is_orbital) return;
        std::set<NodeId> unchecked_signers(gateways.begin(), gateways.end());  // Bounds the work.
        std::erase_if(signed_fields.signatures, [&](const PlanSignatures& signatures) {
          return unchecked_signers.erase(signatures.signer) == 0 ||
                 !verify_orbital_plan(*received->prepared.plan, self, signatures, keys);
        });
      },
      [this, peer, received, buffer, is_orbital](const std::optional<Error>& error) {
        if (error) {
          ++context_.counters.invalid_messages;
        } else if (is_orbital) {
          accept_orbital_plan(peer, buffer, std::move(*received));
        } else {
          accept_ground_plan(peer, *received);
        }
      });
}

// `received` has only valid signatures. They also replace an equal version that an earlier release stored,
// whose contacts nothing has verified.
void PlanDistributor::accept_orbital_plan(NodeId peer, const Buffer& bytes, ReceivedPlan received) {
  const std::uint64_t version = received.prepared.plan->get_version();
  if (version < get_version() || (version == get_version() && !signed_fields_.signatures.empty())) return;
  rejection_timer_.cancel();
  if (received.signed_fields.signatures.empty()) {
    ++context_.counters.invalid_messages;
    rejected_document_.emplace(peer, bytes);
    rejection_timer_.arm_after(kRejectionLifetime);
    return context_.problems.report_problem(
        kPlanRejected,
        {.message = fmt::format("plan version {} from {} has no valid signature of an archive node, so the "
                                "node keeps version {}",
                                version, context_.get_name(peer), get_version()),
         .remedy = "Upgrade the ground nodes, and distribute the current keys and cluster.toml. If the "
                   "problem stays, that station's copy was altered: check the station, and load the plan "
                   "again."});
  }
  rejected_document_.reset();
  context_.problems.clear_problem(kPlanRejected);
  replace_plan(received.prepared);
  set_signatures(std::move(received.signed_fields));
  announce_change();
}

// A ground node has the document from a gateway directly, so the link has authenticated it.
void PlanDistributor::accept_ground_plan(NodeId peer, const ReceivedPlan& received) {
  const auto& [prepared, signed_fields] = received;
  if (context_.is_gateway(context_.self)) return prepared.plan ? adopt_plan(prepared) : void();
  const bool is_newer = prepared.plan && prepared.plan->get_version() > get_version();
  if (is_newer) replace_plan(prepared);
  const auto signatures = std::ranges::find(signed_fields.signatures, peer, &PlanSignatures::signer);
  const bool has_signatures =
      signatures != signed_fields.signatures.end() && signatures->version == get_version();
  if (!is_newer && !has_signatures) return;
  PlanDocument merged{{}, signed_fields_.signatures};
  std::erase_if(merged.signatures, [&](const PlanSignatures& other) { return other.signer == peer; });
  if (has_signatures) merged.signatures.push_back(*signatures);
  set_signatures(std::move(merged));
  announce_change();
}

void PlanDistributor::adopt_plan(const PreparedPlan& prepared) {
  if (prepared.plan->get_version() <= get_version()) return;
  replace_plan(prepared);
  update_own_signatures();
}

void PlanDistributor::replace_plan(const PreparedPlan& prepared) {
  spdlog::info("event=plan_adopted version={} contact_count={}", prepared.plan->get_version(),
               prepared.plan->get_contacts().size());
  put_node_record(context_.store, kPlanRecord, prepared.encoded_plan);
  context_.plan = prepared.plan;
  context_.problems.clear_problem(kPlanFileInvalid);
  update_local_plan();
}

void PlanDistributor::set_signatures(PlanDocument signed_fields) {
  signed_fields_ = std::move(signed_fields);
  update_signature_ids();
  put_node_record(context_.store, kSignaturesRecord, signed_fields_.signatures);
}

void PlanDistributor::update_signature_ids() {
  std::erase_if(signed_fields_.signatures,
                [this](const PlanSignatures& signatures) { return signatures.version != get_version(); });
  context_.plan_signature_ids.clear();
  for (const PlanSignatures& signatures : signed_fields_.signatures)
    context_.plan_signature_ids[signatures.signer] = signatures.compute_id();
}

// Ed25519 is deterministic, so the signatures keep their id across a restart, and need no record.
bool PlanDistributor::update_own_signatures() {
  if (!context_.is_gateway(context_.self) || get_version() == 0) return true;
  const SigningInputs inputs{get_version(), context_.keys.get_generation(), context_.cluster.nodes.size()};
  if (inputs == signed_inputs_) return true;
  if (std::exchange(is_signing_, true)) return false;
  const auto result = std::make_shared<std::pair<PlanDocument, Buffer>>();
  context_.loop.submit_work(
      WorkLane::kArchive,
      [result, plan = context_.plan, self = context_.self, &keys = context_.keys,
       orbital_nodes = context_.cluster.list_nodes(Role::kOrbital)] {
        PlanDocument document = result->first = sign_plan(*plan, orbital_nodes, self, keys);
        document.encoded_plan = encode_plan(*plan);
        result->second = Buffer::copy_from(encode_tagged(document));
      },
      [this, result, inputs](const std::optional<Error>& error) {
        OBT_CHECK(!error);
        is_signing_ = false;
        signed_inputs_ = inputs;
        std::tie(signed_fields_, document_) = std::move(*result);
        update_signature_ids();
        if (update_own_signatures()) announce_change();
      });
  return false;
}

void PlanDistributor::announce_change() {
  ++revision_;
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
  if (!is_plan_source(context_, context_.self, peer) || status.plan_version > get_version() ||
      get_version() == 0 || !update_own_signatures())
    return;
  const bool lacks_plan = status.plan_version < get_version();
  const bool lacks_signatures =
      context_.is_orbital(peer) ? status.has_unsigned_plan && !signed_fields_.signatures.empty()
                                : status.plan_signature_id &&
                                      status.plan_signature_id != context_.plan_signature_ids[context_.self];
  const Offer offer{revision_, status.plan_version, status.plan_signature_id};
  if (!lacks_plan && !lacks_signatures) return;
  const auto [last_offer, is_first] = last_offers_.try_emplace(peer, offer);
  if (!is_first && std::exchange(last_offer->second, offer) == offer) return;
  const auto send_document = [this, peer](const Buffer& document) {
    if (peers_.is_open(peer)) flows_.get_flow(peer).send_document({DocumentType::kPlan, document});
  };
  if (context_.is_orbital(peer)) return create_orbital_document(peer, send_document);
  send_document(lacks_plan ? document_ : Buffer::copy_from(encode_tagged(signed_fields_)));
}

void PlanDistributor::create_orbital_document(NodeId orbital_node,
                                              std::function<void(const Buffer&)> callback) {
  const auto document = std::make_shared<Buffer>();
  context_.loop.submit_work(
      WorkLane::kArchive,
      [document, orbital_node, plan = context_.plan, signed_fields = signed_fields_] {
        *document =
            Buffer::copy_from(encode_tagged(select_orbital_document(*plan, signed_fields, orbital_node)));
      },
      [this, document, revision = revision_,
       callback = std::move(callback)](const std::optional<Error>& error) {
        OBT_CHECK(!error);
        if (revision == revision_) callback(*document);
      });
}

}  // namespace obt
