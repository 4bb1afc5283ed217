// Groups plan rows into passes.
#pragma once

#include "format/plan/contact_plan.h"

namespace obt {

// Adjacent rows of one orbital node and one station: one contact whose rates change.
struct Pass {
  NodeId node = kNoNode;
  NodeId station = kNoNode;
  WallTime start;
  WallTime end;
  std::vector<Contact> rows;  // Each starts where the previous one ends.

  bool operator==(const Pass&) const = default;
};

// Sorted by start. Where rows of one pair overlap, the earlier row applies.
std::vector<Pass> group_passes(const ContactPlan& plan);
std::vector<Pass> group_passes(std::span<const Contact> rows_by_start);
// The first `limit` passes of an orbital node or a station that end after `time`, each with all of its rows.
std::vector<Pass> list_upcoming_passes(const ContactPlan& plan, NodeId participant, WallTime time,
                                       std::size_t limit);
std::vector<Contact> list_pass_rows(std::span<const Pass> passes);

Pass clip_pass(const Pass& pass, WallTime start, WallTime end);       // Has no rows if nothing remains.
double compute_pass_bytes(const Pass& pass, BitRate Contact::*rate);  // Of whole IP packets.
BitRate compute_mean_rate(const Pass& pass, BitRate Contact::*rate);

}  // namespace obt
