#include "transport/routing/shared_capacity.h"

#include <cmath>

namespace obt {
namespace {

constexpr double kShareWeightPerPass = 0.2;
constexpr Duration kLongestSampledPass = 10min;  // A standing contact counts as a series of such passes.
constexpr Duration kMinimumRelayedDuration = 3s;

BitRate select_rate(const auto& contact, Direction direction) {
  return direction == Direction::kPush ? contact.downlink : contact.uplink;
}

}  // namespace

const OpenContact* SharedCapacity::find_granted_contact(NodeId station, Direction direction) const {
  const auto contact = std::ranges::find(contacts_, station, &OpenContact::station);
  return contact != contacts_.end() && contact->is_granted[static_cast<std::size_t>(direction)] ? &*contact
                                                                                                : nullptr;
}

void SharedCapacity::observe_contacts(WallTime now, const std::vector<OpenContact>& contacts) {
  for (const Direction direction : {Direction::kPush, Direction::kPull}) {
    if (now > observation_time_ && get_usage(direction).has_backlog) learn_shares(direction, now);
  }
  observation_time_ = now;
  contacts_ = contacts;
}

void SharedCapacity::learn_shares(Direction direction, WallTime now) {
  const auto rate = direction == Direction::kPush ? &Contact::downlink : &Contact::uplink;
  double planned_bytes = 0;
  double granted_bytes = 0;
  double pass_count = 0;
  WallTime counted_time = observation_time_;
  Duration pass_duration = kLongestSampledPass;
  for (const Pass& pass : passes_) {
    if (pass.start >= now) break;
    if (pass.end <= observation_time_) continue;
    const Pass part = clip_pass(pass, observation_time_, now);
    pass_duration = std::min(pass.end - pass.start, kLongestSampledPass);
    const WallTime start = std::max(part.start, counted_time);  // Concurrent passes are one sample.
    counted_time = std::max(counted_time, part.end);
    pass_count += to_seconds(counted_time - start) / to_seconds(pass_duration);
    planned_bytes += compute_pass_bytes(part, rate);
    if (direction == Direction::kPull && find_granted_contact(pass.station, direction) != nullptr)
      granted_bytes += compute_pass_bytes(part, rate);
  }
  const auto add_sample = [](double& share, double sample, double sample_pass_count) {
    share = std::lerp(sample, share, std::pow(1 - kShareWeightPerPass, sample_pass_count));
  };
  Usage& usage = get_usage(direction);
  for (const OpenContact& contact : contacts_) {
    const bool is_granted = contact.is_granted[static_cast<std::size_t>(direction)];
    if (!contact.is_relayed) {
      add_sample(usage.own_share, is_granted ? 1 : 0,
                 to_seconds(now - observation_time_) / to_seconds(pass_duration));
    } else if (is_granted && direction == Direction::kPush) {
      // The node may fill its crosslinks from other passes than the planned ones.
      granted_bytes += compute_capacity_bytes(contact.downlink, now - observation_time_);
    }
  }
  if (planned_bytes > 0)
    add_sample(usage.relayed_share, std::min(1.0, granted_bytes / planned_bytes), pass_count);
}

bool SharedCapacity::has_effect(Direction direction) const {
  return !passes_.empty() || usages_[static_cast<std::size_t>(direction)].own_share < 1 ||
         std::ranges::any_of(contacts_, &OpenContact::is_relayed);
}

// Passes go to the oldest bid, so a node that has a grant keeps it.
void SharedCapacity::apply_to_graph(ContactGraph& graph, NodeId orbital_node, WallTime now,
                                    Direction direction, double goodput_fraction) const {
  const Usage& usage = usages_[static_cast<std::size_t>(direction)];
  for (GraphContact& contact : graph.contacts) {
    if (find_granted_contact(contact.to, direction) == nullptr || !usage.has_backlog)
      contact.rate *= usage.own_share;
  }
  const auto add_relayed_contact = [&](NodeId station, WallTime start, WallTime end, BitRate rate,
                                       double share) {
    graph.contacts.push_back({orbital_node, station, std::max(0.0, to_seconds(start - now)),
                              to_seconds(end - now),
                              static_cast<double>(rate.bits_per_second) / 8 * goodput_fraction * share});
  };
  bool has_planned_pass = false;
  for (const Pass& pass : passes_) {
    if (pass.end <= now) continue;
    has_planned_pass |= pass.start <= now;
    const bool is_granted =
        pass.start <= now && usage.has_backlog && find_granted_contact(pass.station, direction) != nullptr;
    for (const Contact& row : pass.rows)
      add_relayed_contact(row.station, row.start, row.end, select_rate(row, direction),
                          is_granted ? 1 : usage.relayed_share);
  }
  // A contact over unplanned crosslinks is assumed to last as long again.
  for (const OpenContact& contact : contacts_) {
    if (contact.is_relayed && !has_planned_pass &&
        find_granted_contact(contact.station, direction) != nullptr) {
      add_relayed_contact(contact.station, now, now + std::max(now - contact.start, kMinimumRelayedDuration),
                          select_rate(contact, direction), /*share=*/1);
    }
  }
  std::erase_if(graph.contacts,
                [](const GraphContact& contact) { return contact.rate < 1 || contact.end <= contact.start; });
}

}  // namespace obt
