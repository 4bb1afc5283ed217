#include "programs/lab/simulator/archive_operator.h"

#include <spdlog/spdlog.h>

namespace obt {
namespace {

constexpr Duration kCheckInterval = 500ms;
constexpr Duration kDetectionDelay = 1s + kCheckInterval;  // A gateway probes its store every second.
constexpr std::array<Duration, 4> kReactionTimes{0s, 1s, 4s, 10s};

}  // namespace

ArchiveOperator::ArchiveOperator(SimulationContext& context, const SimulatedNodes& nodes)
    : context_(context), nodes_(nodes) {
  context_.scheduler.schedule_after(kCheckInterval, [this] { check_gateways(); });
}

const SimulatedNode* ArchiveOperator::find_stopped_gateway() const {
  for (const NodeId id : context_.cluster.list_nodes(Role::kArchive)) {
    const SimulatedNode& gateway = nodes_.at(id);
    if (gateway.is_responsive() && gateway.get_engine().is_store_rolled_back()) return &gateway;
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
  gateway->get_loop().run_callback([gateway] {
    if (!gateway->get_engine().is_store_rolled_back()) return;
    spdlog::info("OPERATOR accepts the store");
    gateway->get_engine().accept_store([](const std::optional<Error>&) {});
  });
}

}  // namespace obt
