#include "format/plan/contact_plan.h"

namespace obt {

// It counts first, because vectors that grow side by side fragment the heap.
ContactPlan::Index ContactPlan::create_index(std::span<const IndexEntry> rows) const {
  std::map<NodeId, std::size_t> row_counts;
  for (const IndexEntry row : rows) {
    ++row_counts[contacts_[row.contact_index].node];
    ++row_counts[contacts_[row.contact_index].station];
  }
  Index index;
  for (const auto& [participant, row_count] : row_counts) index[participant].reserve(row_count);
  for (const IndexEntry row : rows) {
    for (const NodeId participant :
         {contacts_[row.contact_index].node, contacts_[row.contact_index].station}) {
      std::vector<IndexEntry>& entries = index[participant];
      const bool ends_last = entries.empty() || contacts_[row.latest_end_index].end >
                                                    contacts_[entries.back().latest_end_index].end;
      entries.push_back(
          {row.contact_index, ends_last ? row.latest_end_index : entries.back().latest_end_index});
    }
  }
  return index;
}

ContactPlan::ContactPlan(std::uint64_t version, std::vector<Contact> contacts, RelayPlan relay_plan)
    : version_(version), contacts_(std::move(contacts)), relay_plan_(std::move(relay_plan)) {
  std::ranges::stable_sort(contacts_, {}, &Contact::start);
  std::vector<IndexEntry> rows(contacts_.size());
  for (std::uint32_t index = 0; index < rows.size(); ++index) rows[index] = {index, index};
  index_ = create_index(rows);
  pass_index_ = create_index(link_passes());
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

std::vector<ContactPlan::IndexEntry> ContactPlan::link_passes() {
  struct LatestPass {
    std::uint32_t pass_index = 0;
    std::uint32_t last_row_index = 0;
  };
  std::vector<IndexEntry> passes;
  std::map<std::pair<NodeId, NodeId>, LatestPass> latest_passes;
  next_row_indices_.resize(contacts_.size());
  for (std::uint32_t index = 0; index < contacts_.size(); ++index) {
    const Contact& row = contacts_[index];
    const auto [item, is_first] = latest_passes.try_emplace({row.node, row.station});
    LatestPass& latest = item->second;
    if (is_first || contacts_[passes[latest.pass_index].latest_end_index].end < row.start) {
      latest = {static_cast<std::uint32_t>(passes.size()), index};
      passes.push_back({index, index});
    } else {
      next_row_indices_[std::exchange(latest.last_row_index, index)] = index;
      std::uint32_t& end_index = passes[latest.pass_index].latest_end_index;
      if (row.end > contacts_[end_index].end) end_index = index;
    }
  }
  return passes;
}

std::span<const ContactPlan::IndexEntry> ContactPlan::find_upcoming_entries(const Index& index,
                                                                            NodeId participant,
                                                                            WallTime time) const {
  const auto entries = index.find(participant);
  if (entries == index.end()) return {};
  const auto has_ended = [&](const IndexEntry& entry) {
    return contacts_[entry.latest_end_index].end <= time;
  };
  return {std::ranges::partition_point(entries->second, has_ended), entries->second.end()};
}

std::vector<Contact> ContactPlan::list_upcoming_pass_rows(NodeId participant, WallTime time,
                                                          std::size_t pass_limit) const {
  std::vector<Contact> rows;
  for (const IndexEntry& pass : find_upcoming_entries(pass_index_, participant, time)) {
    if (pass_limit == 0) break;
    const std::size_t first_index = rows.size();
    rows.push_back(contacts_[pass.contact_index]);
    for (std::uint32_t index = next_row_indices_[pass.contact_index]; index != 0;
         index = next_row_indices_[index])
      rows.push_back(contacts_[index]);
    if (std::ranges::max(std::span(rows).subspan(first_index), {}, &Contact::end).end > time) {
      --pass_limit;
    } else {
      rows.resize(first_index);
    }
  }
  return rows;
}

std::vector<Contact> ContactPlan::list_upcoming_contacts(NodeId participant, WallTime time, std::size_t limit,
                                                         WallTime end_time) const {
  std::vector<Contact> upcoming;
  for (const IndexEntry& entry : find_upcoming_entries(index_, participant, time)) {
    const Contact& contact = contacts_[entry.contact_index];
    if (upcoming.size() >= limit || contact.start >= end_time) break;
    if (contact.end > time) upcoming.push_back(contact);
  }
  return upcoming;
}

ContactPlan ContactPlan::select_contacts(NodeId participant) const {
  return {version_, list_upcoming_contacts(participant, WallTime::min(), SIZE_MAX)};
}

}  // namespace obt
