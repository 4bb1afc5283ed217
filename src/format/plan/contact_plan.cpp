#include "format/plan/contact_plan.h"

namespace obt {

ContactPlan::ContactPlan(std::uint64_t version, std::vector<Contact> contacts, RelayPlan relay_plan)
    : version_(version), contacts_(std::move(contacts)), relay_plan_(std::move(relay_plan)) {
  std::ranges::stable_sort(contacts_, {}, &Contact::start);
  for (std::uint32_t index = 0; index < contacts_.size(); ++index) {
    const Contact& contact = contacts_[index];
    for (const NodeId participant : {contact.node, contact.station}) {
      std::vector<IndexEntry>& entries = index_[participant];
      const bool ends_last = entries.empty() || contact.end > contacts_[entries.back().latest_end_index].end;
      entries.push_back({index, ends_last ? index : entries.back().latest_end_index});
    }
  }
  index_passes();
  std::vector<Crosslink>& crosslinks = relay_plan_.crosslinks;
  std::ranges::stable_sort(crosslinks, {}, &Crosslink::start);
  for (std::uint32_t index = 0; index < crosslinks.size(); ++index) {
    for (const NodeId node : {crosslinks[index].node, crosslinks[index].peer})
      crosslink_index_[node].push_back(index);
  }
  const auto extend_span = [this](const Contact& row) {
    span_ = {std::min(span_.first, row.start), std::max(span_.second, row.end)};
  };
  std::ranges::for_each(contacts_, extend_span);
  if (!relay_plan_.relayed_contacts) return;
  std::ranges::stable_sort(*relay_plan_.relayed_contacts, {}, &Contact::start);
  std::ranges::for_each(*relay_plan_.relayed_contacts, extend_span);
}

std::vector<Crosslink> ContactPlan::list_crosslinks(NodeId orbital_node) const {
  const auto indexes = crosslink_index_.find(orbital_node);
  if (indexes == crosslink_index_.end()) return {};
  std::vector<Crosslink> crosslinks;
  for (const std::uint32_t index : indexes->second) crosslinks.push_back(relay_plan_.crosslinks[index]);
  return crosslinks;
}

void ContactPlan::index_passes() {
  struct LatestPass {
    std::size_t pass_index = 0;
    std::uint32_t last_row_index = 0;
  };
  std::vector<PassIndexEntry> passes;
  std::map<std::pair<NodeId, NodeId>, LatestPass> latest_passes;
  next_row_indices_.resize(contacts_.size());
  for (std::uint32_t index = 0; index < contacts_.size(); ++index) {
    const Contact& row = contacts_[index];
    const auto [item, is_first] = latest_passes.try_emplace({row.node, row.station});
    LatestPass& latest = item->second;
    if (is_first || passes[latest.pass_index].end < row.start) {
      latest = {passes.size(), index};
      passes.push_back({index, row.end});
    } else {
      next_row_indices_[std::exchange(latest.last_row_index, index)] = index;
      passes[latest.pass_index].end = std::max(passes[latest.pass_index].end, row.end);
    }
  }
  for (PassIndexEntry pass : passes) {
    const Contact& row = contacts_[pass.first_row_index];
    for (const NodeId participant : {row.node, row.station}) {
      std::vector<PassIndexEntry>& entries = pass_index_[participant];
      pass.latest_end = entries.empty() ? pass.end : std::max(pass.end, entries.back().latest_end);
      entries.push_back(pass);
    }
  }
}

std::vector<Contact> ContactPlan::list_upcoming_pass_rows(NodeId participant, WallTime time,
                                                          std::size_t pass_limit) const {
  const auto entries = pass_index_.find(participant);
  if (entries == pass_index_.end()) return {};
  std::vector<Contact> rows;
  auto pass = std::ranges::upper_bound(entries->second, time, {}, &PassIndexEntry::latest_end);
  for (; pass != entries->second.end() && pass_limit > 0; ++pass) {
    if (pass->end <= time) continue;
    --pass_limit;
    rows.push_back(contacts_[pass->first_row_index]);
    for (std::uint32_t index = next_row_indices_[pass->first_row_index]; index != 0;
         index = next_row_indices_[index])
      rows.push_back(contacts_[index]);
  }
  return rows;
}

std::vector<Contact> ContactPlan::list_upcoming_contacts(NodeId participant, WallTime time, std::size_t limit,
                                                         WallTime end_time) const {
  const auto entries = index_.find(participant);
  if (entries == index_.end()) return {};
  std::vector<Contact> upcoming;
  auto entry = std::ranges::partition_point(entries->second, [&](const IndexEntry& candidate) {
    return contacts_[candidate.latest_end_index].end <= time;
  });
  for (; entry != entries->second.end() && upcoming.size() < limit; ++entry) {
    const Contact& contact = contacts_[entry->contact_index];
    if (contact.start >= end_time) break;
    if (contact.end > time) upcoming.push_back(contact);
  }
  return upcoming;
}

ContactPlan ContactPlan::select_contacts(NodeId participant) const {
  return {version_, list_upcoming_contacts(participant, WallTime::min(), SIZE_MAX)};
}

}  // namespace obt
