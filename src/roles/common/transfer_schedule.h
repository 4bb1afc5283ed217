// Keeps an orbital node's bookings current: the send order, ETAs and deadline statuses.
#pragma once

#include "archive/status/status_publisher.h"
#include "custody/ledger/entry_table.h"
#include "roles/common/plan_keeper.h"
#include "transport/routing/scheduler.h"

namespace obt {

// The text of a refusal for `obstacle`, a wait of unknown duration.
std::string explain_blocked_deadline(const Manifest& manifest, const Reason& obstacle);

class TransferSchedule {
 public:
  TransferSchedule(NodeContext& context, LinkLayer& link, PeerTable& peers, Ledger& ledger,
                   const StorageBudget& storage, PlanKeeper& plans, StatusPublisher& statuses);

  // Books a new transfer, or one whose size or priority has changed.
  void add_entry(const CustodyEntry& entry);
  // A pull with prefetch_bytes takes no capacity until it is within that limit, because only a job knows
  // when.
  void set_within_prefetch(const CustodyEntry& entry, bool is_within);
  bool exceeds_prefetch(const CustodyEntry& entry) const {
    return entry.manifest->pull.prefetch_bytes > 0 && !slots_.get(entry.id).is_within_prefetch;
  }
  // The reason to refuse a transfer that is not yet booked, if its policy and its deadline call for that.
  std::optional<std::string> find_refusal_reason(const Manifest& manifest, std::uint64_t payload_bytes);

  const Booking& get_booking(const TransferId& id) const { return slots_.get(id).booking; }
  // The ETA of `entry` if it pauses until `other`, which it outranks, is visible.
  std::optional<WallTime> estimate_eta_after(const CustodyEntry& entry, const CustodyEntry& other) const;
  SendRank get_rank(const CustodyEntry& entry) const { return get_booking(entry.id).rank; }
  // The first pushes in send order that have bytes left to send.
  std::vector<TransferId> list_next_pushes(std::size_t maximum_count) const;
  bool is_withheld(NodeId station) const { return std::ranges::count(withheld_stations_, station) > 0; }
  Duration estimate_forwarding_time(NodeId station, std::uint64_t size_bytes) const {
    return scheduler_->estimate_forwarding_time(station, size_bytes);
  }
  std::vector<NodeId> list_rejecting_stations(Direction direction) const {
    return scheduler_->list_rejecting_stations(direction);
  }
  StationOutages list_station_outages() const { return scheduler_->list_station_outages(); }
  std::uint64_t get_backlog_bytes(Direction direction) const;
  std::uint64_t count_crossed_bytes(const CustodyEntry& entry) const;

  ObserverList<const CustodyEntry&> booking_observers;  // Its ETA or its deadline status has changed.
  ObserverList<const CustodyEntry&> rank_observers;
  ObserverList<> order_observers;  // Called after rank_observers, once for a series of changes.
  ObserverList<> withholding_observers;
  // The role sets it. It returns a wait of unknown duration that the new transfer would have.
  std::function<std::optional<Reason>(const Manifest&)> find_obstacle;

 private:
  struct Slot {
    Booking booking;
    std::int32_t priority = 0;
    std::uint64_t remaining_bytes = 0;
    bool is_within_prefetch = false;
  };

  bool is_queue_short() const;
  TransferDemand describe_demand(const CustodyEntry& entry) const;
  Booking predict_booking(Direction direction, const TransferDemand& demand);
  void record_progress(const CustodyEntry& entry);
  void remove_entry(const CustodyEntry& entry);
  std::vector<const CustodyEntry*> list_open_entries(Direction direction) const;
  std::vector<TransferDemand> list_demands(const std::vector<const CustodyEntry*>& entries) const;
  BitRate measure_uplink(const LinkStatus& link) const;
  void observe_contacts();
  void schedule_update(Duration update_delay);
  void update_bookings();
  void update_direction(Direction direction);
  void record_booking(const CustodyEntry& entry, Booking booking, std::uint64_t remaining_bytes);
  void set_position(const CustodyEntry& entry, Slot& slot, SendRank rank, std::uint64_t remaining_bytes);
  void announce_order();
  Duration scale_interval(Duration interval) const;

  NodeContext& context_;
  LinkLayer& link_;
  PeerTable& peers_;
  Ledger& ledger_;
  StatusPublisher& statuses_;
  std::unique_ptr<Scheduler> scheduler_;
  EntryTable<Slot> slots_{ledger_};
  std::set<std::pair<SendRank, TransferId>> unsent_pushes_;
  bool has_order_changed_ = false;
  std::vector<NodeId> withheld_stations_;
  std::array<std::uint64_t, 2> backlog_bytes_{};
  MonotonicTime last_short_pull_backlog_time_;
  MonotonicTime last_change_time_;
  Timer update_timer_{context_.loop, [this] { update_bookings(); }};
};

}  // namespace obt
