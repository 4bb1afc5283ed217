// One direction of a pass or of a crosslink, which circuits book in the order of their bids.
#pragma once

#include "transport/link/link_layer.h"
#include "transport/link/relay/relay_messages.h"

namespace obt {

// What the contact over a link knows of the direction in question.
struct LinkObservation {
  std::optional<BitRate> planned_rate;
  std::optional<Duration> delay;          // One way, plus a constant.
  PacketCounts packets;                   // Totals, as of the report that `delay` is from.
  bool counts_all_packets = false;        // A pass's contact does not count those of other sources.
  bool is_silent = false;                 // The link has probably ended.
  std::uint64_t bundle_packet_bytes = 0;  // A crosslink's total for messages between neighbors.
};

// The plan gives the capacity, and the link's queue corrects it. Rates are in Mbit/s.
class SharedLink {
 public:
  void record_traffic(std::size_t size_bytes) { period_bytes_ += size_bytes; }
  void add_observation(const LinkObservation& observation);
  void end_period(Duration duration);

  void clear_bookings();
  // The rate for the next circuit, whose data can be here by arrival_time.
  double compute_offer(MonotonicTime arrival_time) const;
  void add_waiting_circuit(MonotonicTime arrival_time);  // No later circuit gets an offer before it.
  void add_booking(double mbps, std::optional<MonotonicTime> end_time);

  // What the circuits leave to messages between neighbors. nullopt is the whole link.
  std::optional<BitRate> compute_unbooked_share() const;
  bool is_booked() const { return !bookings_.empty(); }
  bool has_queue() const { return has_queue_; }  // In the last period.
  double get_capacity_mbps() const { return capacity_mbps_; }
  double get_delivered_fraction() const;

 private:
  struct Booking {
    double mbps = 0;
    MonotonicTime end_time;
  };

  // Averages over the successive periods that ended with a long queue.
  struct Overflow {
    int period_count = 0;
    double sent_count = 0;
    double received_count = 0;
    double mbps = 0;
  };

  void update_loss(const LinkObservation& previous);
  void record_overflow(double mbps);
  std::optional<double> estimate_overflowing_service_mbps() const;
  double estimate_service_mbps(double mbps, Duration duration) const;
  void update_peak_rate(double mbps, Duration duration, bool has_long_queue);
  void update_capacity(double mbps);
  Duration get_packet_delay() const;

  LinkObservation observation_;
  double planned_mbps_ = kUnlimitedShare.to_mbps();
  double peak_mbps_ = planned_mbps_;      // For the first circuit. Only an overload lowers it.
  double capacity_mbps_ = planned_mbps_;  // For all circuits together. A standing queue lowers it too.
  std::vector<Booking> bookings_;
  MonotonicTime waiting_arrival_time_ = MonotonicTime::max();  // The earliest.

  Duration base_delay_ = Duration::max();
  bool has_adopted_delay_ = false;
  bool has_queue_ = false;
  int queue_period_count_ = 0;  // In succession, as is the next.
  int long_queue_period_count_ = 0;
  double previous_mbps_ = 0;  // The traffic of the last period.
  Overflow overflow_;
  // Of the current period.
  LinkObservation first_observation_;
  Duration minimum_delay_ = Duration::max();
  int queue_balance_ = 0;  // The observations with a queue, minus those without.
  std::uint64_t period_bytes_ = 0;
  // Both decay.
  double sent_packet_count_ = 0;
  double lost_packet_count_ = 0;
};

// Finds out that a circuit uses less than it has booked, for example because its source's disk is slow.
class CircuitUsage {
 public:
  void record_traffic(std::size_t size_bytes) { period_bytes_ += size_bytes; }
  void end_period(Duration duration, bool has_queue);
  double book_rate(double offered_mbps);  // Returns the part that the circuit is expected to use.

 private:
  std::uint64_t period_bytes_ = 0;
  double offered_mbps_ = 0;
  int underused_period_count_ = 0;  // In succession.
  std::optional<double> usable_mbps_;
};

}  // namespace obt
