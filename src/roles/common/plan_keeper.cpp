#include "roles/common/plan_keeper.h"

#include <spdlog/spdlog.h>

#include "custody/store/node_records.h"
#include "format/plan/plan_encoding.h"
#include "format/plan/relayed_contacts.h"

namespace obt {
namespace {

constexpr std::string_view kPlanRecord = "plan";
constexpr ProblemKind kPlanFileInvalid{"plan_file_invalid", Severity::kWarning};
constexpr ProblemKind kCrosslinkPlanInvalid{"crosslink_plan_invalid", Severity::kWarning};
constexpr std::size_t kMaximumLocalRowCount = 16'384;
constexpr std::size_t kLargePlanRowCount = 100'000;
constexpr Duration kTrimDelay = 10s;  // The other nodes have requested their parts by then.
constexpr Duration kLocalPlanUpdateInterval = 1min;
constexpr Duration kLocalPlanHistory = 15min;  // Covers the pass that is under way.

ContactPlan select_local_rows(const NodeContext& context, WallTime time) {
  const ContactPlan& plan = *context.plan;
  if (context.is_orbital(context.self))
    return select_orbital_part(plan, context.self, time, kMaximumLocalRowCount);
  return {plan.get_version(), plan.list_upcoming_contacts(context.self, time, kMaximumLocalRowCount)};
}

}  // namespace

PlanKeeper::PlanKeeper(NodeContext& context, const PlanFileErrors& errors) : context_(context) {
  if (context_.is_orbital(context_.self))
    context_.plan = std::make_shared<ContactPlan>(select_orbital_part(*context_.plan, context_.self));
  if (!context_.is_station(context_.self)) file_crosslinks_ = context_.plan->get_relay_plan().crosslinks;
  if (const auto stored = read_node_record<Bytes>(context_.store, kPlanRecord); !stored.empty()) {
    context_.plan = prepare_plan(decode_plan(stored)).plan;
  } else if (!errors.contacts.empty()) {
    context_.problems.report_problem(
        kPlanFileInvalid,
        {.message = fmt::format("the node has no loaded plan, and uses {} contacts of its plan file: {}",
                                context_.plan->get_contacts().size(), errors.contacts),
         .remedy = "Load a plan with `obt plan load`, or correct the file and restart the node."});
  }
  if (!errors.crosslinks.empty() && !context_.plan->get_relay_plan().is_loaded) {
    context_.problems.report_problem(
        kCrosslinkPlanInvalid,
        {.message =
             fmt::format("the node has no loaded crosslinks, and uses {} rows of its crosslink file: {}",
                         context_.plan->get_relay_plan().crosslinks.size(), errors.crosslinks),
         .remedy = "Load the crosslinks with `obt plan load --crosslinks`, or correct the file and restart "
                   "the node."});
  }
  update_local_plan();
}

PreparedPlan PlanKeeper::prepare_plan(ContactPlan plan) const {
  Bytes encoded_plan = encode_plan(plan);
  if (const RelayPlan& relay_plan = plan.get_relay_plan();
      !relay_plan.is_loaded && relay_plan.crosslinks != file_crosslinks_) {
    plan = plan.derive_plan(plan.get_version(),
                            {file_crosslinks_, /*is_loaded=*/false, relay_plan.relayed_contacts});
  }
  return {std::make_shared<ContactPlan>(std::move(plan)), std::move(encoded_plan)};
}

void PlanKeeper::replace_plan(const PreparedPlan& prepared) {
  spdlog::info("event=plan_adopted version={} contact_count={}", prepared.plan->get_version(),
               prepared.plan->get_contacts().size());
  put_node_record(context_.store, kPlanRecord, prepared.encoded_plan);
  context_.plan = prepared.plan;
  if (context_.plan->get_contacts().size() >= kLargePlanRowCount) trim_timer_.arm_after(kTrimDelay);
  context_.problems.clear_problem(kPlanFileInvalid);
  if (context_.plan->get_relay_plan().is_loaded) context_.problems.clear_problem(kCrosslinkPlanInvalid);
  update_local_plan();
}

void PlanKeeper::update_local_plan() {
  ContactPlan plan = select_local_rows(context_, WallTime::min());
  const RelayPlan& relay_plan = plan.get_relay_plan();
  if (std::max({plan.get_contacts().size(), relay_plan.crosslinks.size(),
                relay_plan.relayed_contacts ? relay_plan.relayed_contacts->size() : 0}) >=
      kMaximumLocalRowCount) {
    plan = select_local_rows(context_, context_.loop.get_wall_time() - kLocalPlanHistory);
    local_plan_timer_.arm_after(kLocalPlanUpdateInterval);
  }
  local_plan_ = std::make_shared<ContactPlan>(std::move(plan));
  change_observers.notify_observers();
}

}  // namespace obt
