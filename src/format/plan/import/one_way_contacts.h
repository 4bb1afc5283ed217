// Combines the one-way contacts of ION and HDTN into rows with a downlink and an uplink.
#pragma once

#include "format/plan/import/plan_builder.h"

namespace obt {

inline constexpr BitRate kUnspecifiedRate{UINT64_MAX};

struct OneWayContact {
  std::string from;
  std::string to;
  WallTime start;
  WallTime end;
  BitRate rate;
  std::string position;  // In the file, for warnings.
};

// Where no role is known, the faster direction of a pair is its downlink. Where contacts of one direction
// overlap, the highest rate applies.
void add_one_way_contacts(PlanBuilder& builder, const std::vector<OneWayContact>& contacts);

}  // namespace obt
