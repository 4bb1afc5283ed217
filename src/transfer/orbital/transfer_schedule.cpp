#include "transfer/orbital/transfer_schedule.h"

#include "config/text_values.h"
#include "transfer/transfer_factory.h"

namespace obt {
namespace {

constexpr Duration kContactUpdateInterval = 250ms;
constexpr Duration kIdleUpdateInterval = 2s;
constexpr Duration kMaximumUpdateInterval = 30s;
constexpr int kUnchangedTimePerInterval =
    4;  // The interval grows while no transfer, contact or plan changes.
constexpr Duration kIntervalPerEntry = 100us;  // Bounds scheduling to about 1% of the loop's time.
constexpr std::size_t kLongQueueLength = 64;
constexpr Duration kMinimumEtaTolerance = 500ms;
constexpr int kWaitPerEtaTolerance = 20;
constexpr Duration kUplinkSaturationTime = 1s;

// A small drift would otherwise rewrite the status of every queued transfer.
bool is_similar_eta(std::optional<WallTime> published, std::optional<WallTime> current, WallTime now) {
  if (!published || !current) return published == current;
  return std::chrono::abs(*published - *current) <
         std::max(kMinimumEtaTolerance, (*current - now) / kWaitPerEtaTolerance);
}

std::uint64_t count_in_flight_bytes(const CustodyEntry& entry, const PeerTable& peers) {
  std::uint64_t size_bytes = entry.receiving.count_bytes();
  for (const auto& [peer, progress] : entry.peers) {
    if (peers.is_open(peer))
      size_bytes += progress.in_flight.count_bytes() + progress.unconfirmed.count_bytes();
  }
  return size_bytes;
}

std::string explain_eta(std::optional<WallTime> eta, WallTime deadline) {
  if (!eta) return "the plan ends first";
  return fmt::format("the ETA would be {}{}", format_time(std::chrono::ceil<std::chrono::milliseconds>(*eta)),
                     *eta <= deadline ? ", but admission needs a margin for loss and repair" : "");
}

}  // namespace

TransferSchedule::TransferSchedule(NodeContext& context, LinkLayer& link, PeerTable& peers, Ledger& ledger,
                                   PlanDistributor& plans, StatusPublisher& statuses)
    : context_(context),
      link_(link),
      peers_(peers),
      ledger_(ledger),
      statuses_(statuses),
      scheduler_(create_scheduler(context.cluster, context.self)) {
  const auto adopt_plan = [this, &plans] {
    scheduler_->set_plan(plans.get_local_plan());
    handle_change(0s);
  };
  adopt_plan();
  plans.change_observers.add_observer(adopt_plan);
  peers_.contact_observers.add_observer([this](NodeId, ContactState) {
    observe_contacts();
    handle_change(scale_interval(0s));
  });
  peers_.status_observers.add_observer([this](NodeId station, const PeerStatus& status) {
    scheduler_->observe_station(
        context_.get_wall_time(), station,
        {status.backlog_units * kLoadUnitBytes, status.free_units * kLoadUnitBytes, status.backhaul});
  });
  ledger_.subscribe(kHoldingEvents,
                    [this](const CustodyEntry&) { handle_change(scale_interval(kContactUpdateInterval)); });
  ledger_.release_observers.add_observer([this](const CustodyEntry& entry) {
    bookings_.erase(entry.id);
    ranks_.erase(entry.id);
  });
}

Duration TransferSchedule::scale_interval(Duration interval) const {
  return std::max(interval, kIntervalPerEntry * std::ssize(ledger_.get_entries()));
}

void TransferSchedule::add_entry(const CustodyEntry& entry) {
  const bool is_ordinary = !entry.manifest->deadline && entry.manifest->priority <= 0;
  if (!is_ordinary || ledger_.get_entries().size() <= kLongQueueLength) update_direction(entry.direction);
}

std::optional<std::string> TransferSchedule::find_refusal_reason(const Manifest& manifest,
                                                                 std::uint64_t payload_bytes) {
  if (!manifest.deadline || manifest.if_infeasible != InfeasiblePolicy::kRefuse) return std::nullopt;
  std::vector<TransferDemand> demands = list_demands(list_open_entries(manifest.direction));
  const std::size_t index = std::ranges::find(demands, manifest.id, &TransferDemand::id) - demands.begin();
  demands.resize(std::max(demands.size(), index + 1));
  demands[index] = {manifest.id,   manifest.stream,   payload_bytes,
                    payload_bytes, manifest.priority, manifest.deadline};
  const Schedule schedule =
      scheduler_->compute_schedule(context_.get_wall_time(), manifest.direction, demands);
  const Booking& booking = *std::ranges::find(schedule.bookings, index, &Booking::demand_index);
  if (booking.deadline_status == DeadlineStatus::kOnTrack) return std::nullopt;
  return fmt::format("the planned contacts lack the capacity for {} bytes before the deadline {}; {}",
                     payload_bytes, format_time(*manifest.deadline),
                     explain_eta(booking.eta, *manifest.deadline));
}

Booking TransferSchedule::get_booking(const TransferId& id) const {
  const auto booking = bookings_.find(id);
  return booking == bookings_.end() ? Booking{} : booking->second;
}

std::int64_t TransferSchedule::get_rank(const CustodyEntry& entry) const {
  const auto rank = ranks_.find(entry.id);
  return rank == ranks_.end() ? static_cast<std::int64_t>(entry.submission_index) : rank->second;
}

std::uint64_t TransferSchedule::get_backlog_bytes(Direction direction) const {
  return backlog_bytes_[static_cast<std::size_t>(direction)];
}

std::uint64_t TransferSchedule::count_crossed_bytes(const CustodyEntry& entry) const {
  return entry.direction == Direction::kPush ? entry.get_claimed_ranges().count_bytes()
                                             : ledger_.get_held_ranges(entry).count_bytes();
}

std::vector<const CustodyEntry*> TransferSchedule::list_open_entries(Direction direction) const {
  std::vector<const CustodyEntry*> entries;
  for (const auto& [id, entry] : ledger_.get_entries()) {
    if (entry.direction == direction && !entry.is_closed()) entries.push_back(&entry);
  }
  std::ranges::stable_sort(entries, {}, &CustodyEntry::submission_index);
  return entries;
}

std::vector<TransferDemand> TransferSchedule::list_demands(
    const std::vector<const CustodyEntry*>& entries) const {
  std::vector<TransferDemand> demands;
  demands.reserve(entries.size());
  for (const CustodyEntry* entry : entries) {
    const Manifest& manifest = *entry->manifest;
    const std::uint64_t size_bytes = entry->get_payload_range().size();
    demands.push_back(
        {entry->id, manifest.stream, size_bytes, size_bytes - count_crossed_bytes(*entry), manifest.priority,
         manifest.deadline,
         manifest.deadline && get_booking(entry->id).deadline_status == DeadlineStatus::kOnTrack,
         count_in_flight_bytes(*entry, peers_)});
  }
  return demands;
}

// The receive rate shows the capacity of the uplink only while a backlog of pulls has kept it full.
BitRate TransferSchedule::measure_uplink(const LinkStatus& link) const {
  const Duration busy_time =
      std::min(peers_.get_state_age(link.peer), context_.get_time() - last_short_pull_backlog_time_);
  if (busy_time < kUplinkSaturationTime || link.loss_fraction >= 1) return {};
  return BitRate::from_mbps(link.receive_rate.to_mbps() / (1 - link.loss_fraction));
}

void TransferSchedule::observe_contacts() {
  const BitRate planned_uplink = estimate_planned_rate(context_, context_.self, Direction::kPull);
  if (get_backlog_bytes(Direction::kPull) <= compute_capacity_bytes(planned_uplink, kUplinkSaturationTime)) {
    last_short_pull_backlog_time_ = context_.get_time();
  }
  const WallTime now = context_.get_wall_time();
  std::vector<OpenContact> contacts;
  for (const NodeId station : peers_.get_open_peers()) {
    const LinkStatus link = link_.get_status(station);
    contacts.push_back({station, now - peers_.get_state_age(station), link.send_rate, measure_uplink(link),
                        link.loss_fraction});
  }
  scheduler_->observe_contacts(now, contacts);
}

void TransferSchedule::handle_change(Duration update_delay) {
  last_change_time_ = context_.get_time();
  update_timer_.arm_after(update_delay);
}

void TransferSchedule::update_bookings() {
  observe_contacts();
  update_direction(Direction::kPush);
  update_direction(Direction::kPull);
  if (ledger_.get_entries().empty()) return;
  const Duration unchanged_time = withheld_stations_.empty() ? context_.get_time() - last_change_time_ : 0s;
  const Duration minimum_interval =
      peers_.get_open_peers().empty() ? kIdleUpdateInterval : kContactUpdateInterval;
  update_timer_.arm_after(scale_interval(
      std::clamp(unchanged_time / kUnchangedTimePerInterval, minimum_interval, kMaximumUpdateInterval)));
}

void TransferSchedule::update_direction(Direction direction) {
  const std::vector<const CustodyEntry*> entries = list_open_entries(direction);
  const std::vector<TransferDemand> demands = list_demands(entries);
  const Schedule schedule = scheduler_->compute_schedule(context_.get_wall_time(), direction, demands);

  std::uint64_t& backlog_bytes = backlog_bytes_[static_cast<std::size_t>(direction)] = 0;
  std::vector<const CustodyEntry*> entries_in_send_order;
  for (const Booking& booking : schedule.bookings) {
    const CustodyEntry* entry = entries_in_send_order.emplace_back(entries[booking.demand_index]);
    backlog_bytes += demands[booking.demand_index].remaining_bytes;
    record_booking(*entry, booking);
  }
  assign_ranks(entries_in_send_order);
  if (direction == Direction::kPush && withheld_stations_ != schedule.withheld_stations) {
    withheld_stations_ = schedule.withheld_stations;
    withholding_observers.notify_observers();
  }
}

void TransferSchedule::record_booking(const CustodyEntry& entry, Booking booking) {
  // A pull of unknown size has no ETA and no admission, but its deadline can be infeasible at any size.
  const bool has_size = entry.manifest->content.has_value();
  if (!has_size) booking.eta.reset();
  if (!has_size && booking.deadline_status == DeadlineStatus::kOnTrack)
    booking.deadline_status = DeadlineStatus::kNone;
  Booking& known = bookings_[entry.id];
  if (is_similar_eta(known.eta, booking.eta, context_.get_wall_time()) &&
      known.deadline_status == booking.deadline_status) {
    return;
  }
  known = booking;
  statuses_.schedule_update(entry.id);
  booking_observers.notify_observers(entry);
}

// Ranks change only when the order does, because each change rebuilds the send queues. Assigned ranks are
// negative, so that later submissions follow them.
void TransferSchedule::assign_ranks(const std::vector<const CustodyEntry*>& entries_in_send_order) {
  const auto get_key = [this](const CustodyEntry* entry) { return std::pair(get_rank(*entry), entry->id); };
  if (std::ranges::is_sorted(entries_in_send_order, {}, get_key)) return;
  std::int64_t rank = -std::ssize(entries_in_send_order);
  for (const CustodyEntry* entry : entries_in_send_order) ranks_[entry->id] = rank++;
  order_observers.notify_observers();
}

}  // namespace obt
