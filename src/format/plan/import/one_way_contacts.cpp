#include "format/plan/import/one_way_contacts.h"

#include <set>

namespace obt {
namespace {

using NamePair = std::pair<std::string, std::string>;
using PairContacts = std::vector<const OneWayContact*>;

std::map<NamePair, PairContacts> group_by_pair(PlanBuilder& builder,
                                               const std::vector<OneWayContact>& contacts) {
  std::map<NamePair, PairContacts> pairs;
  for (const OneWayContact& contact : contacts) {
    if (contact.end <= contact.start) {
      builder.add_warning(
          fmt::format("{}: skipped, because its end is before or at its start", contact.position));
    } else if (contact.from == contact.to) {
      builder.add_warning(
          fmt::format("{}: skipped, because it connects {} to itself", contact.position, contact.from));
    } else if (contact.rate == BitRate{}) {
      builder.add_warning(fmt::format("{}: skipped, because its rate is 0", contact.position));
    } else {
      pairs[std::minmax(contact.from, contact.to)].push_back(&contact);
    }
  }
  return pairs;
}

// 1 if `name` sends faster than it receives, -1 if slower, 0 if the pair is symmetric.
int compare_directions(const std::string& name, const PairContacts& contacts) {
  BitRate outbound;
  BitRate inbound;
  for (const OneWayContact* contact : contacts) {
    BitRate& peak = contact->from == name ? outbound : inbound;
    peak = std::max(peak, contact->rate);
  }
  return (outbound > inbound) - (outbound < inbound);
}

// Returns one row for each interval in which both rates are constant.
std::vector<PlanRow> merge_directions(PlanBuilder& builder, const std::string& node,
                                      const std::string& station, const PairContacts& contacts) {
  std::map<WallTime, PairContacts> boundaries;
  for (const OneWayContact* contact : contacts) {
    boundaries[contact->start].push_back(contact);
    boundaries[contact->end].push_back(contact);
  }
  std::multiset<BitRate> downlinks{BitRate{}};
  std::multiset<BitRate> uplinks{BitRate{}};
  std::vector<PlanRow> rows;
  bool has_overlap = false;
  for (const auto& [time, changed_contacts] : boundaries) {
    for (const OneWayContact* contact : changed_contacts) {
      std::multiset<BitRate>& rates = contact->from == node ? downlinks : uplinks;
      contact->start == time ? rates.insert(contact->rate) : rates.erase(rates.find(contact->rate));
    }
    has_overlap |= std::max(downlinks.size(), uplinks.size()) > 2;
    const PlanRow row{node, station, time, time, *downlinks.rbegin(), *uplinks.rbegin()};
    if (!rows.empty()) rows.back().end = time;
    if (rows.empty() || rows.back().downlink != row.downlink || rows.back().uplink != row.uplink)
      rows.push_back(row);
  }
  if (has_overlap)
    builder.add_warning(
        fmt::format("contacts between {} and {} overlap: the highest rate applies", node, station));
  std::erase_if(rows, [](const PlanRow& row) { return std::max(row.downlink, row.uplink) == BitRate{}; });
  return rows;
}

}  // namespace

void add_one_way_contacts(PlanBuilder& builder, const std::vector<OneWayContact>& contacts) {
  const std::map<NamePair, PairContacts> pairs = group_by_pair(builder, contacts);
  std::map<std::string, int> orbital_votes;  // Asymmetric pairs decide the roles in symmetric ones.
  for (const auto& [names, pair_contacts] : pairs) {
    orbital_votes[names.first] += compare_directions(names.first, pair_contacts);
    orbital_votes[names.second] += compare_directions(names.second, pair_contacts);
  }
  for (const auto& [names, pair_contacts] : pairs) {
    std::string node = pair_contacts.front()->from;
    std::string station = pair_contacts.front()->to;
    if (!builder.is_space_link(node, station)) {
      builder.add_warning(
          fmt::format("skipped {} contacts between {} and {}, which are not an orbital node and a station",
                      pair_contacts.size(), node, station));
      continue;
    }
    const std::optional<bool> is_ordered = builder.is_first_orbital(node, station);
    const int asymmetry = compare_directions(node, pair_contacts);
    if (!is_ordered.value_or(asymmetry != 0 ? asymmetry > 0 : orbital_votes[node] >= orbital_votes[station]))
      std::swap(node, station);
    if (!is_ordered) builder.warn_of_assumed_roles(node, station);
    for (PlanRow& row : merge_directions(builder, node, station, pair_contacts)) {
      if (row.downlink == kUnspecifiedRate) row.downlink = builder.get_default_downlink();
      if (row.uplink == kUnspecifiedRate) row.uplink = builder.get_default_uplink();
      builder.add_row(std::move(row));
    }
  }
}

}  // namespace obt
