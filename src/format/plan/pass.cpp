#include "format/plan/pass.h"

#include <cmath>

namespace obt {

std::vector<Pass> group_passes(const ContactPlan& plan) { return group_passes(plan.get_contacts()); }

std::vector<Pass> group_passes(std::span<const Contact> rows_by_start) {
  std::vector<Pass> passes;
  std::map<std::pair<NodeId, NodeId>, std::size_t> latest_pass_indexes;
  for (Contact row : rows_by_start) {
    if (row.end <= row.start) continue;
    const auto [entry, is_first] = latest_pass_indexes.try_emplace({row.node, row.station});
    if (is_first || passes[entry->second].end < row.start) {
      entry->second = passes.size();
      passes.push_back({row.node, row.station, row.start, row.start});
    }
    Pass& pass = passes[entry->second];
    if (row.end <= pass.end) continue;
    row.start = std::exchange(pass.end, row.end);
    pass.rows.push_back(row);
  }
  return passes;
}

std::vector<Pass> list_upcoming_passes(const ContactPlan& plan, NodeId participant, WallTime time,
                                       std::size_t limit) {
  return group_passes(plan.list_upcoming_pass_rows(participant, time, limit));
}

std::vector<Contact> list_pass_rows(std::span<const Pass> passes) {
  std::vector<Contact> rows;
  for (const Pass& pass : passes) rows.insert(rows.end(), pass.rows.begin(), pass.rows.end());
  return rows;
}

Pass clip_pass(const Pass& pass, WallTime start, WallTime end) {
  Pass clipped{pass.node, pass.station, std::max(start, pass.start), std::min(end, pass.end)};
  for (Contact row : pass.rows) {
    row.start = std::max(row.start, start);
    row.end = std::min(row.end, end);
    if (row.start < row.end) clipped.rows.push_back(row);
  }
  return clipped;
}

double compute_pass_bytes(const Pass& pass, BitRate Contact::*rate) {
  double size_bytes = 0;
  for (const Contact& row : pass.rows) size_bytes += compute_capacity_bytes(row.*rate, row.end - row.start);
  return size_bytes;
}

BitRate compute_mean_rate(const Pass& pass, BitRate Contact::*rate) {
  double bits_per_second = 0;
  for (const Contact& row : pass.rows) {
    const double weight = to_seconds(row.end - row.start) / to_seconds(pass.end - pass.start);
    bits_per_second += weight * static_cast<double>((row.*rate).bits_per_second);
  }
  return {static_cast<std::uint64_t>(std::round(bits_per_second))};
}

}  // namespace obt
