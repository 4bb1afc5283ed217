// Keeps an orbital node's bookings current: the send order, ETAs and deadline statuses.
#pragma once

#include "custody/ledger.h"
#include "routing/scheduler.h"
#include "status/status_publisher.h"
#include "transfer/plan_distributor.h"

namespace obt {

class TransferSchedule {
 public:
  TransferSchedule(NodeContext& context, LinkLayer& link, PeerTable& peers, Ledger& ledger,
                   PlanDistributor& plans, StatusPublisher& statuses);

  // Books a new transfer: at once, unless it is an ordinary one at the end of a long queue.
  void add_entry(const CustodyEntry& entry);
  // The reason to refuse a transfer that is not yet booked, if its policy and its deadline call for that.
  std::optional<std::string> find_refusal_reason(const Manifest& manifest, std::uint64_t payload_bytes);

  Booking get_booking(const TransferId& id) const;
  std::int64_t get_rank(const CustodyEntry& entry) const;
  bool is_withheld(NodeId station) const { return std::ranges::count(withheld_stations_, station) > 0; }
  std::uint64_t get_backlog_bytes(Direction direction) const;
  std::uint64_t count_crossed_bytes(const CustodyEntry& entry) const;

  ObserverList<const CustodyEntry&> booking_observers;  // Its ETA or its deadline status has changed.
  ObserverList<> order_observers;
  ObserverList<> withholding_observers;

 private:
  std::vector<const CustodyEntry*> list_open_entries(Direction direction) const;
  std::vector<TransferDemand> list_demands(const std::vector<const CustodyEntry*>& entries) const;
  BitRate measure_uplink(const LinkStatus& link) const;
  void observe_contacts();
  void handle_change(Duration update_delay);
  void update_bookings();
  void update_direction(Direction direction);
  void record_booking(const CustodyEntry& entry, Booking booking);
  void assign_ranks(const std::vector<const CustodyEntry*>& entries_in_send_order);
  Duration scale_interval(Duration interval) const;

  NodeContext& context_;
  LinkLayer& link_;
  PeerTable& peers_;
  Ledger& ledger_;
  StatusPublisher& statuses_;
  std::unique_ptr<Scheduler> scheduler_;
  std::unordered_map<TransferId, Booking> bookings_;
  std::unordered_map<TransferId, std::int64_t> ranks_;  // Where it differs from the submission index.
  std::vector<NodeId> withheld_stations_;
  std::array<std::uint64_t, 2> backlog_bytes_{};
  MonotonicTime last_short_pull_backlog_time_;
  MonotonicTime last_change_time_;
  Timer update_timer_{context_.loop, [this] { update_bookings(); }};
};

}  // namespace obt
