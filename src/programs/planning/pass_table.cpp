#include "programs/planning/pass_table.h"

#include <set>

namespace obt {
namespace {

std::vector<Pass> group_unsorted_rows(std::vector<Contact> rows) {
  std::ranges::stable_sort(rows, {}, &Contact::start);
  return group_passes(rows);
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
  std::vector<Contact> contacts(rows.size());
  std::ranges::transform(rows, contacts.begin(), std::bind_front(&PassNames::index_row, this));
  return group_unsorted_rows(std::move(contacts));
}

std::vector<Pass> PassNames::read_passes(
    const TextSource& source, const std::function<void(const Contact&, const Offer&)>& handle_offer) {
  std::vector<Contact> contacts;
  visit_plan_rows(source, [&](const PlanRow& row) {
    contacts.push_back(index_row(row));
    if (row.offer) handle_offer(contacts.back(), *row.offer);
  });
  return group_unsorted_rows(std::move(contacts));
}

std::vector<PlanRow> PassNames::to_plan_rows(std::span<const Pass> passes) const {
  std::vector<PlanRow> rows;
  for (const Contact& row : list_pass_rows(passes))
    rows.push_back({nodes.get_names()[row.node], stations.get_names()[row.station], row.start, row.end,
                    row.downlink, row.uplink});
  return rows;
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
  for (const Contact& row : list_pass_rows(passes)) downlinks[row.station].insert(row.downlink);
  for (Pass& pass : passes) {
    const Station& station = stations[pass.station];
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
