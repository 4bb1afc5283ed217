#include "roles/common/transfer_schedule.h"

#include "base/config/text_values.h"
#include "roles/common/processing_time.h"
#include "roles/common/pull/deferred_request.h"
#include "roles/common/transfer_factory.h"

namespace obt {
namespace {

constexpr Duration kContactUpdateInterval = 250ms;
constexpr Duration kIdleUpdateInterval = 2s;
constexpr Duration kMaximumUpdateInterval = 30s;
constexpr int kUnchangedTimePerInterval =
    4;  // The interval grows while no transfer, contact or plan changes.
constexpr Duration kIntervalPerEntry = 300us;  // Bounds whole schedules to a few percent of the loop's time.
// A new transfer in a queue of up to this length gets a whole schedule. Beyond, it is inserted into the last
// one.
constexpr std::size_t kShortQueueLength = 64;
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

// The shards of a released prefix have their own bookings, and the stream's later pulls do not precede it.
bool needs_booking(const CustodyEntry& entry) {
  return entry.manifest && !entry.is_closed() && !is_released_prefix(*entry.manifest);
}

std::uint64_t get_file_bytes(const Manifest& manifest) {
  return manifest.content ? manifest.content->size_bytes : 0;
}

std::string explain_eta(std::optional<WallTime> eta, WallTime deadline, bool has_crosslinks) {
  if (!eta) return "the plan ends first";
  std::string text = "the ETA would be " + format_time(std::chrono::ceil<std::chrono::milliseconds>(*eta));
  if (*eta > deadline) return text;
  return text + ", but admission needs a margin for loss and repair" +
         (has_crosslinks ? ", and counts no relayed pass" : "");
}

}  // namespace

std::string explain_blocked_deadline(const Manifest& manifest, const Reason& obstacle) {
  return fmt::format("the deadline {} cannot be promised, as the transfer would be {}",
                     format_time(*manifest.deadline), obstacle.text);
}

TransferSchedule::TransferSchedule(NodeContext& context, LinkLayer& link, PeerTable& peers, Ledger& ledger,
                                   const StorageBudget& storage, PlanKeeper& plans, StatusPublisher& statuses)
    : context_(context),
      link_(link),
      peers_(peers),
      ledger_(ledger),
      statuses_(statuses),
      scheduler_(create_scheduler(context.cluster, context.self)) {
  const auto adopt_plan = [this, &plans] {
    scheduler_->set_plan(plans.get_local_plan());
    schedule_update(0s);
  };
  adopt_plan();
  plans.change_observers.add_observer(adopt_plan);
  peers_.contact_observers.add_observer([this](NodeId, ContactState) {
    observe_contacts();
    schedule_update(scale_interval(0s));
  });
  peers_.status_observers.add_observer([this, &storage](NodeId station, const PeerStatus& status) {
    // The time to a second copy is worth idle link time only to a node that will soon have to evict.
    const bool needs_eviction = storage.get_used_bytes() > storage.get_free_bytes();
    const std::vector<NodeId> obstructed_stations = scheduler_->list_obstructed_stations(Direction::kPush);
    scheduler_->observe_station(
        context_.get_wall_time(), station,
        {status.backlog_units * kLoadUnitBytes, status.free_units * kLoadUnitBytes, status.backhaul,
         needs_eviction ? status.replication_rate : std::nullopt, status.cannot_publish,
         status.lacks_pull_storage, status.is_draining, status.unreachable_stations});
    if (obstructed_stations != scheduler_->list_obstructed_stations(Direction::kPush))
      schedule_update(scale_interval(0s));
    // Each moment of sending to a saturated backhaul adds many times as long to the delivery.
    if (status.backhaul > BitRate{} && !is_withheld(station)) update_timer_.arm_after(scale_interval(0s));
  });
  ledger_.subscribe(kHoldingEvents, std::bind_front(&TransferSchedule::record_progress, this));
  ledger_.release_observers.add_observer(std::bind_front(&TransferSchedule::remove_entry, this));
  update_bookings();  // An insertion must find the stored transfers booked.
}

Duration TransferSchedule::scale_interval(Duration interval) const {
  return std::max(interval, kIntervalPerEntry * std::ssize(ledger_.get_entries()));
}

bool TransferSchedule::is_queue_short() const { return ledger_.get_entries().size() <= kShortQueueLength; }

void TransferSchedule::add_entry(const CustodyEntry& entry) {
  if (!needs_booking(entry)) return remove_entry(entry);
  // A lower priority also moves the predecessors back, which an insertion cannot do.
  const bool is_demoted =
      slots_.contains(entry.id) && entry.manifest->priority < slots_.get(entry.id).priority;
  if (is_queue_short() || is_demoted) return update_direction(entry.direction);
  const TransferDemand demand = describe_demand(entry);
  const Insertion insertion = scheduler_->insert_demand(context_.get_wall_time(), entry.direction, demand);
  for (const auto& [id, rank] : insertion.moved_predecessors) {
    const CustodyEntry& predecessor = *ledger_.find_entry(id);
    Slot& slot = slots_.edit(predecessor);
    set_position(predecessor, slot, rank, slot.remaining_bytes);
  }
  record_booking(entry, insertion.booking, demand.remaining_bytes);
  announce_order();
}

void TransferSchedule::set_within_prefetch(const CustodyEntry& entry, bool is_within) {
  if (entry.manifest->pull.prefetch_bytes == 0 ||
      std::exchange(slots_.edit(entry).is_within_prefetch, is_within) == is_within)
    return;
  add_entry(entry);
  statuses_.schedule_update(entry.id);
}

void TransferSchedule::record_progress(const CustodyEntry& entry) {
  schedule_update(scale_interval(kContactUpdateInterval));
  if (!slots_.contains(entry.id)) return;
  if (entry.is_closed()) return remove_entry(entry);
  const TransferDemand demand = describe_demand(entry);
  scheduler_->record_progress(entry.direction, demand);
  Slot& slot = slots_.edit(entry);
  // With overlapping contacts, any of the stations may have taken the bytes.
  for (const NodeId station : peers_.get_open_peers()) {
    if (entry.direction == Direction::kPush && demand.remaining_bytes < slot.remaining_bytes &&
        !entry.get_progress(station).claim.ranges.empty())
      scheduler_->observe_custody(context_.get_wall_time(), station,
                                  slot.remaining_bytes - demand.remaining_bytes);
  }
  set_position(entry, slot, slot.booking.rank, demand.remaining_bytes);
}

void TransferSchedule::remove_entry(const CustodyEntry& entry) {
  Slot& slot = slots_.edit(entry);
  set_position(entry, slot, slot.booking.rank, /*remaining_bytes=*/0);
  slots_.erase(entry.id);
  scheduler_->remove_demand(entry.direction, entry.id);
}

std::optional<std::string> TransferSchedule::find_refusal_reason(const Manifest& manifest,
                                                                 std::uint64_t payload_bytes) {
  if (!manifest.deadline || manifest.if_infeasible != InfeasiblePolicy::kRefuse) return std::nullopt;
  if (*manifest.deadline <= context_.get_wall_time())
    return fmt::format("the deadline {} has already passed", format_time(*manifest.deadline));
  if (statuses_.confirm_blockage(describe_manifest(manifest))) {
    return fmt::format("a waiting or failed transfer blocks stream {}, so the deadline {} cannot be promised",
                       manifest.stream, format_time(*manifest.deadline));
  }
  if (const std::optional<Reason> obstacle = find_obstacle(manifest))
    return explain_blocked_deadline(manifest, *obstacle);
  const Booking booking =
      predict_booking(manifest.direction, {manifest.id, manifest.stream, payload_bytes, payload_bytes,
                                           manifest.priority, manifest.deadline, /*is_admitted=*/false,
                                           /*in_flight_bytes=*/0, get_file_bytes(manifest),
                                           estimate_processing_time(context_.cluster.archive, manifest)});
  if (booking.deadline_status == DeadlineStatus::kOnTrack) return std::nullopt;
  const std::vector<NodeId> stations = scheduler_->list_obstructed_stations(manifest.direction);
  return fmt::format("the planned contacts lack the capacity for {} before the deadline {}; {}",
                     payload_bytes == 1 ? "even one byte" : fmt::format("{} bytes", payload_bytes),
                     format_time(*manifest.deadline),
                     stations.empty()
                         ? explain_eta(booking.eta, *manifest.deadline, context_.cluster.has_crosslinks())
                         : "stations that last reported no storage or no working archive do not count: " +
                               format_node_names(context_, stations));
}

Booking TransferSchedule::predict_booking(Direction direction, const TransferDemand& demand) {
  if (!is_queue_short()) return scheduler_->predict_booking(context_.get_wall_time(), direction, demand);
  std::vector<TransferDemand> demands = list_demands(list_open_entries(direction));
  const std::size_t index = std::ranges::find(demands, demand.id, &TransferDemand::id) - demands.begin();
  const bool is_new = index == demands.size();
  (is_new ? demands.emplace_back() : demands[index]) = demand;
  const Schedule schedule = scheduler_->compute_schedule(context_.get_wall_time(), direction, demands);
  if (is_new) scheduler_->remove_demand(direction, demand.id);
  return *std::ranges::find(schedule.bookings, index, &Booking::demand_index);
}

std::vector<TransferId> TransferSchedule::list_next_pushes(std::size_t maximum_count) const {
  std::vector<TransferId> ids;
  for (const auto& [rank, id] : unsent_pushes_) {
    if (ids.size() == maximum_count) break;
    ids.push_back(id);
  }
  return ids;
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
    if (entry.direction == direction && needs_booking(entry)) entries.push_back(&entry);
  }
  std::ranges::stable_sort(entries, {}, [](const CustodyEntry* entry) {
    // A deferred request follows the pulls of its stream, also those that were released after its submission.
    return std::pair(is_deferred_request(*entry->manifest), entry->submission_index);
  });
  return entries;
}

std::vector<TransferDemand> TransferSchedule::list_demands(
    const std::vector<const CustodyEntry*>& entries) const {
  std::vector<TransferDemand> demands;
  demands.reserve(entries.size());
  for (const CustodyEntry* entry : entries) demands.push_back(describe_demand(*entry));
  return demands;
}

// The ETA of `other` counts the bytes of both, which take the same time in either order.
std::optional<WallTime> TransferSchedule::estimate_eta_after(const CustodyEntry& entry,
                                                             const CustodyEntry& other) const {
  const std::optional<WallTime> eta = get_booking(entry.id).eta;
  const std::optional<WallTime> other_eta = get_booking(other.id).eta;
  if (!eta || !other_eta) return std::nullopt;
  return std::max(*eta, *other_eta + describe_demand(entry).processing_time);
}

TransferDemand TransferSchedule::describe_demand(const CustodyEntry& entry) const {
  const Manifest& manifest = *entry.manifest;
  const std::uint64_t size_bytes = exceeds_prefetch(entry) ? 0 : entry.get_payload_range().size();
  return {.id = entry.id,
          .stream = manifest.stream,
          .size_bytes = size_bytes,
          .remaining_bytes = subtract_saturating(size_bytes, count_crossed_bytes(entry)),
          .priority = manifest.priority,
          .deadline = manifest.deadline,
          .is_admitted = entry.is_admitted,
          .in_flight_bytes = count_in_flight_bytes(entry, peers_),
          .file_bytes = get_file_bytes(manifest),
          .processing_time = estimate_processing_time(context_.cluster.archive, manifest)};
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
    const bool is_relayed = link.pass_holder != kNoNode;
    const PassGrant grant = context_.link_obstacles.get_pass_grant(station);
    if (!is_relayed && grant.is_uplink_shared) last_short_pull_backlog_time_ = context_.get_time();
    // The rate that other sources leave says nothing about what an admitted deadline would get.
    contacts.push_back({station,
                        now - peers_.get_state_age(station),
                        grant.shared_downlink_capacity.value_or(link.send_rate),
                        measure_uplink(link),
                        link.loss_fraction,
                        is_relayed,
                        {grant.has_downlink, grant.has_uplink}});
  }
  scheduler_->observe_contacts(now, contacts);
}

void TransferSchedule::schedule_update(Duration update_delay) {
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

  for (const Booking& booking : schedule.bookings)
    record_booking(*entries[booking.demand_index], booking, demands[booking.demand_index].remaining_bytes);
  announce_order();
  if (direction == Direction::kPush && withheld_stations_ != schedule.withheld_stations) {
    withheld_stations_ = schedule.withheld_stations;
    withholding_observers.notify_observers();
  }
}

void TransferSchedule::record_booking(const CustodyEntry& entry, Booking booking,
                                      std::uint64_t remaining_bytes) {
  // A pull of unknown size has no ETA and no admission, but its deadline can be infeasible at any size.
  const bool has_size = entry.manifest->content.has_value();
  if (!has_size || exceeds_prefetch(entry)) booking.eta.reset();
  if (!has_size && booking.deadline_status == DeadlineStatus::kOnTrack)
    booking.deadline_status = DeadlineStatus::kNone;
  if (const bool is_admitted = booking.deadline_status == DeadlineStatus::kOnTrack;
      is_admitted != entry.is_admitted) {
    ledger_.find_entry(entry.id)->is_admitted = is_admitted;
    ledger_.save_entry(entry);
  }
  Slot& slot = slots_.edit(entry);
  slot.priority = entry.manifest->priority;
  set_position(entry, slot, booking.rank, remaining_bytes);
  Booking& known = slot.booking;
  if (is_similar_eta(known.eta, booking.eta, context_.get_wall_time()) &&
      known.deadline_status == booking.deadline_status) {
    return;
  }
  known = booking;
  statuses_.schedule_background_update(entry.id);
  booking_observers.notify_observers(entry);
}

void TransferSchedule::set_position(const CustodyEntry& entry, Slot& slot, SendRank rank,
                                    std::uint64_t remaining_bytes) {
  const SendRank previous_rank = std::exchange(slot.booking.rank, rank);
  const std::uint64_t previous_bytes = std::exchange(slot.remaining_bytes, remaining_bytes);
  backlog_bytes_[static_cast<std::size_t>(entry.direction)] += remaining_bytes - previous_bytes;
  if (entry.direction == Direction::kPush &&
      (rank != previous_rank || (remaining_bytes > 0) != (previous_bytes > 0))) {
    unsent_pushes_.erase({previous_rank, entry.id});
    if (remaining_bytes > 0) unsent_pushes_.emplace(rank, entry.id);
  }
  if (rank == previous_rank) return;
  has_order_changed_ = true;
  rank_observers.notify_observers(entry);
}

void TransferSchedule::announce_order() {
  if (std::exchange(has_order_changed_, false)) order_observers.notify_observers();
}

}  // namespace obt
