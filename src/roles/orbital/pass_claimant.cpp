#include "roles/orbital/pass_claimant.h"

namespace obt {
namespace {

constexpr Duration kBusyDemandInterval = 20ms;  // The next source must learn soon that the backlog has ended.
constexpr Duration kIdleDemandInterval = 100ms;

}  // namespace

PassClaimant::PassClaimant(CustodyAgent& agent, const DownlinkSelector& downlink, const PullPlanner& pulls)
    : agent_(agent), downlink_(downlink), pulls_(pulls) {
  if (agent_.context.cluster.has_crosslinks()) update_timer_.arm_after(0s);
}

// A transfer waits for its predecessors, so the claim has the most urgent values among `entries`.
std::optional<PassClaim> PassClaimant::compute_claim(const std::vector<const CustodyEntry*>& entries,
                                                     WallTime now) {
  if (entries.empty()) return std::nullopt;
  PassClaim claim{.priority = INT32_MIN, .submission_time = WallTime::max()};
  for (const CustodyEntry* entry : entries)
    claim.priority = std::max(claim.priority, entry->manifest->priority);
  for (const CustodyEntry* entry : entries) {
    if (entry->is_admitted && entry->manifest->deadline)
      admitted_deadlines_[entry->id] = *entry->manifest->deadline;
    claim.is_admitted |= admitted_deadlines_.contains(entry->id);
    if (entry->manifest->priority < claim.priority) continue;
    claim.submission_time = std::min(claim.submission_time, get_creation_time(entry->id));
    if (const std::optional<WallTime>& deadline = entry->manifest->deadline; deadline > now)
      claim.deadline = std::min(*deadline, claim.deadline.value_or(*deadline));
  }
  return claim;
}

void PassClaimant::update_demand() {
  const WallTime now = agent_.get_wall_time();
  std::erase_if(admitted_deadlines_, [&](const auto& item) {
    return item.second < now || agent_.ledger.find_entry(item.first) == nullptr;
  });
  // A relayed contact must also stay open until a newer plan has arrived.
  const bool awaits_plan = std::ranges::any_of(agent_.peers.get_open_peers(), [this](NodeId station) {
    const PeerStatus* status = agent_.peers.find_status(station);
    return status != nullptr && status->plan_version > agent_.context.plan->get_version();
  });
  const PassDemand demand{compute_claim(downlink_.list_waiting_pushes(), now),
                          compute_claim(pulls_.list_waiting_pulls(), now),
                          awaits_plan || !agent_.ledger.get_entries().empty()};
  if (std::exchange(demand_, demand) != demand) agent_.link->set_pass_demand(demand);
  const bool is_busy = demand.has_transfers && !agent_.peers.get_open_peers().empty();
  update_timer_.arm_after(is_busy ? kBusyDemandInterval : kIdleDemandInterval);
}

}  // namespace obt
