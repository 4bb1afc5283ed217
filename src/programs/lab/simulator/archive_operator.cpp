#include "programs/lab/simulator/archive_operator.h"

#include <spdlog/spdlog.h>

namespace obt {
namespace {

constexpr Duration kCheckInterval = 500ms;
constexpr Duration kDetectionDelay = 1s + kCheckInterval;  // A gateway probes its store every second.
constexpr std::array<Duration, 4> kReactionTimes{0s, 1s, 4s, 10s};

// A first copy also reads records that no gateway needs any more, and so can find their loss.
bool needs_acceptance(Engine& engine) {
  const auto names_acceptance = [](const ProblemGroup& group) {
    return group.kind == "mirror_incomplete" &&
           group.examples.front().message.find("obt archive accept") != std::string::npos;
  };
  return engine.is_store_rolled_back() ||
         std::ranges::any_of(engine.get_problems().list_problems(1), names_acceptance);
}

}  // namespace

ArchiveOperator::ArchiveOperator(SimulationContext& context, const SimulatedNodes& nodes,
                                 MirrorFaults& mirror_faults)
    : context_(context), nodes_(nodes), mirror_faults_(mirror_faults) {
  context_.scheduler.schedule_after(kCheckInterval, [this] { check_gateways(); });
}

const SimulatedNode* ArchiveOperator::find_stopped_gateway() const {
  for (const NodeId id : context_.cluster.list_nodes(Role::kArchive)) {
    const SimulatedNode& gateway = nodes_.at(id);
    if (gateway.is_responsive() && needs_acceptance(gateway.get_engine())) return &gateway;
  }
  return nullptr;
}

void ArchiveOperator::check_gateways() {
  context_.scheduler.schedule_after(kCheckInterval, [this] { check_gateways(); });
  const SimulatedNode* gateway = find_stopped_gateway();
  if (gateway == nullptr) return report_time_.reset();
  if (!report_time_) report_time_ = context_.get_time();
  if (!context_.index_faults().find_fault(kObjectStore, {FaultType::kDiskLoss, FaultType::kRecordLoss}) &&
      context_.violations.empty()) {
    context_.add_violation(
        Promise::kLiveness, std::nullopt,
        gateway->get_config().name + " reports a rollback of a store that has lost nothing");
  }
  if (context_.get_time() < *report_time_ + kReactionTimes[context_.scenario.seed % kReactionTimes.size()])
    return;
  context_.record_fault(FaultType::kStoreError, kObjectStore, 0s).start = *report_time_ - kDetectionDelay;
  report_time_.reset();
  if (!mirror_faults_.prepare_acceptance(gateway->get_engine().describe_known_store().failed_receipts))
    return;
  gateway->get_loop().run_callback([gateway] {
    if (!needs_acceptance(gateway->get_engine())) return;
    spdlog::info("OPERATOR accepts the store");
    gateway->get_engine().accept_store([](const std::optional<Error>&) {});
  });
}

}  // namespace obt
