#include "format/plan/contact_plan.h"

namespace obt {

struct ContactIndexEntry {
  std::uint32_t contact_index = 0;     // Of a row, or of the first row of a pass.
  std::uint32_t latest_end_index = 0;  // Of the contact that ends last among this and the earlier entries.
};
using ContactIndex = std::map<NodeId, std::vector<ContactIndexEntry>>;  // By participant, sorted by start.

namespace {

// std::stable_sort() allocates a buffer even for sorted rows.
template <typename Row>
void sort_rows_by_start(std::vector<Row>& rows) {
  if (!std::ranges::is_sorted(rows, {}, &Row::start)) std::ranges::stable_sort(rows, {}, &Row::start);
}

}  // namespace

struct ContactPlan::ContactTable {
  explicit ContactTable(std::vector<Contact> rows);

  // The latest_end_index of each row covers only itself.
  ContactIndex create_index(std::span<const ContactIndexEntry> rows) const;
  std::vector<ContactIndexEntry> link_passes();
  std::span<const ContactIndexEntry> find_upcoming_entries(const ContactIndex& index, NodeId participant,
                                                           WallTime time) const;

  std::vector<Contact> contacts;
  ContactIndex row_index;
  ContactIndex pass_index;
  std::vector<std::uint32_t> next_row_indices;  // For each row: the next row of its pass, or 0.
};

// The row index is built last, so that it reuses the memory that link_passes() has freed.
ContactPlan::ContactTable::ContactTable(std::vector<Contact> rows) : contacts(std::move(rows)) {
  sort_rows_by_start(contacts);
  pass_index = create_index(link_passes());
  std::vector<ContactIndexEntry> entries(contacts.size());
  for (std::uint32_t index = 0; index < entries.size(); ++index) entries[index] = {index, index};
  row_index = create_index(entries);
}

// It counts first, because vectors that grow side by side fragment the heap.
ContactIndex ContactPlan::ContactTable::create_index(std::span<const ContactIndexEntry> rows) const {
  std::map<NodeId, std::size_t> row_counts;
  for (const ContactIndexEntry row : rows) {
    ++row_counts[contacts[row.contact_index].node];
    ++row_counts[contacts[row.contact_index].station];
  }
  ContactIndex index;
  for (const auto& [participant, row_count] : row_counts) index[participant].reserve(row_count);
  for (const ContactIndexEntry row : rows) {
    for (const NodeId participant : {contacts[row.contact_index].node, contacts[row.contact_index].station}) {
      std::vector<ContactIndexEntry>& entries = index[participant];
      const bool ends_last = entries.empty() || contacts[row.latest_end_index].end >
                                                    contacts[entries.back().latest_end_index].end;
      entries.push_back(
          {row.contact_index, ends_last ? row.latest_end_index : entries.back().latest_end_index});
    }
  }
  return index;
}

std::vector<ContactIndexEntry> ContactPlan::ContactTable::link_passes() {
  struct LatestPass {
    std::uint32_t pass_index = 0;
    std::uint32_t last_row_index = 0;
  };
  std::vector<ContactIndexEntry> passes;
  std::map<std::pair<NodeId, NodeId>, LatestPass> latest_passes;
  next_row_indices.resize(contacts.size());
  for (std::uint32_t index = 0; index < contacts.size(); ++index) {
    const Contact& row = contacts[index];
    const auto [item, is_first] = latest_passes.try_emplace({row.node, row.station});
    LatestPass& latest = item->second;
    if (is_first || contacts[passes[latest.pass_index].latest_end_index].end < row.start) {
      latest = {static_cast<std::uint32_t>(passes.size()), index};
      passes.push_back({index, index});
    } else {
      next_row_indices[std::exchange(latest.last_row_index, index)] = index;
      std::uint32_t& end_index = passes[latest.pass_index].latest_end_index;
      if (row.end > contacts[end_index].end) end_index = index;
    }
  }
  return passes;
}

std::span<const ContactIndexEntry> ContactPlan::ContactTable::find_upcoming_entries(const ContactIndex& index,
                                                                                    NodeId participant,
                                                                                    WallTime time) const {
  const auto entries = index.find(participant);
  if (entries == index.end()) return {};
  const auto has_ended = [&](const ContactIndexEntry& entry) {
    return contacts[entry.latest_end_index].end <= time;
  };
  return {std::ranges::partition_point(entries->second, has_ended), entries->second.end()};
}

ContactPlan::ContactPlan() : ContactPlan(0, {}) {}

ContactPlan::ContactPlan(std::uint64_t version, std::vector<Contact> contacts, RelayPlan relay_plan)
    : version_(version), table_(std::make_shared<ContactTable>(std::move(contacts))) {
  set_relay_plan(std::move(relay_plan));
}

ContactPlan ContactPlan::derive_plan(std::uint64_t version, RelayPlan relay_plan) const {
  ContactPlan plan;
  plan.version_ = version;
  plan.table_ = table_;
  plan.set_relay_plan(std::move(relay_plan));
  return plan;
}

void ContactPlan::set_relay_plan(RelayPlan relay_plan) {
  relay_plan_ = std::move(relay_plan);
  std::vector<Crosslink>& crosslinks = relay_plan_.crosslinks;
  sort_rows_by_start(crosslinks);
  for (std::uint32_t index = 0; index < crosslinks.size(); ++index) {
    for (const NodeId node : {crosslinks[index].node, crosslinks[index].peer})
      crosslink_index_[node].push_back(index);
  }
  const auto extend_span = [this](const Contact& row) {
    span_ = {std::min(span_.first, row.start), std::max(span_.second, row.end)};
  };
  std::ranges::for_each(table_->contacts, extend_span);
  if (!relay_plan_.relayed_contacts) return;
  sort_rows_by_start(*relay_plan_.relayed_contacts);
  std::ranges::for_each(*relay_plan_.relayed_contacts, extend_span);
}

const std::vector<Contact>& ContactPlan::get_contacts() const { return table_->contacts; }

std::vector<Crosslink> ContactPlan::list_crosslinks(NodeId orbital_node) const {
  const auto indexes = crosslink_index_.find(orbital_node);
  if (indexes == crosslink_index_.end()) return {};
  std::vector<Crosslink> crosslinks;
  for (const std::uint32_t index : indexes->second) crosslinks.push_back(relay_plan_.crosslinks[index]);
  return crosslinks;
}

std::vector<Contact> ContactPlan::list_upcoming_pass_rows(NodeId participant, WallTime time,
                                                          std::size_t pass_limit) const {
  std::vector<Contact> rows;
  for (const ContactIndexEntry& pass : table_->find_upcoming_entries(table_->pass_index, participant, time)) {
    if (pass_limit == 0) break;
    const std::size_t first_index = rows.size();
    rows.push_back(table_->contacts[pass.contact_index]);
    for (std::uint32_t index = table_->next_row_indices[pass.contact_index]; index != 0;
         index = table_->next_row_indices[index])
      rows.push_back(table_->contacts[index]);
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
  for (const ContactIndexEntry& entry : table_->find_upcoming_entries(table_->row_index, participant, time)) {
    const Contact& contact = table_->contacts[entry.contact_index];
    if (upcoming.size() >= limit || contact.start >= end_time) break;
    if (contact.end > time) upcoming.push_back(contact);
  }
  return upcoming;
}

ContactPlan ContactPlan::select_contacts(NodeId participant) const {
  return {version_, list_upcoming_contacts(participant, WallTime::min(), SIZE_MAX)};
}

}  // namespace obt
