#include "programs/lab/simulator/store_request_faults.h"

#include <spdlog/spdlog.h>

namespace obt {

void StoreRequestFaults::add_fault(SimulatedNode& gateway, const DeviceFault& fault) {
  GatewayFaults& faults = faults_[fault.node];
  if (fault.type == DeviceFaultType::kLostStoreReplies) {
    faults.reply_loss_end = std::max(faults.reply_loss_end, context_.get_time() + fault.duration);
    context_.record_fault(FaultType::kStoreError, fault.node, fault.duration);
  } else {
    faults.interruptions[faults.change_count + context_.random.draw_integer(0, 5)] = &fault;
  }
  gateway.get_file_system().set_change_interceptor(
      [this, &gateway](const StoreChange& change) { run_change(gateway, change); });
}

void StoreRequestFaults::run_change(SimulatedNode& gateway, const StoreChange& change) {
  GatewayFaults& faults = faults_[gateway.get_config().id];
  if (!gateway.is_running()) return change.apply();  // The process is starting or being killed.
  // The encoder of shards holds a lock of the whole process, which the other simulated gateways would wait
  // for.
  const Path root = context_.cluster.archive.store;
  const bool may_hold_lock =
      is_below(change.path, root / "shards") || is_below(change.path, root / kStagingKey);
  const auto interruption = faults.interruptions.extract(may_hold_lock ? UINT64_MAX : faults.change_count++);
  if (!interruption)
    return context_.get_time() < faults.reply_loss_end ? run_unreliable_change(change) : change.apply();
  const DeviceFault& fault = *interruption.mapped();
  spdlog::info("FAULT {} at the creation of {}", to_string(fault.type), change.path.string());
  const bool is_applied_first = context_.random.draw_bool(0.5);
  if (is_applied_first) change.apply();
  if (fault.type == DeviceFaultType::kStoreCrash) {
    gateway.get_file_system().fail_until_restart();
    crash_gateway_(gateway, fault.duration);
    throw Error(ErrorCode::kIo, "the process is killed");
  }
  const std::size_t fault_index = context_.observation.faults.size();
  context_.record_fault(FaultType::kPause, fault.node, fault.duration);
  gateway.block_in_job(fault.duration);
  context_.observation.faults[fault_index].end =
      context_.get_time();  // Another gateway's stall can extend it.
  if (!is_applied_first) change.apply();
}

// S3 answers 409 to concurrent conditional writes, and 412 to the repetition of one whose reply was lost.
void StoreRequestFaults::run_unreliable_change(const StoreChange& change) {
  constexpr double kProbability = 0.2;  // Of each outcome.
  const auto fail_request = [&](ErrorCode code, std::string_view cause) {
    spdlog::info("FAULT the creation of {} gives {}", change.path.string(), cause);
    throw Error(code, "cannot create {}: {}", change.path.string(), cause);
  };
  if (context_.random.draw_bool(kProbability)) fail_request(ErrorCode::kUnavailable, "409 Conflict");
  change.apply();
  if (context_.random.draw_bool(kProbability)) fail_request(ErrorCode::kUnavailable, "a timeout");
  if (change.is_conditional_record && context_.random.draw_bool(kProbability))
    fail_request(ErrorCode::kAlreadyExists, "412 Precondition Failed");
}

}  // namespace obt
