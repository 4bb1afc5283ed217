#include "roles/gateway/pull/booking_estimator.h"

#include "custody/ledger/storage_budget.h"
#include "format/plan/relayed_contacts.h"

namespace obt {
namespace {

constexpr std::int64_t kLongQueueLength = 64;
constexpr std::size_t kEstimatedRowCount = 16'384;
constexpr Duration kDelayPerEntry = 200us;

}  // namespace

void BookingEstimator::request_estimate(NodeId orbital_node) {
  const auto entry_count = static_cast<std::int64_t>(ledger_.count_entries(orbital_node));
  if (entry_count <= kLongQueueLength) return estimate_bookings(orbital_node);
  if (!scheduled_nodes_.insert(orbital_node).second) return;
  context_.loop.schedule_callback(context_.get_time() + kDelayPerEntry * entry_count, [this, orbital_node] {
    scheduled_nodes_.erase(orbital_node);
    estimate_bookings(orbital_node);
  });
}

void BookingEstimator::estimate_bookings(NodeId orbital_node) {
  std::vector<TransferDemand> demands;
  for (const CustodyEntry* entry : ledger_.list_entries(orbital_node)) {
    if (entry->direction != Direction::kPull || !entry->manifest || !entry->descriptor) continue;
    const std::optional<SourceStatus>& source_status = sources_.get_knowledge(entry->id).source_status;
    const std::uint64_t size_bytes = entry->descriptor->size_bytes;
    demands.push_back({entry->id, entry->manifest->stream, size_bytes,
                       subtract_saturating(size_bytes, source_status ? source_status->custody_bytes : 0),
                       entry->requested_priority.value_or(entry->manifest->priority),
                       entry->manifest->deadline,
                       source_status && source_status->deadline_status == DeadlineStatus::kOnTrack});
  }
  const std::unique_ptr<Scheduler> scheduler = create_scheduler(context_.cluster, orbital_node);
  scheduler->set_plan(std::make_shared<ContactPlan>(
      select_orbital_part(*context_.plan, orbital_node, context_.get_wall_time(), kEstimatedRowCount)));
  for (const Booking& booking :
       scheduler->compute_schedule(context_.get_wall_time(), Direction::kPull, demands).bookings) {
    const CustodyEntry& entry = *ledger_.find_entry(demands[booking.demand_index].id);
    const Booking previous = std::exchange(bookings_.edit(entry), booking);
    const bool has_changed =
        previous.eta != booking.eta || previous.deadline_status != booking.deadline_status;
    if (has_changed && !sources_.get_knowledge(entry.id).source_status) statuses_.schedule_update(entry.id);
  }
}

}  // namespace obt
