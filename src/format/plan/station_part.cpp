#include "format/plan/station_part.h"

#include <set>

#include "format/plan/pass.h"

namespace obt {
namespace {

constexpr std::ptrdiff_t kPrecedingPassCount = 1;
constexpr std::ptrdiff_t kFollowingPassCount = 3;

}  // namespace

ContactPlan select_station_part(const ContactPlan& plan, NodeId station) {
  const std::vector<Contact>& contacts = plan.get_contacts();
  if (contacts.empty()) return {plan.get_version(), {}};
  std::vector<Contact> rows = plan.list_upcoming_contacts(station, WallTime::min(), SIZE_MAX);
  std::set<NodeId> orbital_nodes;
  for (const Contact& row : rows) orbital_nodes.insert(row.node);
  for (const NodeId node : orbital_nodes) {
    const std::vector<Pass> passes = list_upcoming_passes(plan, node, WallTime::min(), SIZE_MAX);
    for (std::ptrdiff_t index = 0; index < std::ssize(passes); ++index) {
      const auto first = passes.begin() + std::max<std::ptrdiff_t>(index - kFollowingPassCount, 0);
      const auto last = passes.begin() + std::min(index + kPrecedingPassCount + 1, std::ssize(passes));
      if (passes[index].station != station && std::ranges::count(first, last, station, &Pass::station) > 0)
        rows.insert(rows.end(), passes[index].rows.begin(), passes[index].rows.end());
    }
  }
  for (const Contact& row : {contacts.front(), std::ranges::max(contacts, {}, &Contact::end)}) {
    if (std::ranges::count(rows, row) == 0) rows.push_back(row);
  }
  return {plan.get_version(), std::move(rows)};
}

std::vector<NodeId> sort_by_next_contact(std::vector<NodeId> orbital_nodes, const ContactPlan& plan,
                                         NodeId station, WallTime time) {
  std::map<NodeId, WallTime> starts;
  for (const Contact& row : plan.list_upcoming_contacts(station, time, SIZE_MAX))
    starts.try_emplace(row.node, row.start);
  std::ranges::stable_sort(orbital_nodes, {}, [&](NodeId node) {
    return starts.try_emplace(node, WallTime::max()).first->second;
  });
  return orbital_nodes;
}

}  // namespace obt
