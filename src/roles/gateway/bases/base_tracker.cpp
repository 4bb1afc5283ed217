#include "roles/gateway/bases/base_tracker.h"

namespace obt {
namespace {

constexpr ProblemKind kBaseMissing{"base_missing", Severity::kCritical};
constexpr Duration kWaitLifetime = 5s;  // Longer than the publisher's retry interval.

std::string format_base_name(const Manifest& manifest) {
  const BaseFile& base = *manifest.content->base;
  const std::string file = is_pulled_base(base.sequence) ? "the pulled checkpoint " + base.name
                                                         : fmt::format("sequence {}", base.sequence);
  return fmt::format("its base, {} (sha256={})", file, format_hex(base.sha256));
}

std::string describe_base_repair(const Manifest& manifest) {
  return is_pulled_base(manifest.content->base->sequence) ? "restore the shard or file that was pulled"
                                                          : "copy that file back to its path in objects/";
}

}  // namespace

BaseTracker::BaseTracker(NodeContext& context, MessageRouter& router, Ledger& ledger,
                         StatusPublisher& statuses, FailureDetector& failures,
                         DecommissionList& decommissions)
    : context_(context),
      router_(router),
      ledger_(ledger),
      statuses_(statuses),
      failures_(failures),
      decommissions_(decommissions) {}

void BaseTracker::handle_missing_base(CustodyEntry& entry) {
  wait_expiries_[entry.id] = context_.get_time() + kWaitLifetime;
  expiry_timer_.arm_after(kWaitLifetime);
  statuses_.schedule_update(entry.id);
  context_.problems.report_problem(
      kBaseMissing, {to_string(entry.id), entry.orbital_node,
                     fmt::format("the store has no readable copy of {}", format_base_name(*entry.manifest)),
                     "wait for the node to send it again, or " + describe_base_repair(*entry.manifest),
                     to_string(entry.id)});
  if (decommissions_.is_decommissioned(entry.orbital_node)) return fail_push(entry);
  send_requests(entry.orbital_node);
}

// The requests are not posted, because a stale one would make the node send a base that has arrived.
void BaseTracker::send_requests(NodeId orbital_node) {
  for (const auto& [id, expiry] : wait_expiries_) {
    const Manifest& manifest = *ledger_.find_entry(id)->manifest;
    if (manifest.orbital_node == orbital_node)
      router_.send_message(orbital_node,
                           BaseRequest{id, manifest.stream, *manifest.content->base, manifest.priority});
  }
}

std::optional<Reason> BaseTracker::find_wait_reason(const CustodyEntry& entry) const {
  if (!wait_expiries_.contains(entry.id)) return std::nullopt;
  return Reason{ReasonCode::kWaitingForBase,
                fmt::format("waiting for {} to resend {}", context_.get_name(entry.orbital_node),
                            format_base_name(*entry.manifest))};
}

void BaseTracker::handle_loss(NodeId orbital_node, const TransferId& id) {
  CustodyEntry* entry = ledger_.find_entry(id);
  if (wait_expiries_.contains(id) && entry->orbital_node == orbital_node) fail_push(*entry);
}

// The publisher still looks for the base, so the push completes if that returns.
void BaseTracker::fail_push(CustodyEntry& entry) {
  if (failures_.find_failure(entry.id)) return;
  failures_.record_permanent_failure(
      entry, {ReasonCode::kBaseLost,
              fmt::format("both the store and {} have lost {}; {}, or push this file again",
                          context_.get_name(entry.orbital_node), format_base_name(*entry.manifest),
                          describe_base_repair(*entry.manifest))});
}

void BaseTracker::end_wait(TransferId id) {
  if (wait_expiries_.erase(id) > 0) context_.problems.clear_problem(kBaseMissing, to_string(id));
}

void BaseTracker::expire_waits() {
  for (const auto& [id, expiry] : std::map(wait_expiries_)) {
    if (expiry > context_.get_time()) {
      expiry_timer_.arm_at(expiry);
    } else {
      end_wait(id);
      statuses_.schedule_update(id);
    }
  }
}

}  // namespace obt
