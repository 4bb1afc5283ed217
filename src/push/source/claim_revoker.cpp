#include "push/source/claim_revoker.h"

#include <spdlog/spdlog.h>

#include "messaging/planned_rate.h"

namespace obt {
namespace {

constexpr Duration kMinimumRepairTimeout = 2s;
constexpr Duration kMaximumRepairTimeout = 2min;  // A machine restarts within this time.
constexpr int kRepairTimeoutsPerPass = 4;
constexpr int kTimeoutPerResendTime = 5;
constexpr Duration kMinimumPartitionTimeout = 30s;
constexpr int kPartitionTimeoutPerResendTime = 10;
constexpr Duration kSilenceDetectionSkew = 1s;

}  // namespace

// See journal/repair.md.
Duration compute_repair_timeout(Duration pass_duration, Duration resend_time, bool is_partitioned) {
  const Duration base_timeout = std::max(kMinimumRepairTimeout, pass_duration / kRepairTimeoutsPerPass);
  const Duration timeout =
      std::min(kMaximumRepairTimeout, base_timeout + kTimeoutPerResendTime * resend_time);
  if (!is_partitioned) return timeout;
  return std::max(timeout, kMinimumPartitionTimeout + kPartitionTimeoutPerResendTime * resend_time);
}

ClaimRevoker::ClaimRevoker(NodeContext& context, const LinkLayer& link, const PeerTable& peers,
                           Ledger& ledger, ClaimTracker& claims, const ClaimAuditor& auditor)
    : context_(context), link_(link), peers_(peers), ledger_(ledger), claims_(claims) {
  ledger.subscribe({EntryEvent::kClaimChanged, EntryEvent::kSendAborted, EntryEvent::kAuditDue},
                   std::bind_front(&ClaimRevoker::count_exclusive_bytes, this));
  ledger.release_observers.add_observer([this](const CustodyEntry& entry) {
    for (const auto& [peer, progress] : entry.peers) exclusive_bytes_[peer].set_bytes(entry.id, 0);
  });
  claims.signal_observers.add_observer([this, &auditor](NodeId custodian, const CustodySignal& signal) {
    if (context_.is_gateway(custodian) && auditor.is_query_recent(signal.query_nonce))
      revoke_silent_custodians(signal);
  });
}

void ClaimRevoker::count_exclusive_bytes(const CustodyEntry& entry) {
  if (entry.direction != Direction::kPush) return;
  for (const auto& [custodian, progress] : entry.peers) {
    IntervalSet ranges = progress.claim.ranges | (progress.unconfirmed - progress.blind);
    for (const auto& [peer, other] : entry.peers) {
      if (peer != custodian) ranges -= other.claim.ranges;
    }
    exclusive_bytes_[custodian].set_bytes(entry.id, ranges.count_bytes());
  }
}

bool ClaimRevoker::is_repair_due(NodeId custodian, Duration ground_silence) const {
  if (ground_silence == Duration::max()) return true;
  const auto exclusive = exclusive_bytes_.find(custodian);
  const std::uint64_t size_bytes = exclusive == exclusive_bytes_.end() ? 0 : exclusive->second.get_total();
  const Duration silence = std::min(ground_silence, peers_.get_silence(custodian));
  const bool is_partitioned = link_.get_status(custodian).last_heard_time &&
                              ground_silence > silence + kSilenceDetectionSkew && size_bytes > 0;
  const BitRate rate = estimate_planned_rate(context_, context_.self, Direction::kPush);
  return silence >= compute_repair_timeout(estimate_pass_duration(context_, context_.self),
                                           *compute_transmission_time(size_bytes, rate), is_partitioned);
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
                 exclusive_bytes_[custodian].get_total());
  }
}

}  // namespace obt
