#include "programs/planning/replanning.h"

#include <set>

namespace obt {
namespace {

// Newer elements move the edges of a pass a little, which is no reason to book it again.
constexpr Duration kEdgeTolerance = 5s;

// The new plan is loaded by the deadline, and a node learns it in its next contact that has an uplink.
// Returns, for each node, the time before which its contacts cannot change.
std::vector<WallTime> compute_freeze_times(std::size_t node_count, std::span<const Pass> current_plan,
                                           WallTime booking_deadline) {
  std::vector<WallTime> times(node_count, booking_deadline);
  for (const Pass& contact : current_plan) {
    if (times[contact.node] == booking_deadline &&
        compute_pass_bytes(clip_pass(contact, booking_deadline, contact.end), &Contact::uplink) > 0)
      times[contact.node] = contact.end;
  }
  return times;
}

struct Candidate {
  Pass pass;
  std::optional<TimeInterval> committed_interval;
  bool is_frozen = false;
};

// Attaches the contact that lies within the candidate's pass, if there is one.
void attach_commitment(Candidate& candidate, std::set<TimeInterval>& contacts_of_pair) {
  Pass& pass = candidate.pass;
  const auto contact = contacts_of_pair.lower_bound({pass.start - kEdgeTolerance, WallTime::min()});
  if (contact == contacts_of_pair.end() || contact->end > pass.end + kEdgeTolerance) return;
  pass.start = pass.rows.front().start = std::min(pass.start, contact->start);
  pass.end = pass.rows.back().end = std::max(pass.end, contact->end);
  candidate.committed_interval = contacts_of_pair.extract(contact).value();
}

void replace_passes(SchedulingProblem& problem, std::vector<Candidate> candidates) {
  std::ranges::stable_sort(candidates, {}, [](const Candidate& candidate) { return candidate.pass.start; });
  problem.passes.clear();
  for (Candidate& candidate : candidates) {
    if (candidate.committed_interval)
      problem.commitments.push_back(
          {{problem.passes.size(), *candidate.committed_interval}, candidate.is_frozen});
    problem.passes.push_back(std::move(candidate.pass));
  }
}

}  // namespace

std::vector<Pass> add_commitments(SchedulingProblem& problem, const Bookings& bookings) {
  const std::vector<WallTime> freeze_times =
      compute_freeze_times(problem.traffic.size(), bookings.planned_contacts, bookings.load_time);
  const auto get_freeze_time = [&](const Pass& pass) {
    return std::max(freeze_times[pass.node], bookings.time + problem.stations[pass.station].lead_time);
  };
  std::vector<bool> is_visible(problem.traffic.size());
  for (const Pass& pass : problem.passes) is_visible[pass.node] = true;
  std::vector<Pass> frozen_contacts;
  std::vector<Candidate> candidates;
  std::vector<std::map<NodeId, std::set<TimeInterval>>> changeable_contacts(
      problem.traffic.size());  // By station.
  for (const Pass& contact : bookings.all_contacts) {
    const TimeInterval interval{contact.start, contact.end};
    // A contact that the visibility does not cover can only be kept.
    const bool is_covered = is_visible[contact.node] && contact.start >= problem.period.start &&
                            contact.end <= problem.period.end;
    if (contact.start < get_freeze_time(contact) || !is_covered) {
      frozen_contacts.push_back(contact);
      const Duration gap = std::max(problem.stations[contact.station].setup, problem.slew);
      const Pass part = clip_pass(contact, problem.period.start - gap, problem.period.end + gap);
      if (!part.rows.empty()) candidates.push_back({part, TimeInterval{part.start, part.end}, true});
    } else {
      changeable_contacts[contact.node][contact.station].insert(interval);
    }
  }
  candidates.reserve(candidates.size() + problem.passes.size());
  for (Pass& visible : problem.passes) {
    const Station& station = problem.stations[visible.station];
    const Duration minimum_duration = station.get_minimum_contact(visible.end - visible.start);
    const WallTime freeze_time = get_freeze_time(visible);
    Candidate candidate{visible.start < freeze_time ? clip_pass(visible, freeze_time, visible.end)
                                                    : std::move(visible)};
    const Pass& pass = candidate.pass;
    if (pass.rows.empty()) continue;
    const bool is_bookable = pass.end - pass.start >= minimum_duration;
    if (const auto contacts = changeable_contacts[pass.node].find(pass.station);
        contacts != changeable_contacts[pass.node].end())
      attach_commitment(candidate, contacts->second);
    if (is_bookable || candidate.committed_interval) candidates.push_back(std::move(candidate));
  }
  replace_passes(problem, std::move(candidates));
  return frozen_contacts;
}

std::vector<TimeInterval> find_longest_gaps(std::size_t node_count, std::span<const Pass> plan,
                                            TimeInterval period) {
  std::vector<TimeInterval> gaps(node_count);
  std::vector<WallTime> idle_times(node_count, period.start);
  const auto end_gap = [&](std::size_t node, WallTime time) {
    gaps[node] = std::ranges::max(gaps[node], {idle_times[node], std::min(time, period.end)}, {},
                                  &TimeInterval::get_duration);
  };
  for (const Pass& pass : plan) {
    end_gap(pass.node, pass.start);
    idle_times[pass.node] = std::max(idle_times[pass.node], pass.end);
  }
  for (std::size_t node = 0; node < node_count; ++node) end_gap(node, period.end);
  return gaps;
}

std::vector<Pass> merge_plan(const SchedulingProblem& problem, std::vector<Reservation> reservations,
                             std::span<const Pass> frozen_contacts) {
  std::vector<bool> is_frozen(problem.passes.size());
  for (const Commitment& commitment : problem.commitments)
    is_frozen[commitment.reservation.pass_index] = commitment.is_frozen;
  std::erase_if(reservations,
                [&](const Reservation& reservation) { return bool{is_frozen[reservation.pass_index]}; });
  std::vector<Pass> plan;
  std::ranges::merge(frozen_contacts, list_reserved_passes(problem.passes, reservations),
                     std::back_inserter(plan), {}, &Pass::start, &Pass::start);
  return plan;
}

PlanChanges compare_plans(std::span<const Pass> current_plan, std::span<const Pass> new_plan) {
  const auto subtract_plans = [](std::span<const Pass> minuend, std::span<const Pass> subtrahend) {
    std::set<std::tuple<NodeId, NodeId, WallTime, WallTime>> keys;
    for (const Pass& pass : subtrahend) keys.emplace(pass.node, pass.station, pass.start, pass.end);
    std::vector<Pass> difference;
    std::ranges::copy_if(minuend, std::back_inserter(difference), [&](const Pass& pass) {
      return !keys.contains({pass.node, pass.station, pass.start, pass.end});
    });
    return difference;
  };
  PlanChanges changes{subtract_plans(new_plan, current_plan), subtract_plans(current_plan, new_plan)};
  changes.kept_count = new_plan.size() - changes.booked.size();
  return changes;
}

}  // namespace obt
