#include "programs/planning/pass_table.h"

#include <set>

#include "base/core/parallel_jobs.h"
#include "programs/planning/table_sections.h"

namespace obt {
namespace {

const std::vector<std::string_view> kPassColumns = {"node", "station", "start", "end"};

struct SectionRows {
  PassNames names;  // The node indexes are the section's own.
  std::vector<Contact> contacts;
  std::vector<std::pair<std::size_t, Offer>> offers;  // With the index of the contact.
};

std::vector<Pass> group_rows_of_nodes(std::vector<std::vector<Contact>> rows_by_node) {
  std::vector<std::vector<Pass>> passes_by_node(rows_by_node.size());
  run_parallel_jobs(rows_by_node.size(), [&](std::size_t node) {
    std::vector<Contact> rows = std::move(rows_by_node[node]);
    std::ranges::stable_sort(rows, {}, &Contact::start);
    passes_by_node[node] = group_passes(rows);
  });
  return merge_passes(std::move(passes_by_node));
}

}  // namespace

Contact PassNames::index_row(const PlanRow& row) {
  return {nodes.add_name(row.node),
          get_station_index(stations, row.station),
          row.start,
          row.end,
          row.downlink,
          row.uplink};
}

std::vector<Pass> PassNames::index_passes(std::span<const PlanRow> rows) {
  std::vector<std::vector<Contact>> rows_by_node;
  for (const PlanRow& row : rows) {
    const Contact contact = index_row(row);
    rows_by_node.resize(nodes.get_names().size());
    rows_by_node[contact.node].push_back(contact);
  }
  return group_rows_of_nodes(std::move(rows_by_node));
}

std::vector<Pass> PassNames::read_passes(
    const TextSource& source, const std::function<void(const Contact&, const Offer&)>& handle_offer) {
  std::vector<SectionRows> sections;
  {
    const TableSections table(source, kPassColumns);
    sections.resize(table.get_count());
    table.read_sections([&](std::size_t index, const TextSource& text) {
      SectionRows& section = sections[index] = {.names = {.stations = stations}};
      visit_plan_rows(text, [&](const PlanRow& row) {
        if (row.offer) section.offers.emplace_back(section.contacts.size(), *row.offer);
        section.contacts.push_back(section.names.index_row(row));
      });
    });
  }
  std::vector<std::vector<Contact>> rows_by_node;
  for (SectionRows& section : sections) {
    std::vector<NodeId> node_indexes;
    for (const std::string& name : section.names.nodes.get_names())
      node_indexes.push_back(nodes.add_name(name));
    rows_by_node.resize(nodes.get_names().size());
    for (Contact& contact : section.contacts) {
      contact.node = node_indexes[contact.node];
      rows_by_node[contact.node].push_back(contact);
    }
    for (const auto& [index, offer] : section.offers) handle_offer(section.contacts[index], offer);
    section = {};
  }
  return group_rows_of_nodes(std::move(rows_by_node));
}

std::vector<PlanRow> PassNames::to_plan_rows(std::span<const Pass> passes) const {
  std::vector<PlanRow> rows;
  for (const Contact& row : list_pass_rows(passes))
    rows.push_back({nodes.get_names()[row.node], stations.get_names()[row.station], row.start, row.end,
                    row.downlink, row.uplink});
  return rows;
}

std::vector<Pass> merge_passes(std::vector<std::vector<Pass>> lists) {
  std::vector<std::pair<WallTime, Pass*>> order;
  for (std::vector<Pass>& list : lists) {
    for (Pass& pass : list) order.emplace_back(pass.start, &pass);
  }
  std::ranges::stable_sort(order, {}, [](const auto& entry) { return entry.first; });
  std::vector<Pass> passes;
  passes.reserve(order.size());
  for (const auto& [start, pass] : order) passes.push_back(std::move(*pass));
  return passes;
}

std::vector<Pass> list_reserved_passes(std::span<const Pass> passes,
                                       std::span<const Reservation> reservations) {
  std::vector<Pass> reserved;
  reserved.reserve(reservations.size());
  for (const auto& [index, interval] : reservations)
    reserved.push_back(clip_pass(passes[index], interval.start, interval.end));
  std::ranges::stable_sort(reserved, {}, &Pass::start);
  return reserved;
}

void apply_station_rates(std::span<Pass> passes, std::span<const Station> stations) {
  std::vector<std::set<BitRate>> downlinks(stations.size());
  for (const Pass& pass : passes) {
    if (!stations[pass.station].downlink) continue;
    for (const Contact& row : pass.rows) downlinks[row.station].insert(row.downlink);
  }
  for (Pass& pass : passes) {
    const Station& station = stations[pass.station];
    if (!station.downlink && !station.uplink) continue;
    for (Contact& row : pass.rows) {
      const BitRate downlink = station.downlink.value_or(row.downlink);
      row.downlink = downlinks[pass.station].size() > 1 ? std::min(row.downlink, downlink) : downlink;
      row.uplink = station.uplink.value_or(row.uplink);
    }
  }
}

TimeInterval compute_span(std::span<const Pass> passes) {
  OBT_CHECK(!passes.empty());
  return {std::ranges::min_element(passes, {}, &Pass::start)->start,
          std::ranges::max_element(passes, {}, &Pass::end)->end};
}

}  // namespace obt
