#include "roles/orbital/push/claim_revoker.h"

#include <spdlog/spdlog.h>

#include "custody/messaging/planned_rate.h"

namespace obt {
namespace {

constexpr Duration kMinimumRepairTimeout = 2s;
constexpr Duration kMaximumRepairTimeout = 2min;  // A machine restarts within this time.
// A forwarding station is the only holder of its last fraction of a second, which is not worth a wait.
constexpr Duration kSmallRepairTimeout = 1250ms;
constexpr Duration kMaximumSmallRepairTime = 1s;
constexpr int kSmallRepairsPerPass = 100;
constexpr int kRepairTimeoutsPerPass = 4;
constexpr int kTimeoutPerResendTime = 5;
constexpr Duration kPartitionDetectionTime = 3s;

}  // namespace

// See journal/repair.md.
Duration compute_repair_timeout(Duration pass_duration, Duration resend_time, Duration stranded_time) {
  if (resend_time + stranded_time <= std::min(kMaximumSmallRepairTime, pass_duration / kSmallRepairsPerPass))
    return kSmallRepairTimeout;
  const Duration base_timeout = std::max(kMinimumRepairTimeout, pass_duration / kRepairTimeoutsPerPass);
  return std::min(kMaximumRepairTimeout, base_timeout + kTimeoutPerResendTime * resend_time);
}

ClaimRevoker::ClaimRevoker(NodeContext& context, const PeerTable& peers, Ledger& ledger, ClaimTracker& claims,
                           const StationBypass& bypass)
    : context_(context), peers_(peers), ledger_(ledger), claims_(claims), bypass_(bypass) {}

bool ClaimRevoker::is_repair_due(NodeId custodian, Duration ground_silence) const {
  if (ground_silence == Duration::max()) return true;
  const bool is_cut_off = bypass_.is_cut_off(custodian, ground_silence);
  if (is_cut_off && ground_silence < kLongPartitionTime && !bypass_.is_bypassed(custodian)) return false;
  const BitRate rate = estimate_planned_rate(context_, context_.self, Direction::kPush);
  // What a station received after it was cut off must not extend the timeout. A partition that began just
  // before the end of the pass is not recognized as one.
  const std::uint64_t stranded_bytes =
      std::min(bypass_.get_unacknowledged_bytes(custodian),
               is_cut_off ? UINT64_MAX : compute_capacity_bytes(rate, kPartitionDetectionTime));
  const Duration resend_time =
      *compute_transmission_time(bypass_.get_exclusive_bytes(custodian) - stranded_bytes, rate);
  const Duration silence =
      is_cut_off ? ground_silence : std::min(ground_silence, peers_.get_silence(custodian));
  return silence >= compute_repair_timeout(estimate_pass_duration(context_, context_.self), resend_time,
                                           *compute_transmission_time(stranded_bytes, rate));
}

// The reply has just updated the gateway's claims, so what the custodian has forwarded is not sent again.
void ClaimRevoker::revoke_silent_custodians(const CustodySignal& gateway_reply) {
  for (const auto& [custodian, silence] : gateway_reply.silent_nodes) {
    if (!is_repair_due(custodian, silence)) continue;
    std::size_t transfer_count = 0;
    for (const Holding& holding : gateway_reply.holdings) {
      CustodyEntry* entry = ledger_.find_entry(holding.id);
      if (entry == nullptr || !entry->get_progress(custodian).is_custodian()) continue;
      claims_.revoke_claim(*entry, custodian);
      ++transfer_count;
    }
    if (transfer_count == 0) continue;
    spdlog::warn("event=custodian_revoked custodian={} silence_s={:.1f} transfer_count={} repair_bytes={}",
                 context_.get_name(custodian), to_seconds(silence), transfer_count,
                 bypass_.get_exclusive_bytes(custodian));
  }
}

}  // namespace obt
